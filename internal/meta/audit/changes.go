package audit

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"time"
	"unicode/utf8"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func newChangeHandler(output io.Writer) slog.Handler {
	return slog.NewJSONHandler(output, &slog.HandlerOptions{ReplaceAttr: renameBuiltIn})
}

// renameBuiltIn drops the level of a record, and names its message "operation".
func renameBuiltIn(_ []string, attribute slog.Attr) slog.Attr {
	switch attribute.Key {
	case slog.LevelKey:
		return slog.Attr{}
	case slog.MessageKey:
		attribute.Key = "operation"
	}
	return attribute
}

func (l *Log) recordChange(call rpc.FinishedCall, request *namespacepb.MutateRequest) {
	response, _ := call.Response.(*namespacepb.MutateResponse)
	operation, fields := describeMutation(request, response)
	if len(fields) == 0 {
		return
	}
	record, id := slog.NewRecord(time.Now().UTC(), slog.LevelInfo, operation, 0), request.Id
	record.Add("uid", request.Caller.GetUid(), "gid", request.Caller.GetGid())
	record.Add(fields...)
	record.Add(describeCall(call)...)
	record.Add("id", fmt.Sprintf("%d.%d.%d", id.GetSession(), id.GetChannel(), id.GetSequence()))
	if err := l.changes.Handle(context.Background(), record); err != nil {
		l.reportLoss(err)
	}
	if l.changeWriter != nil {
		l.changeWriter.Flush()
	}
}

// describeMutation returns no fields for a mutation that is not audited. response may be nil.
func describeMutation(
	request *namespacepb.MutateRequest, response *namespacepb.MutateResponse,
) (operation string, fields []any) {
	// A client of release 0.4.0 does not set request.PartitionOf.
	partitionOf := cmp.Or(response.GetDirectory().GetPartitionOf(), request.PartitionOf)
	if remove := request.GetRemove(); remove != nil {
		fields = describeEntry("", cmp.Or(partitionOf, remove.Directory), remove.Name)
		return "delete", append(fields, "inode", response.GetEntry().GetInode(), "is_directory", remove.IsDirectory)
	}
	if rename := request.GetRename(); rename != nil {
		fields = describeEntry("", cmp.Or(rename.SourcePartitionOf, rename.SourceDirectory), rename.SourceName)
		destination := cmp.Or(partitionOf, rename.DestinationDirectory)
		fields = append(fields, describeEntry("new_", destination, rename.DestinationName)...)
		return "rename", append(fields, "inode", response.GetEntry().GetInode(),
			"replaced_inode", response.GetReplaced().GetInode(), "is_exchange", rename.Exchange)
	}
	if seal := request.GetChangeSeal(); seal != nil {
		return describeSealChange(seal)
	}
	changes := request.GetSetAttributes().GetChanges()
	if commit := request.GetCommit(); commit != nil {
		changes = commit.Changes
	}
	if fields = describePermissions(changes); len(fields) == 0 {
		return "", nil
	}
	return "set_permissions", append(fields, "inode", uint64(request.GetRoutingInode()))
}

func describeSealChange(change *namespacepb.ChangeSeal) (operation string, fields []any) {
	switch change.Action {
	case namespacepb.ChangeSeal_ACTION_PUBLISH:
		return "seal", []any{"inode", change.Inode}
	case namespacepb.ChangeSeal_ACTION_REVOKE:
		return "unseal", []any{"inode", change.Inode}
	default:
		return "", nil
	}
}

// describeEntry adds the exact bytes of a name that a JSON string cannot represent.
func describeEntry(keyPrefix string, directory uint64, name []byte) []any {
	fields := []any{keyPrefix + "directory", directory, keyPrefix + "name", string(name)}
	if !utf8.Valid(name) {
		fields = append(fields, keyPrefix+"name_base64", name)
	}
	return fields
}

func describePermissions(changes *namespacepb.AttributeChanges) (fields []any) {
	if changes == nil {
		return nil
	}
	if changes.Mode != nil {
		fields = append(fields, "new_mode", fmt.Sprintf("%04o", *changes.Mode))
	}
	if changes.Uid != nil {
		fields = append(fields, "new_uid", *changes.Uid)
	}
	if changes.Gid != nil {
		fields = append(fields, "new_gid", *changes.Gid)
	}
	if changes.AccessAcl != nil {
		fields = append(fields, "new_access_acl_base64", changes.AccessAcl.Value)
	}
	if changes.DefaultAcl != nil {
		fields = append(fields, "new_default_acl_base64", changes.DefaultAcl.Value)
	}
	return fields
}
