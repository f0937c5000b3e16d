package transfer

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path"

	"github.com/vulcan-fs/vulcan/client"
)

const listPageEntries = 1024

// List visits the entries of the directory root in name order, or root itself
// if it is not a directory. With isRecursive, a subdirectory's entries follow
// it. Memory use does not grow with the size of a directory.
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
	directory, err := cluster.Open(ctx, directoryPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	for {
		entries, err := directory.ReadDir(listPageEntries)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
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
	}
}
