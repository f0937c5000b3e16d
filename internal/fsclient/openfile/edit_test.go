package openfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// The next edit would mark those bytes as outdated in the cached pages, whose stores to them would then be dropped.
func TestWriteThatChangedNothingIsNoPartOfTheNextEdit(t *testing.T) {
	w := &workingCopy{file: new(File), writer: new(filedata.Writer), writeSet: new(writeSet)}
	w.recordWrite(1, 1)
	w.recordEditLocked(change{offset: 1, end: 2, blocksPages: true}, new(View))
	w.recordWrite(5, 1)
	require.Equal(t, filedata.RangeSet{{Start: 5, End: 6}}, w.editedRanges)
}
