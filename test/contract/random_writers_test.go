package contract

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// These cases run random writers on two machines, with several opens on each. Unlike test/model they do not predict
// each result. They check what any result must keep. A file has cellCount cells, and each write sets one.

const (
	randomRoundCount, randomStepCount = 40, 40
	cellCount, maxOpenCount           = 8, 6
)

// runRandomRounds calls run on a file whose cells are data or holes, and of which the last may be missing.
func (f fixture) runRandomRounds(run func(f fixture, random *rand.Rand, initial string)) {
	for seed := range uint64(randomRoundCount) {
		f.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			initial, dataPercent := make([]byte, random.IntN(cellCount+1)), 50*random.IntN(3)
			for index := range initial {
				if random.IntN(100) < dataPercent {
					initial[index] = '0'
				}
			}
			run(f.newSubtestFixture(t), random, string(initial))
		})
	}
}

// randomWriter is one open, whose cells are single bytes.
type randomWriter struct {
	descriptor
	// written has the values by cell index since the open, and unsaved since the last save.
	written, unsaved map[int]byte
	// baseSize is the size of the version that it edits. hadData describes the first such version.
	baseSize            int
	hadData, isRewriter bool
}

func (f fixture) openRandomWriter(random *rand.Rand) *randomWriter {
	w := &randomWriter{written: map[int]byte{}, unsaved: map[int]byte{}, isRewriter: random.IntN(12) == 0}
	flags := []int{os.O_WRONLY, os.O_RDWR}[random.IntN(2)]
	if w.isRewriter {
		flags |= os.O_TRUNC
	}
	w.descriptor = []actor{f.a, f.b}[random.IntN(2)].openFile(flags)
	return w
}

// hasWrittenPrefix reports whether w has written all of the first size cells.
func (w *randomWriter) hasWrittenPrefix(size int) bool {
	for index := range size {
		if w.written[index] == 0 {
			return false
		}
	}
	return true
}

// The lowest bit of each value is the index of its writer's machine.
func testRandomWritersLoseNoSave(f fixture) {
	failureCount, mergeCount := 0, 0
	f.runRandomRounds(func(f fixture, random *rand.Rand, initial string) {
		f.a.saveSparseFile(initial)
		var writers []*randomWriter
		removedValues := map[byte]bool{}
		for step := 0; step < randomStepCount || len(writers) > 0; step++ {
			if step < randomStepCount && len(writers) <= random.IntN(maxOpenCount) {
				writers = append(writers, f.openRandomWriter(random))
			}
			index := random.IntN(len(writers))
			w := writers[index]
			if step < randomStepCount && random.IntN(3) > 0 {
				if len(w.written) == 0 {
					base := f.loadSavedFile()
					w.baseSize, w.hadData = len(base), strings.Trim(base, "\x00") != ""
				}
				cell, value := random.IntN(cellCount), byte(2*step+'2'+w.actor.machineIndex)
				w.writeAt(int64(cell), string([]byte{value}))
				w.written[cell], w.unsaved[cell] = value, value
				continue
			}
			operation := []string{"sync", "close"}[random.IntN(2)]
			hasMissedSave := len(w.unsaved) > 0 && w.baseSize != len(f.loadSavedFile())
			if !f.checkRandomSave(w, operation, removedValues) {
				if failureCount++; operation == "sync" {
					w.requireFailedSave()
				}
				operation = "close"
			} else if hasMissedSave && !w.isRewriter {
				mergeCount++
			}
			if operation == "close" {
				writers = slices.Delete(writers, index, index+1)
			}
		}
	})
	require.Positive(f, failureCount)
	require.Positive(f, mergeCount)
}

// checkRandomSave makes a call that saves w, and reports whether it has succeeded. removedValues were rightly removed
// before, and can return only because a machine's own writers replace each other's versions.
func (f fixture) checkRandomSave(w *randomWriter, operation string, removedValues map[byte]bool) bool {
	previous := f.loadSavedFile()
	failure := w.actor.execute(call{Operation: operation, FileID: w.id}).Error
	saved := f.loadSavedFile()
	w.isRewriter = w.isRewriter || w.hadData && w.hasWrittenPrefix(w.baseSize)
	keptContent := saved
	if failure != "" {
		require.Contains(f, failure, syscall.EIO.Error())
		require.Equal(f, previous, saved)
		revisions := f.listUnpublishedRevisions()
		require.NotEmpty(f, revisions)
		keptContent = f.loadRevision(revisions[len(revisions)-1])
	}
	getCell := func(content string, index int) byte { return (content + strings.Repeat("\x00", cellCount))[index] }
	for index, value := range w.unsaved {
		require.Equal(f, value, getCell(keptContent, index), "own cell %d of %q", index, keptContent)
	}
	for index, value := range []byte(previous) {
		isForeign := value > '0' && int(value%2) != w.actor.machineIndex && !removedValues[value]
		if isForeign && w.unsaved[index] == 0 && !w.isRewriter && !w.hasWrittenPrefix(len(previous)) {
			require.Equal(f, value, getCell(saved, index), "cell %d of %q in %q", index, previous, saved)
		}
		removedValues[value] = removedValues[value] || getCell(saved, index) != value
	}
	if len(w.unsaved) > 0 {
		w.baseSize = len(saved)
	}
	clear(w.unsaved)
	return failure == ""
}

// cellOwner is an open that writes cells which no other does.
type cellOwner struct {
	writeCell           func(index int, data string)
	syncFile, closeFile func()
}

// runCellOwners requires that no call fails, and that the file gets each cell.
func (f fixture) runCellOwners(random *rand.Rand, cellBytes int, openOwner func(machine actor) cellOwner) {
	owners, cells := map[int]cellOwner{}, random.Perm(cellCount)
	var expected [cellCount]string
	for step := 0; len(cells)+len(owners) > 0; step++ {
		if len(cells) > 0 && len(owners) <= random.IntN(maxOpenCount) {
			owners[step] = openOwner([]actor{f.a, f.b}[random.IntN(2)])
		}
		key := slices.Sorted(maps.Keys(owners))[random.IntN(len(owners))]
		switch choice := random.IntN(4); {
		case choice < 2 && len(cells) > 0:
			expected[cells[0]] = strings.Repeat(string(rune('a'+cells[0])), cellBytes)
			owners[key].writeCell(cells[0], expected[cells[0]])
			cells = cells[1:]
		case choice == 2:
			owners[key].syncFile()
		default:
			owners[key].closeFile()
			delete(owners, key)
		}
	}
	f.requireOneOf([]string{strings.Join(expected[:], "")}, f.loadSavedFile())
}

func newWritingOwner(opened descriptor) cellOwner {
	return cellOwner{
		writeCell: func(index int, data string) { opened.writeAt(int64(index*len(data)), data) },
		syncFile:  func() { opened.syncFile() }, closeFile: opened.closeFile,
	}
}

func testRandomDisjointWritersMerge(f fixture) {
	f.runRandomRounds(func(f fixture, random *rand.Rand, initial string) {
		f.a.saveSparseFile(initial)
		f.runCellOwners(random, 1, func(machine actor) cellOwner {
			return newWritingOwner(machine.openFile([]int{os.O_WRONLY, os.O_RDWR}[random.IntN(2)]))
		})
	})
}

// newMappingOwner maps the file, whose cells are pages.
func (f fixture) newMappingOwner(machine actor) cellOwner {
	opened := f.openPath(machine.getPath(), os.O_RDWR)
	mapping, unmap := f.mapFile(opened, cellCount*os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE)
	syncFile := func() { require.NoError(f, unix.Msync(mapping, unix.MS_SYNC)) }
	return cellOwner{
		writeCell: func(index int, data string) { copy(mapping[index*len(data):], data) },
		syncFile:  syncFile,
		closeFile: func() {
			syncFile()
			unmap()
			require.NoError(f, opened.Close())
		},
	}
}

func testRandomMappedWritersMerge(f fixture) {
	f.runRandomRounds(func(f fixture, random *rand.Rand, initial string) {
		data := strings.Repeat("0", strings.Count(initial, "0")*os.Getpagesize())
		creator := f.a.openFile(os.O_WRONLY | os.O_CREATE)
		creator.writeAt(0, data).truncateTo(int64(cellCount * os.Getpagesize())).closeFile()
		f.runCellOwners(random, os.Getpagesize(), func(machine actor) cellOwner {
			if random.IntN(4) == 0 {
				return newWritingOwner(machine.openFile(os.O_WRONLY))
			}
			return f.newMappingOwner(machine)
		})
	})
}

func testMappedFillMergesAfterSavesOfBothMachines(f fixture) {
	f.a.saveSparseFile(strings.Repeat("\x00", cellCount*os.Getpagesize()))
	makePage := func(letter string) string { return strings.Repeat(letter, os.Getpagesize()) }
	slow := f.newMappingOwner(f.a)
	slow.writeCell(0, makePage("a"))
	for index, machine := range []actor{f.b, f.a} {
		fast := f.newMappingOwner(machine)
		fast.writeCell(1+index, makePage("b"))
		fast.closeFile()
	}
	slow.closeFile()
	f.requireOneOf([]string{makePage("a") + makePage("bb")}, strings.TrimRight(f.loadSavedFile(), "\x00"))
}
