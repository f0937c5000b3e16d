package txn

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// The record of an inode lists the intents on its link count, so each read and write of it takes time in proportion
// to them. Thousands of jobs may link one file, or move subdirectories out of one directory, concurrently.
// They queue at their coordinators, where they hold neither an intent nor a call between shards.
const (
	// maxLinkChangesPerFile bounds the running transactions of one coordinator.
	maxLinkChangesPerFile = 16
	// maxLinkIntents is the number of intents, of all coordinators, at which a prepare waits for the oldest.
	maxLinkIntents = 256
)

// findLinkedFile returns the file or directory whose link count one of steps changes, or 0.
func findLinkedFile(steps []*shardpb.Step) ids.Inode {
	for _, step := range steps {
		switch action := step.Action.(type) {
		case *shardpb.Step_AddLink, *shardpb.Step_RemoveLink:
			return step.GetInode()
		case *shardpb.Step_ReplaceEntry:
			if replace := action.ReplaceEntry; replace.OldEntry.IsDirectory() != replace.NewEntry.IsDirectory() {
				return step.GetInode()
			}
		}
	}
	return 0
}

// findLinkQueue returns the inode in whose queue a mutation with missingSteps waits, or 0.
func (c *coordinator) findLinkQueue(missingSteps []*shardpb.Step) ids.Inode {
	if slices.ContainsFunc(missingSteps, func(step *shardpb.Step) bool { return step.GetMoveDirectory() != nil }) {
		// A staged move also leaves an intent on a source directory of this shard, whose step is not missing.
		return ids.Inode(c.request.GetRename().GetSourceDirectory())
	}
	return findLinkedFile(missingSteps)
}

// waitInLinkQueue returns when the mutation is among the first maxLinkChangesPerFile for file.
func (c *coordinator) waitInLinkQueue(ctx context.Context, file ids.Inode) error {
	c.linkedFile, c.linkTurn = file, make(chan struct{})
	c.mu.Lock()
	if c.mu.linkQueues[file] = append(c.mu.linkQueues[file], c); len(c.mu.linkQueues[file]) <= maxLinkChangesPerFile {
		close(c.linkTurn)
	}
	c.mu.Unlock()
	for {
		select {
		case <-c.linkTurn:
			return nil
		default:
		}
		if err := c.options.Runtime.WaitForSignal(ctx, c.linkTurn, time.Second); err != nil {
			return err
		}
	}
}

// leaveLinkQueue does nothing unless the mutation is in a queue.
func (c *coordinator) leaveLinkQueue() {
	if c.linkedFile == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	index := slices.Index(c.mu.linkQueues[c.linkedFile], c)
	queue := slices.Delete(c.mu.linkQueues[c.linkedFile], index, index+1)
	if c.mu.linkQueues[c.linkedFile] = queue; len(queue) == 0 {
		delete(c.mu.linkQueues, c.linkedFile)
	} else if index < maxLinkChangesPerFile && len(queue) >= maxLinkChangesPerFile {
		close(queue[maxLinkChangesPerFile-1].linkTurn)
	}
}

// findExcessIntent returns the oldest intent of a file of steps that has maxLinkIntents, or nil.
func (d *Driver) findExcessIntent(steps []*shardpb.Step) *shardpb.Transaction {
	number := findLinkedFile(steps)
	if number == 0 {
		return nil
	}
	// The prepare itself reports an error.
	file, _ := d.options.Machine.NewReader(d.options.Database).ReadInode(number)
	if intents := slices.Concat(file.GetLinkIntents(), file.GetUnlinkIntents()); len(intents) >= maxLinkIntents {
		return slices.MinFunc(intents, shardpb.ComparePriority)
	}
	return nil
}
