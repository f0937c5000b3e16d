package selfservice

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/fsclient/mountcall"
)

// Client has methods of client.Client for local paths inside a mount. The zero value is valid.
type Client struct{}

// History is client.Client.History.
func (Client) History(ctx context.Context, path string) ([]client.Revision, error) {
	result, err := sendRequest(ctx, request{Operation: operationHistory}, path)
	return result.Revisions, err
}

// Restore is client.Client.Restore, but calls options.ReportPath only at the end.
func (Client) Restore(ctx context.Context, path string, options client.RestoreOptions) (client.CopyResult, error) {
	paths := []string{path}
	if options.Destination != "" {
		paths = append(paths, options.Destination)
	}
	result, err := sendRequest(ctx, request{
		Operation: operationRestore, Revision: options.Revision, At: options.At, Since: options.Since,
		Merge: options.Merge, DryRun: options.DryRun, ReportsPaths: options.ReportPath != nil,
	}, paths...)
	for _, reported := range result.ReportedPaths {
		options.ReportPath(reported)
	}
	return result.Copy, err
}

// Clone is client.Client.Clone.
func (Client) Clone(ctx context.Context, source, destination string) (client.CopyResult, error) {
	result, err := sendRequest(ctx, request{Operation: operationClone}, source, destination)
	return result.Copy, err
}

// DiskUsage is client.Client.DiskUsage.
func (Client) DiskUsage(ctx context.Context, path string) (client.Usage, error) {
	result, err := sendRequest(ctx, request{Operation: operationDiskUsage}, path)
	return result.Usage, err
}

// SummarizeUsage is client.Client.SummarizeUsage.
func (Client) SummarizeUsage(ctx context.Context, path string) (*client.UsageSummary, error) {
	result, err := sendRequest(ctx, request{Operation: operationUsage}, path)
	return result.UsageSummary, err
}

// ListQuotas returns the projects that the user can reach in the mount of the working
// directory or, if that is outside any, in all accessible mounts.
func (Client) ListQuotas(ctx context.Context) ([]client.Quota, error) {
	result, err := sendRequest(ctx, request{Operation: operationListQuotas}, ".")
	quotas := append([]client.Quota{}, result.Quotas...)
	if !errors.Is(err, ErrNoMount) && !errors.Is(err, fs.ErrPermission) {
		addAncestorPaths(quotas)
		return quotas, err
	}
	mountPoints, listErr := listMountPoints()
	if listErr != nil {
		return nil, listErr
	}
	for _, mountPoint := range mountPoints {
		result, mountErr := sendRequest(ctx, request{Operation: operationListQuotas}, mountPoint)
		if mountErr == nil {
			quotas, err = append(quotas, result.Quotas...), nil
		} else if !errors.Is(mountErr, fs.ErrPermission) {
			return nil, mountErr
		}
	}
	return quotas, err
}

// addAncestorPaths sets the missing paths of the projects at or above the working directory. A scoped
// mount cannot list the directories that lead to them.
func addAncestorPaths(quotas []client.Quota) {
	directory, err := resolvePath(".")
	mountPoint, mountErr := findMountPoint(directory)
	if err != nil || mountErr != nil {
		return
	}
	for ; directory != mountPoint; directory = filepath.Dir(directory) {
		var status syscall.Stat_t
		if syscall.Stat(directory, &status) != nil {
			continue
		}
		for index, quota := range quotas {
			if quota.Path == "" && quota.Inode == status.Ino {
				quotas[index].Path = directory
			}
		}
	}
	slices.SortFunc(quotas, func(a, b client.Quota) int { return cmp.Compare(a.Path, b.Path) })
}

// sendRequest runs r in the mount that has paths, which are a source and an optional destination.
func sendRequest(ctx context.Context, r request, paths ...string) (result response, err error) {
	fields := []*[]byte{&r.Path, &r.Destination}
	resolvedPaths := make([]string, len(paths))
	for index, path := range paths {
		if resolvedPaths[index], err = resolvePath(path); err != nil {
			return result, &fs.PathError{Op: r.Operation, Path: path, Err: err}
		}
		*fields[index] = []byte(resolvedPaths[index])
	}
	directory, err := openCommonAncestor(resolvedPaths)
	if err != nil {
		return result, fmt.Errorf("%s: %w", r.Operation, err)
	}
	defer directory.Close()
	r.DirectoryPath = []byte(directory.Name())
	encoded, err := json.Marshal(r)
	if err != nil {
		return result, err
	}
	if encoded, err = mountcall.Call(ctx, directory, encoded); err == nil {
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&result)
	} else if errors.Is(err, syscall.ENOTTY) {
		err = errors.New("it runs a release before 0.4.0")
	}
	if err != nil {
		return result, fmt.Errorf("%s: call the mount at %s: %w", r.Operation, directory.Name(), err)
	}
	return result, result.getError()
}
