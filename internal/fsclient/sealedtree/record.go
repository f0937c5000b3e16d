package sealedtree

import "github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"

// Record is a Node in a form that another process can restore.
type Record struct {
	Root, SealID uint64
	Depth        int
	// Entry is an encoded namespacepb.ManifestEntry.
	Entry []byte
}

// EncodeRecord returns the record of n.
func (n *Node) EncodeRecord() (*Record, error) {
	entry, err := (&namespacepb.ManifestEntry{State: n.State, Pages: n.pages}).MarshalVT()
	return &Record{Root: n.tree.root, SealID: n.tree.sealID, Depth: n.Depth, Entry: entry}, err
}

// DecodeNode is the inverse of EncodeRecord. parent is nil, or the node of the parent directory.
func (r *Record) DecodeNode(source Source, parent *Node) (*Node, error) {
	var entry namespacepb.ManifestEntry
	err := entry.UnmarshalVT(r.Entry)
	n := &Node{Depth: r.Depth, State: entry.State, pages: entry.Pages}
	if parent != nil && parent.tree.root == r.Root && parent.tree.sealID == r.SealID {
		n.tree = parent.tree
	} else {
		n.tree = &tree{source: source, root: r.Root, sealID: r.SealID}
	}
	return n, err
}
