package systemcall

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Both calls have the number 21, and a deferred denial would not stop a bind mount.
func TestI386MountFromAHighAddressDiffersFromAccess(t *testing.T) {
	const targetAddress, programCounter = 0x10000, 1 << 40
	for secondArgument, isAccess := range map[uint64]bool{unix.R_OK: true, targetAddress: false} {
		call := Call{thread: 1, number: unix.SYS_ACCESS}
		call.registers[1], call.registers[len(call.registers)-1] = secondArgument, programCounter
		call.translateToNative()
		require.Equal(t, isAccess, call.NeedsRequestToSucceed())
	}
}
