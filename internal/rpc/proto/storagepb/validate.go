package storagepb

import (
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// DecodeBatch splits the concatenated hashes of a request, and refuses more
// than MaxBatchCount.
func DecodeBatch(encoded []byte) ([]block.Hash, error) {
	if count := len(encoded) / block.HashSize; count > MaxBatchCount {
		return nil, fserr.New(fserr.Invalid, "request has %d hashes, expected at most %d", count, MaxBatchCount)
	}
	return block.HashesFromBytes(encoded)
}

// CheckNodeID refuses a request that reached another node than the one it names.
func CheckNodeID(requested uint32, actual ids.NodeID) error {
	if ids.NodeID(requested) != actual {
		return fserr.New(fserr.Unavailable, "request for storage node %d reached storage node %d", requested, actual)
	}
	return nil
}

// GetRange returns the block that the request names.
func (request *GetCachedRequest) GetRange() (block.Range, error) {
	hash, err := block.HashFromBytes(request.Hash)
	if err == nil && (request.Length == 0 || request.Length > block.MaxSize) {
		err = fserr.New(fserr.Invalid, "block length is %d, expected 1 to %d", request.Length, block.MaxSize)
	}
	return block.Range{Hash: hash, BlockLength: int(request.Length), Length: int(request.Length)}, err
}
