package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"
)

// RestoreOptions configures Restore. The zero value is valid.
type RestoreOptions struct {
	// Revision is an ID from History. The default is the newest revision that is
	// not current or, for a directory that exists, that directory.
	Revision string
	// Destination defaults to the restored path.
	Destination string
	// Since leaves out the entries of a tree that were deleted before it.
	Since time.Time
}

// Restore brings back an overwritten or deleted file, or the deleted entries of a
// tree, as a copy like that of Clone. It needs permission to read the source.
//
// Missing ancestors of the destination are created with mode 0700. If a file is
// restored over an existing file, it becomes that file's new version. Within a
// tree, names that exist are left as they are. Each new file or directory appears
// when it is complete, so a restore that fails can be repeated.
func (c *Client) Restore(ctx context.Context, path string, options RestoreOptions) (CopyResult, error) {
	revisions, err := c.History(ctx, path)
	if err != nil {
		return CopyResult{}, err
	}
	revision, err := chooseRevision(revisions, options.Revision)
	if err != nil {
		return CopyResult{}, wrapPathError("restore", path, err)
	}
	copier := &treeCopy{treeWalk: c.newTreeWalk(), isRestore: true, since: options.Since}
	destination := cmp.Or(options.Destination, path)
	err = copier.restoreNode(ctx, revision.node, destination)
	return copier.getResult(), wrapPathError("restore", destination, err)
}

func chooseRevision(revisions []Revision, id string) (Revision, error) {
	for _, revision := range slices.Backward(revisions) {
		if revision.ID == id || id == "" && (revision.Status != RevisionCurrent || revision.Mode.IsDir()) {
			return revision, nil
		}
	}
	if id != "" {
		return Revision{}, fmt.Errorf("%w: %q", ErrNoRevision, id)
	}
	return Revision{}, ErrNoRevision
}

func (t *treeCopy) restoreNode(ctx context.Context, source treeNode, destinationPath string) (err error) {
	destination := treeNode{path: destinationPath}
	destination.state, err = t.client.resolveCurrentState(ctx, destinationPath, noFollowLink)
	switch {
	case errors.Is(err, syscall.ENOENT):
		return t.restoreMissingPath(ctx, source, destinationPath)
	case err != nil:
		return err
	case source.state.IsDirectory() && destination.state.IsDirectory():
		if source.state.GetInode() != destination.state.GetInode() {
			t.destinationRoot.Store(destination.state.Attributes.Inode)
		}
		return t.copyChildren(ctx, source, destination, false)
	case isRegularFile(source.state) && isRegularFile(destination.state):
		contents, err := t.client.openState(ctx, source.path, source.state, os.O_RDONLY, false)
		if err != nil {
			return wrapPathError("restore", source.path, err)
		}
		defer contents.Discard()
		t.fileCount.Add(1)
		return t.copyContents(ctx, contents, destination)
	default:
		return syscall.EEXIST
	}
}

// restoreMissingPath copies source to a path that does not exist, and creates its
// missing ancestors under one temporary name.
func (t *treeCopy) restoreMissingPath(ctx context.Context, source treeNode, destinationPath string) error {
	topPath, names := strings.TrimRight(destinationPath, "/"), []string(nil)
	top, err := t.client.resolveEntryName(ctx, topPath, syscall.EINVAL)
	for errors.Is(err, syscall.ENOENT) && strings.Contains(topPath, "/") {
		parent, name := path.Split(topPath)
		topPath, names = strings.TrimRight(parent, "/"), append(names, name)
		top, err = t.client.resolveEntryName(ctx, topPath, syscall.EINVAL)
	}
	if err != nil {
		return err
	}
	if len(names) == 0 {
		return t.copyNode(ctx, source, treeNode{path: destinationPath, entry: top}, false)
	}
	err = t.client.publishEntry(ctx, top, func(entry entryName) error {
		for _, name := range slices.Backward(slices.DeleteFunc(names, func(name string) bool { return name == "." })) {
			directory, err := t.createDirectory(ctx, entry)
			if err != nil {
				return err
			}
			entry = entryName{directory.GetInode(), name}
		}
		return t.createCopy(ctx, source, treeNode{path: destinationPath, entry: entry})
	})
	if errors.Is(err, syscall.EEXIST) {
		// Another restore may have created the ancestor meanwhile.
		if _, err = t.client.resolvePath(ctx, topPath, followLink); err == nil {
			t.resetProgress()
			return t.restoreNode(ctx, source, destinationPath)
		}
	}
	return err
}
