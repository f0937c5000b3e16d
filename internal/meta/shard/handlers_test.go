package shard

import (
	"fmt"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
)

func TestOnlyTableDamageBecomesUnavailable(t *testing.T) {
	fserrtest.RequireKind(t, convertTableDamage(fmt.Errorf("read key: %w", pebble.ErrCorruption)), fserr.Unavailable)
	for _, err := range []error{nil, io.EOF, fserr.FromErrno(syscall.ENOENT)} {
		require.Equal(t, err, convertTableDamage(err))
	}
}
