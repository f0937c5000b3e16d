package selfservice

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

const (
	operationRemove    = "remove"
	operationRemoveAll = "remove recursively"
)

// Lstat is client.Client.Lstat.
func (Client) Lstat(_ context.Context, path string) (fs.FileInfo, error) { return os.Lstat(path) }

// Remove is client.Client.Remove.
func (Client) Remove(ctx context.Context, path string) error {
	return sendRemoval(ctx, operationRemove, path)
}

// RemoveAll is client.Client.RemoveAll.
func (Client) RemoveAll(ctx context.Context, path string) error {
	return sendRemoval(ctx, operationRemoveAll, path)
}

// sendRemoval refuses the paths that resolvePath would turn into that of another entry.
func sendRemoval(ctx context.Context, operation, path string) error {
	trimmed := strings.TrimRight(path, "/")
	if name := filepath.Base(trimmed); name == "." || name == ".." {
		return &fs.PathError{Op: operationRemove, Path: path, Err: syscall.EINVAL}
	}
	if info, err := os.Lstat(trimmed); err == nil && trimmed != path && !info.IsDir() {
		return &fs.PathError{Op: operationRemove, Path: path, Err: syscall.ENOTDIR}
	}
	_, err := sendRequest(ctx, request{Operation: operation}, trimmed)
	return err
}
