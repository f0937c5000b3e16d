package pki

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Each term of a scope is one more organizational unit of the certificate. A program that does
// not know a term, such as release 0.3.0, refuses the certificate instead of ignoring the term.
const (
	readOnlyTerm      = "read-only"
	projectTermPrefix = "project="

	// maxProjectCount keeps a certificate far below the size limit of a TLS handshake.
	maxProjectCount = 256
)

// Scope limits what a client may do. It is immutable, and a nil Scope allows everything.
type Scope struct {
	isReadOnly bool
	// projects holds the inode numbers of project directories, sorted. Empty means all files.
	projects []uint64
}

// NewScope returns the scope with the given limits, or nil if there are none.
func NewScope(isReadOnly bool, projects []uint64) (*Scope, error) {
	projects = slices.Compact(slices.Sorted(slices.Values(projects)))
	if len(projects) > maxProjectCount {
		return nil, fmt.Errorf("the scope has %d projects, expected at most %d", len(projects), maxProjectCount)
	}
	if !isReadOnly && len(projects) == 0 {
		return nil, nil
	}
	return &Scope{isReadOnly: isReadOnly, projects: projects}, nil
}

// AllowsWrites reports whether the holder may change files.
func (s *Scope) AllowsWrites() bool { return s == nil || !s.isReadOnly }

// AllowsAllProjects reports whether the scope covers every file.
func (s *Scope) AllowsAllProjects() bool { return s == nil || len(s.projects) == 0 }

// AllowsProject reports whether the scope covers the inodes of project.
func (s *Scope) AllowsProject(project uint64) bool {
	return s.AllowsAllProjects() || slices.Contains(s.projects, project)
}

// String returns the terms, separated by commas. Equal scopes have equal strings.
func (s *Scope) String() string { return strings.Join(s.encodeUnits(), ",") }

func (s *Scope) encodeUnits() (units []string) {
	if s == nil {
		return nil
	}
	if s.isReadOnly {
		units = append(units, readOnlyTerm)
	}
	for _, project := range s.projects {
		units = append(units, projectTermPrefix+strconv.FormatUint(project, 10))
	}
	return units
}

func parseScopeUnits(units []string) (scope *Scope, otherUnits []string, err error) {
	var projects []uint64
	for _, unit := range units {
		if number, isProject := strings.CutPrefix(unit, projectTermPrefix); isProject {
			project, err := strconv.ParseUint(number, 10, 64)
			if err != nil {
				return nil, nil, fmt.Errorf("scope term %q: %w", unit, err)
			}
			projects = append(projects, project)
		} else if unit != readOnlyTerm {
			otherUnits = append(otherUnits, unit)
		}
	}
	scope, err = NewScope(slices.Contains(units, readOnlyTerm), projects)
	return scope, otherUnits, err
}

// GetSessionOwner returns the string that marks the sessions which a scoped principal may use.
// It is empty for a principal without a scope.
func (p Principal) GetSessionOwner() string {
	if p.Scope == nil {
		return ""
	}
	return p.Name + " " + p.Scope.String()
}
