package differential

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// call is one system call, or a short fixed sequence of them, on the program's only file.
type call struct {
	// ID is unique in a program. It determines the bytes that the call writes.
	ID int
	// Name is a key of implementations.
	Name string
	// Slot indexes the process's table of descriptors, and also its table of mappings.
	Slot int
	// Mount selects the mount of a call that takes a path.
	Mount int
	// Flags holds the flags, the mode, the lock type, the whence or the target slot.
	Flags          int
	Offset, Length int64
	// Child is what the child process of a fork runs before it exits.
	Child program
	// IsSkipped is set if the reference run found that POSIX leaves the result unspecified.
	IsSkipped bool
}

// step is the unit that shrinking removes. A profile must generate its steps so that the mount
// still has to agree with a local directory after any of the optional ones is removed.
type step struct {
	Calls      []call
	IsRequired bool
}

type program []step

func newStep(calls ...call) step         { return step{Calls: calls} }
func newRequiredStep(calls ...call) step { return step{Calls: calls, IsRequired: true} }
func newFork(child ...step) call         { return call{Name: "fork", Child: child} }

// mapCalls returns a deep copy in which edit has changed each call, in the order of execution.
func (p program) mapCalls(edit func(*call)) program {
	edited := slices.Clone(p)
	for stepIndex := range edited {
		calls := slices.Clone(edited[stepIndex].Calls)
		for index := range calls {
			edit(&calls[index])
			calls[index].Child = calls[index].Child.mapCalls(edit)
		}
		edited[stepIndex].Calls = calls
	}
	return edited
}

// listReductions returns the programs that lack up to count consecutive optional steps of one process.
func (p program) listReductions(count int) (reductions []program) {
	for start := 0; start < len(p); start += count {
		end := min(start+count, len(p))
		kept := slices.DeleteFunc(slices.Clone(p[start:end]), func(s step) bool { return !s.IsRequired })
		if len(kept) < end-start {
			reductions = append(reductions, slices.Concat(p[:start], kept, p[end:]))
		}
	}
	for stepIndex, current := range p {
		for index, fork := range current.Calls {
			for _, child := range fork.Child.listReductions(count) {
				reduced := p.mapCalls(func(*call) {})
				reduced[stepIndex].Calls[index].Child = child
				reductions = append(reductions, reduced)
			}
		}
	}
	return reductions
}

// shrinkProgram removes steps, many at a time at first, for as long as isFailing holds.
func shrinkProgram(failing program, isFailing func(program) bool) program {
	for count := len(failing); count > 0; {
		reductions := failing.listReductions(count)
		if index := slices.IndexFunc(reductions, isFailing); index >= 0 {
			failing = reductions[index]
		} else {
			count /= 2
		}
	}
	return failing
}

// formatListing prints each call with its local result, and with the mount's result where that differs.
func (p program) formatListing(indent string, expected, actual results) string {
	var listing strings.Builder
	for _, current := range p {
		for _, c := range current.Calls {
			fmt.Fprintf(&listing, "%s%v = %s\n", indent, c, expected[c.ID])
			if actual[c.ID] != expected[c.ID] {
				fmt.Fprintf(&listing, "%s    MOUNT DIFFERS: %q\n", indent, actual[c.ID])
			}
			listing.WriteString(c.Child.formatListing(indent+"    ", expected, actual))
		}
	}
	return listing.String()
}

func (c call) String() string {
	text := fmt.Sprintf("#%d %s slot=%d", c.ID, c.Name, c.Slot)
	if c.Mount != 0 {
		text += fmt.Sprintf(" mount=%d", c.Mount)
	}
	if c.Name == "open" {
		text += " " + formatOpenFlags(c.Flags)
	} else if c.Flags != 0 {
		text += fmt.Sprintf(" flags=%#x", c.Flags)
	}
	if c.Offset != 0 || c.Length != 0 {
		text += fmt.Sprintf(" offset=%d length=%d", c.Offset, c.Length)
	}
	return text
}

// openFlags are the optional flags of open, each with the percentage of random opens that set it.
var openFlags = []struct {
	name             string
	bits, percentage int
}{
	{"O_CREAT", unix.O_CREAT, 60}, {"O_EXCL", unix.O_EXCL, 10}, {"O_TRUNC", unix.O_TRUNC, 25},
	{"O_APPEND", unix.O_APPEND, 30}, {"O_SYNC", unix.O_SYNC, 5}, {"O_DSYNC", unix.O_DSYNC, 5},
	{"O_NONBLOCK", unix.O_NONBLOCK, 10}, {"O_NOATIME", unix.O_NOATIME, 10}, {"O_NOFOLLOW", unix.O_NOFOLLOW, 10},
	{"O_DIRECT", unix.O_DIRECT, 10},
}

func formatOpenFlags(flags int) string {
	text := []string{"O_RDONLY", "O_WRONLY", "O_RDWR"}[flags&unix.O_ACCMODE]
	for _, flag := range openFlags {
		if flags&flag.bits == flag.bits {
			text += "|" + flag.name
		}
	}
	return text
}
