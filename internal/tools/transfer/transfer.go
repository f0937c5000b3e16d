// Package transfer lists the trees of a cluster and copies files between it and
// the local file system, without a mount.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filecopy"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Options configures a copy.
type Options struct {
	// Recursive permits directories as sources.
	Recursive bool
	// Parallelism is the number of files copied concurrently.
	Parallelism int
	// Progress, if set, is written the bytes that are copied, concurrently.
	Progress io.Writer
}

// Put copies local sources into the cluster. Like cp, it copies into destination
// if that is a directory, and otherwise the only source to destination itself.
// It keeps permission bits, modification times and the symbolic links in trees,
// merges directories, and replaces each file as a whole.
func Put(
	ctx context.Context, cluster *client.Client, sources []string, destination string, options Options,
) (client.CopyResult, error) {
	return copyPaths(ctx, localVolume{}, clusterVolume{cluster}, sources, destination, options)
}

// Get is Put in the other direction.
func Get(
	ctx context.Context, cluster *client.Client, sources []string, destination string, options Options,
) (client.CopyResult, error) {
	return copyPaths(ctx, clusterVolume{cluster}, localVolume{}, sources, destination, options)
}

// PutStream saves everything that source yields as one version of destination. permissions applies to a new file.
func PutStream(
	ctx context.Context, cluster *client.Client, source io.Reader, destination string, permissions fs.FileMode,
) (client.CopyResult, error) {
	// The pipe lets ctx end a read that blocks in source.
	reader, writer := io.Pipe()
	defer reader.Close()
	defer context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })()
	go func() {
		_, err := filecopy.CopyStream(writer, source)
		writer.CloseWithError(cmp.Or(err, context.Cause(ctx)))
	}()
	file := filecopy.File{Path: destination, Permissions: permissions, IsArgument: true, IsStream: true}
	byteCount, err := cluster.SaveCopy(ctx, file, reader)
	return client.CopyResult{FileCount: 1, Bytes: byteCount}, err
}

// GetStream writes one version of source to destination. The end of ctx abandons a write that blocks.
func GetStream(ctx context.Context, cluster *client.Client, source string, destination io.Writer) error {
	file, err := cluster.Open(ctx, source)
	if err != nil {
		return err
	}
	defer file.Close()
	copied := make(chan error, 1)
	go func() {
		_, err := filecopy.CopyStream(destination, file)
		copied <- err
	}()
	select {
	case err := <-copied:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

type copier struct {
	// destination is the argument of the command.
	destination string
	options     Options
	pool        *forkjoin.Pool
	// sourcesByFile is set if directories are merged into one target, so that their files can collide.
	sourcesByFile *sync.Map

	fileCount, directoryCount, byteCount atomic.Int64
}

// copyTask is one entry to copy. Its volumes may be bound to the directories of its paths.
type copyTask struct {
	from, to            volume
	source, destination string
	// treeDestination is the copy of the argument that has the entry, or nil for the argument itself.
	treeDestination *treeDestination
}

func copyPaths(
	ctx context.Context, from, to volume, sources []string, destination string, options Options,
) (client.CopyResult, error) {
	destinationInfo, err := to.Stat(ctx, destination)
	isIntoDirectory := err == nil && destinationInfo.IsDir()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return client.CopyResult{}, err
	}
	if len(sources) > 1 && !isIntoDirectory {
		return client.CopyResult{}, fmt.Errorf("%d sources need a directory as the destination, and %q is not one",
			len(sources), destination)
	}
	if isIntoDirectory {
		if to, err = to.BindDirectory(ctx, destination); err != nil {
			return client.CopyResult{}, err
		}
		defer to.Unbind()
	}
	c := &copier{
		destination: destination, options: options, pool: forkjoin.NewPool(options.Parallelism),
	}
	err = c.pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		sourcesByTarget := make(map[string]string)
		var copies []func() error
		for _, source := range sources {
			info, err := from.Stat(ctx, source)
			if err != nil {
				return err
			}
			target := destination
			if name := path.Base(source); isIntoDirectory {
				if name == ".." || name == "/" {
					name = "."
				}
				// path.Join would apply ".." before symbolic links.
				target = strings.TrimRight(destination, "/") + "/" + name
			}
			if other, isTaken := sourcesByTarget[target]; isTaken && !info.IsDir() {
				return newCollisionError(other, source, target)
			} else if isTaken || len(sources) > 1 && path.Base(target) == "." {
				c.sourcesByFile = new(sync.Map)
			}
			sourcesByTarget[target] = source
			task := copyTask{from: from, to: to, source: source, destination: target}
			copies = append(copies, func() error { return c.copyEntry(ctx, task, info) })
		}
		for _, copySource := range copies {
			group.Go(copySource)
		}
		return nil
	})
	return client.CopyResult{
		FileCount: c.fileCount.Load(), DirectoryCount: c.directoryCount.Load(), Bytes: c.byteCount.Load(),
	}, err
}

func newCollisionError(first, second, destination string) error {
	return fmt.Errorf("the sources %q and %q would both be copied to %q", first, second, destination)
}

func (c *copier) copyEntry(ctx context.Context, task copyTask, info fs.FileInfo) error {
	if c.sourcesByFile != nil && !info.IsDir() {
		if other, isTaken := c.sourcesByFile.LoadOrStore(path.Clean(task.destination), task.source); isTaken {
			return newCollisionError(other.(string), task.source, task.destination)
		}
	}
	switch info.Mode().Type() {
	case 0:
		return c.copyFile(ctx, task)
	case fs.ModeDir:
		return c.copyDirectory(ctx, task, info)
	case fs.ModeSymlink:
		return c.copySymlink(ctx, task)
	default:
		return fmt.Errorf("%q has the mode %s: only files, directories and symbolic links can be copied",
			task.source, info.Mode())
	}
}

func (c *copier) copyFile(ctx context.Context, task copyTask) error {
	file, err := task.from.OpenStream(ctx, task.source)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat() // The listing may describe a file that has since been replaced.
	if err != nil {
		return err
	}
	var contents io.Reader = file
	if c.options.Progress != nil {
		contents = io.TeeReader(file, c.options.Progress)
	}
	permissions, err := getCopyPermissions(ctx, task.from, task.source, info)
	if err != nil {
		return err
	}
	byteCount, err := task.to.SaveCopy(ctx, filecopy.File{
		Path: task.destination, Permissions: permissions, GID: getGroup(info), ModificationTime: info.ModTime(),
		SourcePath: task.source, IsArgument: task.destination == c.destination,
	}, contents)
	if err != nil {
		return err
	}
	c.fileCount.Add(1)
	c.byteCount.Add(byteCount)
	return nil
}

func (c *copier) copySymlink(ctx context.Context, task copyTask) error {
	target, err := task.from.Readlink(ctx, task.source)
	if err != nil {
		return err
	}
	if err = task.to.Symlink(ctx, target, task.destination); errors.Is(err, fs.ErrExist) {
		err = c.replaceWithSymlink(ctx, task.to, target, task.destination)
	}
	c.fileCount.Add(1)
	return err
}

// replaceWithSymlink never leaves destination absent.
func (c *copier) replaceWithSymlink(ctx context.Context, to volume, target, destination string) error {
	if existing, err := to.Readlink(ctx, destination); err == nil && existing == target {
		return nil
	}
	temporaryPath := newTemporaryPath(destination)
	err := to.Symlink(ctx, target, temporaryPath)
	if err == nil {
		err = to.Rename(ctx, temporaryPath, destination)
	}
	if err != nil {
		_ = to.Remove(context.WithoutCancel(ctx), temporaryPath) // A failure only leaves the temporary name.
		return fmt.Errorf("replace %q: %w", destination, err)
	}
	return nil
}

// newTemporaryPath returns an unused path in the directory of finalPath.
func newTemporaryPath(finalPath string) string {
	directory, _ := path.Split(finalPath)
	return directory + namespacepb.NewTemporaryName()
}

func (c *copier) copyDirectory(ctx context.Context, task copyTask, info fs.FileInfo) error {
	to, source, destination := task.to, task.source, task.destination
	if !c.options.Recursive {
		return fmt.Errorf("%q: %w (use --recursive)", source, syscall.EISDIR)
	}
	from, err := task.from.BindDirectory(ctx, source)
	if err != nil {
		return err
	}
	defer from.Unbind()
	if err := task.treeDestination.checkDistinct(ctx, from, source, info); err != nil {
		return err
	}
	entries, err := from.ReadDir(ctx, source)
	if err != nil {
		return err
	}
	permissions, err := getCopyPermissions(ctx, from, source, info)
	if err != nil {
		return err
	}
	if parent, _ := path.Split(strings.TrimRight(destination, "/")); destination == c.destination && parent != "" {
		if to, err = to.BindDirectory(ctx, parent); err != nil {
			return err
		}
		defer to.Unbind()
	}
	finalMode, isOwnCopy, err := c.prepareDirectory(ctx, to, destination, permissions, getGroup(info))
	if err != nil {
		return err
	}
	if to, err = to.BindDirectory(ctx, destination); err != nil {
		return err
	}
	defer to.Unbind()
	if task.from, task.to = from, to; task.treeDestination == nil {
		if task.treeDestination, err = newTreeDestination(ctx, task, info); err != nil {
			return err
		}
	}
	c.directoryCount.Add(1)
	if err := c.copyChildren(ctx, task, entries); err != nil || !isOwnCopy {
		return err
	}
	if err := to.Chtimes(ctx, destination, time.Time{}, info.ModTime()); err != nil || permissions&0o700 == 0o700 {
		return err
	}
	return to.Chmod(ctx, destination, finalMode)
}

// prepareDirectory creates a directory unless it exists. isOwnCopy is set if it is new, or is the user's and
// has the mode of an earlier copy of a read-only source. It then has finalMode, except that its owner can fill it.
func (c *copier) prepareDirectory(
	ctx context.Context, to volume, destination string, permissions fs.FileMode, gid uint32,
) (finalMode fs.FileMode, isOwnCopy bool, err error) {
	ctx = context.WithoutCancel(ctx) // A repetition of a cancelled copy keeps the modes that it finds.
	restricted := filecopy.RestrictToAnyGroup(permissions)
	if permissions, err = applyDefaultACL(ctx, to, destination, permissions); err != nil {
		return 0, false, err
	}
	restricted &= permissions
	err = to.Mkdir(ctx, destination, restricted|0o700)
	isCreated := err == nil
	if isCreated {
		err = keepGroup(ctx, to, destination, permissions&^restricted, gid)
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return 0, false, err
	}
	existing, err := to.Lstat(ctx, destination)
	if err != nil {
		return 0, false, err
	}
	if !existing.IsDir() {
		return 0, false, fmt.Errorf("%q exists with the mode %s: %w", destination, existing.Mode(), syscall.ENOTDIR)
	}
	if restricted != permissions && !hasIntendedGroup(ctx, to, destination, existing, gid) {
		permissions = restricted
	}
	mode := existing.Mode() &^ fs.ModeDir
	finalMode = permissions | mode&fs.ModeSetgid
	isOwnCopy = isCreated || permissions&0o700 != 0o700 && mode|0o700 == finalMode|0o700 && to.IsOwnedByUser(existing)
	if isOwnCopy && mode != finalMode|0o700 {
		err = to.Chmod(ctx, destination, finalMode|0o700)
	}
	return finalMode, isOwnCopy, err
}

func (c *copier) copyChildren(ctx context.Context, parent copyTask, entries []fs.DirEntry) error {
	return c.pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for _, entry := range entries {
			if namespacepb.IsTemporaryName([]byte(entry.Name())) {
				continue
			}
			group.Go(func() error {
				task := parent
				task.source, task.destination = parent.source+"/"+entry.Name(), parent.destination+"/"+entry.Name()
				from, info, err := parent.from.ResolveEntry(ctx, task.source, entry)
				if errors.Is(err, errEntryRemoved) {
					return nil
				} else if err != nil {
					return err
				}
				task.from = from
				return c.copyEntry(ctx, task, info)
			})
		}
		return nil
	})
}
