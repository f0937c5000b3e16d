package selfservice

import (
	"context"
	"fmt"

	"github.com/vulcan-fs/vulcan/client"
)

const (
	operationCreateSnapshot  = "snapshot create"
	operationDeleteSnapshot  = "snapshot delete"
	operationListSnapshots   = "snapshot list"
	operationDiffSnapshots   = "snapshot diff"
	operationRestoreSnapshot = "snapshot restore"
)

// CreateSnapshot is client.Client.CreateSnapshot, but reports no progress.
func (Client) CreateSnapshot(
	ctx context.Context, path, name string, options client.SnapshotOptions,
) (client.Snapshot, error) {
	r := request{Operation: operationCreateSnapshot, Snapshot: name, IsShared: options.IsShared}
	result, err := sendRequest(ctx, r, path)
	return result.Snapshot, err
}

// DeleteSnapshot is client.Client.DeleteSnapshot.
func (Client) DeleteSnapshot(ctx context.Context, path, name string) error {
	_, err := sendRequest(ctx, request{Operation: operationDeleteSnapshot, Snapshot: name}, path)
	return err
}

// ListSnapshots is client.Client.ListSnapshots.
func (Client) ListSnapshots(ctx context.Context, path string) ([]client.Snapshot, error) {
	result, err := sendRequest(ctx, request{Operation: operationListSnapshots}, path)
	return append([]client.Snapshot{}, result.Snapshots...), err
}

// RestoreSnapshot is client.Client.RestoreSnapshot.
func (Client) RestoreSnapshot(ctx context.Context, path, name, destination string) (client.CopyResult, error) {
	result, err := sendRequest(ctx, request{Operation: operationRestoreSnapshot, Snapshot: name}, path, destination)
	return result.Copy, err
}

// DiffSnapshots is client.Client.DiffSnapshots, but calls report only at the end.
func (Client) DiffSnapshots(
	ctx context.Context, path, oldName, newName string, report func(client.SnapshotChange) error,
) error {
	r := request{Operation: operationDiffSnapshots, OldSnapshot: oldName, Snapshot: newName}
	result, err := sendRequest(ctx, r, path)
	for _, change := range result.Changes {
		if err := report(change); err != nil {
			return err
		}
	}
	return err
}

// collectChanges returns a function that appends to changes, and fails beyond maxReportedPathBytes.
func collectChanges(changes *[]client.SnapshotChange) func(client.SnapshotChange) error {
	byteCount := 0
	return func(change client.SnapshotChange) error {
		if byteCount += len(change.Kind) + len(change.Path); byteCount > maxReportedPathBytes {
			return fmt.Errorf("the list of changes exceeds %d MiB, the limit for a call through a mount: "+
				"compare the trees in the snapshot mount", maxReportedPathBytes>>20)
		}
		*changes = append(*changes, change)
		return nil
	}
}
