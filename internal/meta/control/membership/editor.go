// Package membership decides the changes of the cluster map: which nodes belong to the cluster,
// which of them take blocks, and which host and lead each Raft group. It does no I/O.
package membership

import (
	"errors"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// Editor builds the next version of a map, copying what it changes.
type Editor struct {
	Next      *controlpb.ClusterMap
	IsChanged bool
}

// NewEditor returns an editor of the version after current, which it leaves unchanged.
func NewEditor(current *controlpb.ClusterMap) *Editor {
	next := current.CopyHeader()
	next.Version++
	next.Metadata = current.Metadata
	next.StorageNodes = slices.Clone(current.StorageNodes)
	return &Editor{Next: next}
}

// editStorageNode returns a modifiable record of the storage node id.
func (e *Editor) editStorageNode(id uint32) *controlpb.StorageNode {
	node := e.Next.StorageNodes[id-1]
	if node.ChangedVersion != e.Next.Version {
		node = node.CloneVT()
		node.ChangedVersion = e.Next.Version
		e.Next.StorageNodes[id-1] = node
	}
	e.IsChanged = true
	return node
}

// EditMetadata returns a modifiable metadata layout.
func (e *Editor) EditMetadata() *controlpb.MetadataLayout {
	if e.Next.Metadata.ChangedVersion != e.Next.Version {
		e.Next.Metadata = e.Next.Metadata.CloneVT()
		e.Next.Metadata.ChangedVersion = e.Next.Version
	}
	e.IsChanged = true
	return e.Next.Metadata
}

// checkStateChange applies the rules that both roles share. otherActiveCount
// is the number of other active nodes of the role.
func checkStateChange(
	request *controlpb.SetNodeStateRequest, state controlpb.NodeState, isDrained bool, otherActiveCount int,
) error {
	const minActiveCount = 3
	switch {
	case request.State == state:
		return nil
	case state == stateRemoved:
		return fserr.New(fserr.Invalid, "node %q was removed; start it with a new data directory to add it again",
			request.Name)
	case request.State == stateDraining && otherActiveCount < minActiveCount:
		return fserr.New(fserr.Invalid,
			"draining node %q would leave %d active nodes of its role, expected at least %d; add a node first",
			request.Name, otherActiveCount, minActiveCount)
	case request.State == stateRemoved && !isDrained && !request.Force:
		return fserr.New(fserr.Conflict, "node %q still holds data; drain it first, or force the removal", request.Name)
	}
	return nil
}

// CheckIdentity validates the strings with which a node registers.
func CheckIdentity(name, address, failureDomain string) error {
	if name == "" || address == "" {
		return fserr.New(fserr.Invalid, "node has name %q and address %q, expected both to be set", name, address)
	}
	return errors.Join(controlpb.CheckLength("node name", name), controlpb.CheckLength("address", address),
		controlpb.CheckLength("failure domain", failureDomain))
}
