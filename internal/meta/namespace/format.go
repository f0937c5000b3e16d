package namespace

import (
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// GetFormat returns the format version that the shard has logged. It is Format1
// until the shard is initialized.
func (m *Machine) GetFormat() version.Format {
	return version.DecodeFormat(m.shard.Load().GetFormatVersion())
}

// EncodeCommand returns the log entry for command, to be executed at timeNs. The
// entry carries the shard's format version, or the higher one that the command
// introduces, so that a program without that version stops before applying it.
func (m *Machine) EncodeCommand(command *shardpb.Command, timeNs int64) ([]byte, error) {
	command.FormatVersion = max(uint32(m.GetFormat()), command.GetRaiseFormat(),
		command.GetInitialize().GetFormatVersion())
	if command.GetSplitShard() != nil {
		command.FormatVersion = max(command.FormatVersion, uint32(version.Format7))
	}
	if request := command.GetSplitShard().GetImport(); len(request.GetValuePrefix()) > 0 ||
		request.GetRecoveryVersion() != 0 {
		command.FormatVersion = max(command.FormatVersion, uint32(version.Format8))
	}
	command.TimeNs = timeNs
	return command.MarshalVT()
}

// isAtLeast reports whether the shard has logged format. Every difference in
// behaviour between formats depends on this, and never on the cluster map or on
// the entry's own version, so that all replicas switch at the same log index.
func (r Reader) isAtLeast(format version.Format) bool {
	return version.Format(r.shard.GetFormatVersion()) >= format
}

// raiseFormat makes the commands after this one behave as format specifies.
func (e *execution) raiseFormat(format version.Format) error {
	if e.isAtLeast(format) {
		return nil
	}
	if format >= version.Format3 {
		if err := e.deleteRowsOfEndedSessions(); err != nil {
			return err
		}
	}
	return e.updateShard(func(shard *shardpb.ShardRecord) {
		if version.Format(shard.FormatVersion) < version.Format2 {
			shard.UpgradedNs, shard.TimeRepairStartNs = e.now, e.now
		}
		shard.FormatVersion = uint32(format)
	})
}
