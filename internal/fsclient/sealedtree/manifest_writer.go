package sealedtree

import (
	"context"
	"fmt"
	"sync"
	"syscall"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// A page ends at targetPageBytes, which bounds the cost of a lookup.
	targetPageBytes = 8 << 10
	// A block ends at targetBlockBytes, which spreads a software tree over several storage nodes.
	targetBlockBytes = 512 << 10
)

// ManifestWriter packs pages into blocks. It is safe for concurrent use.
type ManifestWriter struct {
	// PutBlock makes a block durable, and does not keep data.
	PutBlock func(ctx context.Context, hash block.Hash, data []byte) error

	mu     sync.Mutex
	blocks []*namespacepb.ManifestBlock
	buffer []byte
}

// WriteEntries stores consecutive entries of a directory, which are sorted by their names.
func (w *ManifestWriter) WriteEntries(
	ctx context.Context, names [][]byte, entries []*namespacepb.ManifestEntry,
) (pages []*namespacepb.ManifestPage, _ error) {
	var data []byte
	firstIndex := 0
	for index, entry := range entries {
		encoded, err := entry.MarshalVT()
		if err != nil {
			return nil, err
		}
		data = protowire.AppendBytes(protowire.AppendBytes(data, names[index]), encoded)
		if len(data) < targetPageBytes && index < len(entries)-1 {
			continue
		}
		page, err := w.writePage(ctx, data)
		if err != nil {
			return nil, err
		}
		page.FirstName = names[firstIndex]
		pages, data, firstIndex = append(pages, page), data[:0], index+1
	}
	return pages, nil
}

func (w *ManifestWriter) writePage(ctx context.Context, data []byte) (*namespacepb.ManifestPage, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.buffer)+len(data) > targetBlockBytes {
		if err := w.flushLocked(ctx); err != nil {
			return nil, err
		}
	}
	if len(data) > block.MaxSize || len(w.blocks) == namespacepb.MaxCommitExtents {
		return nil, fmt.Errorf("%w: the tree or one of its directories has too many entries; seal smaller parts",
			syscall.EFBIG)
	}
	page := &namespacepb.ManifestPage{
		BlockIndex: uint32(len(w.blocks)), Offset: uint32(len(w.buffer)), Length: uint32(len(data)),
	}
	w.buffer = append(w.buffer, data...)
	return page, nil
}

func (w *ManifestWriter) flushLocked(ctx context.Context) error {
	if len(w.buffer) == 0 {
		return nil
	}
	hash := block.Sum(w.buffer)
	if err := w.PutBlock(ctx, hash, w.buffer); err != nil {
		return err
	}
	w.blocks = append(w.blocks, &namespacepb.ManifestBlock{Hash: hash[:], Length: uint32(len(w.buffer))})
	w.buffer = w.buffer[:0]
	return nil
}

// Finish stores the entry of the tree's root, and all blocks.
func (w *ManifestWriter) Finish(
	ctx context.Context, root *namespacepb.ManifestEntry,
) (*namespacepb.SealManifest, error) {
	pages, err := w.WriteEntries(ctx, [][]byte{nil}, []*namespacepb.ManifestEntry{root})
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	err = w.flushLocked(ctx)
	return &namespacepb.SealManifest{Blocks: w.blocks, RootPage: pages[0]}, err
}
