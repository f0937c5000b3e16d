package fuse

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// The kernel fails a SETXATTR with E2BIG if it does not fit the buffer of one request.
func TestRequestFitsLargestXattr(t *testing.T) {
	const neededBytes = namespacepb.MaxXattrValueLength + namespacepb.MaxNameLength + 1
	require.GreaterOrEqual(t, chooseRequestLimits(1<<30).requestBytes, neededBytes)
	knownbug.ExpectFailure(t, "journal-24", chooseRequestLimits(256<<20).requestBytes < neededBytes,
		"with a memory limit of 256 MiB, a request cannot hold an extended attribute of 64 KiB")
}
