package contract

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Two writers each rewrite the whole file and close it. The matrix combines every pair of write
// styles with every relationship between the writers, on one machine and on two.

const (
	chunkBytes = 5000 // Not a multiple of the page size.
	chunkCount = 4
)

var initialContent = strings.Repeat("0", chunkBytes*chunkCount)

type writeStyle struct {
	accessMode int
	truncation string
	isBackward bool
}

func listWriteStyles() (styles []writeStyle) {
	for _, accessMode := range []int{os.O_WRONLY, os.O_RDWR} {
		for _, truncation := range []string{"O_TRUNC", "ftruncate", "none"} {
			styles = append(styles, writeStyle{accessMode, truncation, false}, writeStyle{accessMode, truncation, true})
		}
	}
	return styles
}

func listStylePairs() (pairs [][2]writeStyle) {
	for _, first := range listWriteStyles() {
		for _, second := range listWriteStyles() {
			pairs = append(pairs, [2]writeStyle{first, second})
		}
	}
	return pairs
}

// getContent gives truncating writers different sizes, so that a leftover tail is detected.
func (s writeStyle) getContent(letter rune) string {
	if s.truncation == "none" {
		return strings.Repeat(string(letter), chunkBytes*chunkCount)
	}
	return strings.Repeat(string(letter), chunkBytes*(2+int(letter)%2))
}

// planRewrite returns the calls of a rewrite, and the index of its first write. The last call is the close.
func (s writeStyle) planRewrite(writer actor, letter rune) (steps []func(), firstWriteIndex int) {
	var opened descriptor
	flags := s.accessMode
	if s.truncation == "O_TRUNC" {
		flags |= os.O_TRUNC
	}
	steps = append(steps, func() { opened = writer.openFile(flags) })
	if s.truncation == "ftruncate" {
		steps = append(steps, func() { opened.truncateTo(0) })
	}
	firstWriteIndex = len(steps)
	content := s.getContent(letter)
	for offset := 0; offset < len(content); offset += chunkBytes {
		steps = append(steps, func() { opened.writeAt(int64(offset), content[:chunkBytes]) })
	}
	if s.isBackward {
		slices.Reverse(steps[firstWriteIndex:])
	}
	return append(steps, func() { opened.closeFile() }), firstWriteIndex
}

// requireOneOf fails with a short description unless content is one of expected.
func (f fixture) requireOneOf(expected []string, content string, description ...any) {
	f.Helper()
	if !slices.Contains(expected, content) {
		require.Failf(f, "not a whole version", "read %d bytes with the runs %q: %v",
			len(content), slices.Compact([]byte(content)), description)
	}
}

func (f fixture) runOnOneAndTwoMachines(name string, run func(f fixture, second actor)) {
	f.runCase(name+"/OneMachine", func(f fixture) { run(f, f.a) })
	f.runCase(name+"/TwoMachines", func(f fixture) { run(f, f.b) })
}

func testWholeVersionsWithinOneProcess(f fixture) {
	for name, threadCount := range map[string]int{"OneThread": 1, "MigratingThreads": 3} {
		f.runOnOneAndTwoMachines(name, func(f fixture, second actor) {
			local := f.a.startThreads(threadCount)
			if second.machineIndex == f.a.machineIndex {
				second = local
			}
			f.interleaveWriters([2]actor{local, second}, local)
		})
	}
	f.runOnOneAndTwoMachines("Threads", func(f fixture, second actor) {
		f.interleaveWriters([2]actor{f.a.startThreads(1), second.startThreads(1)}, f.a.startThreads(1))
	})
	f.runOnOneAndTwoMachines("Unscheduled", func(f fixture, second actor) {
		f.runUnscheduledWriters(second, func(a actor) actor { return a })
	})
}

func testWholeVersionsBetweenProcesses(f fixture) {
	f.runOnOneAndTwoMachines("Siblings", func(f fixture, second actor) {
		f.interleaveWriters([2]actor{f.a.startProcess(), second.startProcess()}, f.a.startProcess())
	})
	f.runOnOneAndTwoMachines("ParentAndEarlierChildren", func(f fixture, second actor) {
		f.interleaveWriters([2]actor{f.a, second.startProcess()}, f.a.startProcess())
	})
	f.runOnOneAndTwoMachines("ChildrenOfAnIdleWriter", func(f fixture, second actor) {
		f.a.saveFile(initialContent)
		defer f.a.openFile(os.O_RDWR).closeFile()
		f.interleaveWriters([2]actor{f.a.startProcess(), second.startProcess()}, f.a.startProcess())
	})
	f.runOnOneAndTwoMachines("Unscheduled", func(f fixture, second actor) {
		f.runUnscheduledWriters(second, actor.startProcess)
	})
}

// interleaveWriters alternates the writers' calls in half of the cells, and orders them randomly in the others.
func (f fixture) interleaveWriters(writers [2]actor, reader actor) {
	random := rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(f.Name()))), 0))
	for _, styles := range listStylePairs() {
		isAlternating := random.IntN(2) == 0
		f.runSchedule(writers, reader, styles, func(previous int) int {
			if isAlternating {
				return 1 - previous
			}
			return random.IntN(2)
		})
	}
}

// runSchedule makes the calls of two rewrites in the order that chooseWriter gives, and reads after each.
func (f fixture) runSchedule(
	writers [2]actor, reader actor, styles [2]writeStyle, chooseWriter func(previous int) int,
) {
	f.a.saveFile(initialContent)
	heldDescriptors := []descriptor{reader.openFile(os.O_RDONLY), reader.openFile(os.O_RDWR)}
	for _, held := range heldDescriptors {
		require.Equal(f, "0", held.readRange(0, 1))
	}
	var plans [2][]func()
	for index, letter := range "AB" {
		plans[index], _ = styles[index].planRewrite(writers[index], letter)
	}
	var order []int
	var saved []string
	for index := 0; len(plans[0])+len(plans[1]) > 0; index = chooseWriter(index) {
		if len(plans[index]) == 0 {
			continue
		}
		plans[index][0]()
		if plans[index], order = plans[index][1:], append(order, index); len(plans[index]) == 0 {
			saved = append(saved, styles[index].getContent('A'+rune(index)))
		}
		expected := saved
		if len(saved) == 0 {
			expected = []string{initialContent}
		}
		f.requireOneOf(expected, reader.loadFile(), "O_RDONLY", styles, order)
		f.requireOneOf(expected, reader.openFile(os.O_RDWR).readAndClose(), "O_RDWR", styles, order)
		f.requireOneOf(expected, f.b.loadFile(), "another machine", styles, order)
	}
	for _, held := range heldDescriptors {
		f.requireOneOf([]string{initialContent}, "0"+held.readFrom(1), "an earlier descriptor", styles, order)
		held.closeFile()
	}
}

// runUnscheduledWriters lets four writers and three readers run freely. The test's process is one of the writers.
func (f fixture) runUnscheduledWriters(second actor, derive func(actor) actor) {
	const rewriteCount, readCount = 100, 500
	f.a.saveFile(initialContent)
	styles, wholeContents := listWriteStyles(), []string{initialContent}
	writers := []actor{f.a, derive(second), derive(f.a), derive(second)}
	readers := []actor{derive(f.a), derive(f.a), derive(f.b)}
	for index := range writers {
		for _, style := range styles {
			wholeContents = append(wholeContents, style.getContent('A'+rune(index)))
		}
	}
	var group sync.WaitGroup
	for index, writer := range writers {
		group.Go(func() {
			for range rewriteCount {
				steps, _ := styles[rand.IntN(len(styles))].planRewrite(writer, 'A'+rune(index))
				runSteps(steps)
			}
		})
	}
	for index, flags := range []int{os.O_RDONLY, os.O_RDWR, os.O_RDONLY} {
		group.Go(func() {
			for range readCount {
				f.requireOneOf(wholeContents, readers[index].openFile(flags).readAndClose(), "reader", index)
			}
		})
	}
	group.Wait()
}

func runSteps(steps []func()) {
	for _, step := range steps {
		step()
	}
}

// The parent starts the second writer between two of its own writes.
func testChildStartedDuringAWriteSavesWholeVersions(f fixture) {
	for index, parentStyle := range listWriteStyles() {
		f.runCase(fmt.Sprint(index), func(f fixture) {
			for _, childStyle := range listWriteStyles() {
				f.a.saveFile(initialContent)
				wholeContents := []string{parentStyle.getContent('A'), childStyle.getContent('B')}
				parentSteps, firstWriteIndex := parentStyle.planRewrite(f.a, 'A')
				runSteps(parentSteps[:firstWriteIndex+1])
				childSteps, _ := childStyle.planRewrite(f.a.startProcess(), 'B')
				runSteps(childSteps)
				f.requireOneOf(wholeContents, f.b.loadFile(), "after the child", parentStyle, childStyle)
				runSteps(parentSteps[firstWriteIndex+1:])
				f.requireOneOf(wholeContents, f.b.loadFile(), "after the parent", parentStyle, childStyle)
			}
		})
	}
}

// A holder keeps the file open in some state while the other mount saves it.
func testOpenAfterSaveIgnoresEarlierHolders(f fixture) {
	for _, name := range []string{"plain", "x.mdb", "x-wal", "x-shm"} {
		f.runCase(name, func(f fixture) {
			for _, state := range []string{"idle", "read", "written", "mapped", "mapped and written"} {
				for _, flags := range []int{os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_CREATE, os.O_RDWR | os.O_APPEND} {
					f.checkOpenAfterSave(name, state, flags, false)
					f.checkOpenAfterSave(name, state, flags, true)
				}
			}
		})
	}
}

func (f fixture) checkOpenAfterSave(name, holderState string, flags int, isOpenerMapped bool) {
	const saveFlags = os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	f.a.openName(name, saveFlags).writeText(initialContent).closeFile()
	holder := f.openPath(f.a.directory+"/"+name, os.O_RDWR)
	defer holder.Close()
	readHeld := func() string { return f.readAll(holder) }
	if strings.HasPrefix(holderState, "mapped") {
		mapping, unmap := f.mapFile(holder, len(initialContent), unix.PROT_READ|unix.PROT_WRITE)
		defer unmap()
		readHeld = func() string { return string(mapping) }
		require.EqualValues(f, '0', mapping[0])
	}
	var err error
	if holderState == "read" {
		_, err = holder.ReadAt(make([]byte, 1), 0)
	} else if strings.HasSuffix(holderState, "written") {
		_, err = holder.WriteAt([]byte("0"), 100)
	}
	require.NoError(f, err)

	expected := strings.Repeat("2", len(initialContent)+1)
	f.b.openName(name, saveFlags).writeText(expected).closeFile()
	opened := f.openPath(holder.Name(), flags)
	defer opened.Close()
	if isOpenerMapped {
		mapping, unmap := f.mapFile(opened, len(expected), unix.PROT_READ)
		defer unmap()
		f.requireOneOf([]string{expected}, string(mapping), "the opener's mapping", holderState, flags)
	} else {
		f.requireOneOf([]string{expected}, f.readAll(opened), "the opener", holderState, flags)
	}
	if holderState != "idle" {
		f.requireOneOf([]string{initialContent}, readHeld(), "the holder", holderState, flags)
	}
}
