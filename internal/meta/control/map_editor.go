package control

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// publishCostPerWatcher spaces map versions. Each version answers the long poll
// of every session and storage node, so that 3,000 of them allow 3 versions per
// second, and changes that arrive in between share one.
const publishCostPerWatcher = 100 * time.Microsecond

// mapEditor builds the next version of a map, copying what it changes.
type mapEditor struct {
	next      *controlpb.ClusterMap
	isChanged bool
}

func newMapEditor(current *controlpb.ClusterMap) *mapEditor {
	next := current.CopyHeader()
	next.Version++
	next.Metadata = current.Metadata
	next.StorageNodes = slices.Clone(current.StorageNodes)
	return &mapEditor{next: next}
}

// editStorageNode returns a modifiable record of the storage node id.
func (e *mapEditor) editStorageNode(id uint32) *controlpb.StorageNode {
	node := e.next.StorageNodes[id-1]
	if node.ChangedVersion != e.next.Version {
		node = node.CloneVT()
		node.ChangedVersion = e.next.Version
		e.next.StorageNodes[id-1] = node
	}
	e.isChanged = true
	return node
}

// editMetadata returns a modifiable metadata layout.
func (e *mapEditor) editMetadata() *controlpb.MetadataLayout {
	if e.next.Metadata.ChangedVersion != e.next.Version {
		e.next.Metadata = e.next.Metadata.CloneVT()
		e.next.Metadata.ChangedVersion = e.next.Version
	}
	e.isChanged = true
	return e.next.Metadata
}

// pendingEdit is a change that waits for the next map version. apply must leave
// the editor unchanged if it returns an error.
type pendingEdit struct {
	apply  func(*mapEditor) error
	result chan error
}

// editMap returns once the change that apply makes, if any, is in the map.
func (l *leader) editMap(ctx context.Context, apply func(*mapEditor) error) error {
	edit := pendingEdit{apply, make(chan error, 1)}
	select {
	case l.edits <- edit:
		return <-edit.result
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *leader) runMapEdits() {
	for {
		var batch []pendingEdit
		select {
		case edit := <-l.edits:
			batch = append(batch, edit)
		case <-l.ctx.Done():
			return
		}
		for isDrained := false; !isDrained; {
			select {
			case edit := <-l.edits:
				batch = append(batch, edit)
			default:
				isDrained = true
			}
		}
		if l.commitEdits(batch) {
			watcherCount := len(l.state.listLiveSessions()) + len(l.getMap().GetStorageNodes())
			ctxtime.Sleep(l.ctx, time.Duration(watcherCount)*publishCostPerWatcher)
		}
	}
}

// commitEdits logs the edits as one map version and delivers their results. It
// reports whether the map changed.
func (l *leader) commitEdits(batch []pendingEdit) (isChanged bool) {
	results := make([]error, len(batch))
	err := l.confirmLeadership(l.ctx)
	if current := l.getMap(); err == nil {
		editor := newMapEditor(current)
		for index, edit := range batch {
			results[index] = edit.apply(editor)
		}
		if isChanged = editor.isChanged; isChanged {
			_, err = l.propose(l.ctx, makeMapCommand(current, editor.next.GetDelta(current.Version)))
		}
	}
	for index, edit := range batch {
		if err != nil {
			results[index] = err
		}
		edit.result <- results[index]
	}
	return isChanged
}

// reconcileMap makes the changes that follow from the heartbeats.
func (l *leader) reconcileMap(editor *mapEditor) error {
	current := l.nodes.GetHealth(editor.next, l.getElapsed())
	l.reconcileStorage(editor, current)
	editor.updateFullness(current, l.logger)
	if isFreeingSpace := l.history.canEndFullness(current); isFreeingSpace != editor.next.IsFreeingSpace {
		editor.next.IsFreeingSpace, editor.isChanged = isFreeingSpace, true
	}
	l.updateMetadataFullness(editor)
	l.reconcileMetadataImpairments(editor)
	l.load.recordReports(current.Groups, l.getElapsed())
	if shards := editor.rebalanceGroups(current, &l.load); len(shards) > 0 {
		l.logger.Info("moving leaders off overloaded metadata nodes", "shards", shards)
	}
	return nil
}

func (l *leader) setNodeState(
	ctx context.Context, request *controlpb.SetNodeStateRequest,
) (*controlpb.SetNodeStateResponse, error) {
	if _, isKnown := controlpb.NodeState_name[int32(request.State)]; !isKnown || request.Name == "" {
		return nil, fserr.New(fserr.Invalid, "node name %q or state %d is invalid", request.Name, request.State)
	}
	return &controlpb.SetNodeStateResponse{}, l.editMap(ctx, func(editor *mapEditor) error {
		current := l.nodes.GetHealth(editor.next, l.getElapsed())
		// A name that was removed and added again belongs to its highest id.
		for _, node := range slices.Backward(editor.next.StorageNodes) {
			if node.Name == request.Name || node.Address == request.Name {
				return editor.setStorageState(current.Storage[node.Id-1], request)
			}
		}
		for _, node := range slices.Backward(editor.next.Metadata.Nodes) {
			if node.Name == request.Name || node.Address == request.Name {
				return editor.setMetadataState(node, request, current)
			}
		}
		return fserr.New(fserr.NotFound, "no node has the name or address %q", request.Name)
	})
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
