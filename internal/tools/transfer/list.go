package transfer

import (
	"context"
	"io/fs"
	"path"

	"github.com/vulcan-fs/vulcan/client"
)

// List visits the entries of the directory root in name order, or root itself
// if it is not a directory. With isRecursive, a subdirectory's entries follow
// it. A directory's entries have each concurrent rename entirely or not at all.
func List(
	ctx context.Context, cluster *client.Client, root string, isRecursive bool, visit func(
		path string, info fs.FileInfo,
	) error,
) error {
	info, err := cluster.Lstat(ctx, root)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return visit(root, info)
	}
	var visitEntry func(string, fs.FileInfo) error
	visitEntry = func(entryPath string, info fs.FileInfo) error {
		if err := visit(entryPath, info); err != nil || !isRecursive || !info.IsDir() {
			return err
		}
		return listDirectory(ctx, cluster, entryPath, visitEntry)
	}
	return listDirectory(ctx, cluster, root, visitEntry)
}

func listDirectory(
	ctx context.Context, cluster *client.Client, directoryPath string, visit func(string, fs.FileInfo) error,
) error {
	entries, err := cluster.ReadDir(ctx, directoryPath)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil {
			err = visit(path.Join(directoryPath, entry.Name()), info)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
