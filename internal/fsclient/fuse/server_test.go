package fuse

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPanicInAHandlerIsNotRecovered(t *testing.T) {
	handlePanic := buildMountOptions(Options{Logger: slog.Default()}).PanicHandler
	require.PanicsWithValue(t, "injected", func() { handlePanic("injected") })
}
