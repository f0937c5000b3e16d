package lease_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// readAttributes makes a GetInode call. request may be nil.
func (f *fixture) readAttributes(inode uint64, request *namespacepb.LeaseRequest) *namespacepb.Attributes {
	reader := f.cluster.Shards[0].NewReader()
	response, err := f.GetInode(reader, &namespacepb.GetInodeRequest{Inode: inode, Lease: request})
	require.NoError(f, err)
	return response.State.Attributes
}

func TestDeadReaderDelaysOneAppend(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.client.CreateFile(root, "file")
	f.cluster.BeforePropose = func(*namespacetest.Shard, *shardpb.Command) error {
		f.cluster.BeforePropose = nil
		f.readAttributes(file, &namespacepb.LeaseRequest{Holder: 1, ReadTimeNs: f.cluster.Now()})
		return nil
	}
	commit := &namespacepb.Commit{Inode: file, Mode: namespacepb.CommitMode_COMMIT_MODE_APPEND, Size: 1}
	require.Equal(t, lease.DefaultDuration, f.measureMutation(commit))
	require.Zero(t, f.measureMutation(commit))
}

func TestTentativeMtimeNeedsAnswerOfEachPossibleReader(t *testing.T) {
	for _, isLeasedAfterWrite := range []bool{false, true} {
		f := newFixture(t, version.NewestFormat)
		file := f.client.CreateFile(root, "file")
		f.readAttributes(file, &namespacepb.LeaseRequest{Holder: 1})
		f.cluster.AdvanceClock(2 * lease.DefaultDuration)
		writeTimeNs := f.cluster.Now()
		if isLeasedAfterWrite {
			f.readAttributes(file, &namespacepb.LeaseRequest{Holder: 1})
		}
		f.cluster.AdvanceClock(2 * time.Second)
		require.Equal(t, !isLeasedAfterWrite, f.commitTentatively(file, writeTimeNs))
	}
}

func TestRemovedHolderCountsAsReaderUntilItsRemoval(t *testing.T) {
	for _, isRemovedAfterWrite := range []bool{false, true} {
		f := newFixture(t, version.NewestFormat)
		file := f.client.CreateFile(root, "file")
		f.cluster.AdvanceClock(2 * lease.DefaultDuration)
		writeTimeNs := f.cluster.Now()
		f.readAttributes(file, &namespacepb.LeaseRequest{Holder: 1})
		f.cluster.AdvanceClock(time.Millisecond)
		f.RemoveHolder(1)
		if f.cluster.AdvanceClock(time.Millisecond); !isRemovedAfterWrite {
			writeTimeNs = f.cluster.Now()
		}
		require.Equal(t, !isRemovedAfterWrite, f.commitTentatively(file, writeTimeNs))
	}
}

func TestReportedReadDropsTentativeMtimeWithoutLeases(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.cluster.Shards[0].LeaseDuration = 0
	f.startTerm()
	file := f.client.CreateFile(root, "file")
	f.cluster.AdvanceClock(2 * lease.DefaultDuration)
	readTimeNs := f.cluster.Now()
	f.readAttributes(file, &namespacepb.LeaseRequest{Holder: 1, ReadTimeNs: readTimeNs})
	require.False(t, f.commitTentatively(file, readTimeNs-1))
	f.cluster.AdvanceClock(time.Millisecond)
	require.True(t, f.commitTentatively(file, f.cluster.Now()))
	f.measureMutation(&namespacepb.Commit{Inode: file, Size: 1})
	require.False(t, f.commitTentatively(file, f.cluster.Now()), "a nonempty file")
	f.cluster.AdvanceClock(time.Minute)
	require.NoError(t, f.RunMaintenance(t.Context()))
	require.Zero(t, f.CountRecords())
}

func TestReadWithoutLeaseDropsTentativeMtime(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.client.CreateFile(root, "file")
	f.cluster.AdvanceClock(2 * lease.DefaultDuration)
	writeTimeNs := f.cluster.Now()
	f.cluster.AdvanceClock(time.Millisecond)
	f.readAttributes(file, nil)
	require.False(t, f.commitTentatively(file, writeTimeNs))
	f.cluster.AdvanceClock(time.Minute)
	require.NoError(t, f.RunMaintenance(t.Context()))
	require.Zero(t, f.CountRecords())
}

func TestTentativeMtimeIsDroppedAfterABusyHint(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.client.CreateFile(root, "file")
	f.cluster.AdvanceClock(2 * lease.DefaultDuration)
	f.RecordUnknownReaders()
	f.cluster.AdvanceClock(leasepb.BusyHintDuration)
	require.True(t, f.commitTentatively(file, f.cluster.Now()), "an empty file")
	f.measureMutation(&namespacepb.Commit{Inode: file, Size: 1})
	require.False(t, f.commitTentatively(file, f.cluster.Now()))
	f.measureMutation(&namespacepb.Commit{Inode: file, Size: 1})
	f.cluster.AdvanceClock(leasepb.BusyHintDuration)
	require.True(t, f.commitTentatively(file, f.cluster.Now()))
}

// commitTentatively reports whether a commit has kept writeTimeNs as the mtime of file.
func (f *fixture) commitTentatively(file uint64, writeTimeNs int64) (isMtimeKept bool) {
	f.measureMutation(&namespacepb.Commit{
		Inode: file, Changes: &namespacepb.AttributeChanges{MtimeNs: &writeTimeNs}, IsMtimeTentative: true,
	})
	return f.readAttributes(file, nil).MtimeNs == writeTimeNs
}

func TestTentativeMtimeIsDroppedWhileInheritedLongLeasesLast(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.startLongLeases()
	f.startTerm()
	f.cluster.AdvanceClock(2 * lease.DefaultDuration)
	require.False(t, f.commitTentatively(file, f.cluster.Now()))
	f.cluster.AdvanceClock(time.Second)
	require.True(t, f.commitTentatively(file, f.cluster.Now()))
}

// No case sends a report, as if it were lost, late or omitted.
func TestOpenWithoutALeaseCountsAsARead(t *testing.T) {
	request := &namespacepb.LeaseRequest{Holder: 1}
	opens := map[string]func(f *fixture, file uint64){
		"GetInode": func(f *fixture, file uint64) { f.readAttributes(file, request) },
		"Lookup": func(f *fixture, _ uint64) {
			lookup := &namespacepb.LookupRequest{Directory: root, Name: []byte("file"), Lease: request}
			_, err := f.Lookup(f.cluster.Shards[0].NewReader(), lookup)
			require.NoError(f, err)
		},
		"Create": func(f *fixture, file uint64) {
			state, err := f.cluster.Shards[0].NewReader().GetInode(ids.Inode(file))
			require.NoError(f, err)
			create := namespacetest.WrapOperation(&namespacepb.Create{Directory: root, Name: []byte("file")})
			f.GrantMutation(request, create, &namespacepb.MutateResponse{State: state})
		},
	}
	for name, openFile := range opens {
		f := newFixture(t, version.NewestFormat)
		f.cluster.Shards[0].LeaseDuration = 0
		f.startTerm()
		file := f.client.CreateFile(root, "file")
		f.cluster.AdvanceClock(2 * lease.DefaultDuration)
		writeTimeNs := f.cluster.Now()
		f.cluster.AdvanceClock(time.Millisecond)
		openFile(f, file)
		require.False(t, f.commitTentatively(file, writeTimeNs), name)
	}
}

func TestOpenWhoseLeaseIsRefusedCountsAsARead(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.client.CreateFile(root, "file")
	f.cluster.AdvanceClock(2 * lease.DefaultDuration)
	writeTimeNs := f.cluster.Now()
	f.cluster.AdvanceClock(time.Millisecond)
	// The state key is blocked while a change is being logged.
	f.cluster.BeforePropose = func(*namespacetest.Shard, *shardpb.Command) error {
		f.cluster.BeforePropose = nil
		f.readAttributes(file, &namespacepb.LeaseRequest{Holder: 1})
		return nil
	}
	f.measureMutation(&namespacepb.Commit{Inode: file})
	require.False(t, f.commitTentatively(file, writeTimeNs))
}

func TestSlowSaveDropsTentativeMtime(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.client.CreateFile(root, "file")
	f.cluster.AdvanceClock(2 * lease.DefaultDuration)
	writeTimeNs := f.cluster.Now()
	f.cluster.AdvanceClock(time.Millisecond)
	f.readAttributes(file, nil)
	f.cluster.AdvanceClock(leasepb.ReadRetention)
	require.NoError(t, f.RunMaintenance(t.Context()))
	require.False(t, f.commitTentatively(file, writeTimeNs))
}

func TestReaderIsQueriedAfterItsLeaseHasEnded(t *testing.T) {
	for name, endLease := range map[string]func(f *fixture){
		"an early recall": func(f *fixture) {
			f.measureMutation(&namespacepb.Remove{Directory: root, Name: []byte("sibling")})
		},
		"an eviction": func(f *fixture) { f.EvictAllKeys() },
	} {
		f := newFixture(t, version.NewestFormat)
		file, sibling := f.client.CreateFile(root, "file"), f.client.CreateFile(root, "sibling")
		f.cluster.AdvanceClock(2 * lease.DefaultDuration)
		writeTimeNs := f.cluster.Now()
		f.readAttributes(file, &namespacepb.LeaseRequest{Holder: 1})
		f.readAttributes(sibling, &namespacepb.LeaseRequest{Holder: 1})
		endLease(f)
		f.cluster.AdvanceClock(lease.DefaultDuration)
		require.NoError(t, f.RunMaintenance(t.Context()))
		require.False(t, f.commitTentatively(file, writeTimeNs), name)
		require.Less(t, time.Duration(f.cluster.Now()-writeTimeNs), leasepb.ReadRetention)
	}
}

func TestFailedReportOfALaterReadDropsTentativeMtime(t *testing.T) {
	for _, readDelayNs := range []int64{-1, 1} {
		f := newFixture(t, version.NewestFormat)
		file := f.client.CreateFile(root, "file")
		f.cluster.AdvanceClock(2 * lease.DefaultDuration)
		writeTimeNs := f.cluster.Now()
		f.readAttributes(file, &namespacepb.LeaseRequest{Holder: 1})
		f.SetNotifyHolder(func(holder lease.HolderID) {
			if cursor := f.PollRecalls(holder, nil).GetCursor(); cursor != nil {
				cursor.UnreportedReadTimeNs = writeTimeNs + readDelayNs
				f.PollRecalls(holder, cursor)
			}
		})
		require.Equal(t, readDelayNs < 0, f.commitTentatively(file, writeTimeNs))
	}
}
