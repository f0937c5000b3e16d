// Package selfservice runs history, restore, clone, rm, du, usage, quota list and the snapshot commands in the
// daemon of a mount, for a local user who has no credentials.
// Package mountcall is the transport.
package selfservice

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
	"github.com/vulcan-fs/vulcan/internal/fsclient/mountcall"
)

const (
	operationHistory    = "history"
	operationRestore    = "restore"
	operationClone      = "clone"
	operationDiskUsage  = "du"
	operationUsage      = "usage"
	operationListQuotas = "quota list"
)

// request is encoded as JSON, because gob's decoder is not meant for untrusted input.
// Its paths are absolute local paths, and are bytes because they need not be UTF-8.
type request struct {
	Operation                        string
	DirectoryPath, Path, Destination []byte

	// These fields are those of client.RestoreOptions.
	Revision                    string
	At, Since                   time.Time
	Merge, DryRun, ReportsPaths bool

	// These are omitted if empty, because older mounts refuse unknown fields.
	Snapshot, OldSnapshot string `json:",omitempty"`
	IsShared              bool   `json:",omitempty"`
}

func (r request) isMutation() bool {
	switch r.Operation {
	case operationClone, operationCreateSnapshot, operationDeleteSnapshot, operationRestoreSnapshot,
		operationSeal, operationUnseal, operationRemove, operationRemoveAll:
		return true
	}
	return r.Operation == operationRestore && !r.DryRun
}

// response is encoded with gob, which keeps the bytes of strings.
type response struct {
	Revisions     []client.Revision
	Copy          client.CopyResult
	Seal          client.SealResult
	Usage         client.Usage
	UsageSummary  *client.UsageSummary
	Quotas        []client.Quota
	ReportedPaths []string
	Snapshot      client.Snapshot
	Snapshots     []client.Snapshot
	Changes       []client.SnapshotChange

	Error *remoteError
	// Failures has the elements of a client.RestoreError.
	Failures []restoreFailure
}

type restoreFailure struct {
	Path, Message string
}

// remoteError is an error of the daemon.
type remoteError struct {
	Message           string
	IsDirectoryExists bool
}

func (e *remoteError) Error() string { return e.Message }

func (e *remoteError) Is(target error) bool {
	return e.IsDirectoryExists && target == client.ErrDirectoryExists
}

func (r *response) setError(err error) {
	if incomplete, isIncomplete := errors.AsType[*client.RestoreError](err); isIncomplete {
		for _, failure := range incomplete.Failures {
			pathErr, _ := errors.AsType[*fs.PathError](failure)
			r.Failures = append(r.Failures, restoreFailure{pathErr.Path, pathErr.Err.Error()})
		}
	} else if err != nil {
		r.Error = &remoteError{err.Error(), errors.Is(err, client.ErrDirectoryExists)}
	}
}

func (r *response) getError() error {
	if r.Error != nil {
		return r.Error
	}
	if len(r.Failures) == 0 {
		return nil
	}
	incomplete := new(client.RestoreError)
	for _, failure := range r.Failures {
		pathErr := &fs.PathError{Op: operationRestore, Path: failure.Path, Err: errors.New(failure.Message)}
		incomplete.Failures = append(incomplete.Failures, pathErr)
	}
	return incomplete
}

// ServeCall is a mountcall.Handler.
func ServeCall(ctx context.Context, call mountcall.Context, encodedRequest []byte) []byte {
	var result response
	result.setError(memorybudget.RunWithinBudget(ctx, func(ctx context.Context) error {
		return runRequest(ctx, call, encodedRequest, &result)
	}))
	var encoded bytes.Buffer
	_ = gob.NewEncoder(&encoded).Encode(result) // The caller reports a truncated response.
	return encoded.Bytes()
}

func runRequest(ctx context.Context, call mountcall.Context, encodedRequest []byte, result *response) (err error) {
	var r request
	decoder := json.NewDecoder(bytes.NewReader(encodedRequest))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&r); err != nil {
		return fmt.Errorf("the mount cannot decode the request, and may run another release: %w", err)
	}
	cluster, path := client.NewForMountCall(call, string(r.DirectoryPath)), string(r.Path)
	if !call.IsWritable && r.isMutation() {
		return &fs.PathError{Op: r.Operation, Path: path, Err: syscall.EROFS}
	}
	switch r.Operation {
	case operationHistory:
		result.Revisions, err = cluster.History(ctx, path)
	case operationRestore:
		options := client.RestoreOptions{
			Revision: r.Revision, At: r.At, Since: r.Since,
			Destination: string(r.Destination), Merge: r.Merge, DryRun: r.DryRun,
		}
		restoreCtx, abort := context.WithCancelCause(ctx)
		defer abort(nil)
		if r.ReportsPaths {
			options.ReportPath = collectPaths(&result.ReportedPaths, abort)
		}
		result.Copy, err = cluster.Restore(restoreCtx, path, options)
		if cause := context.Cause(restoreCtx); cause != nil {
			err = cause
		}
	case operationClone:
		result.Copy, err = cluster.Clone(ctx, path, string(r.Destination))
	case operationRemove:
		err = cluster.Remove(ctx, path)
	case operationRemoveAll:
		err = cluster.RemoveAll(ctx, path)
	case operationSeal:
		result.Seal, err = cluster.Seal(ctx, path)
	case operationUnseal:
		err = cluster.Unseal(ctx, path)
	case operationDiskUsage:
		result.Usage, err = cluster.DiskUsage(ctx, path)
	case operationUsage:
		result.UsageSummary, err = cluster.SummarizeUsage(ctx, path)
	case operationListQuotas:
		result.Quotas, err = cluster.ListQuotas(ctx)
	case operationCreateSnapshot:
		options := client.SnapshotOptions{IsShared: r.IsShared}
		result.Snapshot, err = cluster.CreateSnapshot(ctx, path, r.Snapshot, options)
	case operationDeleteSnapshot:
		err = cluster.DeleteSnapshot(ctx, path, r.Snapshot)
	case operationListSnapshots:
		result.Snapshots, err = cluster.ListSnapshots(ctx, path)
	case operationDiffSnapshots:
		err = cluster.DiffSnapshots(ctx, path, r.OldSnapshot, r.Snapshot, collectChanges(&result.Changes))
	case operationRestoreSnapshot:
		result.Copy, err = cluster.RestoreSnapshot(ctx, path, r.Snapshot, string(r.Destination))
	default:
		err = fmt.Errorf("the mount does not support the operation %q", r.Operation)
	}
	return err
}
