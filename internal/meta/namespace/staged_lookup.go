package namespace

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// readReplacedEntry resolves an existing name in the staged view, so that the readers of a name
// which many clients rename over do not wait for each commit. It leaves the lookup blocked by
// intent unless the target is a file on another shard: the state of a local one can be newer
// than the view, and a directory's name is worth the lease that waiting brings.
func (r Reader) readReplacedEntry(
	directory ids.Inode, name []byte, intent *shardpb.Transaction,
) (*namespacepb.Entry, error) {
	stored, err := readRecord[shardpb.EntryRecord](r.staged.Snapshot, r.makeEntryKey(directory, name))
	if err != nil {
		return nil, err
	}
	if stored.GetEntry() != nil {
		entry, blocker := r.staged.resolveEntry(stored)
		if blocker == nil && entry != nil && !entry.IsDirectory() && !r.IsLocal(ids.Inode(entry.Inode)) {
			return entry, nil
		}
	}
	return nil, checkIntent(intent)
}
