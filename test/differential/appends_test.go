package differential

import "golang.org/x/sys/unix"

// generateAppendsAndResizes appends, truncates, allocates and punches holes through several opens of one mount.
// Another open's resize is private until a save or an append, so each observation follows one of those.
func (g generator) generateAppendsAndResizes() program {
	const appenderCount = 2
	drawOpen := func(slot int) call {
		flags := g.drawWritableMode() | unix.O_CREAT | chooseOne(g, 0, 0, 0, unix.O_TRUNC)
		if slot < appenderCount {
			flags |= unix.O_APPEND
		}
		return call{Name: "open", Slot: slot, Flags: flags}
	}
	setup, saves := []call{{Name: "write-file", Length: g.drawOffset()}}, []call(nil)
	for slot := range spareSlot {
		setup, saves = append(setup, drawOpen(slot)), append(saves, call{Name: "fsync", Slot: slot})
	}
	return newProgram(setup[g.IntN(2):], func() step {
		slot := g.IntN(spareSlot)
		appending := call{Name: "write", Slot: g.IntN(appenderCount), Length: 1 + g.drawLength()/4}
		// Without it, the offset that an append leaves can be outdated (append-offset-after-resize).
		seeking := call{Name: "lseek", Slot: appending.Slot, Flags: unix.SEEK_END}
		allocation := g.drawRangeCall(slot, "fallocate")
		allocation.Flags = chooseOne(g, 0, unix.FALLOC_FL_KEEP_SIZE|unix.FALLOC_FL_PUNCH_HOLE)
		return chooseOne(g,
			newStep(appending), newStep(appending),
			newStep(appending, seeking, appending, call{Name: "lseek", Slot: appending.Slot, Flags: unix.SEEK_CUR}),
			newStep(appending, seeking, g.drawRead(appending.Slot)),
			newStep(appending, g.drawRangeCall(g.IntN(appenderCount), "pread", "sendfile-from")),
			newStep(allocation), newStep(allocation),
			newStep(call{Name: "ftruncate", Slot: slot, Offset: g.drawOffset()}),
			newStep(call{Name: "ftruncate", Slot: slot, Offset: g.drawOffset()}),
			newStep(chooseOne(g, drawOpen(slot), saves[slot])),
			newStep(append(saves[:spareSlot:spareSlot], call{Name: "read-file", Mount: g.IntN(2)})...),
		)
	})
}

// generateSharedAppends follows a file to which several opens of the reader's mount append.
func (g generator) generateSharedAppends() program {
	drawOpen := func(slot int) call {
		return call{Name: "open", Slot: slot, Flags: g.drawWritableMode() | unix.O_CREAT | unix.O_APPEND}
	}
	openReader := call{Name: "open", Slot: spareSlot}
	setup := []call{{Name: "write-file", Length: g.drawOffset()}}
	for slot := range spareSlot {
		setup = append(setup, drawOpen(slot))
	}
	return newProgram(append(setup, openReader)[g.IntN(2):], func() step {
		slot := g.IntN(spareSlot)
		appending := call{Name: "write", Slot: slot, Length: 1 + g.drawLength()/4}
		return newStep(chooseOne(g,
			appending, appending, appending, g.drawRead(spareSlot), g.drawRead(spareSlot), g.drawRead(slot),
			call{Name: chooseOne(g, "stat", "read-file")},
			chooseOne(g, openReader, drawOpen(slot), call{Name: "fsync", Slot: slot}),
		))
	})
}
