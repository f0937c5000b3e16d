package project

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Two walks over the same inodes would overwrite each other's projects. Any two changes can
// overlap, because renames move directories between their trees. So a change stores itself
// on the root shard, and proceeds only if it then finds no other one there.

const (
	// abandonedChangeTimeout is how long a change that is not renewed excludes others.
	abandonedChangeTimeout = 30 * time.Second
	// MaxChangePollInterval bounds the interval at which a waiting change asks for its turn.
	MaxChangePollInterval  = 400 * time.Millisecond
	changeWaitWarningDelay = 3 * time.Second
)

// lockChanges waits for the running changes. A stored change of the same root may be running or interrupted, whereas
// a lock ends with its session. No program can contend for it, because mounts use its class only on regular files.
func (p *projectChange) lockChanges(ctx context.Context) (unlock func(), _ error) {
	// This fails without an administrator's certificate.
	changes, err := p.listChanges(ctx, GetRootShard(p.client))
	if err != nil {
		return nil, err
	}
	owner := rand.Uint64()
	newLock := func(lockType namespacepb.LockType) *namespacepb.Lock {
		return &namespacepb.Lock{Owner: owner, Class: namespacepb.LockClass_LOCK_CLASS_MOUNT, Type: lockType}
	}
	unlock = sync.OnceFunc(func() {
		// SetLock repeats an unlock after an outage. Any other error means that the lock has ended.
		_, _ = p.client.Meta.SetLock(ctx, ids.RootInode, newLock(namespacepb.LockType_LOCK_TYPE_UNLOCK))
	})
	if len(changes) > 0 {
		defer time.AfterFunc(changeWaitWarningDelay, func() { p.reportWait(changes[0].Root) }).Stop()
	}
	_, err = p.client.Meta.WaitLock(ctx, ids.RootInode, newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE))
	if err != nil {
		if fserr.Is(err, fserr.Unavailable) {
			go unlock() // The lock may be held, and the caller has waited for the whole timeout.
		}
		return nil, cmp.Or(ctx.Err(), err)
	}
	return unlock, nil
}

func (p *projectChange) reportWait(otherRoot uint64) {
	p.client.Core.Logger.Warn("waiting for another quota change to finish or, if interrupted, to time out",
		"directory_inode", otherRoot, "timeout", abandonedChangeTimeout.String())
}

// acquireTree waits until no other change overlaps p, and sets the projects of p. It
// returns the state of the root as of then.
func (p *projectChange) acquireTree(ctx context.Context, isRemoval bool) (metaclient.State, error) {
	startTime, hasWarned := time.Now(), false
	for isStored := false; ; {
		other, err := p.findOverlappingChange(ctx, isRemoval)
		if err != nil {
			return metaclient.State{}, err
		}
		isOverlapped := other != nil
		if isOverlapped && !hasWarned && time.Since(startTime) > changeWaitWarningDelay {
			hasWarned = true
			p.reportWait(other.Root)
		}
		root, err := p.readProjects(ctx, isRemoval)
		switch {
		case err != nil || isStored && !isOverlapped:
			return root, err
		case !isOverlapped:
			err = p.storeChange(ctx)
		case isStored:
			err = p.sendPhase(ctx, GetRootShard(p.client), phaseFinished)
		}
		if err != nil {
			return root, err
		}
		if isStored = !isOverlapped; isOverlapped && !ctxtime.Sleep(ctx, rand.N(MaxChangePollInterval)) {
			return root, ctx.Err()
		}
	}
}

// releaseTree finishes p, and pauses so that the caller's next change cannot starve those that poll.
// Either each of them polls during the pause, or the pause is as long as p has excluded them.
func (p *projectChange) releaseTree(ctx context.Context, acquisitionTime time.Time, unlock func()) error {
	err := p.announcePhase(ctx, phaseFinished)
	if unlock(); err == nil {
		ctxtime.Sleep(ctx, min(time.Since(acquisitionTime), MaxChangePollInterval))
	}
	return err
}

// storeChange stores p on the root shard. It keeps the phase of an interrupted change
// of the same tree, because renames between the parts of that tree depend on it.
func (p *projectChange) storeChange(ctx context.Context) error {
	shard, phase := GetRootShard(p.client), phaseSettling
	changes, err := p.listChanges(ctx, shard)
	if err != nil {
		return err
	}
	for _, interrupted := range changes {
		if interrupted.Root == uint64(p.root) && interrupted.ExpiryNs >= p.client.Core.Clock.Now() {
			phase = interrupted.Phase
		}
	}
	return p.sendPhase(ctx, shard, phase)
}

// readProjects sets the projects of p from the root's parent, and returns the state of the root.
func (p *projectChange) readProjects(ctx context.Context, isRemoval bool) (metaclient.State, error) {
	var parent metaclient.State
	root, err := p.client.Meta.GetState(ctx, p.root)
	if err == nil && p.root != ids.RootInode {
		parent, err = p.client.Meta.GetState(ctx, ids.Inode(root.Parent))
	}
	p.oldProject, p.newProject = parent.GetAttributes().GetProject(), uint64(p.root)
	if isRemoval {
		p.oldProject, p.newProject = p.newProject, p.oldProject
	}
	return root, err
}

func (p *projectChange) findOverlappingChange(ctx context.Context, isRemoval bool) (*namespacepb.ProjectChange, error) {
	changes, err := p.listChanges(ctx, GetRootShard(p.client))
	for _, other := range changes {
		age := time.Duration(p.client.Core.Clock.Now()-other.ExpiryNs) + namespacepb.ProjectChangeLifetime
		isRepetition := ids.Inode(other.Root) == p.root && isRemoval == (other.OldProject == other.Root)
		if !isRepetition && age <= abandonedChangeTimeout {
			return other, nil
		}
	}
	return nil, err
}

// checkExclusion fails permanently once an overlapping change may have begun.
func (p *projectChange) checkExclusion() error {
	if deadline := p.exclusionDeadline.Load(); deadline != nil && time.Now().After(*deadline) {
		return fmt.Errorf("the change of the project was suspended for over %s; repeat it", abandonedChangeTimeout)
	}
	return nil
}

// setProject applies changes that were planned from earlier reads. If the process is suspended
// after the check, only changes.ExpectedProject protects the inodes of a later change.
func (p *projectChange) setProject(
	ctx context.Context, inode ids.Inode, changes *namespacepb.AttributeChanges,
) (metaclient.Result, error) {
	if err := p.checkExclusion(); err != nil {
		return metaclient.Result{}, err
	}
	return p.client.Meta.SetAttributes(ctx, nil, inode, changes)
}
