// Package audit records who did what on a metadata node, as JSON lines: the calls of administrators,
// and optionally deletions, renames and permission changes. No log level or rate limit applies.
package audit

import (
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/logwriter"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	// pageLogInterval is the time between two lines for the pages of one method and certificate.
	pageLogInterval = 10 * time.Second
	// writeTimeout is how long a reply waits for its record. After that the record stays queued.
	writeTimeout = time.Second
	// maxLoggedRequestBytes excludes requests that carry a large cluster map.
	maxLoggedRequestBytes = 8 << 10
)

// Log writes the records of one node. It is safe for concurrent use.
type Log struct {
	commands *slog.Logger
	// changes writes to changeFile through changeWriter, or to a Backlog. All are nil if the audit log is off.
	changes      slog.Handler
	changeFile   *os.File
	changeWriter *logwriter.Writer
	// pageLogTimes maps a serial number and a method name to the time.Time of their last line.
	pageLogTimes sync.Map
}

// Open returns a log that writes administrative calls to commandOutput. It appends the changes
// of files to changePath, unless that is empty.
func Open(commandOutput io.Writer, changePath string) (*Log, error) {
	log := &Log{commands: slog.New(slog.NewJSONHandler(commandOutput, nil))}
	if changePath != "" {
		if err := os.MkdirAll(filepath.Dir(changePath), 0o700); err != nil {
			return nil, err
		}
		file, err := os.OpenFile(changePath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		log.changeFile, log.changeWriter = file, logwriter.New(file, writeTimeout, log.reportLoss)
		log.changes = newChangeHandler(log.changeWriter)
	}
	return log, nil
}

func (l *Log) reportLoss(err error) {
	slog.Error("an audit record is lost", "path", l.changeFile.Name(), "error", err)
}

// Close closes the audit log's file.
func (l *Log) Close() error {
	if l.changeFile == nil {
		return nil
	}
	return l.changeFile.Close()
}

// GetCommandLogger returns the logger of administrative calls.
func (l *Log) GetCommandLogger() *slog.Logger { return l.commands }

// isAdministrativeCall reports whether the caller has used, or has lacked, the role of an administrator.
func isAdministrativeCall(call rpc.FinishedCall) bool {
	if call.Caller.Role == pki.RoleAdmin {
		return call.AllowedRoles&pki.RoleClient == 0
	}
	return call.AllowedRoles&(pki.RoleAdmin|pki.RoleClient|call.Caller.Role) == pki.RoleAdmin
}

// RecordCall is an rpc.Auditor.
func (l *Log) RecordCall(call rpc.FinishedCall) {
	isAdministrative := isAdministrativeCall(call)
	isRedirect := fserr.Is(call.Err, fserr.NotLeader) || fserr.Is(call.Err, fserr.Partitioned)
	if !isAdministrative && l.changes == nil || isRedirect {
		return
	}
	if isAdministrative {
		l.recordCommand(call)
	} else if request, isMutation := call.Request.(*namespacepb.MutateRequest); isMutation {
		l.recordChange(call, request)
	}
}

func (l *Log) recordCommand(call rpc.FinishedCall) {
	fields := append([]any{"method", call.MethodName}, describeCall(call)...)
	if isPage(call.Request) {
		key := [2]string{call.Caller.SerialNumber, call.MethodName}
		if last, exists := l.pageLogTimes.Load(key); exists && time.Since(last.(time.Time)) < pageLogInterval {
			return
		}
		l.pageLogTimes.Store(key, time.Now())
	} else if call.Request != nil && call.Request.SizeVT() <= maxLoggedRequestBytes {
		encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(call.Request.(proto.Message))
		if err != nil {
			fields = append(fields, "request_error", err)
		} else {
			fields = append(fields, "request", json.RawMessage(encoded))
		}
	}
	l.commands.Info("administrative call", fields...)
}

// isPage reports whether one command sends a number of such requests that grows with the namespace.
func isPage(request rpc.Message) bool {
	switch request := request.(type) {
	case *shardpb.ListFileBlocksRequest, *shardpb.FindReferencesRequest, *shardpb.FindHeldMarksRequest:
		return true
	case *shardpb.EraseHistoryRequest:
		return len(request.Cursor) > 0
	case *namespacepb.ScanInodesRequest, *namespacepb.ScanEntriesRequest, *namespacepb.CheckHistoryRequest,
		*namespacepb.ListMovesRequest, *backuppb.ReadRequest:
		return true
	case *backuppb.RestoreStep:
		return request.GetWrite() != nil
	default:
		return false
	}
}

// describeCall returns the fields for the caller's certificate and the outcome.
func describeCall(call rpc.FinishedCall) []any {
	fields := []any{"certificate", call.Caller.Name, "serial_number", call.Caller.SerialNumber}
	if call.Err == nil {
		return append(fields, "outcome", "succeeded")
	}
	switch fserr.Classify(call.Err).Kind {
	case fserr.Unavailable, fserr.Internal:
		return append(fields, "outcome", "unknown", "error", call.Err)
	default:
		return append(fields, "outcome", "refused", "error", call.Err)
	}
}
