package fuse

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/handover"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealedtree"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A reload copies all directory nodes to the successor. A predecessor's nodes then only stand for the directories in
// the offers that it gets: it never returns one to the kernel, and never forgets one.

// encodeDirectories describes the given directory nodes and their ancestors.
func (fs *fileSystem) encodeDirectories(nodes ...*kernelNode) (directories []handover.Directory, _ error) {
	isEncoded := make(map[*kernelNode]bool)
	for _, last := range nodes {
		var parentID nodeID
		for _, n := range slices.Backward(last.listAncestry()) {
			if !isEncoded[n] {
				directory, err := fs.encodeDirectory(n, parentID)
				if err != nil {
					return nil, err
				}
				isEncoded[n], directories = true, append(directories, directory)
			}
			parentID = n.id
		}
	}
	return directories, nil
}

func (fs *fileSystem) encodeDirectory(n *kernelNode, parentID nodeID) (directory handover.Directory, err error) {
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	state := n.inode.file.GetState()
	directory = handover.Directory{
		ID: uint64(n.id), ParentID: uint64(parentID), IsPartial: state.IsPartial, LookupCount: n.lookupCount,
		IsDisplaced: n.isDisplaced.Load(), IsOverlayLayer: n.isOverlayLayer.Load(), MayBeBound: n.mayBeBound,
	}
	if at := n.dentryKey.Load(); at != nil {
		directory.Name, directory.HasLostName = at.name, fs.directoryNodes.get(*at) != n
	}
	if sealed := n.sealed.Load(); sealed != nil {
		directory.Seal, err = sealed.EncodeRecord()
	}
	var stateErr error
	directory.State, stateErr = state.MarshalVT()
	return directory, errors.Join(err, stateErr)
}

// encodeAllDirectories omits the helper directory, which stays with its process.
func (fs *fileSystem) encodeAllDirectories() ([]handover.Directory, error) {
	var nodes []*kernelNode
	for _, n := range fs.nodes.All {
		if n.inode.isDirectory() && n != fs.helperDirectory.node {
			nodes = append(nodes, n)
		}
	}
	return fs.encodeDirectories(nodes...)
}

// adoptDirectories makes this process the owner of directories.
func (fs *fileSystem) adoptDirectories(directories []handover.Directory) error {
	if err := fs.copyDirectories(directories); err != nil {
		return err
	}
	for _, directory := range directories {
		n := fs.nodes.get(nodeID(directory.ID))
		n.recordUse(math.MaxUint32)
		if n.isDisplaced.Store(directory.IsDisplaced); directory.IsDisplaced {
			n.inode.hasDisplacedNode.Store(true)
		}
		if at := n.dentryKey.Load(); at != nil && !directory.HasLostName {
			fs.directoryNodes.replace(*at, n)
		}
		n.inode.mu.Lock()
		n.lookupCount = directory.LookupCount
		fs.removeIfUnused(n)
		n.inode.mu.Unlock()
	}
	return nil
}

// copyDirectories creates or updates a node for each of directories.
func (fs *fileSystem) copyDirectories(directories []handover.Directory) error {
	for _, directory := range directories {
		if err := fs.copyDirectory(directory); err != nil {
			return fmt.Errorf("decode the directory node %d: %w", directory.ID, err)
		}
	}
	return nil
}

func (fs *fileSystem) copyDirectory(directory handover.Directory) error {
	state := metaclient.State{InodeState: new(namespacepb.InodeState), IsPartial: directory.IsPartial}
	if err := state.UnmarshalVT(directory.State); err != nil {
		return err
	}
	i := fs.lockInode(state)
	defer i.mu.Unlock()
	n := fs.nodes.get(nodeID(directory.ID))
	if n == nil {
		n = fs.insertNode(&kernelNode{id: nodeID(directory.ID), inode: i, lookupCount: 1})
	}
	n.mayBeBound = directory.MayBeBound
	n.isOverlayLayer.Store(directory.IsOverlayLayer)
	var parentSeal *sealedtree.Node
	if parent := fs.nodes.get(nodeID(directory.ParentID)); parent != nil && n.id != fuse.FUSE_ROOT_ID {
		n.dentryKey.Store(&dentryKey{parent, directory.Name})
		parent.hasSubdirectory.Store(true)
		parentSeal = parent.sealed.Load()
	}
	if directory.Seal == nil || n.sealed.Load() != nil {
		return nil
	}
	sealed, err := directory.Seal.DecodeNode(fsclient.SealCalls{Client: fs.client}, parentSeal)
	fs.hasSealedNodes.Store(true)
	n.sealed.Store(sealed)
	return err
}
