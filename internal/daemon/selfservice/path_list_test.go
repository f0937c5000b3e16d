package selfservice

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListOfRestoredPathsIsBounded(t *testing.T) {
	var paths []string
	var abortErr error
	addPath := collectPaths(&paths, func(err error) { abortErr = err })
	addPath(strings.Repeat("x", maxReportedPathBytes))
	require.NoError(t, abortErr)
	require.Len(t, paths, 1)
	addPath("x")
	require.ErrorIs(t, abortErr, errTooManyPaths)
	require.Empty(t, paths)
}
