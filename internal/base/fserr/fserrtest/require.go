// Package fserrtest provides test assertions on the errors of package fserr.
package fserrtest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// RequireKind fails the test unless err has the expected kind.
func RequireKind(t testing.TB, err error, expected fserr.Kind) {
	t.Helper()
	require.True(t, fserr.Is(err, expected), "expected the kind %q, got %v", expected, err)
}
