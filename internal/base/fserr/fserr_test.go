package fserr

import (
	"context"
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestToErrno(t *testing.T) {
	for _, testCase := range []struct {
		err      error
		expected syscall.Errno
	}{
		{nil, 0},
		{syscall.EEXIST, syscall.EEXIST},
		{fmt.Errorf("lookup: %w", FromErrno(syscall.ENOENT)), syscall.ENOENT},
		{&fs.PathError{Op: "open", Path: "segment", Err: syscall.ENOENT}, syscall.EIO},
		{New(NoSpace, "disk is full"), syscall.ENOSPC},
		{New(NotFound, "block is missing"), syscall.EIO},
		{context.DeadlineExceeded, syscall.EIO},
	} {
		require.Equal(t, testCase.expected, ToErrno(testCase.err), "%v", testCase.err)
	}
}

func TestErrnoMatchesStandardErrors(t *testing.T) {
	require.ErrorIs(t, FromErrno(syscall.ENOENT), fs.ErrNotExist)
	require.NotErrorIs(t, New(NotFound, "block is missing"), fs.ErrNotExist)
}
