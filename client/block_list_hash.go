package client

import (
	"crypto/sha256"
	"fmt"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// HashBlockList identifies the bytes of the saved version that is open, and reads no block. Files with equal results
// have equal bytes. Clones and restored files have the result of their original, but other copies may not.
func (f *File) HashBlockList() ([]byte, error) {
	digest := sha256.New()
	err := f.useContents(namespacepb.AccessRead, func() error {
		version := &namespacepb.Version{Number: f.handle.GetVersionID(), Size: uint64(f.getSize())}
		fmt.Fprintln(digest, version.Size)
		state := metaclient.State{InodeState: &namespacepb.InodeState{
			Attributes: &namespacepb.Attributes{Inode: uint64(f.inode)}, Version: version,
		}}
		return f.client.forEachExtentPage(f.ctx, state, func(extents []*namespacepb.Extent) error {
			for _, extent := range extents {
				fmt.Fprintf(digest, "%d %d %x %d\n", extent.Offset, extent.Length, extent.Hash, extent.BlockOffset)
			}
			return nil
		})
	})
	return digest.Sum(nil), f.wrapError("hash", err)
}
