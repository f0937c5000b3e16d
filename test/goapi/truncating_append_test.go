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

func TestTruncatingAppenderTruncatesAfterAnUpdateInPlace(t *testing.T) {
	f := newFixture(t)
	other := f.connectClient()
	for _, update := range []string{"X", "longer than the previous content"} {
		f.writeText("log", "previous;")
		appender := f.openFile(f.Client, "log", os.O_WRONLY|os.O_TRUNC|os.O_APPEND)
		updater := f.openFile(other, "log", os.O_WRONLY)
		require.NoError(t, getError(io.WriteString(updater, update)))
		require.NoError(t, updater.Close())
		require.NoError(t, getError(io.WriteString(appender, "appended")))
		require.NoError(t, appender.Close())
		f.requireText("log", "appended")
	}
}
