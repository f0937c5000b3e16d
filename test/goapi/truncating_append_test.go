package goapi

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTruncatingAppenderTruncatesAtItsFirstSave(t *testing.T) {
	const flags = os.O_WRONLY | os.O_TRUNC | os.O_APPEND
	f := newFixture(t)
	f.writeText("log", "previous;")
	discarded := f.openFile(f.Client, "log", flags)
	require.NoError(t, getError(io.WriteString(discarded, "discarded;")))
	discarded.Discard()
	f.requireText("log", "previous;")

	coordinator := f.openFile(f.Client, "log", flags)
	require.NoError(t, getError(io.WriteString(coordinator, "coordinator;")))
	worker := f.openFile(f.connectClient(), "log", os.O_WRONLY|os.O_APPEND)
	require.NoError(t, getError(io.WriteString(worker, "worker;")))
	require.NoError(t, worker.Close())
	require.NoError(t, coordinator.Sync())
	require.NoError(t, getError(io.WriteString(coordinator, "end")))
	require.NoError(t, coordinator.Close())
	f.requireText("log", "worker;coordinator;end")
}
