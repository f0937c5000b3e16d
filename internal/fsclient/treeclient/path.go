package treeclient

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/vulcan-fs/vulcan/internal/base/pathname"
)

// Path is a path that shares the memory of its parent's. The full paths of all directories above a node
// would take memory that is quadratic in its depth. nil is the empty path.
type Path struct {
	parent *Path
	name   string
	depth  int
}

// NewPath returns the path root, as the caller has written it.
func NewPath(root string) *Path { return &Path{name: root} }

// JoinName returns the path of an entry in p.
func (p *Path) JoinName(name string) *Path {
	return &Path{parent: p, name: name, depth: p.getDepth() + 1}
}

func (p *Path) getDepth() int {
	if p == nil {
		return 0
	}
	return p.depth
}

// String builds the path. A caller must not keep the result while it visits the entries below.
func (p *Path) String() string {
	var names []string
	for ; p != nil; p = p.parent {
		names = append(names, p.name)
	}
	if len(names) == 1 {
		return names[0] // The root stays as the caller has written it.
	}
	slices.Reverse(names)
	names[0] = strings.TrimRight(names[0], "/")
	return pathname.Clean(strings.Join(names, "/"))
}

// WrapError is WrapPathError that builds the path only if err lacks one.
func (p *Path) WrapError(operation string, err error) error {
	if _, hasPath := errors.AsType[*fs.PathError](err); err == nil || hasPath {
		return err
	}
	return WrapPathError(operation, p.String(), err)
}
