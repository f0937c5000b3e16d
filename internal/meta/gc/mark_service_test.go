package gc

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

// generateMarks returns a scan of count random marks.
func generateMarks(seed uint64, count int) func(add func(placement.Mark) error) error {
	return func(add func(placement.Mark) error) error {
		random := rand.New(rand.NewPCG(seed, 0))
		for range count {
			if err := add(placement.Mark(random.Uint64())); err != nil {
				return err
			}
		}
		return nil
	}
}

func collectMarks(t *testing.T, scans ...func(add func(placement.Mark) error) error) []placement.Mark {
	var marks []placement.Mark
	for _, scan := range scans {
		require.NoError(t, scan(func(mark placement.Mark) error {
			marks = append(marks, mark)
			return nil
		}))
	}
	slices.Sort(marks)
	return slices.Compact(marks)
}

func TestSortMergesRunsAndDropsDuplicates(t *testing.T) {
	scanTwice := func(add func(placement.Mark) error) error {
		require.NoError(t, generateMarks(1, 20_000)(add))
		return generateMarks(1, 25_000)(add)
	}
	file, err := sortMarks(t.TempDir(), 3000, scanTwice)
	require.NoError(t, err)
	defer file.file.Close()
	var actual []placement.Mark
	for group := range placement.GroupCount {
		encoded, err := file.readSection(group, nil)
		require.NoError(t, err)
		for _, mark := range placement.DecodeMarks(nil, encoded) {
			require.EqualValues(t, group, mark.Group())
			actual = append(actual, mark)
		}
	}
	require.Equal(t, collectMarks(t, scanTwice), actual)
}

// markFixture serves two shards, whose scans fail once scanErr is set.
type markFixture struct {
	service   *MarkService
	client    *controlclient.Client
	markCount int
	scanErr   error
}

func newMarkFixture(t *testing.T, markCount int) *markFixture {
	network := rpctest.NewNetwork(t)
	endpoint, address := network.NewEndpoint(pki.RoleMeta)
	fixture := &markFixture{markCount: markCount}
	var err error
	fixture.service, err = NewMarkService(endpoint.Server, MarkServiceOptions{
		Address: address, Directory: t.TempDir(), CheckLeader: func(ids.GroupID) error { return nil },
		Scan: func(_ context.Context, shard ids.GroupID, _ ids.Epoch, add func(placement.Mark) error) error {
			if err := generateMarks(uint64(shard), markCount)(add); err != nil {
				return err
			}
			return fixture.scanErr
		},
	})
	require.NoError(t, err)
	t.Cleanup(fixture.service.Close)
	record := placementtest.NewRecord()
	record.Metadata = controlpb.NewMetadataLayout([]string{address}, 2, 1)
	storageEndpoint, _ := network.NewEndpoint(pki.RoleStorage)
	fixture.client = controlclient.New(controlclient.Options{
		Endpoint: storageEndpoint, InitialMap: placementtest.NewMap(t, record),
	})
	return fixture
}

func (f *markFixture) buildMarks(t *testing.T, epoch uint64, shard uint32) (*controlpb.ShardMarks, error) {
	response, err := f.service.buildMarks(t.Context(), &controlpb.BuildMarksRequest{
		CycleEpoch: epoch, ShardId: shard, WaitNanoseconds: int64(time.Minute),
	})
	return response.GetMarks(), err
}

func (f *markFixture) buildCycle(t *testing.T, epoch uint64) *controlpb.GCCycle {
	cycle := &controlpb.GCCycle{Epoch: epoch}
	for shard := range uint32(2) {
		marks, err := f.buildMarks(t, epoch, shard+1)
		require.NoError(t, err)
		cycle.Shards = append(cycle.Shards, marks)
	}
	return cycle
}

// listEvenGroups returns half of all groups.
func listEvenGroups() (groups []placement.Group) {
	for group := placement.Group(0); group < placement.GroupCount; group += 2 {
		groups = append(groups, group)
	}
	return groups
}

func TestFetchReturnsMarksOfAllShardsAcrossPages(t *testing.T) {
	fixture := newMarkFixture(t, 3*pageMarkCount)
	actual, err := fixture.client.FetchMarks(t.Context(), fixture.buildCycle(t, 1), listEvenGroups())
	require.NoError(t, err)
	expected := collectMarks(t, generateMarks(1, fixture.markCount), generateMarks(2, fixture.markCount))
	hasOddGroup := func(mark placement.Mark) bool { return mark.Group()%2 == 1 }
	require.True(t, slices.Equal(slices.DeleteFunc(expected, hasOddGroup), actual))
}

func TestG2FailedScanYieldsNoMarks(t *testing.T) {
	fixture := newMarkFixture(t, 100)
	fixture.scanErr = errInjected
	_, err := fixture.buildMarks(t, 1, 1)
	require.ErrorIs(t, err, errInjected)
}

func TestG2CycleWithoutEveryShardIsRefused(t *testing.T) {
	fixture := newMarkFixture(t, 100)
	cycle := fixture.buildCycle(t, 1)
	cycle.Shards = cycle.Shards[:1]
	_, err := fixture.client.FetchMarks(t.Context(), cycle, listEvenGroups())
	require.ErrorContains(t, err, "lists 1 shards")
}

func TestG2DiscardedMarksAreNotReplacedByLaterOnes(t *testing.T) {
	fixture := newMarkFixture(t, 100)
	first, second := fixture.buildCycle(t, 1), fixture.buildCycle(t, 2)
	fixture.buildCycle(t, 3)
	_, err := fixture.client.FetchMarks(t.Context(), first, listEvenGroups())
	fserrtest.RequireKind(t, err, fserr.NotFound)
	_, err = fixture.client.FetchMarks(t.Context(), second, listEvenGroups())
	require.NoError(t, err)
}

func TestG2CorruptMarkFileFailsTheFetch(t *testing.T) {
	fixture := newMarkFixture(t, 100)
	cycle := fixture.buildCycle(t, 1)
	marks, err := fixture.service.findMarks(cycle.Shards[1].SetId)
	require.NoError(t, err)
	_, err = marks.file.WriteAt(make([]byte, 400), 0)
	require.NoError(t, err)
	_, err = fixture.client.FetchMarks(t.Context(), cycle, listEvenGroups())
	fserrtest.RequireKind(t, err, fserr.Corrupt)
}

// BenchmarkSortMarks sorts one shard's share of 400 million files on 12 shards.
func BenchmarkSortMarks(b *testing.B) {
	for b.Loop() {
		file, err := sortMarks(b.TempDir(), defaultRunLength, generateMarks(1, 60_000_000))
		require.NoError(b, err)
		require.NoError(b, file.file.Close())
	}
}
