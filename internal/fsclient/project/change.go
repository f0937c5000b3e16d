// Package project moves a tree to another project while it is in use, and sets the limits of projects.
package project

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	phaseWalking  = namespacepb.ProjectChange_PHASE_WALKING
	phaseSettling = namespacepb.ProjectChange_PHASE_SETTLING
	phaseFinished = namespacepb.ProjectChange_PHASE_FINISHED

	// maxWalkingRounds bounds the rounds of corrections while renames may still cross
	// the boundary of the tree, because each such rename needs another one.
	maxWalkingRounds = 8
)

// projectChange moves a tree from oldProject to newProject while jobs use it.
//
// It walks the tree once. A rename can take an inode from a part that the walk has
// not reached to one that it has passed, or out of the tree. The shards record such
// moves, and the change then gives each moved inode the project of its new directory.
type projectChange struct {
	client                 *treeclient.Client
	walk                   *treeclient.Walk
	root                   ids.Inode
	oldProject, newProject uint64
	// keepsSharedFiles is described at namespacepb.ProjectChange.
	keepsSharedFiles bool

	changedCount atomic.Int64
	sharedFiles  sharedFiles
	// recordingStartNs is the time from which every shard records the moves.
	recordingStartNs int64
	// exclusionDeadline is when other changes may begin to ignore this one. It is nil until the change is stored.
	exclusionDeadline atomic.Pointer[time.Time]
}

// Change makes root a project with the limits in update or, if isRemoval is set, returns it to
// the project of its parent. It needs an administrator's certificate, whoever the user is.
func Change(
	ctx context.Context, c *treeclient.Client, root treeclient.Node, update QuotaUpdate, isRemoval bool,
) (err error) {
	change := &projectChange{client: c, walk: c.AsRoot().NewWalk(), root: root.State.GetInode()}
	unlock, err := change.lockChanges(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if change.keepsSharedFiles = isRemoval; !isRemoval {
		if change.keepsSharedFiles, err = change.isChangeOfLimit(ctx, update); err != nil {
			return err
		}
	}
	if root.State, err = change.acquireTree(ctx, isRemoval); err != nil {
		return err
	}
	acquisitionTime := time.Now()
	change.keepsSharedFiles = isRemoval || change.keepsSharedFiles && IsRoot(root.State.Attributes)
	err = change.runPhase(ctx, phaseWalking, func(ctx context.Context) error {
		if err := storeLimit(ctx, c, change.root, update); err != nil {
			return err
		}
		if err := change.markRecordingStart(ctx); err != nil {
			return err
		}
		if err := change.assignTree(ctx, root, change.newProject); err != nil {
			return err
		}
		return change.correctMoves(ctx, func(roundCount int) bool { return roundCount < maxWalkingRounds })
	})
	if err == nil {
		err = change.runPhase(ctx, phaseSettling, func(ctx context.Context) error {
			if err := change.correctAllMoves(ctx); err != nil {
				return err
			}
			if err := change.assignSharedFiles(ctx); err != nil || !isRemoval {
				return err
			}
			return change.releaseRemainingInodes(ctx)
		})
	}
	if err != nil {
		return err // The change stays on the shards until it is repeated or expires.
	}
	return change.releaseTree(ctx, acquisitionTime, unlock)
}

// isChangeOfLimit reports whether update alters a limit of the project, or repeats an interrupted command that did.
func (p *projectChange) isChangeOfLimit(ctx context.Context, update QuotaUpdate) (bool, error) {
	shard := GetRootShard(p.client)
	changes, err := p.listChanges(ctx, shard)
	if err != nil {
		return false, err
	}
	for _, unfinished := range changes {
		if unfinished.Root == uint64(p.root) && unfinished.NewProject == unfinished.Root {
			return unfinished.KeepsSharedFiles, nil
		}
	}
	usage, err := leaderclient.Call(ctx, p.client.Core.Control.GetRouter(), shard, namespacepb.GetUsage,
		&namespacepb.GetUsageRequest{Group: uint32(shard), Project: uint64(p.root)})
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(usage.Quotas, func(quota *namespacepb.Quota) bool {
		return update.Bytes != nil && *update.Bytes != quota.Limit.GetBytes() ||
			update.Files != nil && *update.Files != quota.Limit.GetInodes()
	}), nil
}

func (p *projectChange) announcePhase(ctx context.Context, phase namespacepb.ProjectChange_Phase) error {
	rootShard := GetRootShard(p.client)
	err := p.client.Core.Control.ForEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		if shard == rootShard {
			return nil
		}
		return p.sendPhase(ctx, shard, phase)
	})
	if err != nil {
		return err
	}
	// The root shard is last, because the end of the change there admits the next one.
	return p.sendPhase(ctx, rootShard, phase)
}

func (p *projectChange) sendPhase(ctx context.Context, shard ids.GroupID, phase namespacepb.ProjectChange_Phase) error {
	change := &namespacepb.ProjectChange{
		Root: uint64(p.root), OldProject: p.oldProject, NewProject: p.newProject, Phase: phase,
		KeepsSharedFiles: p.keepsSharedFiles,
	}
	deadline, err := new(time.Now().Add(abandonedChangeTimeout)), p.checkExclusion()
	if err == nil {
		request := &namespacepb.SetQuotaRequest{ProjectChange: change}
		err = cmp.Or(sendQuota(ctx, p.client, shard, request), p.checkExclusion())
	}
	if phase == phaseFinished {
		deadline = nil
	}
	if err == nil && shard == GetRootShard(p.client) {
		p.exclusionDeadline.Store(deadline)
	}
	return err
}

// runPhase keeps all shards in phase while work runs.
func (p *projectChange) runPhase(
	ctx context.Context, phase namespacepb.ProjectChange_Phase, work func(context.Context) error,
) error {
	if err := p.announcePhase(ctx, phase); err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	renewalCtx, stopRenewals := context.WithCancel(ctx)
	tasks.Go(func() error {
		defer stopRenewals()
		return work(ctx)
	})
	tasks.Go(func() (err error) {
		for err == nil && ctxtime.Sleep(renewalCtx, namespacepb.ProjectChangeLifetime/5) {
			err = p.announcePhase(ctx, phase)
		}
		return err
	})
	tasks.Go(func() (err error) {
		for err == nil && ctxtime.Sleep(renewalCtx, abandonedChangeTimeout/6) {
			err = p.sendPhase(ctx, GetRootShard(p.client), phase)
		}
		return err
	})
	return tasks.Wait()
}

// assignTree moves node and its descendants to project, except for nested projects.
func (p *projectChange) assignTree(ctx context.Context, node treeclient.Node, project uint64) (err error) {
	attributes := node.State.Attributes
	if node.State.GetInode() != p.root && IsRoot(attributes) {
		return nil
	}
	// A directory changes before it is listed, so that concurrent creates inherit the project.
	if attributes.Project != project && p.mayLeaveProject(node) {
		p.changedCount.Add(1)
		var result metaclient.Result
		result, err = p.setProject(ctx, node.State.GetInode(), &namespacepb.AttributeChanges{
			Project: &project, ExpectedProject: new(attributes.Project), EndsScopes: IsRoot(attributes),
		})
		if err == nil && attributes.IsDirectory() {
			err = p.waitForStagedEntries(ctx, result.ToState().Attributes)
		}
	}
	if err == nil {
		err = p.walk.VisitChildren(ctx, node, func(ctx context.Context, child treeclient.Node) error {
			if child.State.GetInode() == p.root {
				return nil // The tree itself was moved below a directory that has left it.
			}
			return p.assignTree(ctx, child, project)
		})
	}
	return node.Path.WrapError("quota", treeclient.IgnoreRemoval(err))
}

// waitForStagedEntries waits for the creates and renames in directory that were staged
// under its previous project. A listing omits them until they are decided.
func (p *projectChange) waitForStagedEntries(ctx context.Context, directory *namespacepb.Attributes) error {
	for _, inode := range append([]uint64{directory.Inode}, directory.Partitions...) {
		if _, err := p.listChanges(ctx, p.client.Core.Control.GetMap().GetShard(ids.Inode(inode).Slot())); err != nil {
			return err
		}
	}
	return nil
}

// listChanges returns the changes that shard stores, after it has decided its staged mutations.
func (p *projectChange) listChanges(ctx context.Context, shard ids.GroupID) ([]*namespacepb.ProjectChange, error) {
	request := &namespacepb.ListMovesRequest{Group: uint32(shard), Root: uint64(p.root), FirstInode: math.MaxUint64}
	response, err := leaderclient.Call(ctx, p.client.Core.Control.GetRouter(), shard, namespacepb.ListMoves, request)
	return response.GetChanges(), err
}

// mayLeaveProject reports whether one link decides the project of node. If not, it leaves it to assignSharedFiles.
func (p *projectChange) mayLeaveProject(node treeclient.Node) bool {
	attributes := node.State.Attributes
	isInOtherProject := (attributes.Project != 0 || p.keepsSharedFiles) && attributes.Project != uint64(p.root)
	if !isInOtherProject || attributes.IsDirectory() || attributes.LinkCount <= 1 {
		return true
	}
	p.sharedFiles.addLink(attributes.Inode, node.Entry)
	return false
}

func (p *projectChange) correctAllMoves(ctx context.Context) error {
	return p.correctMoves(ctx, func(int) bool { return true })
}

// correctMoves repeats, while mayContinue allows, until all moved inodes are in
// the projects of their directories.
func (p *projectChange) correctMoves(ctx context.Context, mayContinue func(roundCount int) bool) error {
	for roundCount := 0; mayContinue(roundCount); roundCount++ {
		moves, err := p.listLatestMoves(ctx)
		if err != nil {
			return err
		}
		p.changedCount.Store(0)
		// Concurrent walks must assign the same project, because one moved directory can be below another.
		for _, direction := range []moveDirection{directionIntoProject, directionOutOfProject} {
			err := p.walk.Pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
				for _, move := range moves {
					group.Go(func() error { return treeclient.IgnoreRemoval(p.correctMove(ctx, move, direction)) })
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
		if p.changedCount.Load() == 0 {
			return nil
		}
	}
	return nil
}

// moveDirection is the direction of a correction, relative to the project of projectChange.root.
type moveDirection int

const (
	directionIntoProject moveDirection = iota
	directionOutOfProject
)

// correctMove gives the moved tree the project of its directory, if that change has the given direction.
func (p *projectChange) correctMove(ctx context.Context, move *namespacepb.Move, direction moveDirection) error {
	moved, err := p.client.Meta.GetState(ctx, ids.Inode(move.Inode))
	if err != nil || moved.GetInode() == p.root {
		return err
	}
	parent := move.DestinationDirectory
	if moved.IsDirectory() {
		parent = moved.Parent
	}
	directory, err := p.client.Meta.GetState(ctx, ids.Inode(parent))
	if err != nil || directory.Attributes.Project == moved.Attributes.Project {
		return err
	}
	// A file can be in another project than the directory of one of its links. A move that has
	// nothing to do with the tree, or that of one of several links, leaves it there.
	isLeaving := moved.Attributes.Project == uint64(p.root)
	isShared := !moved.IsDirectory() && moved.Attributes.LinkCount > 1
	if isLeaving != (direction == directionOutOfProject) ||
		!isLeaving && directory.Attributes.Project != uint64(p.root) ||
		isLeaving && isShared && p.newProject == uint64(p.root) {
		return nil
	}
	return p.assignTree(ctx, treeclient.Node{State: moved}, directory.Attributes.Project)
}

// listLatestMoves returns the last move of each inode, among all shards.
func (p *projectChange) listLatestMoves(ctx context.Context) (map[uint64]*namespacepb.Move, error) {
	moves := make(map[uint64]*namespacepb.Move)
	return moves, p.visitMoves(ctx, func(move *namespacepb.Move) {
		if move.TimeNs > moves[move.Inode].GetTimeNs() {
			moves[move.Inode] = move
		}
	})
}

// visitMoves visits the moves of all shards. Those of one inode on one shard come newest first.
func (p *projectChange) visitMoves(ctx context.Context, visit func(*namespacepb.Move)) error {
	control := p.client.Core.Control
	for _, shard := range control.GetMap().GetShards() {
		for request := (&namespacepb.ListMovesRequest{Group: uint32(shard), Root: uint64(p.root)}); ; {
			response, err := leaderclient.Call(ctx, control.GetRouter(), shard, namespacepb.ListMoves, request)
			if err != nil {
				return err
			}
			if len(response.Moves) == 0 {
				break
			}
			for _, move := range response.Moves {
				visit(move)
				if request.FirstInode, request.BeforeLogIndex = move.Inode, move.LogIndex; move.LogIndex == 0 {
					request.FirstInode++
				}
			}
		}
	}
	return nil
}
