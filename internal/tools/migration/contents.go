package migration

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

const bufferBytes = 1 << 20

// visitData calls visit with each part of the first size bytes of file that is not a hole.
func visitData(ctx context.Context, file sourceFile, size int64, visit func(data []byte, offset int64) error) error {
	buffer := bufpool.Get(int(min(size, bufferBytes)))
	defer bufpool.Put(buffer)
	for offset := int64(0); offset < size; {
		start, err := file.seekData(offset, false)
		if errors.Is(err, syscall.ENXIO) {
			return nil
		} else if err != nil {
			return err
		}
		end, err := file.seekData(start, true)
		for offset, end = start, min(end, size); err == nil && offset < end; {
			data := buffer[:min(end-offset, int64(len(buffer)))]
			if _, err = file.ReadAt(data, offset); err == nil {
				err = cmp.Or(visit(data, offset), context.Cause(ctx))
			}
			offset += int64(len(data))
		}
		if err != nil {
			return cmp.Or(file.checkUnchanged(), err)
		}
	}
	return nil
}

var errContentsDiffer = errors.New("the copy has other bytes than its source")

// compareContents fails with errContentsDiffer unless two files of size bytes are equal. It reads no common hole.
func compareContents(ctx context.Context, source, copied sourceFile, size int64) error {
	buffer := bufpool.Get(int(min(size, bufferBytes)))
	defer bufpool.Put(buffer)
	compareWith := func(other io.ReaderAt) func([]byte, int64) error {
		return func(data []byte, offset int64) error {
			if _, err := other.ReadAt(buffer[:len(data)], offset); err != nil {
				return err
			}
			if !bytes.Equal(data, buffer[:len(data)]) {
				return errContentsDiffer
			}
			return nil
		}
	}
	if err := visitData(ctx, source, size, compareWith(copied)); err != nil {
		return err
	}
	return visitData(ctx, dataInHoles{source, copied, size}, size, compareWith(source))
}

// dataInHoles is the part of a file that has data where source has a hole.
type dataInHoles struct {
	source sourceFile
	sourceFile
	size int64
}

func (h dataInHoles) seekData(start int64, findsHole bool) (int64, error) {
	if findsHole {
		end, err := h.sourceFile.seekData(start, true)
		if nextData, dataErr := h.source.seekData(start, false); dataErr == nil {
			end = min(end, nextData)
		}
		return max(end, start+1), err // The source may be changing.
	}
	for start < h.size {
		data, err := h.sourceFile.seekData(start, false)
		if err != nil {
			return 0, err
		}
		if start, err = h.source.seekData(data, true); err != nil || start == data {
			return data, err
		}
	}
	return 0, syscall.ENXIO
}
