package history

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
)

const (
	// searchTimeout bounds the search for one object's linearization. Reaching it fails the check.
	searchTimeout = 2 * time.Minute
	// contextLength is the number of operations shown on each side of a violation.
	contextLength            = 8
	maxPrintedViolationCount = 6
)

// permittedFailures are the errors of a call that a fault interrupted. Any other errno is a
// wrong answer.
var permittedFailures = []string{"EIO", "ETIMEDOUT", "ENOTCONN", "ECONNABORTED", "EFAULT"}

// Violation is a broken promise.
type Violation struct {
	Object Object
	Detail string
}

// Result is the outcome of a check.
type Result struct {
	// AnswerCounts and FailureCounts count operations by class and by errno.
	AnswerCounts  map[Class]int
	FailureCounts map[string]int
	ObjectCount   int
	// ClockUncertainty is the most that an interval was widened on each side.
	ClockUncertainty time.Duration
	// Slowest is the operation with the longest system call.
	Slowest    *Operation
	Violations []Violation
}

// Check verifies that:
//
//   - the operations on each object are linearizable, which includes open-after-save and,
//     through the audit's reads, durability;
//   - no read returned anything but one whole version, or the prefix that a Write saved;
//   - each acknowledged append is in its log once, and in order;
//   - no call failed with an errno that a fault cannot explain, and no audit read failed.
//
// clockError bounds the difference between the clocks of any two recorders. Audits must
// have started after all recorders ended, and have their own history files.
func Check(operations []*Operation, clockError time.Duration) *Result {
	result := &Result{AnswerCounts: map[Class]int{}, FailureCounts: map[string]int{}, Slowest: new(Operation)}
	byObject := map[Object][]*Operation{}
	for _, operation := range operations {
		result.addOperation(operation)
		if operation.Corruption == "" && (operation.mayHaveEffect() || !operation.isUnknown()) {
			byObject[operation.Object] = append(byObject[operation.Object], operation)
		}
	}
	objects := slices.SortedFunc(maps.Keys(byObject), func(a, b Object) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Class, b.Class))
	})
	result.ObjectCount = len(objects)

	clocks := estimateClocks(operations, clockError)
	for _, c := range clocks {
		result.ClockUncertainty = max(result.ClockUncertainty, time.Duration(c.uncertainty))
	}

	details := make([]string, len(objects))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, object := range objects {
		group.Go(func() error {
			details[index] = checkObject(object.Class, byObject[object], clocks)
			return nil
		})
	}
	_ = group.Wait() // The results are in details.
	for index, detail := range details {
		if detail != "" {
			result.Violations = append(result.Violations, Violation{objects[index], detail})
		}
	}
	return result
}

func (r *Result) addOperation(operation *Operation) {
	if operation.LongestCall > r.Slowest.LongestCall {
		r.Slowest = operation
	}
	if operation.isUnknown() {
		r.FailureCounts[cmp.Or(operation.Failure, "unfinished")]++
	} else {
		r.AnswerCounts[operation.Object.Class]++
	}
	var problem string
	switch {
	case operation.Corruption != "":
		problem = "wrong data"
	case operation.Failure != "" && operation.IsAudit:
		problem = "unreadable after the faults ended"
	case operation.Failure != "" && !operation.IsFailureExpected &&
		!slices.Contains(permittedFailures, operation.Failure):
		problem = "unexpected errno"
	default:
		return
	}
	r.Violations = append(r.Violations, Violation{operation.Object, fmt.Sprint(problem, ": ", operation)})
}

// checkObject returns a description of the object's violation, or "".
func checkObject(class Class, operations []*Operation, clocks []clock) string {
	if class == ClassLog {
		return checkLog(operations, timeline{clocks, 1})
	}
	model, found := models[class]
	if !found {
		return fmt.Sprintf("unknown class %q", class)
	}
	makeIntervals := func(share float64) []porcupine.Operation {
		times := timeline{clocks, share}
		intervals := make([]porcupine.Operation, len(operations))
		for index, operation := range operations {
			intervals[index] = porcupine.Operation{
				Input: operation, Call: times.getStart(operation), Return: times.getEnd(operation),
			}
		}
		return intervals
	}
	// An order that fits narrower intervals also fits the full ones, and is far cheaper to find.
	if slices.ContainsFunc(clocks, func(c clock) bool { return c.uncertainty > 0 }) {
		for _, share := range []float64{0, 0.2, 0.5} {
			if porcupine.CheckOperationsTimeout(model, makeIntervals(share), searchTimeout/4) == porcupine.Ok {
				return ""
			}
		}
	}
	switch intervals := makeIntervals(1); porcupine.CheckOperationsTimeout(model, intervals, searchTimeout) {
	case porcupine.Ok:
		return ""
	case porcupine.Unknown:
		return fmt.Sprintf("undecided: no linearization of %d operations found within %v",
			len(operations), searchTimeout)
	default:
		return describeViolation(model, intervals)
	}
}

// describeViolation shows where the longest partial linearization stops.
func describeViolation(model porcupine.Model, intervals []porcupine.Operation) string {
	_, search := porcupine.CheckOperationsVerbose(model, intervals, searchTimeout)
	var longest []int
	for _, partial := range search.PartialLinearizations()[0] {
		if len(partial) > len(longest) {
			longest = partial
		}
	}
	var text strings.Builder
	text.WriteString("not linearizable; the longest valid order ends with:")
	state := model.Init()
	remaining := slices.Clone(intervals)
	for position, index := range longest {
		_, state = model.Step(state, intervals[index].Input, nil)
		remaining[index].Input = nil
		if position >= len(longest)-contextLength {
			fmt.Fprintf(&text, "\n    %v => %v", intervals[index].Input, state)
		}
	}
	text.WriteString("\n  and cannot continue with:")
	remaining = slices.DeleteFunc(remaining, func(interval porcupine.Operation) bool { return interval.Input == nil })
	slices.SortFunc(remaining, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) })
	for _, interval := range remaining[:min(len(remaining), contextLength)] {
		fmt.Fprintf(&text, "\n    %v", interval.Input)
	}
	return text.String()
}

func checkLog(operations []*Operation, times timeline) string {
	appends := map[uint64]*Operation{}
	for _, operation := range operations {
		if operation.Kind == Append {
			appends[operation.Value] = operation
		}
	}
	for _, operation := range operations {
		if operation.Kind == Read {
			if problem := checkLogRead(operation, maps.Clone(appends), times); problem != "" {
				return fmt.Sprintf("%s\n    in %v", problem, operation)
			}
		}
	}
	return ""
}

// checkLogRead consumes appends.
func checkLogRead(read *Operation, appends map[uint64]*Operation, times timeline) string {
	var latestStart int64
	for _, record := range read.Values {
		operation, found := appends[record]
		if !found {
			return fmt.Sprintf("record %d is repeated or was never appended", record)
		}
		if times.getEnd(operation) < latestStart {
			return fmt.Sprintf("a record follows one that was appended later: %v", operation)
		}
		latestStart = max(latestStart, times.getStart(operation))
		delete(appends, record)
	}
	for _, operation := range appends {
		if times.getEnd(operation) < max(times.getStart(read), latestStart) {
			return fmt.Sprintf("an acknowledged record is missing: %v", operation)
		}
	}
	return ""
}

// Err returns an error if the history has a violation or is empty.
func (r *Result) Err() error {
	if len(r.Violations) > 0 {
		return fmt.Errorf("the history has %d violations", len(r.Violations))
	}
	if len(r.AnswerCounts) == 0 {
		return fmt.Errorf("the history has no answered operation; failures: %v", r.FailureCounts)
	}
	return nil
}

// WriteText prints the counts and the first violations of each class.
func (r *Result) WriteText(output io.Writer) {
	total := 0
	for _, count := range r.AnswerCounts {
		total += count
	}
	fmt.Fprintf(output, "answered operations: %d on %d objects, %v\n", total, r.ObjectCount, r.AnswerCounts)
	fmt.Fprintf(output, "failed operations: %v\n", r.FailureCounts)
	fmt.Fprintf(output, "longest call: %v, in %v %v\n",
		r.Slowest.LongestCall.Round(time.Millisecond), r.Slowest.Object, r.Slowest)
	if r.ClockUncertainty > 0 {
		fmt.Fprintf(output, "clock uncertainty: %v\n", r.ClockUncertainty)
	}
	counts := map[Class]int{}
	for _, violation := range r.Violations {
		if counts[violation.Object.Class]++; counts[violation.Object.Class] <= maxPrintedViolationCount {
			fmt.Fprintf(output, "VIOLATION in %v: %s\n", violation.Object, violation.Detail)
		}
	}
	fmt.Fprintf(output, "violations: %d, %v\n", len(r.Violations), counts)
}
