// Package history stores what clients sent to a file system and got back, and checks it
// against the file system's promises. It shares no code with the file system.
//
// Every operation belongs to one small object, and objects are independent, so each is
// checked alone. A mutation that failed with an I/O error, or whose recorder died, has an
// unknown outcome: it may take effect at any time after its start, or never.
package history

import (
	"fmt"
	"time"
)

// Class selects the model of an object.
type Class string

// The classes of objects.
const (
	// ClassFiles and ClassDirectories are NameCount names, spread over directories of
	// NamesPerDirectory names, that hold files or empty directories.
	ClassFiles       Class = "files"
	ClassDirectories Class = "directories"
	// ClassTree is TreeSize directories that move into each other.
	ClassTree Class = "tree"
	// ClassOverwritten is a file that many writers overwrite, and ClassReplaced one that
	// they replace by rename.
	ClassOverwritten Class = "overwritten"
	ClassReplaced    Class = "replaced"
	// ClassSaved is a file that one writer saves once and may delete.
	ClassSaved Class = "saved"
	// ClassLog is a file to which many writers append.
	ClassLog Class = "log"
	// ClassCounter is a file that writers increment under a lock.
	ClassCounter Class = "counter"
	// ClassTimed is a file that one writer after another rewrites, and whose mtime each checks.
	ClassTimed Class = "timed"
	// ClassRetained is a file that is overwritten or deleted, or one that a restore of such a file creates.
	ClassRetained Class = "retained"
)

// The sizes of objects.
const (
	NamesPerDirectory = 2
	NameCount         = 3 * NamesPerDirectory
	TreeSize          = 5
	// TreeRoot is the index of the directory that holds a tree.
	TreeRoot = TreeSize
)

// The values of a file that are not the id of a content.
const (
	ValueAbsent = 0
	ValueEmpty  = 1
)

// Object is the unit of checking.
type Object struct {
	Class Class  `json:"class"`
	ID    uint64 `json:"id"`
}

func (o Object) String() string {
	return fmt.Sprintf("%s-%d", o.Class, o.ID)
}

// Kind is the type of an operation.
type Kind string

// The kinds of operations. Index and Target are indexes of names, or of a tree's directories.
const (
	// Create makes name Index exclusively. Value is its inode number, or 0 if unknown.
	Create Kind = "create"
	Remove Kind = "remove"
	// Rename, RenameNoReplace and Exchange move name Index to name Target.
	Rename          Kind = "rename"
	RenameNoReplace Kind = "rename-noreplace"
	Exchange        Kind = "exchange"
	// Lookup finds inode Value at name Index. In a tree, it finds directory Index in directory Value.
	Lookup Kind = "lookup"
	// List finds in directory Index the inode of each name, or 0, in Values. In a tree,
	// Value is the bit mask of the children.
	List Kind = "list"
	// Move moves a tree's directory Index from directory Value to directory Target.
	Move Kind = "move"

	// Initialize sets a file to Value if it is absent.
	Initialize Kind = "initialize"
	// Write saves Value, which is ValueAbsent for a deletion.
	Write Kind = "write"
	// Read opens a file and finds Value, or the records Values of a log. It ends when open returns.
	Read Kind = "read"
	// Append adds record Value to a log.
	Append Kind = "append"
	// Increment finds Value in a counter and saves Value+1.
	Increment Kind = "increment"
)

func (k Kind) isMutation() bool {
	return k != Lookup && k != List && k != Read
}

// Operation is one client request and its result.
type Operation struct {
	// Sequence is unique within a history file.
	Sequence uint64 `json:"sequence"`
	Mount    string `json:"mount"`
	Object   Object `json:"object"`
	Kind     Kind   `json:"kind"`

	Index  int      `json:"index,omitempty"`
	Target int      `json:"target,omitempty"`
	Value  uint64   `json:"value,omitempty"`
	Values []uint64 `json:"values,omitempty"`
	// PrefixLength, if not 0, limits a Read or Write to that many leading bytes of the content Value.
	PrefixLength int `json:"prefix_length,omitempty"`

	// Start and End are nanoseconds since the Unix epoch, advanced by a monotonic clock.
	// End is 0 if the operation never returned.
	Start int64 `json:"start"`
	End   int64 `json:"end,omitempty"`
	// LongestCall is the duration of the operation's slowest system call.
	LongestCall time.Duration `json:"longest_call,omitempty"`

	// Refusal is the errno of an answer that had no effect, such as EEXIST.
	Refusal string `json:"refusal,omitempty"`
	// Failure is the errno of a call that gave no answer, such as EIO.
	Failure string `json:"failure,omitempty"`
	// IsWriteRefused means that Failure is the ENOSPC of a write call, so the operation must have no effect.
	IsWriteRefused bool `json:"write_refused,omitempty"`
	// IsFailureExpected is set by a caller of Check whose fault explains Failure, as a full cluster does ENOSPC.
	IsFailureExpected bool `json:"-"`
	// Corruption describes a result that no client ever wrote, such as a mix of two versions.
	Corruption string `json:"corruption,omitempty"`
	// IsAudit marks a read after the faults have ended, which must not fail.
	IsAudit bool `json:"audit,omitempty"`

	// fileIndex identifies the history file, and so the clock, among those loaded together.
	fileIndex int
}

func (o *Operation) isUnknown() bool {
	return o.End == 0 || o.Failure != ""
}

// mayHaveEffect is false for a read, and for a create or a write call that gave ENOSPC.
func (o *Operation) mayHaveEffect() bool {
	return o.Kind.isMutation() && !o.IsWriteRefused && (o.Kind != Create || o.Failure != "ENOSPC")
}

func (o *Operation) String() string {
	formatTime := func(nanoseconds int64) string { return time.Unix(0, nanoseconds).UTC().Format("15:04:05.000000") }
	end := "never"
	if o.End != 0 {
		end = formatTime(o.End)
	}
	return fmt.Sprintf("%s to %s %s %s index=%d target=%d value=%v values=%v %s%s%s", formatTime(o.Start), end,
		o.Mount, o.Kind, o.Index, o.Target, register{o.Value, o.PrefixLength}, o.Values[:min(len(o.Values), NameCount)],
		o.Refusal, o.Failure, o.Corruption)
}
