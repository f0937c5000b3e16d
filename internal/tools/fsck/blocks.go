package fsck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	batchBlockCount = 1 << 16
	// A call that rereads blocks names at most verifyCallBlockCount of them.
	verifyCallBlockCount = 64
	callGrowthFactor     = 8
	nodeConcurrency      = 256
	callTimeout          = 20 * time.Second
	// The scan skips a node for up to scanRetryDelay after a failed call. A confirmation
	// round asks every node, after restartDelay if a call has failed.
	scanRetryDelay = time.Minute
	restartDelay   = 2 * time.Second
)

// blockChecker counts the copies of the blocks of files, in batches.
type blockChecker struct {
	source *clusterSource
	client *controlclient.Client
	verify bool

	batch        map[block.Hash]*checkedBlock
	checkedCount uint64
	damaged      map[referrer]*fileDamage
	// damagedHashes has the blocks that lack a copy in the current round.
	damagedHashes map[block.Hash]bool
	// isSelected, if not nil, limits a confirmation round to some blocks.
	isSelected    func(ids.Inode, block.Hash) bool
	lastRetryTime time.Time
	// clusterMap is the map under which the batch is checked.
	clusterMap *placement.Map

	// mu guards unreachable and checkedBlock.redundancy while nodes are asked.
	mu          sync.Mutex
	unreachable map[ids.NodeID]string
}

// referrer is the current version of a file, all of its history, or the manifest of a sealed directory.
type referrer struct {
	inode      ids.Inode
	isHistory  bool
	isManifest bool
}

type checkedBlock struct {
	hash      block.Hash
	length    uint32
	referrers []referrer
	redundancy
}

// fileDamage summarizes the blocks of one file that lack a copy.
type fileDamage struct {
	blockCount int
	worst      *checkedBlock
	// isUnlisted is set if the newest version was reclaimed before all its blocks were listed.
	isUnlisted bool
}

func newBlockChecker(source *clusterSource, client *controlclient.Client, verify bool) *blockChecker {
	return &blockChecker{
		source: source, client: client, verify: verify,
		batch: make(map[block.Hash]*checkedBlock), damaged: make(map[referrer]*fileDamage),
		unreachable: make(map[ids.NodeID]string), damagedHashes: make(map[block.Hash]bool),
	}
}

// isReclaimed reports whether err means that an inode or a version was deleted
// after the scan saw it.
func isReclaimed(err error) bool {
	return errors.Is(err, syscall.ESTALE) || fserr.Is(err, fserr.NotFound)
}

// addFile adds the blocks of an inode's newest version and of its retained versions to the batch, or
// those of its manifest.
func (c *blockChecker) addFile(ctx context.Context, scanned *namespacepb.ScannedInode) error {
	state, inode := scanned.State, ids.Inode(scanned.State.Attributes.Inode)
	if state.Version == nil {
		return c.addManifest(ctx, state.Attributes)
	}
	_, err := c.addVersion(ctx, referrer{inode: inode, isHistory: state.Attributes.LinkCount == 0}, state.Version, 0)
	if err != nil || scanned.HasOnlyNewestVersion {
		return err
	}
	var baseVersion uint64
	return c.source.scanVersions(ctx, inode, func(retained *namespacepb.RetainedVersion) error {
		version := &namespacepb.Version{Number: retained.Number, Size: retained.Size}
		isComplete, err := c.addVersion(ctx, referrer{inode: inode, isHistory: true}, version, baseVersion)
		if isComplete {
			baseVersion = version.Number
		}
		return err
	})
}

func (c *blockChecker) addManifest(ctx context.Context, root *namespacepb.Attributes) error {
	if root.GetPublishedSeal() == 0 {
		return nil
	}
	manifest, err := c.source.readManifest(ctx, root)
	if err != nil && !isReclaimed(err) {
		return fmt.Errorf("read the manifest of inode %d: %w", root.Inode, err)
	}
	origin := referrer{inode: ids.Inode(root.Inode), isManifest: true}
	for _, stored := range manifest.GetBlocks() {
		extent := &namespacepb.Extent{Hash: stored.Hash, BlockLength: stored.Length}
		if err := c.addBlock(ctx, origin, extent); err != nil {
			return err
		}
	}
	return nil
}

// addVersion may omit the blocks of baseVersion, which is 0 or has been added completely for origin.
func (c *blockChecker) addVersion(
	ctx context.Context, origin referrer, version *namespacepb.Version, baseVersion uint64,
) (isComplete bool, _ error) {
	for extents, endOffset := version.GetExtents(), version.GetEndOffset(); ; {
		for _, extent := range extents {
			if err := c.addBlock(ctx, origin, extent); err != nil {
				return false, err
			}
		}
		if endOffset >= version.GetSize() {
			return true, nil
		}
		page, err := c.source.readExtents(ctx, origin.inode, version.Number, baseVersion, endOffset)
		if isReclaimed(err) {
			if !origin.isHistory { // confirmDamage checks the version that replaced this one.
				c.damaged[origin] = &fileDamage{isUnlisted: true}
			}
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("read the block list of inode %d: %w", origin.inode, err)
		}
		extents, endOffset = page.Extents, page.EndOffset
	}
}

func (c *blockChecker) addBlock(ctx context.Context, origin referrer, extent *namespacepb.Extent) error {
	if len(extent.Hash) != len(block.Hash{}) {
		return fserr.New(fserr.Corrupt, "inode %d has a hash of %d bytes at offset %d",
			origin.inode, len(extent.Hash), extent.Offset)
	}
	hash := block.Hash(extent.Hash)
	if c.isSelected != nil && !c.isSelected(origin.inode, hash) {
		return nil
	}
	added := c.batch[hash]
	if added == nil {
		added = &checkedBlock{hash: hash, length: extent.BlockLength}
		c.batch[hash] = added
	}
	if len(added.referrers) == 0 || added.referrers[len(added.referrers)-1] != origin {
		added.referrers = append(added.referrers, origin)
	}
	if len(c.batch) >= batchBlockCount {
		return c.checkBatch(ctx)
	}
	return nil
}

// checkBatch asks the owners, and the other holders (B3) for the blocks that the
// owners lack. It records the damage and empties the batch.
func (c *blockChecker) checkBatch(ctx context.Context) error {
	clusterMap, err := c.client.RefreshMap(ctx)
	if err != nil {
		return err
	}
	c.clusterMap = clusterMap
	if time.Since(c.lastRetryTime) >= scanRetryDelay {
		clear(c.unreachable)
		c.lastRetryTime = time.Now()
	}
	pending := slices.Collect(maps.Values(c.batch))
	getOtherHolders := func(group placement.Group) []*placement.Node {
		owners := clusterMap.GetOwners(group)
		return slices.DeleteFunc(clusterMap.GetStripeHolders(group), func(node *placement.Node) bool {
			return slices.Contains(owners, node)
		})
	}
	for _, getNodes := range []func(placement.Group) []*placement.Node{clusterMap.GetOwners, getOtherHolders} {
		if err := c.countCopies(ctx, pending, getNodes); err != nil {
			return err
		}
		pending = slices.DeleteFunc(pending, (*checkedBlock).isComplete)
	}
	lost := slices.DeleteFunc(slices.Clone(pending), func(checked *checkedBlock) bool {
		return checked.getTolerance() >= 0
	})
	if err := c.countCopies(ctx, lost, func(group placement.Group) []*placement.Node {
		return clusterMap.ListOtherNodes(clusterMap.GetStripeHolders(group))
	}); err != nil {
		return err
	}
	for _, checked := range slices.DeleteFunc(pending, (*checkedBlock).isComplete) {
		c.damagedHashes[checked.hash] = true
		for _, origin := range checked.referrers {
			if c.damaged[origin] == nil {
				c.damaged[origin] = &fileDamage{}
			}
			file := c.damaged[origin]
			if file.blockCount++; file.worst == nil || checked.getTolerance() < file.worst.getTolerance() {
				file.worst = checked
			}
		}
	}
	c.checkedCount += uint64(len(c.batch))
	clear(c.batch)
	return nil
}

func (c *blockChecker) countCopies(
	ctx context.Context, blocks []*checkedBlock, getNodes func(placement.Group) []*placement.Node,
) error {
	blocksByNode := make(map[*placement.Node][]*checkedBlock)
	for _, checked := range blocks {
		for _, node := range getNodes(placement.GetGroup(checked.hash)) {
			if c.unreachable[node.ID] == "" {
				blocksByNode[node] = append(blocksByNode[node], checked)
			}
		}
	}
	var calls errgroup.Group
	calls.SetLimit(nodeConcurrency)
	for node, nodeBlocks := range blocksByNode {
		calls.Go(func() error {
			if err := c.queryNode(ctx, node, nodeBlocks); err != nil {
				c.mu.Lock()
				defer c.mu.Unlock()
				c.unreachable[node.ID] = fmt.Sprintf("%s (%v)", node.Name, err)
			}
			return ctx.Err()
		})
	}
	return calls.Wait()
}

// queryNode adapts the size of its calls to the node's speed, because a node may reread every block of a call.
// Only the timeout of a call for one block is a failure.
func (c *blockChecker) queryNode(ctx context.Context, node *placement.Node, blocks []*checkedBlock) error {
	maxBlockCount := storagepb.MaxBatchCount
	if c.verify {
		maxBlockCount = verifyCallBlockCount
	}
	for callBlockCount := 1; len(blocks) > 0; {
		chunk, startTime := blocks[:min(callBlockCount, len(blocks))], time.Now()
		err := c.queryChunk(ctx, node, chunk)
		switch duration := time.Since(startTime); {
		case duration > callTimeout/2 && len(chunk) > 1:
			callBlockCount = 1
		case err != nil:
			return err
		case duration*callGrowthFactor < callTimeout/2:
			callBlockCount = min(callBlockCount*callGrowthFactor, maxBlockCount)
		}
		if err == nil {
			blocks = blocks[len(chunk):]
		}
	}
	return nil
}

func (c *blockChecker) queryChunk(ctx context.Context, node *placement.Node, chunk []*checkedBlock) error {
	request := &storagepb.CheckRequest{Verify: c.verify, NodeId: uint32(node.ID)}
	for _, checked := range chunk {
		request.Hashes = append(request.Hashes, checked.hash[:]...)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := storagepb.Check.Call(ctx, c.client.Endpoint().Pool, node.Address, request)
	if err != nil {
		return err
	}
	if len(response.Replicas) != len(chunk) {
		return fmt.Errorf("received %d replica states, expected %d", len(response.Replicas), len(chunk))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for index, replica := range response.Replicas {
		if replica.State == storagepb.ReplicaState_REPLICA_STATE_PRESENT && replica.Length == chunk[index].length {
			chunk[index].addCopy(c.clusterMap, node)
		}
		if replica.FragmentMask != 0 {
			chunk[index].fragmentMasks = append(chunk[index].fragmentMasks, replica.FragmentMask)
		}
	}
	return nil
}

// confirmDamage checks the damaged files again, as they are now: a file may have
// been replaced and collected, or repair may have moved a copy between two calls.
// A round counts only the blocks that the previous one found damaged, and that the
// file still has, because further versions expire during every round.
func (c *blockChecker) confirmDamage(ctx context.Context) ([]Problem, error) {
	for round := 0; round < confirmationCount && len(c.damaged) > 0; round++ {
		time.Sleep(confirmationDelay)
		if len(c.unreachable) > 0 {
			time.Sleep(restartDelay)
			clear(c.unreachable)
		}
		// The value is true if the previous round could not list the newest version.
		suspects, suspectHashes := make(map[ids.Inode]bool), c.damagedHashes
		for origin, file := range c.damaged {
			suspects[origin.inode] = suspects[origin.inode] || file.isUnlisted
		}
		c.isSelected = func(inode ids.Inode, hash block.Hash) bool { return suspects[inode] || suspectHashes[hash] }
		c.damagedHashes = make(map[block.Hash]bool)
		clear(c.damaged)
		for inode := range suspects {
			state, err := c.source.getInode(ctx, inode)
			if err == nil {
				err = c.addFile(ctx, &namespacepb.ScannedInode{State: state})
			}
			if err != nil && !isReclaimed(err) {
				return nil, err
			}
		}
		if err := c.checkBatch(ctx); err != nil {
			return nil, err
		}
	}
	var problems []Problem
	for origin, file := range c.damaged {
		problems = append(problems, file.describe(origin))
	}
	return problems, nil
}

func (d *fileDamage) describe(origin referrer) Problem {
	if d.worst == nil {
		return Problem{
			Kind: KindStructure, Inode: origin.inode, Description: "the block list of the newest version is missing",
		}
	}
	problem := Problem{Kind: KindDegraded, Inode: origin.inode, IsHistory: origin.isHistory, Description: fmt.Sprintf(
		"%d blocks have fewer than %d good copies; block %s has %s",
		d.blockCount, placement.CopyCount, d.worst.hash, d.worst.describeParts())}
	if d.worst.getTolerance() < 0 {
		problem.Kind = KindLost
	}
	if origin.isHistory {
		problem.Description = "in deleted or overwritten versions, " + problem.Description
	}
	if origin.isManifest {
		problem.Description = "in the manifest of the sealed tree, " + problem.Description +
			"; 'vulcan unseal' and 'vulcan seal' rebuild it"
	}
	return problem
}
