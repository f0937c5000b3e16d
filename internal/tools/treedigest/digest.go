// Package treedigest computes one hash of a tree's names and bytes. docs/user/snapshots.md defines it.
package treedigest

import (
	"context"
	"io"
	"io/fs"
	"slices"

	"lukechampine.com/blake3"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
)

const parallelism = 16

// Node is a file of any type.
type Node interface {
	getName() string
	getType() fs.FileMode
	// listChildren returns a function whose pages are sorted by the bytes of the names.
	listChildren() pageReader
	readLink(ctx context.Context) (string, error)
	openFile(ctx context.Context) (io.ReadCloser, error)
}

type pageReader = func(ctx context.Context, maxCount int) (_ []Node, isLast bool, _ error)

type digester struct {
	pool        *forkjoin.Pool
	reportBytes func(byteCount int)
}

// ComputeDigest reads all bytes at and below root. It calls reportBytes concurrently.
func ComputeDigest(ctx context.Context, root Node, reportBytes func(byteCount int)) (block.Hash, error) {
	return digester{forkjoin.NewPool(parallelism), reportBytes}.hashNode(ctx, root)
}

// newHasher uses a key, so that no regular file has the digest of a node of another type.
func newHasher(typeName string) *blake3.Hasher {
	key := block.Sum([]byte("vulcan digest 1 " + typeName))
	return blake3.New(block.HashSize, key[:])
}

func (d digester) hashNode(ctx context.Context, node Node) (_ block.Hash, err error) {
	var hasher *blake3.Hasher
	switch node.getType() {
	case 0:
		hasher = blake3.New(block.HashSize, nil)
		err = d.writeFile(ctx, hasher, node)
	case fs.ModeDir:
		hasher = newHasher("directory")
		err = d.writeChildren(ctx, hasher, node)
	case fs.ModeSymlink:
		var target string
		target, err = node.readLink(ctx)
		hasher = newHasher("symlink")
		_, _ = hasher.Write([]byte(target))
	default:
		hasher = newHasher("special")
	}
	return block.Hash(hasher.Sum(nil)), err
}

func (d digester) writeFile(ctx context.Context, hasher *blake3.Hasher, node Node) error {
	file, err := node.openFile(ctx)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := bufpool.Get(block.MaxSize)
	defer bufpool.Put(buffer)
	for ctx.Err() == nil {
		length, err := file.Read(buffer)
		_, _ = hasher.Write(buffer[:length])
		if d.reportBytes(length); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (d digester) writeChildren(ctx context.Context, hasher *blake3.Hasher, directory Node) error {
	return treeclient.PageWalk[Node, block.Hash]{
		Pool: d.pool, ReadPage: directory.listChildren(), VisitEntry: d.hashNode,
		FinishPage: func(_ context.Context, children []Node, digests []block.Hash) error {
			for index, child := range children {
				_, _ = hasher.Write(slices.Concat([]byte(child.getName()), []byte{0}, digests[index][:]))
			}
			return nil
		},
	}.VisitPages(ctx)
}
