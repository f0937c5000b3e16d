package control

import (
	"log/slog"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/space"
)

// updateFullness marks the cluster as full while only the write reserve is free.
func updateFullness(editor *membership.Editor, current nodehealth.Snapshot, logger *slog.Logger) {
	freeBytes, thresholdBytes := space.GetFreeBytes(current)
	if editor.Next.IsFull {
		thresholdBytes = space.GetResumeBytes(thresholdBytes)
	}
	isFull := freeBytes < thresholdBytes
	isUncertain := !isFull && slices.ContainsFunc(current.Storage, nodehealth.StorageNode.IsReportMissing)
	if isFull == editor.Next.IsFull || isUncertain || editor.Next.GetClusterVersion() < version.Format2 {
		return
	}
	editor.Next.IsFull, editor.IsChanged = isFull, true
	if isFull {
		logger.Warn("the cluster is full, and writes fail with ENOSPC", "free_bytes", freeBytes)
	} else {
		logger.Info("the cluster accepts writes again", "free_bytes", freeBytes)
	}
}

// updateMetadataFullness marks the metadata as full while a shard refuses creates, which
// precedes the stage at which it refuses commits.
func (l *leader) updateMetadataFullness(editor *membership.Editor) {
	isFull := false
	for group, members := range editor.Next.GetMetadata().GetGroups() {
		var fullCount, usableCount int
		for _, node := range members.NodeIds {
			switch heartbeat, isRecent := l.nodes.GetMetadataReport(node, l.getElapsed()); {
			case !isRecent:
			case heartbeat == nil:
				return // The leader is new.
			case heartbeat.GetDisk().GetIsFull():
				fullCount++
			default:
				usableCount++
			}
		}
		isShard, majority := ids.GroupID(group) != ids.ControlGroup, len(members.NodeIds)/2+1
		isFull = isFull || isShard && usableCount < majority && usableCount+fullCount >= majority
	}
	if isFull != editor.Next.IsMetadataFull && editor.Next.GetClusterVersion() >= version.Format2 {
		editor.Next.IsMetadataFull, editor.IsChanged = isFull, true
	}
}
