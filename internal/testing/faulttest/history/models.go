package history

import (
	"fmt"
	"slices"

	"github.com/anishathalye/porcupine"
)

// newModel adapts a step function. A step reports whether the operation's result is
// possible in the state, and applies its effect. An operation with an unknown outcome is
// possible in every state and takes effect where it can; the checker may order it last,
// which stands for no effect.
func newModel[State comparable](initial State, step func(*State, *Operation) bool) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			next := state.(State)
			return step(&next, input.(*Operation)), next
		},
	}
}

var models = map[Class]porcupine.Model{
	ClassFiles:       newModel(names{}, (*names).step),
	ClassDirectories: newModel(names{}, (*names).step),
	ClassTree:        newModel(newTree(), (*tree).step),
	ClassOverwritten: newModel(register{value: ValueAbsent}, (*register).step),
	ClassReplaced:    newModel(register{value: ValueAbsent}, (*register).step),
	ClassSaved:       newModel(register{value: ValueAbsent}, (*register).step),
	ClassTimed:       newModel(register{value: ValueAbsent}, (*register).step),
	ClassRetained:    newModel(register{value: ValueAbsent}, (*register).step),
	ClassCounter:     newModel(register{}, (*register).step),
}

// names holds the inode number at each name, or 0.
type names [NameCount]uint64

// unobservedInode stands for the number of an inode until an operation reports it.
const unobservedInode = 1<<64 - 1

func (n *names) step(operation *Operation) bool {
	switch operation.Kind {
	case Lookup:
		return n.observe(operation.Index, operation.Value)
	case List:
		for offset, inode := range operation.Values {
			if !n.observe(operation.Index*NamesPerDirectory+offset, inode) {
				return false
			}
		}
		return true
	}
	if refusals := n.listRefusals(operation); len(refusals) > 0 {
		return operation.isUnknown() || slices.Contains(refusals, operation.Refusal)
	}
	source, target := &n[operation.Index], &n[operation.Target]
	switch operation.Kind {
	case Create:
		*source = operation.Value
		if operation.Value == 0 {
			*source = unobservedInode
		}
	case Remove:
		*source = 0
	case Rename, RenameNoReplace:
		*source, *target = 0, *source
	case Exchange:
		*source, *target = *target, *source
	}
	return operation.Refusal == ""
}

// listRefusals returns every errno that applies to a mutation. POSIX lets a call return any of them.
func (n *names) listRefusals(operation *Operation) []string {
	var refusals []string
	hasSource, hasTarget := n[operation.Index] != 0, n[operation.Target] != 0
	if kind := operation.Kind; (kind == Create && hasSource) || (kind == RenameNoReplace && hasTarget) {
		refusals = append(refusals, "EEXIST")
	}
	if kind := operation.Kind; (kind != Create && !hasSource) || (kind == Exchange && !hasTarget) {
		refusals = append(refusals, "ENOENT")
	}
	return refusals
}

func (n *names) observe(index int, inode uint64) bool {
	if n[index] == unobservedInode && inode != 0 && !slices.Contains(n[:], inode) {
		n[index] = inode
	}
	return n[index] == inode
}

// tree holds the parent of each directory. It never has a cycle.
type tree [TreeSize]int

func newTree() (t tree) {
	for index := range t {
		t[index] = TreeRoot
	}
	return t
}

func (t *tree) step(operation *Operation) bool {
	// Path resolution takes several steps, so a refusal says nothing about any one state.
	if operation.Refusal != "" {
		return true
	}
	switch operation.Kind {
	case Lookup:
		return t[operation.Index] == int(operation.Value)
	case List:
		var children uint64
		for child, parent := range t {
			if parent == operation.Index {
				children |= 1 << child
			}
		}
		return children == operation.Value
	}
	if t[operation.Index] != int(operation.Value) || t.contains(operation.Index, operation.Target) {
		return operation.isUnknown()
	}
	t[operation.Index] = operation.Target
	return true
}

func (t *tree) contains(ancestor, directory int) bool {
	for directory != TreeRoot && directory != ancestor {
		directory = t[directory]
	}
	return directory == ancestor
}

// register holds the value of a file's newest version.
type register struct {
	value        uint64
	prefixLength int
}

func (r register) String() string {
	if r.prefixLength == 0 {
		return fmt.Sprint(r.value)
	}
	return fmt.Sprintf("%d[:%d]", r.value, r.prefixLength)
}

func (r *register) step(operation *Operation) bool {
	value := register{operation.Value, operation.PrefixLength}
	switch operation.Kind {
	case Read:
		return *r == value
	case Initialize:
		if r.value == ValueAbsent {
			*r = value
		}
	case Write:
		*r = value
	case Increment:
		if *r != value {
			return operation.isUnknown()
		}
		r.value++
	}
	return true
}
