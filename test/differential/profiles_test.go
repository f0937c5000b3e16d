package differential

import (
	"slices"

	"golang.org/x/sys/unix"
)

// profiles has one entry for each way to use a file in which a mount must act as a local disk does.
var profiles = map[string]func(generator) program{
	"OneDescriptor":   generator.generateOneDescriptor,
	"HandOff":         generator.generateHandOff,
	"TemporaryFile":   generator.generateTemporaryFile,
	"SharedMappings":  generator.generateSharedMappings,
	"DisjointWriters": generator.generateDisjointWriters,
	"ParallelWriters": generator.generateParallelWriters,
	"LockedRanges":    generator.generateLockedRanges,
	"LockingReaders":  generator.generateLockingReaders,
	"FollowedAppends": generator.generateFollowedAppends,
	"SharedAppends":   generator.generateSharedAppends,
	"Resizes":         generator.generateAppendsAndResizes,
	"Locks":           generator.generateLocks,
}

// spareSlot is for a descriptor that one step opens and closes. The slots below it stay open.
const spareSlot = slotCount - 1

func newProgram(setup []call, draw func() step) program {
	return append(program{newRequiredStep(setup...)}, repeatSteps(stepCount, draw)...)
}

// generateOneDescriptor makes any call on one open file description at a time, through its
// duplicates, its mappings and the child processes that inherit it.
func (g generator) generateOneDescriptor() program {
	steps := program{newStep(call{Name: "write-file", Length: g.drawOffset()})}
	for range 3 {
		if g.drawBoolean(20) {
			steps = append(steps, newStep(call{Name: "unlink"}))
		}
		steps = append(steps,
			newStep(call{Name: "close-all"}, call{Name: "open", Flags: g.drawOpenFlags()}),
			newStep(call{Name: "dup", Flags: 1}))
		steps = append(steps, g.drawDescriptorSteps(stepCount/2, 2, g.drawBoolean(50))...)
		if g.drawBoolean(50) {
			steps = append(steps, newStep(listFinalCalls()...))
		}
	}
	return steps
}

// drawDescriptorSteps makes children unmap the file if usesLocks is set. Linux can remove the mappings
// of a process after wait has returned, and until then they keep the description's locks, on any file system.
func (g generator) drawDescriptorSteps(count, maxForkDepth int, usesLocks bool) (steps program) {
	isMapped := g.drawBoolean(50)
	if isMapped {
		steps = program{newStep(call{Name: "mmap", Flags: chooseOne(g, readWrite, readWrite, unix.PROT_READ)})}
	}
	return append(steps, repeatSteps(count, func() step {
		slot := g.IntN(2)
		switch {
		case maxForkDepth > 0 && g.drawBoolean(5):
			child := g.drawDescriptorSteps(g.IntN(5), maxForkDepth-1, usesLocks)
			if usesLocks {
				child = append(child, newRequiredStep(call{Name: "munmap"}))
			}
			return newStep(newFork(child...))
		case usesLocks && g.drawBoolean(10):
			return newStep(g.drawLockCall(slot))
		case isMapped && g.drawBoolean(35):
			return newStep(g.drawRangeCall(0, "load", "load", "store", "store", "store", "msync", "mmap-private"))
		case g.drawBoolean(70):
			return newStep(chooseOne(g, g.drawRead(slot), g.drawWrite(slot)))
		}
		return newStep(chooseOne(g,
			call{Name: "lseek", Slot: slot, Offset: g.drawOffset()},
			call{Name: "lseek", Slot: slot, Flags: unix.SEEK_CUR},
			call{Name: "dup", Slot: slot, Flags: 1 - slot},
			call{Name: chooseOne(g, "close", "close", "unlink"), Slot: slot},
			call{Name: "fsync", Slot: slot},
			call{Name: "F_SETFL", Slot: slot, Flags: chooseOne(g, 0, unix.O_APPEND)},
		))
	})...)
}

// generateHandOff lets a writer start processes that open its file by name.
func (g generator) generateHandOff() program {
	flags := g.drawWritableMode() | unix.O_CREAT | chooseOne(g, 0, unix.O_TRUNC, unix.O_APPEND)
	setup := []call{{Name: "write-file", Length: g.drawOffset()}, {Name: "open", Flags: flags}}
	return g.generateWriterWithTool(setup[g.IntN(2):], func(tool []call) []call {
		child := newFork(newRequiredStep(tool...))
		return []call{chooseOne(g, child, child, newFork(newRequiredStep(child)))}
	})
}

// generateTemporaryFile lets the process that created a file, as mkstemp does, open it again by name.
func (g generator) generateTemporaryFile() program {
	setup := []call{{Name: "open", Flags: unix.O_RDWR | unix.O_CREAT | unix.O_EXCL}}
	return g.generateWriterWithTool(setup, func(tool []call) []call { return tool })
}

// generateWriterWithTool alternates the writer in slot 0 with a tool's calls, which wrapTool puts in a process.
func (g generator) generateWriterWithTool(setup []call, wrapTool func([]call) []call) program {
	return newProgram(setup, func() step {
		switch choice := g.IntN(10); {
		case choice < 2:
			return newStep(wrapTool([]call{{Name: chooseOne(g, "stat", "read-file", "read-file")}})...)
		case choice < 3:
			flags := g.drawWritableMode() | chooseOne(g, 0, unix.O_TRUNC, unix.O_APPEND)
			tool := wrapTool([]call{
				{Name: "open", Slot: spareSlot, Flags: flags},
				g.drawRangeCall(spareSlot, "pwrite"),
				{Name: "close", Slot: spareSlot},
			})
			// Each of these calls makes the writer adopt the tool's version.
			adoption := chooseOne(g,
				call{Name: "fstat"}, call{Name: "lseek", Flags: unix.SEEK_END}, call{Name: "fsync"})
			return newStep(append(tool, adoption)...)
		case choice < 4:
			return newStep(call{Name: "fsync"})
		}
		return newStep(chooseOne(g, g.drawWrite(0), g.drawWrite(0), g.drawRead(0)))
	})
}

// generateSharedMappings uses several O_RDWR opens, of which the first has touched its mapping.
func (g generator) generateSharedMappings() program {
	openAndMap := func(slot int) []call {
		return []call{{Name: "open", Slot: slot, Flags: unix.O_RDWR}, {Name: "mmap", Slot: slot, Flags: readWrite}}
	}
	drawAccess := func(slot int) step {
		if g.drawBoolean(10) {
			return newStep(call{Name: chooseOne(g, "fsync", "msync"), Slot: slot})
		}
		return newStep(chooseOne(g,
			g.drawRangeCall(slot, "load"), g.drawRangeCall(slot, "store"), g.drawRead(slot), g.drawWrite(slot)))
	}
	setup := slices.Concat([]call{{Name: "write-file", Length: g.extent}},
		openAndMap(0), openAndMap(1), []call{{Name: "load", Length: 1}}, openAndMap(2))
	return newProgram(setup, func() step {
		if g.drawBoolean(10) {
			accesses := repeatSteps(3, func() step { return drawAccess(spareSlot) })
			return newStep(newFork(append(program{newRequiredStep(openAndMap(spareSlot)...)}, accesses...)...))
		}
		return drawAccess(g.IntN(spareSlot))
	})
}

// generateDisjointWriters gives each of several opens on one mount its own stripes of the file.
func (g generator) generateDisjointWriters() program {
	openWriter := func(slot int) call {
		return call{Name: "open", Slot: slot, Flags: g.drawWritableMode() | unix.O_CREAT}
	}
	stripeLength := 1 + g.Int64N(g.extent/4)
	drawStripeWrite := func(slot int) call {
		return g.drawCallWithin("pwrite", slot, int64(g.IntN(2)*slotCount+slot)*stripeLength, stripeLength)
	}
	setup := []call{{Name: "write-file", Length: g.drawOffset()}, openWriter(0), openWriter(1), openWriter(2)}
	return newProgram(setup[g.IntN(2):], func() step {
		slot := g.IntN(spareSlot)
		if g.drawBoolean(5) {
			return newStep(newFork(newRequiredStep(openWriter(spareSlot), drawStripeWrite(spareSlot))))
		}
		if g.drawBoolean(30) {
			return newStep(chooseOne(g, call{Name: "fsync", Slot: slot}, openWriter(slot)))
		}
		return newStep(drawStripeWrite(slot))
	})
}

// generateParallelWriters lets writers on both mounts fill distinct holes of a new, short or sparse file without locks.
func (g generator) generateParallelWriters() program {
	openWriter := func(slot int) call {
		return call{Name: "open", Slot: slot, Mount: slot % 2, Flags: g.drawWritableMode() | unix.O_CREAT}
	}
	headerLength, stripeLength, stripes := g.drawOffset(), 1+g.Int64N(g.extent/4), g.Perm(stepCount)
	setup := []call{{Name: "write-file", Length: headerLength}}[g.IntN(2):]
	for slot := range slotCount {
		setup = append(setup, openWriter(slot))
	}
	return newProgram(setup, func() step {
		slot := g.IntN(slotCount)
		if g.drawBoolean(40) {
			setFinalSize := call{Name: "ftruncate", Slot: slot, Offset: headerLength + stepCount*stripeLength}
			return newStep(chooseOne(g, call{Name: "fsync", Slot: slot}, openWriter(slot), setFinalSize))
		}
		offset := headerLength + int64(stripes[0])*stripeLength
		stripes = stripes[1:]
		return newStep(g.drawCallWithin("pwrite", slot, offset, stripeLength))
	})
}

// generateLockedRanges lets writers on both mounts read and write ranges under exclusive fcntl locks.
// Two writers hold adjacent ranges at once, and unlock them in either order.
func (g generator) generateLockedRanges() program {
	setup := []call{{Name: "write-file", Length: chooseOne(g, g.extent, g.drawOffset())}}
	for slot := range slotCount {
		setup = append(setup, call{Name: "open", Slot: slot, Mount: slot % 2, Flags: unix.O_RDWR})
	}
	command := chooseOne(g, "F_SETLKW", "F_OFD_SETLKW")
	return newProgram(setup, func() step {
		var calls, unlocks []call
		offset := g.drawOffset()
		for _, mount := range g.Perm(2)[g.IntN(2):] {
			slot, length := mount+2*g.IntN(2), g.drawLength()
			calls = append(calls,
				call{Name: command, Slot: slot, Flags: unix.F_WRLCK, Offset: offset, Length: length},
				call{Name: "pread", Slot: slot, Offset: offset, Length: length},
				g.drawCallWithin("pwrite", slot, offset, length))
			unlock := call{Name: command, Slot: slot, Flags: unix.F_UNLCK, Offset: offset, Length: length}
			unlocks = slices.Insert(unlocks, g.IntN(len(unlocks)+1), unlock)
			offset += length
		}
		return newStep(append(calls, unlocks...)...)
	})[:stepCount/2]
}

// generateLockingReaders keeps read-only descriptors open on both mounts. They read under shared
// locks, between writers that hold exclusive ones.
func (g generator) generateLockingReaders() program {
	command, shared, exclusive, unlock := "flock", unix.LOCK_SH, unix.LOCK_EX, unix.LOCK_UN
	if g.drawBoolean(60) {
		command = chooseOne(g, "F_SETLKW", "F_OFD_SETLKW")
		shared, exclusive, unlock = unix.F_RDLCK, unix.F_WRLCK, unix.F_UNLCK
	}
	drawUpdate := func() []call {
		return []call{
			{Name: "open", Slot: spareSlot, Mount: g.IntN(2), Flags: g.drawWritableMode()},
			{Name: command, Slot: spareSlot, Flags: exclusive},
			g.drawRangeCall(spareSlot, "pwrite", "pwrite", "ftruncate"),
			{Name: "close", Slot: spareSlot},
		}
	}
	setup := slices.Concat([]call{{Name: "write-file", Length: g.drawOffset()}}, drawUpdate(),
		[]call{{Name: "open"}, {Name: "open", Slot: 1}, {Name: "open", Slot: 2, Mount: 1}})
	return newProgram(setup, func() step {
		if g.drawBoolean(40) {
			return newStep(drawUpdate()...)
		}
		read := chooseOne(g, g.drawRead(0), g.drawRead(1), g.drawRangeCall(2, "pread", "splice-from", "fstat"))
		return newStep(
			call{Name: command, Slot: read.Slot, Flags: shared}, read, call{
				Name: command, Slot: read.Slot, Flags: unlock,
			})
	})
}

// generateFollowedAppends reads a growing file on its writer's mount, where an append is readable
// as soon as write has returned.
func (g generator) generateFollowedAppends() program {
	openAppender := func(slot int) call {
		return call{Name: "open", Slot: slot, Flags: g.drawWritableMode() | unix.O_CREAT | unix.O_APPEND}
	}
	setup := []call{{Name: "write-file", Length: g.drawOffset()}, openAppender(0), {Name: "open", Slot: 1}}
	return newProgram(setup[g.IntN(2):], func() step {
		length := 1 + g.drawLength()/4
		if g.drawBoolean(70) {
			return newStep(chooseOne(g, call{Name: "write", Length: length}, g.drawRead(1)))
		}
		return chooseOne(g,
			newStep(call{Name: chooseOne(g, "stat", "read-file")}),
			newStep(call{Name: "open", Slot: 1}),
			newStep(openAppender(0)),
			newStep(call{Name: "fsync"}, call{Name: "read-file", Mount: 1}),
			newStep(call{Name: "fsync"}, openAppender(spareSlot),
				call{Name: "write", Slot: spareSlot, Length: length}, call{Name: "close", Slot: spareSlot}),
		)
	})
}

// generateLocks takes all kinds of locks through several opens, their duplicates and child processes.
func (g generator) generateLocks() program {
	drawOpen := func(slot, mount int) call {
		mode := chooseOne(g, unix.O_RDONLY, unix.O_WRONLY, unix.O_RDWR, unix.O_RDWR)
		return call{Name: "open", Slot: slot, Mount: mount, Flags: mode}
	}
	setup := []call{{Name: "write-file", Length: g.Int64N(10)}, drawOpen(0, 0), drawOpen(1, 0), drawOpen(2, 0)}
	return newProgram(setup, func() step {
		slot := g.IntN(spareSlot)
		if g.drawBoolean(15) {
			// One process is two owners of POSIX locks on two mounts, so a child uses only one mount.
			mount := g.IntN(2)
			slots := []int{spareSlot, slot}[:2-mount]
			locks := repeatSteps(4, func() step { return newStep(g.drawLockCall(chooseOne(g, slots...))) })
			return newStep(newFork(append(program{newRequiredStep(drawOpen(spareSlot, mount))}, locks...)...))
		}
		if g.drawBoolean(20) {
			return newStep(chooseOne(g, drawOpen(slot, 0), call{Name: "dup", Slot: slot, Flags: g.IntN(spareSlot)}))
		}
		return newStep(g.drawLockCall(slot))
	})
}
