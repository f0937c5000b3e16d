package project

import (
	"context"
	"errors"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const ChangeWaitWarningDelay = changeWaitWarningDelay

// TestChange runs the steps of a change one at a time.
type TestChange struct{ projectChange }

func NewTestChange(client *treeclient.Client, root ids.Inode) *TestChange {
	return &TestChange{projectChange{client: client, walk: client.NewWalk(), root: root}}
}

func (p *TestChange) GetClient() *treeclient.Client { return p.client }
func (p *TestChange) GetRoot() ids.Inode            { return p.root }
func (p *TestChange) CountSharedFiles() int         { return len(p.sharedFiles.files) }

func (p *TestChange) AcquireTree(ctx context.Context) (metaclient.State, error) {
	return p.acquireTree(ctx, false)
}

func (p *TestChange) LockChanges(ctx context.Context) (unlock func(), _ error) {
	return p.lockChanges(ctx)
}

func (p *TestChange) WalkTree(ctx context.Context, root treeclient.Node) error {
	return errors.Join(p.announcePhase(ctx, phaseWalking), p.assignTree(ctx, root, p.newProject))
}

func (p *TestChange) LookUpSharedFiles(ctx context.Context) error {
	return p.visitSharedFiles(ctx, func(ctx context.Context, file *sharedFile) error {
		return p.lookUpLinks(ctx, file, p.client.Core.Clock.Now())
	})
}

func (p *TestChange) AssignSharedFiles(ctx context.Context) error {
	return p.visitSharedFiles(ctx, p.assignSharedFile)
}

func (p *TestChange) Finish(ctx context.Context) error { return p.announcePhase(ctx, phaseFinished) }

func (p *TestChange) ListChanges(ctx context.Context) ([]*namespacepb.ProjectChange, error) {
	return p.listChanges(ctx, GetRootShard(p.client))
}
