package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReloadComparesAllOptionsThatAreNotFree(t *testing.T) {
	running := listFixedOptions(Options{RootSquash: true, Scope: "read-only", TraceRequests: true})
	next := Options{RootSquash: true, Scope: "read-only", ReadAheadBytes: 1}
	require.NoError(t, checkSettings(running, listFixedOptions(next)))
	require.ErrorContains(t, checkSettings(running, listFixedOptions(Options{RootSquash: true})), "Scope")

	running[optionPrefix+"OfALaterRelease"] = ""
	require.NoError(t, checkSettings(running, listFixedOptions(next)))
	running[optionPrefix+"OfALaterRelease"] = "true"
	require.ErrorContains(t, checkSettings(running, listFixedOptions(next)), "OfALaterRelease")
}
