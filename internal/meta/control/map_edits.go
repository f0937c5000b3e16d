package control

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// publishCostPerWatcher spaces map versions. Each version answers the long poll
// of every session and storage node, so that 3,000 of them allow 3 versions per
// second, and changes that arrive in between share one.
const publishCostPerWatcher = 100 * time.Microsecond

// pendingEdit is a change that waits for the next map version. apply must leave
// the editor unchanged if it returns an error.
type pendingEdit struct {
	apply  func(*membership.Editor) error
	result chan error
}

// editMap returns once the change that apply makes, if any, is in the map.
func (l *leader) editMap(ctx context.Context, apply func(*membership.Editor) error) error {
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
		editor := membership.NewEditor(current)
		for index, edit := range batch {
			results[index] = edit.apply(editor)
		}
		editor.LimitSmallDomains()
		if isChanged = editor.IsChanged; isChanged {
			_, err = l.propose(l.ctx, makeMapCommand(current, editor.Next.GetDelta(current.Version)))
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
func (l *leader) reconcileMap(editor *membership.Editor) error {
	current := l.nodes.GetHealth(editor.Next, l.getElapsed())
	l.reconcileStorage(editor, current)
	updateFullness(editor, current, l.logger)
	isFreeingSpace := l.history.CanEndFullness(current) && !editor.Next.IsSweepSuspended
	if isFreeingSpace != editor.Next.IsFreeingSpace {
		editor.Next.IsFreeingSpace, editor.IsChanged = isFreeingSpace, true
	}
	l.updateMetadataFullness(editor)
	l.reconcileMetadataImpairments(editor)
	l.load.RecordReports(current.Groups, l.getElapsed())
	l.load.RecordDiagnosis(l.links.GetDiagnosis())
	l.load.HasLongLeases = l.liveSessionCount.Load() >= lease.ManyHolders
	l.busyShardIDs.Store(l.load.ListBusyShards())
	if shards := editor.RebalanceGroups(current, &l.load); len(shards) > 0 {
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
	return &controlpb.SetNodeStateResponse{}, l.editMap(ctx, func(editor *membership.Editor) error {
		current := l.nodes.GetHealth(editor.Next, l.getElapsed())
		// A name that was removed and added again belongs to its highest id.
		for _, node := range slices.Backward(editor.Next.StorageNodes) {
			if node.Name == request.Name || node.Address == request.Name {
				return editor.SetStorageState(current.Storage[node.Id-1], request)
			}
		}
		for _, node := range slices.Backward(editor.Next.Metadata.Nodes) {
			if node.Name == request.Name || node.Address == request.Name {
				return editor.SetMetadataState(node, request, current)
			}
		}
		return fserr.New(fserr.NotFound, "no node has the name or address %q", request.Name)
	})
}

// reconcileStorage makes the changes that follow from the reports of the storage nodes.
func (l *leader) reconcileStorage(editor *membership.Editor, current nodehealth.Snapshot) {
	now := l.getElapsed()
	faults := l.storageFaults.Load().TrackFaults(current.Storage, now)
	l.storageFaults.Store(faults)
	l.avoidance.Store(l.avoidance.Load().TrackLatencies(current.Storage, now))
	editor.ReconcileStorage(current, faults, l.policy.getStorageTimeouts(), now, l.logger)
}
