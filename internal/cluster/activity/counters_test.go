package activity

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullTableKeepsItsBusiestKeys(t *testing.T) {
	counts := table{}
	counts.add([]byte("busy"), 2, 10)
	for index := range 2 * maxKeyCount {
		counts.add([]byte(strconv.Itoa(index)), 1, 0)
	}
	counts.add([]byte("busy"), 1, 5)

	require.LessOrEqual(t, len(counts), maxKeyCount)
	busiest := counts.listBusiest(1)[0]
	require.Equal(t, "busy", string(busiest.Key))
	require.Equal(t, []uint64{3, 15}, []uint64{busiest.CallCount, busiest.PayloadBytes})
}
