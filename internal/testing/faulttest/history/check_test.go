package history

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// checkSequence gives consecutive intervals to the operations that have none.
func checkSequence(class Class, clockError time.Duration, operations ...Operation) *Result {
	var all []*Operation
	for index, operation := range operations {
		operation.Object.Class = class
		if operation.Start == 0 {
			operation.Start, operation.End = int64(10*index+10), int64(10*index+15)
		}
		all = append(all, &operation)
	}
	return Check(all, clockError)
}

func TestCheckDecidesHistories(t *testing.T) {
	create := Operation{Kind: Create, Index: 0, Value: 7}
	refusedCreate := Operation{Kind: Create, Failure: "ENOSPC", IsFailureExpected: true}
	slowRename := Operation{Kind: Rename, Index: 0, Target: 2, Start: 16, End: 100}
	lookUp := func(index int, inode uint64) Operation { return Operation{Kind: Lookup, Index: index, Value: inode} }
	write := func(value uint64) Operation { return Operation{Kind: Write, Value: value} }
	read := func(value uint64) Operation { return Operation{Kind: Read, Value: value} }
	failedWrite := Operation{Kind: Write, Value: 6, Failure: "EIO"}
	move := func(index, from, to int) Operation {
		return Operation{Kind: Move, Index: index, Value: uint64(from), Target: to, Start: 1, End: 5}
	}
	appendRecord := func(value uint64) Operation { return Operation{Kind: Append, Value: value} }
	readLog := func(values ...uint64) Operation { return Operation{Kind: Read, Values: values} }
	increment := func(value uint64) Operation { return Operation{Kind: Increment, Value: value} }

	cases := []struct {
		name       string
		class      Class
		operations []Operation
		violation  string
	}{
		{"atomic rename", ClassFiles, []Operation{create, slowRename, lookUp(0, 7), lookUp(2, 7), lookUp(0, 0)}, ""},
		{"both names", ClassFiles, []Operation{create, slowRename, lookUp(2, 7), lookUp(0, 7)}, "not linearizable"},
		{"neither name", ClassFiles, []Operation{create, slowRename, lookUp(0, 0), lookUp(2, 0)}, "not linearizable"},
		{"two renames win", ClassFiles, []Operation{create, slowRename, slowRename}, "not linearizable"},
		{"two creates win", ClassFiles, []Operation{create, create}, "not linearizable"},
		{"false EEXIST", ClassFiles, []Operation{{Kind: Create, Refusal: "EEXIST"}}, "not linearizable"},
		{"ENOSPC creates nothing", ClassFiles, []Operation{refusedCreate, lookUp(0, 0)}, ""},
		{"ENOSPC creates a file", ClassFiles, []Operation{refusedCreate, lookUp(0, 7)}, "not linearizable"},
		{"stale listing", ClassFiles, []Operation{create, {Kind: List, Values: []uint64{0, 0}}}, "not linearizable"},
		{"inode learned late", ClassDirectories, []Operation{{Kind: Create}, lookUp(0, 8), lookUp(0, 8)}, ""},
		{
			"inode changes", ClassDirectories, []Operation{{Kind: Create}, lookUp(0, 8), lookUp(0, 9)},
			"not linearizable",
		},
		{
			"nested moves", ClassTree,
			[]Operation{move(0, TreeRoot, 1), move(1, TreeRoot, 2), {Kind: List, Index: 1, Value: 1}}, "",
		},
		{"cycle", ClassTree, []Operation{move(0, TreeRoot, 1), move(1, TreeRoot, 0)}, "not linearizable"},
		{"lost directory", ClassTree, []Operation{{Kind: List, Index: TreeRoot, Value: 15}}, "not linearizable"},
		{"stale open", ClassOverwritten, []Operation{write(5), write(6), read(5)}, "not linearizable"},
		{"failed save appears late", ClassOverwritten, []Operation{write(5), failedWrite, read(5), read(6)}, ""},
		{
			"failed save is undone", ClassOverwritten, []Operation{write(5), failedWrite, read(6), read(5)},
			"not linearizable",
		},
		{"lost file", ClassSaved, []Operation{write(5), read(ValueAbsent)}, "not linearizable"},
		{"mixed versions", ClassSaved, []Operation{{Kind: Read, Corruption: "mixed"}}, "wrong data"},
		{"EIO during faults", ClassSaved, []Operation{write(5), {Kind: Read, Failure: "EIO"}}, ""},
		{"EIO in audit", ClassSaved, []Operation{write(5), {Kind: Read, Failure: "EIO", IsAudit: true}}, "unreadable"},
		{"ESTALE", ClassSaved, []Operation{{Kind: Read, Failure: "ESTALE"}}, "unexpected errno"},
		{"complete log", ClassLog, []Operation{appendRecord(2), appendRecord(3), readLog(2, 3)}, ""},
		{"lost append", ClassLog, []Operation{appendRecord(2), appendRecord(3), readLog(2)}, "missing"},
		{"repeated append", ClassLog, []Operation{appendRecord(2), readLog(2, 2)}, "repeated"},
		{"reordered appends", ClassLog, []Operation{appendRecord(2), appendRecord(3), readLog(3, 2)}, "appended later"},
		{"exclusive lock", ClassCounter, []Operation{increment(0), increment(1), read(2)}, ""},
		{"lost increment", ClassCounter, []Operation{increment(0), increment(0)}, "not linearizable"},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			result := checkSequence(testCase.class, 0, testCase.operations...)
			if testCase.violation == "" {
				require.NoError(t, result.Err(), result.Violations)
				return
			}
			require.Len(t, result.Violations, 1)
			require.Contains(t, result.Violations[0].Detail, testCase.violation)
		})
	}
}

func TestCausalityNarrowsClockError(t *testing.T) {
	// The second recorder's clock is 40 ms behind.
	makeOperation := func(fileIndex int, kind Kind, value uint64, milliseconds int64) Operation {
		start := (1000 + milliseconds - 40*int64(fileIndex)) * int64(time.Millisecond)
		return Operation{
			fileIndex: fileIndex, Kind: kind, Value: value, Start: start, End: start + int64(time.Millisecond),
		}
	}
	operations := []Operation{
		makeOperation(0, Write, 5, 0), makeOperation(1, Read, 5, 2), makeOperation(1, Write, 6, 100),
		makeOperation(0, Read, 6, 102), makeOperation(0, Write, 7, 200),
	}
	require.Error(t, checkSequence(ClassOverwritten, 0, operations...).Err())
	result := checkSequence(ClassOverwritten, time.Second, operations...)
	require.NoError(t, result.Err())
	require.Equal(t, 3*time.Millisecond+driftAllowance, result.ClockUncertainty)

	staleRead := makeOperation(1, Read, 6, 210)
	require.Error(t, checkSequence(ClassOverwritten, time.Second, append(operations, staleRead)...).Err())
}

func TestAuditFollowsEverythingWhateverItsClock(t *testing.T) {
	write := Operation{Kind: Write, Value: 5, Start: 100, End: 110}
	audit := Operation{fileIndex: 1, IsAudit: true, Kind: Read, Value: 5, Start: 1, End: 2}
	require.NoError(t, checkSequence(ClassSaved, 0, write, audit).Err())
	audit.Value = ValueAbsent
	require.Error(t, checkSequence(ClassSaved, 0, write, audit).Err())
}

func TestEmptyHistoryFails(t *testing.T) {
	require.ErrorContains(t, Check(nil, 0).Err(), "no answered operation")
}

func TestLoadKeepsMutationsOfKilledRecorder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	writer, err := NewWriter(path)
	require.NoError(t, err)
	finished := &Operation{Kind: Write, Value: 5}
	unfinished := &Operation{Kind: Write, Value: 6}
	cut := &Operation{Kind: Read}
	writer.Begin(finished)
	writer.Begin(unfinished)
	writer.Finish(finished)
	writer.Begin(cut)
	writer.Finish(cut)
	require.NoError(t, writer.Close())
	status, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, status.Size()-5))

	loaded, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, []*Operation{finished, unfinished}, loaded)
	require.True(t, loaded[1].isUnknown())

	require.NoError(t, os.WriteFile(path, []byte(`{"version":9}`), 0o644))
	_, err = Load(path)
	require.ErrorContains(t, err, "version=9")
}
