package namespacetest

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"

	"github.com/anishathalye/porcupine"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

type entryName struct {
	directory uint64
	name      string
}

type entryTarget struct {
	inode       uint64
	isDirectory bool
}

// tree is the sequential specification of the namespace. Steps copy it.
type tree map[entryName]entryTarget

// outcome is what a client saw. entry is that of a mutation or lookup.
type outcome struct {
	err     error
	entry   *namespacepb.Entry
	listing []*namespacepb.DirectoryEntry
}

func (o outcome) String() string {
	return fmt.Sprintf("error %v, entry {%v}, listing %v", o.err, o.entry, o.listing)
}

var namespaceModel = porcupine.Model{
	Init: func() any { return tree{} },
	Step: func(state, input, output any) (bool, any) {
		next, result := maps.Clone(state.(tree)), output.(outcome)
		errnos, isExpected := next.execute(input, result)
		if len(errnos) > 0 {
			return slices.ContainsFunc(errnos, func(errno syscall.Errno) bool {
				return errors.Is(result.err, errno)
			}), state
		}
		return result.err == nil && isExpected, next
	},
	Equal:             func(a, b any) bool { return maps.Equal(a.(tree), b.(tree)) },
	DescribeOperation: func(input, output any) string { return fmt.Sprintf("%T{%v} -> %v", input, input, output) },
}

// execute returns every errno that applies. If none does, it applies the
// operation and reports whether result describes its effect.
func (t tree) execute(input any, result outcome) (errnos []syscall.Errno, isExpected bool) {
	failIf := func(condition bool, errno syscall.Errno) {
		if condition {
			errnos = append(errnos, errno)
		}
	}
	var affected entryTarget
	switch operation := input.(type) {
	case *namespacepb.Create:
		affected = entryTarget{result.entry.GetInode(), operation.Mode&syscall.S_IFMT == syscall.S_IFDIR}
		t.insert(entryName{operation.Directory, string(operation.Name)}, affected, failIf)
	case *namespacepb.Link:
		affected = entryTarget{inode: operation.Entry.Inode}
		failIf(!t.isLinked(affected.inode), syscall.ENOENT)
		t.insert(entryName{operation.Directory, string(operation.Name)}, affected, failIf)
	case *namespacepb.Remove:
		name := entryName{operation.Directory, string(operation.Name)}
		affected = t[name]
		failIf(affected.inode == 0, syscall.ENOENT)
		t.checkRemovable(affected, operation.IsDirectory, failIf)
		delete(t, name)
	case *namespacepb.Rename:
		affected = t.rename(operation, failIf)
	case *namespacepb.LookupRequest:
		affected = t[entryName{operation.Directory, string(operation.Name)}]
		failIf(affected.inode == 0, syscall.ENOENT)
	case *namespacepb.ReadDirectoryRequest:
		failIf(!t.isLinked(operation.Directory), syscall.ENOENT)
		return errnos, len(result.listing) == t.countEntries(operation.Directory) &&
			!slices.ContainsFunc(result.listing, func(listed *namespacepb.DirectoryEntry) bool {
				return t[entryName{operation.Directory, string(listed.Name)}].inode != listed.Entry.Inode
			})
	}
	return errnos, affected.inode == result.entry.GetInode()
}

func (t tree) insert(name entryName, target entryTarget, failIf func(bool, syscall.Errno)) {
	failIf(!t.isLinked(name.directory), syscall.ENOENT)
	failIf(t[name].inode != 0, syscall.EEXIST)
	t[name] = target
}

func (t tree) checkRemovable(target entryTarget, expectsDirectory bool, failIf func(bool, syscall.Errno)) {
	failIf(target.inode != 0 && !target.isDirectory && expectsDirectory, syscall.ENOTDIR)
	failIf(target.isDirectory && !expectsDirectory, syscall.EISDIR)
	failIf(target.isDirectory && t.countEntries(target.inode) > 0, syscall.ENOTEMPTY)
}

func (t tree) rename(rename *namespacepb.Rename, failIf func(bool, syscall.Errno)) entryTarget {
	from := entryName{rename.SourceDirectory, string(rename.SourceName)}
	to := entryName{rename.DestinationDirectory, string(rename.DestinationName)}
	source, target := t[from], t[to]
	failIf(source.inode == 0 || !t.isLinked(to.directory) || (rename.Exchange && target.inode == 0), syscall.ENOENT)
	failIf(rename.NoReplace && target.inode != 0, syscall.EEXIST)
	if source.inode == 0 || source == target {
		return source
	}
	failIf(t.isAncestor(source.inode, to.directory) || (rename.Exchange && t.isAncestor(target.inode, from.directory)),
		syscall.EINVAL)
	if rename.Exchange {
		t[from] = target
	} else {
		t.checkRemovable(target, source.isDirectory, failIf)
		delete(t, from)
	}
	t[to] = source
	return source
}

func (t tree) findParent(inode uint64) uint64 {
	for name, target := range t {
		if target.inode == inode {
			return name.directory
		}
	}
	return 0
}

func (t tree) isLinked(inode uint64) bool {
	return inode == Root || t.findParent(inode) != 0
}

func (t tree) isAncestor(ancestor, directory uint64) bool {
	for directory != 0 && directory != ancestor {
		directory = t.findParent(directory)
	}
	return directory != 0
}

func (t tree) countEntries(directory uint64) (count int) {
	for name := range t {
		if name.directory == directory {
			count++
		}
	}
	return count
}
