// Package sealedtree writes and reads the manifest of a sealed tree: a copy of its names and states in the
// block store. Readers of a manifest ask a shard only whether the seal still holds, and a lease usually answers that.
package sealedtree

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"sort"
	"sync/atomic"
	"syscall"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ErrNoManifest means that the tree must be read from the shards: it has no intact manifest, or the
// client has a project scope.
var ErrNoManifest = errors.New("the sealed tree has no readable manifest")

// Source is the part of a client that a tree uses.
type Source interface {
	// GetDirectoryAttributes returns attributes whose seal is current.
	GetDirectoryAttributes(ctx context.Context, directory uint64) (*namespacepb.Attributes, error)
	GetSealManifest(ctx context.Context, request *namespacepb.GetSealManifestRequest) (*namespacepb.SealManifest, error)
	ReadBlockRange(ctx context.Context, part block.Range) ([]byte, error)
}

// tree is one seal of a directory.
type tree struct {
	source       Source
	root, sealID uint64
	hasEnded     atomic.Bool
	// contents is nil before the first use.
	contents atomic.Pointer[treeContents]
}

// treeContents is the zero value for ErrNoManifest.
type treeContents struct {
	blocks    []*namespacepb.ManifestBlock
	rootPages []*namespacepb.ManifestPage
}

// Node is an inode of a sealed tree. It is immutable.
type Node struct {
	tree *tree
	// Depth is 0 for the root.
	Depth int
	// State is nil for the root.
	State *namespacepb.InodeState
	pages []*namespacepb.ManifestPage
}

// NewRoot returns the node of a directory whose attributes have a published seal. It makes no call.
func NewRoot(source Source, attributes *namespacepb.Attributes) *Node {
	return &Node{tree: &tree{source: source, root: attributes.Inode, sealID: attributes.GetPublishedSeal()}}
}

// GetSealID returns SealMark.Id.
func (n *Node) GetSealID() uint64 { return n.tree.sealID }

// CheckSeal returns ESTALE if the tree was unsealed before the call.
func (n *Node) CheckSeal(ctx context.Context) error {
	t := n.tree
	if !t.hasEnded.Load() {
		attributes, err := t.source.GetDirectoryAttributes(ctx, t.root)
		if err != nil && !errors.Is(err, syscall.ESTALE) || attributes.GetPublishedSeal() == t.sealID {
			return err
		}
		t.hasEnded.Store(true)
	}
	return fserr.FromErrno(syscall.ESTALE)
}

// Lookup returns the child of the directory n, or ENOENT. It fails as CheckSeal does, or with ErrNoManifest.
func (n *Node) Lookup(ctx context.Context, name []byte) (*Node, error) {
	if err := namespacepb.ValidateName(name); err != nil {
		return nil, err
	}
	contents, pages, err := n.getPages(ctx)
	if err != nil {
		return nil, err
	}
	var found *namespacepb.ManifestEntry
	end := sort.Search(len(pages), func(index int) bool { return bytes.Compare(pages[index].FirstName, name) > 0 })
	err = n.readPages(ctx, contents, pages[max(end-1, 0):end], name,
		func(_ []byte, entry *namespacepb.ManifestEntry) { found = entry })
	if err != nil {
		return nil, err
	}
	if found == nil {
		return nil, fserr.FromErrno(syscall.ENOENT)
	}
	return &Node{tree: n.tree, Depth: n.Depth + 1, State: found.State, pages: found.Pages}, nil
}

// VisitEntries calls visit with the entries of the directory n, in order and without states, a page at a time.
// It fails as Lookup does.
func (n *Node) VisitEntries(ctx context.Context, visit func([]*namespacepb.DirectoryEntry) error) error {
	contents, pages, err := n.getPages(ctx)
	for ; err == nil && len(pages) > 0; pages = pages[1:] {
		var entries []*namespacepb.DirectoryEntry
		err = n.readPages(ctx, contents, pages[:1], nil, func(name []byte, entry *namespacepb.ManifestEntry) {
			attributes := entry.State.GetAttributes()
			entries = append(entries, &namespacepb.DirectoryEntry{
				Name:  bytes.Clone(name),
				Entry: &namespacepb.Entry{Inode: attributes.GetInode(), Type: attributes.GetType()},
			})
		})
		if err == nil {
			err = visit(entries)
		}
	}
	return err
}

func (n *Node) getPages(ctx context.Context) (*treeContents, []*namespacepb.ManifestPage, error) {
	if err := n.CheckSeal(ctx); err != nil {
		return nil, nil, err
	}
	contents, err := n.loadContents(ctx)
	switch {
	case err != nil:
		return nil, nil, err
	case contents.blocks == nil:
		return nil, nil, ErrNoManifest
	case n.Depth == 0:
		return contents, contents.rootPages, nil
	default:
		return contents, n.pages, nil
	}
}

func (n *Node) loadContents(ctx context.Context) (*treeContents, error) {
	t := n.tree
	if contents := t.contents.Load(); contents != nil {
		return contents, nil
	}
	manifest, err := t.source.GetSealManifest(ctx, &namespacepb.GetSealManifestRequest{Inode: t.root, SealId: t.sealID})
	contents := &treeContents{blocks: manifest.GetBlocks()}
	if errors.Is(err, syscall.EACCES) {
		err = nil
	} else if manifest != nil {
		err = n.readPages(ctx, contents, []*namespacepb.ManifestPage{manifest.RootPage}, nil,
			func(_ []byte, root *namespacepb.ManifestEntry) { contents.rootPages = root.Pages })
	}
	if err == nil {
		t.contents.Store(contents)
	}
	return contents, err
}

// readPages visits the entry onlyName, or all entries if that is nil.
func (n *Node) readPages(
	ctx context.Context, contents *treeContents, pages []*namespacepb.ManifestPage, onlyName []byte,
	visit func(name []byte, entry *namespacepb.ManifestEntry),
) error {
	for _, page := range pages {
		data, err := n.readPage(ctx, contents, page)
		if err != nil {
			return err
		}
		for len(data) > 0 {
			name, nameLength := protowire.ConsumeBytes(data)
			encoded, entryLength := protowire.ConsumeBytes(data[max(nameLength, 0):])
			if nameLength < 0 || entryLength < 0 {
				return n.discardManifest(protowire.ParseError(min(nameLength, entryLength)))
			}
			if data = data[nameLength+entryLength:]; onlyName != nil && !bytes.Equal(name, onlyName) {
				continue
			}
			entry := new(namespacepb.ManifestEntry)
			if err := entry.UnmarshalVT(encoded); err != nil {
				return n.discardManifest(err)
			}
			visit(name, entry)
		}
	}
	return nil
}

func (n *Node) readPage(ctx context.Context, contents *treeContents, page *namespacepb.ManifestPage) ([]byte, error) {
	if int(page.GetBlockIndex()) >= len(contents.blocks) || page.GetLength() == 0 ||
		uint64(page.Offset)+uint64(page.Length) > uint64(contents.blocks[page.BlockIndex].Length) {
		return nil, n.discardManifest(errors.New("a page is outside its block"))
	}
	stored := contents.blocks[page.BlockIndex]
	data, err := n.tree.source.ReadBlockRange(ctx, block.Range{
		Hash: block.Hash(stored.Hash), BlockLength: int(stored.Length),
		Offset: int(page.Offset), Length: int(page.Length),
	})
	if err == nil || ctx.Err() != nil || fserr.Is(err, fserr.Unavailable) {
		return data, err
	}
	// Garbage collection deletes the blocks after an unseal.
	if err := n.CheckSeal(ctx); err != nil {
		return nil, err
	}
	return nil, n.discardManifest(err)
}

// discardManifest makes the tree's readers use the shards, and returns ErrNoManifest.
func (n *Node) discardManifest(cause error) error {
	if previous := n.tree.contents.Swap(&treeContents{}); previous == nil || previous.blocks != nil {
		slog.Warn("the manifest of a sealed tree is damaged, so the shards answer; unseal the tree and seal it again",
			"inode", n.tree.root, "error", cause)
	}
	return ErrNoManifest
}
