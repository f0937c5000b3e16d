package lease_test

import (
	"testing"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestPromptSaveOfAnEmptyFileIgnoresUnreportedReaders(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.client.CreateFile(root, "file")
	f.cluster.AdvanceClock(2 * lease.DefaultDuration)
	f.RecordBusyHint()
	knownbug.ExpectFailure(t, "prompt-save-mtime", f.commitTentatively(file, f.cluster.Now()),
		"the save keeps the time of its write, although clients report no reads to a busy shard")
}
