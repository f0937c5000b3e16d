package model

import (
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
)

const maxSymlinkCount = 40

// node is an inode of the model.
type node struct {
	mode fs.FileMode
	// contents is never modified in place, so that handles can share it.
	contents []byte
	saves    []save
	target   string
	children map[string]*node
	parent   *node
	// nameCount is the number of entries that refer to the node.
	nameCount int
	// inode is the number that the cluster first reported, or 0.
	inode uint64
}

func (n *node) isDirectory() bool { return n.mode.IsDir() }
func (n *node) isSymlink() bool   { return n.mode&fs.ModeSymlink != 0 }

func (n *node) listNames() []string {
	return slices.Sorted(maps.Keys(n.children))
}

func (n *node) getLinkCount() int {
	if !n.isDirectory() {
		return n.nameCount
	}
	linkCount := 2
	for _, child := range n.children {
		if child.isDirectory() {
			linkCount++
		}
	}
	return linkCount
}

func (n *node) isAncestorOf(other *node) bool {
	for ; other != nil; other = other.parent {
		if other == n {
			return true
		}
	}
	return false
}

func newDirectory(permissions fs.FileMode) *node {
	return &node{mode: fs.ModeDir | permissions, children: make(map[string]*node)}
}

// entry is a name in a directory of the model. It need not exist.
type entry struct {
	directory *node
	name      string
}

func (e entry) getNode() *node {
	return e.directory.children[e.name]
}

// setNode makes the entry refer to n, or removes it if n is nil.
func (e entry) setNode(n *node) {
	if previous := e.getNode(); previous != nil {
		previous.nameCount--
		delete(e.directory.children, e.name)
		if previous.isDirectory() && previous.nameCount == 0 {
			for _, name := range previous.listNames() {
				entry{previous, name}.setNode(nil)
			}
		}
	}
	if n != nil {
		e.directory.children[e.name] = n
		n.nameCount++
		n.parent = e.directory
	}
}

// errnos is the expected result of an operation: success if it is empty, and
// otherwise any of its elements, as POSIX allows when several errors apply.
type errnos []syscall.Errno

func (e *errnos) addIf(condition bool, alternatives ...syscall.Errno) {
	if condition {
		*e = append(*e, alternatives...)
	}
}

// tree is the in-memory file system that the cluster is compared with.
type tree struct {
	root *node
}

// resolveEntry returns the entry that an absolute path names.
func (t *tree) resolveEntry(path string, followsLastLink bool) (entry, errnos) {
	return t.resolveFrom(t.root, path, followsLastLink, new(int))
}

func (t *tree) resolveFrom(directory *node, path string, followsLastLink bool, symlinkCount *int) (entry, errnos) {
	if strings.HasPrefix(path, "/") {
		directory, path = t.root, path[1:]
	}
	name, rest, hasRest := strings.Cut(path, "/")
	current := entry{directory, name}
	if link := current.getNode(); link != nil && link.isSymlink() && (hasRest || followsLastLink) {
		if *symlinkCount++; *symlinkCount > maxSymlinkCount {
			return entry{}, errnos{syscall.ELOOP}
		}
		var failure errnos
		if current, failure = t.resolveFrom(directory, link.target, true, symlinkCount); failure != nil {
			return entry{}, failure
		}
	}
	switch next := current.getNode(); {
	case !hasRest:
		return current, nil
	case next == nil:
		return entry{}, errnos{syscall.ENOENT}
	case !next.isDirectory():
		return entry{}, errnos{syscall.ENOTDIR}
	default:
		return t.resolveFrom(next, rest, followsLastLink, symlinkCount)
	}
}

func (t *tree) resolveNode(path string, followsLastLink bool) (*node, errnos) {
	resolved, failure := t.resolveEntry(path, followsLastLink)
	if failure != nil {
		return nil, failure
	}
	failure.addIf(resolved.getNode() == nil, syscall.ENOENT)
	return resolved.getNode(), failure
}

func (t *tree) resolveFile(path string) (*node, errnos) {
	file, failure := t.resolveNode(path, true)
	failure.addIf(file != nil && file.isDirectory(), syscall.EISDIR)
	return file, failure
}

func (t *tree) addNode(path string, n *node) errnos {
	destination, failure := t.resolveEntry(path, false)
	if failure == nil {
		failure.addIf(destination.getNode() != nil, syscall.EEXIST)
	}
	if failure == nil {
		destination.setNode(n)
	}
	return failure
}

// createFile is open with O_CREAT.
func (t *tree) createFile(
	path string, permissions fs.FileMode, isExclusive bool,
) (file *node, isCreated bool, failure errnos) {
	destination, failure := t.resolveEntry(path, !isExclusive)
	if failure != nil {
		return nil, false, failure
	}
	if file = destination.getNode(); file == nil {
		destination.setNode(&node{mode: permissions})
		return destination.getNode(), true, nil
	}
	failure.addIf(isExclusive, syscall.EEXIST)
	failure.addIf(file.isDirectory() && !isExclusive, syscall.EISDIR)
	return file, false, failure
}

func (t *tree) linkNode(oldPath, newPath string) errnos {
	source, failure := t.resolveNode(oldPath, false)
	if failure != nil {
		return failure
	}
	if source.isDirectory() {
		_, failure = t.resolveEntry(newPath, false)
		return append(failure, syscall.EPERM, syscall.EEXIST)
	}
	return t.addNode(newPath, source)
}

func (t *tree) removeEntry(path string, isRecursive bool) errnos {
	removed, failure := t.resolveEntry(path, false)
	if failure == nil {
		n := removed.getNode()
		failure.addIf(n == nil, syscall.ENOENT)
		failure.addIf(n != nil && len(n.children) > 0 && !isRecursive, syscall.ENOTEMPTY)
	}
	if failure == nil {
		removed.setNode(nil)
	}
	if isRecursive && slices.Contains(failure, syscall.ENOENT) {
		return nil
	}
	return failure
}

type renameKind int

const (
	renameReplace renameKind = iota
	renameNoReplace
	renameExchange
)

func (t *tree) renameEntry(oldPath, newPath string, kind renameKind) errnos {
	source, sourceFailure := t.resolveEntry(oldPath, false)
	destination, destinationFailure := t.resolveEntry(newPath, false)
	if failure := slices.Concat(sourceFailure, destinationFailure); len(failure) > 0 {
		return failure
	}
	moved, replaced := source.getNode(), destination.getNode()
	if failure := checkRename(source, destination, kind); failure != nil || moved == replaced {
		return failure
	}
	// Each node gains its new name before it loses the old one, which would empty a directory.
	if kind == renameExchange {
		replaced.nameCount++
		destination.setNode(moved)
		source.setNode(replaced)
		replaced.nameCount--
	} else {
		destination.setNode(moved)
		source.setNode(nil)
	}
	return nil
}

func checkRename(source, destination entry, kind renameKind) (failure errnos) {
	moved, replaced := source.getNode(), destination.getNode()
	failure.addIf(moved == nil || kind == renameExchange && replaced == nil, syscall.ENOENT)
	failure.addIf(kind == renameNoReplace && replaced != nil, syscall.EEXIST)
	if moved == nil || moved == replaced {
		return failure
	}
	failure.addIf(moved.isAncestorOf(destination.directory), syscall.EINVAL)
	switch {
	case replaced == nil:
	case kind == renameExchange:
		failure.addIf(replaced.isAncestorOf(source.directory), syscall.EINVAL)
	case kind == renameReplace:
		failure.addIf(moved.isDirectory() && !replaced.isDirectory(), syscall.ENOTDIR)
		failure.addIf(!moved.isDirectory() && replaced.isDirectory(), syscall.EISDIR)
		failure.addIf(len(replaced.children) > 0, syscall.ENOTEMPTY)
	}
	return failure
}

// resizeBytes returns a copy of contents, cut or zero-extended to size.
func resizeBytes(contents []byte, size int) []byte {
	resized := make([]byte, size)
	copy(resized, contents)
	return resized
}

// overwriteBytes returns a copy of contents with data at offset.
func overwriteBytes(contents, data []byte, offset int) []byte {
	if len(data) == 0 {
		return contents
	}
	written := resizeBytes(contents, max(len(contents), offset+len(data)))
	copy(written[offset:], data)
	return written
}

// sliceBytes returns what a read of length bytes at offset returns.
func sliceBytes(contents []byte, offset, length int) []byte {
	return contents[min(offset, len(contents)):min(offset+length, len(contents))]
}
