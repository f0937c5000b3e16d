package control

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// stateFixture reloads its state from the database after every command.
type stateFixture struct {
	*state
	t  *testing.T
	db *pebble.DB
}

func newStateFixture(t *testing.T) *stateFixture {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	fixture := &stateFixture{&state{observeMap: func(*controlpb.ClusterMap) {}}, t, db}
	require.NoError(t, fixture.Load(db))
	return fixture
}

func (f *stateFixture) applyCommand(command *controlpb.Command) any {
	encoded, err := command.MarshalVT()
	require.NoError(f.t, err)
	batch := f.db.NewIndexedBatch()
	result, err := f.Apply(batch, 1, encoded)
	require.NoError(f.t, err)
	require.NoError(f.t, batch.Commit(nil))
	require.NoError(f.t, f.Load(f.db))
	return result
}

func (f *stateFixture) openSession(nonce uint64) uint64 {
	command := &controlpb.Command{
		Operation: &controlpb.Command_OpenSession{OpenSession: &controlpb.OpenSessionRequest{Nonce: nonce}},
	}
	return f.applyCommand(command).(*controlpb.OpenSessionResponse).SessionId
}

func TestSessionIsOpenedOnceAndItsIDNeverReused(t *testing.T) {
	fixture := newStateFixture(t)
	require.EqualValues(t, 1, fixture.openSession(10))
	require.EqualValues(t, 1, fixture.openSession(10))
	require.EqualValues(t, 2, fixture.openSession(20))

	list := &controlpb.SessionList{Ids: []uint64{2}}
	fixture.applyCommand(&controlpb.Command{Operation: &controlpb.Command_EndSessions{EndSessions: list}})
	require.Equal(t, []ids.SessionID{1}, fixture.listLiveSessions())
	ended, forgottenBelow := fixture.listEndedSessions()
	require.Equal(t, list.Ids, ended)
	require.EqualValues(t, 1, forgottenBelow)

	fixture.applyCommand(&controlpb.Command{
		Operation: &controlpb.Command_ForgetSessions{ForgetSessions: &controlpb.SessionList{Ids: []uint64{1, 2}}},
	})
	require.Equal(t, []ids.SessionID{1}, fixture.listLiveSessions())
	require.EqualValues(t, 3, fixture.openSession(30))
}

func TestHorizonNeverFallsOrPassesEpoch(t *testing.T) {
	fixture := newStateFixture(t)
	for _, value := range []uint64{4, 2} {
		fixture.applyCommand(&controlpb.Command{Operation: &controlpb.Command_RaiseEpoch{RaiseEpoch: value}})
		fixture.applyCommand(&controlpb.Command{Operation: &controlpb.Command_RaiseHorizon{RaiseHorizon: value + 1}})
		require.Equal(t, view{epoch: 4, horizon: 4}, fixture.view.Load())
	}
}

func TestMapUpdateNeedsCurrentBase(t *testing.T) {
	fixture := newStateFixture(t)
	first := placementtest.NewRecord("a")
	second := placementtest.AddNodes(first, "b")
	updateMap := func(delta *controlpb.ClusterMap) any {
		return fixture.applyCommand(&controlpb.Command{Operation: &controlpb.Command_UpdateMap{UpdateMap: delta}})
	}
	require.Nil(t, updateMap(first))
	require.Nil(t, updateMap(second.GetDelta(first.Version)))
	require.ErrorContains(t, updateMap(placementtest.AddNodes(first, "c").GetDelta(first.Version)).(error),
		"base version 1")
	require.True(t, second.EqualVT(fixture.view.Load().clusterMap))
}

func TestUnknownStateFormatIsRefusedByName(t *testing.T) {
	fixture := newStateFixture(t)
	batch := fixture.db.NewBatch()
	require.NoError(t, writeRecord(batch, makeKey(countersTag), &controlpb.Counters{FormatVersion: 9}))
	require.NoError(t, batch.Commit(nil))
	require.ErrorContains(t, fixture.Load(fixture.db), "format version 9")
}
