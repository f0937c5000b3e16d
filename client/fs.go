package client

import (
	"context"
	"io/fs"
)

// FS returns a read-only view for packages that take an fs.FS. It also
// implements fs.StatFS, fs.ReadDirFS, fs.ReadFileFS and fs.ReadLinkFS. ctx
// applies to all calls on the view and its files.
func (c *Client) FS(ctx context.Context) fs.FS {
	return fileSystem{ctx: ctx, client: c}
}

type fileSystem struct {
	ctx    context.Context
	client *Client
}

var _ interface {
	fs.StatFS
	fs.ReadDirFS
	fs.ReadFileFS
	fs.ReadLinkFS
} = fileSystem{}

// callWithValidPath refuses the paths that io/fs forbids.
func callWithValidPath[Result any](
	ctx context.Context, operation, path string, call func(context.Context, string) (Result, error),
) (Result, error) {
	if !fs.ValidPath(path) {
		var zero Result
		return zero, &fs.PathError{Op: operation, Path: path, Err: fs.ErrInvalid}
	}
	return call(ctx, path)
}

func (s fileSystem) Open(path string) (fs.File, error) {
	file, err := callWithValidPath(s.ctx, "open", path, s.client.Open)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (s fileSystem) Stat(path string) (fs.FileInfo, error) {
	return callWithValidPath(s.ctx, "stat", path, s.client.Stat)
}

func (s fileSystem) Lstat(path string) (fs.FileInfo, error) {
	return callWithValidPath(s.ctx, "lstat", path, s.client.Lstat)
}

func (s fileSystem) ReadDir(path string) ([]fs.DirEntry, error) {
	return callWithValidPath(s.ctx, "readdir", path, s.client.ReadDir)
}

func (s fileSystem) ReadFile(path string) ([]byte, error) {
	return callWithValidPath(s.ctx, "read", path, s.client.ReadFile)
}

func (s fileSystem) ReadLink(path string) (string, error) {
	return callWithValidPath(s.ctx, "readlink", path, s.client.Readlink)
}
