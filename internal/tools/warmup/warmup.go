// Package warmup fills the caches of a mount by reading files through it.
package warmup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

const (
	readBytes = 1 << 20
	// sectionBytes is the unit of parallel work. It is long enough for the
	// mount's read-ahead to reach its full window.
	sectionBytes = 256 << 20
)

// Result counts what was read.
type Result struct {
	FileCount int64 `json:"file_count"`
	ByteCount int64 `json:"byte_count"`
}

// ReadTrees reads every regular file at or under paths, parallelism sections at
// a time. It follows a symbolic link only if that is one of paths. It calls
// reportBytes, concurrently, with the length of each read.
func ReadTrees(ctx context.Context, paths []string, parallelism int, reportBytes func(int)) (Result, error) {
	var fileCount int64
	var byteCount atomic.Int64
	countBytes := func(count int) {
		byteCount.Add(int64(count))
		reportBytes(count)
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(parallelism)
	visit := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		fileCount++
		for offset := int64(0); offset < info.Size() && ctx.Err() == nil; offset += sectionBytes {
			readers.Go(func() error { return readSection(ctx, path, offset, countBytes) })
		}
		return ctx.Err()
	}
	walkErr := walkTrees(paths, visit)
	// A failed read cancels the walk, and is the cause to report.
	if err := readers.Wait(); err != nil {
		return Result{}, err
	}
	return Result{FileCount: fileCount, ByteCount: byteCount.Load()}, walkErr
}

func walkTrees(paths []string, visit fs.WalkDirFunc) error {
	for _, path := range paths {
		root, err := filepath.EvalSymlinks(path)
		if err != nil {
			return err
		}
		if err := filepath.WalkDir(root, visit); err != nil {
			return err
		}
	}
	return nil
}

func readSection(ctx context.Context, path string, offset int64, countBytes func(int)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := bufpool.Get(readBytes)
	defer bufpool.Put(buffer)
	section := io.NewSectionReader(file, offset, sectionBytes)
	for ctx.Err() == nil {
		count, err := section.Read(buffer)
		countBytes(count)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}
