package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

func TestDivisionRefusesIntentsAndUnknownTables(t *testing.T) {
	divider := NewDivider(Division{Source: 1, Targets: []ids.GroupID{1, 2}})
	require.ErrorIs(t, divider.DivideRecord([]byte{byte(tableIntent), 1}, nil), ErrUnresolvedIntent)
	require.ErrorContains(t, divider.DivideRecord([]byte("Z"), nil), "has no rule")
}
