package differential

import (
	"math/rand/v2"

	"golang.org/x/sys/unix"
)

const (
	stepCount = 30
	pageSize  = 4096
	readWrite = unix.PROT_READ | unix.PROT_WRITE
)

// generator draws the parts of one program.
type generator struct {
	*rand.Rand
	// extent bounds offsets and lengths, so that the calls of one program overlap.
	extent int64
}

// generateProgram ends the profile's steps with a read of the saved file through both mounts.
func generateProgram(profile func(generator) program, seed uint64) program {
	g := generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	// The extents span less than a page, several pages, several FUSE requests and more than a block.
	g.extent = chooseOne[int64](g, 100, 100, 3*pageSize, 3*pageSize, 3*pageSize, 70<<10, 70<<10, 300<<10, 2<<20, 6<<20)
	steps := append(profile(g), newRequiredStep(listFinalCalls()...))
	callCount := 0
	return steps.mapCalls(func(c *call) { callCount++; c.ID = callCount })
}

// listFinalCalls reads on the writer's mount first, where an open waits for the save of a mapping.
func listFinalCalls() []call {
	return []call{{Name: "close-all"}, {Name: "read-file"}, {Name: "read-file", Mount: 1}}
}

func chooseOne[T any](g generator, choices ...T) T {
	return choices[g.IntN(len(choices))]
}

func repeatSteps(count int, draw func() step) program {
	steps := make(program, count)
	for index := range steps {
		steps[index] = draw()
	}
	return steps
}

func (g generator) drawBoolean(percentage int) bool {
	return g.IntN(100) < percentage
}

// drawOffset favours 0 and the bytes around page boundaries.
func (g generator) drawOffset() int64 {
	offset := g.Int64N(g.extent)
	boundary := offset / pageSize * pageSize
	return chooseOne(g, offset, offset, offset/8, 0, boundary, max(0, boundary+g.Int64N(3)-1))
}

func (g generator) drawLength() int64 {
	return max(1, chooseOne(g, g.Int64N(20), g.Int64N(g.extent/4), g.drawOffset()))
}

// drawRangeCall returns one of the named calls with a random range.
func (g generator) drawRangeCall(slot int, names ...string) call {
	return call{Name: chooseOne(g, names...), Slot: slot, Offset: g.drawOffset(), Length: g.drawLength()}
}

// drawCallWithin returns a call whose range is not empty and lies in the given one.
func (g generator) drawCallWithin(name string, slot int, offset, length int64) call {
	start := g.Int64N(length)
	return call{Name: name, Slot: slot, Offset: offset + start, Length: min(g.drawLength(), length-start)}
}

func (g generator) drawOpenFlags() int {
	flags := chooseOne(g, unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR, unix.O_RDWR, unix.O_RDWR)
	for _, flag := range openFlags {
		if g.drawBoolean(flag.percentage) {
			flags |= flag.bits
		}
	}
	return flags
}

func (g generator) drawWritableMode() int {
	return chooseOne(g, unix.O_WRONLY, unix.O_RDWR)
}

// drawRead returns a call that observes the file through a descriptor on the first mount.
func (g generator) drawRead(slot int) call {
	return chooseOne(g,
		call{Name: "read", Slot: slot, Length: g.drawLength()},
		call{Name: "pread", Slot: slot, Length: 2 * g.extent},
		g.drawRangeCall(slot, "pread"),
		g.drawRangeCall(slot, "sendfile-from", "splice-from", "copy_file_range-from"),
		chooseOne(g, call{Name: "fstat", Slot: slot}, call{Name: "lseek", Slot: slot, Flags: unix.SEEK_END}),
	)
}

// drawWrite returns a call that changes the file through a descriptor on the first mount.
func (g generator) drawWrite(slot int) call {
	allocation := g.drawRangeCall(slot, "fallocate")
	allocation.Flags = chooseOne(g, 0, unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_KEEP_SIZE|unix.FALLOC_FL_PUNCH_HOLE)
	return chooseOne(g,
		call{Name: "write", Slot: slot, Length: g.drawLength()},
		call{Name: chooseOne(g, "write", "sendfile-to", "pwritev2-append"), Slot: slot, Length: g.drawLength()},
		g.drawRangeCall(slot, "pwrite"),
		g.drawRangeCall(slot, "pwrite", "copy_file_range-to"),
		chooseOne(g, allocation, call{Name: "ftruncate", Slot: slot, Offset: g.drawOffset()}),
	)
}

// drawLockCall returns a lock call that does not wait. A length of 0 extends to the end of the file.
func (g generator) drawLockCall(slot int) call {
	if g.drawBoolean(30) {
		operation := chooseOne(g, unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN)
		return call{Name: "flock", Slot: slot, Flags: operation | unix.LOCK_NB}
	}
	lock := call{Name: chooseOne(g, "F_SETLK", "F_SETLK", "F_OFD_SETLK", "F_GETLK"), Slot: slot}
	lock.Flags, lock.Offset, lock.Length = chooseOne(g, unix.F_RDLCK, unix.F_WRLCK), g.Int64N(8), g.Int64N(5)
	if lock.Name != "F_GETLK" && g.drawBoolean(25) {
		lock.Flags = unix.F_UNLCK
	}
	return lock
}
