package openfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestUnknownOutcomeRefusesOnlySavesThatCouldDiscardConfirmedOnes(t *testing.T) {
	for name, c := range map[string]struct {
		saves            saveHistory
		baseID, newestID uint64
		expected         bool
	}{
		"a confirmed save before it":     {saveHistory{{id: 2, parentID: 1}}, 1, 3, true},
		"a confirmed save after it":      {saveHistory{{id: 4, parentID: 3}}, 2, 4, true},
		"no confirmed save was missed":   {saveHistory{{id: 2, parentID: 1}}, 2, 3, false},
		"the unknown save had no effect": {saveHistory{{id: 2, parentID: 1}, {id: 3, parentID: 2}}, 1, 3, false},
		"an open after the unknown save": {saveHistory{{id: 4, parentID: 3}}, 3, 5, false},
	} {
		f := &File{saves: c.saves, unknownSaveID: 3}
		f.newest.InodeState = &namespacepb.InodeState{Version: &namespacepb.Version{Number: c.newestID}}
		require.Equal(t, c.expected, f.mayHaveUnknownSaveLocked(c.baseID), name)
	}
}
