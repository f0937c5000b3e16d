package snapshottree

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// ReadFile fills buffer with the bytes of file at offset, and returns the part that precedes the end of the file.
func ReadFile(
	ctx context.Context, readNode NodeReader, blocks *blockcache.Cache, file *snapshotpb.Entry,
	buffer []byte, offset int64,
) ([]byte, error) {
	start := min(uint64(offset), file.Size)
	end := min(start+uint64(len(buffer)), file.Size)
	buffer = buffer[:end-start]
	clear(buffer)
	var requests []blockcache.Request
	for extent, err := range Extents.ReadItems(ctx, readNode, file, MakeOffsetKey(start)) {
		if err != nil {
			return nil, err
		}
		if extent.Offset >= end {
			break
		}
		hash, err := block.HashFromBytes(extent.Hash)
		if err != nil {
			return nil, err
		}
		if partStart, partEnd := max(start, extent.Offset), min(end, extent.GetEndOffset()); partStart < partEnd {
			part := block.Range{
				Hash: hash, BlockLength: int(extent.BlockLength),
				Offset: int(extent.BlockOffset) + int(partStart-extent.Offset), Length: int(partEnd - partStart),
			}
			requests = append(requests,
				blockcache.Request{Range: part, Destination: buffer[partStart-start:][:part.Length]})
		}
	}
	return buffer, blocks.Read(ctx, requests...)
}
