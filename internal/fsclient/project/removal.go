package project

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// releaseRemainingInodes empties a removed project, which a scope would otherwise still cover. A file
// remains in it if all its links are outside the tree. Unless it has one in the enclosing project, it is then in none.
func (p *projectChange) releaseRemainingInodes(ctx context.Context) error {
	var files []ids.Inode
	for _, shard := range p.client.Core.Control.GetMap().GetShards() {
		err := p.scanRemainingInodes(ctx, shard, func(attributes *namespacepb.Attributes) error {
			if attributes.IsDirectory() {
				move := &namespacepb.Move{Inode: attributes.Inode}
				return treeclient.IgnoreRemoval(p.correctMove(ctx, move, directionOutOfProject))
			}
			files = append(files, ids.Inode(attributes.Inode))
			return nil
		})
		if err != nil {
			return err
		}
	}
	if len(files) > 0 && p.newProject != 0 {
		if err := p.searchEnclosingProject(ctx); err != nil {
			return err
		}
	}
	return p.walk.Pool.Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for _, file := range files {
			group.Go(func() error {
				state, err := p.client.Meta.GetState(ctx, file)
				if err != nil || state.Attributes.Project != p.oldProject {
					return treeclient.IgnoreRemoval(err)
				}
				return p.assignTree(ctx, treeclient.Node{State: state}, 0)
			})
		}
		return nil
	})
}

// searchEnclosingProject moves the files of oldProject that have a link in newProject there. An inode
// does not list its links, so that takes a walk.
func (p *projectChange) searchEnclosingProject(ctx context.Context) error {
	var visitNode func(context.Context, treeclient.Node) error
	visitNode = func(ctx context.Context, node treeclient.Node) error {
		switch node.State.Attributes.Project {
		case p.oldProject:
			return p.assignTree(ctx, node, p.newProject)
		case p.newProject:
			return treeclient.IgnoreRemoval(p.walk.VisitChildren(ctx, node, visitNode))
		}
		return nil
	}
	root, err := p.client.Meta.GetState(ctx, ids.Inode(p.newProject))
	if err != nil {
		return treeclient.IgnoreRemoval(err)
	}
	if err := visitNode(ctx, treeclient.Node{State: root}); err != nil {
		return err
	}
	return p.correctAllMoves(ctx)
}

// scanRemainingInodes visits the linked inodes of oldProject on shard. It scans only if the usage shows some.
func (p *projectChange) scanRemainingInodes(
	ctx context.Context, shard ids.GroupID, visit func(*namespacepb.Attributes) error,
) error {
	router := p.client.Core.Control.GetRouter()
	usage, err := leaderclient.Call(ctx, router, shard, namespacepb.GetUsage,
		&namespacepb.GetUsageRequest{Group: uint32(shard), Project: p.oldProject})
	if err != nil || len(usage.Quotas) == 0 || usage.Quotas[0].LocalUsage.GetInodes() == 0 {
		return err
	}
	for request := (&namespacepb.ScanInodesRequest{Group: uint32(shard)}); ; {
		page, err := leaderclient.Call(ctx, router, shard, namespacepb.ScanInodes, request)
		if err != nil {
			return err
		}
		for _, scanned := range page.Inodes {
			attributes := scanned.State.Attributes
			if attributes.Project != p.oldProject || attributes.LinkCount == 0 || attributes.PartitionOf != 0 {
				continue
			}
			if err := visit(attributes); err != nil {
				return err
			}
		}
		if request.Cursor = page.Cursor; len(page.Cursor) == 0 {
			return nil
		}
	}
}
