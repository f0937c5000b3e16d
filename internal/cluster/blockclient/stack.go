package blockclient

// verificationStackBytes is about the stack that a get needs to verify part of a block.
const verificationStackBytes = 24 << 10

// growStack makes the runtime enlarge the caller's stack in one step, while it
// has few frames to copy. Otherwise a new goroutine doubles its stack several
// times inside TLS and BLAKE3 (journal/block-cache.md). index must be less than
// verificationStackBytes, and only keeps the compiler from removing the frame.
//
//go:noinline
func growStack(index int) byte {
	var frame [verificationStackBytes]byte
	return frame[index]
}
