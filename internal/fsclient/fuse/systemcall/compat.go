package systemcall

import "math"

// /proc shows the number of a call in the caller's own ABI, and does not name that ABI. The rest of this package
// knows only native numbers.

// otherCallNumber replaces the number of a 32-bit call that this package does not distinguish.
const otherCallNumber = math.MaxUint32

// translateCompatCall converts a 32-bit call, given the native number for each of its ABI's numbers.
func (c *Call) translateCompatCall(nativeNumbers map[uint64]uint64) {
	number, isKnown := nativeNumbers[c.number]
	if !isKnown {
		number = otherCallNumber
	}
	c.number, c.hasShortPointers = number, true
	for index := range argumentCount {
		c.registers[index] &= math.MaxUint32
	}
}

// hasLowAddresses reports whether the calling instruction and the stack are within reach of a 32-bit program.
func (c *Call) hasLowAddresses() bool {
	return c.thread != 0 && max(c.getProgramCounter(), c.registers[argumentCount]) <= math.MaxUint32
}

func (c *Call) getProgramCounter() uint64 { return c.registers[len(c.registers)-1] }
