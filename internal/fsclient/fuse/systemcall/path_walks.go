package systemcall

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// walkEnd is what a call does with the last component of its paths.
type walkEnd uint8

const (
	// sendsRequest means that a request for the inode follows its LOOKUP.
	sendsRequest walkEnd = iota
	// sendsNoRequest means that the kernel can refuse the call by itself if the inode is a directory.
	sendsNoRequest
	// changesEntry is sendsNoRequest, with the parent locked during the LOOKUP.
	changesEntry
)

// walkSignature describes a call that walks paths.
type walkSignature struct {
	end         walkEnd
	pathIndexes []int
	// hasDescriptors is set if a directory descriptor precedes each path.
	hasDescriptors bool
}

var (
	walkSignatures = make(map[uint64]walkSignature)
	// createCalls has creat, if the architecture has it.
	createCalls = make(map[uint64]bool)
	// referenceCalls can use a directory without a request for it. openat2 has its flags in memory.
	referenceCalls = map[uint64]walkSignature{
		unix.SYS_OPENAT2:           {changesEntry, []int{1}, true},
		unix.SYS_MOUNT:             {sendsNoRequest, []int{0, 1}, false},
		unix.SYS_UMOUNT2:           {sendsNoRequest, []int{0}, false},
		unix.SYS_OPEN_TREE:         {sendsNoRequest, []int{1}, true},
		unix.SYS_MOVE_MOUNT:        {sendsNoRequest, []int{1, 3}, true},
		unix.SYS_INOTIFY_ADD_WATCH: {sendsNoRequest, []int{1}, false},
		unix.SYS_NAME_TO_HANDLE_AT: {sendsNoRequest, []int{1}, true},
		unix.SYS_EXECVEAT:          {sendsNoRequest, []int{1}, true},
	}
)

func addWalkSignature(signature walkSignature, numbers ...uint64) {
	for _, number := range numbers {
		walkSignatures[number] = signature
	}
}

func init() {
	maps.Copy(walkSignatures, referenceCalls)
	addWalkSignature(walkSignature{sendsRequest, []int{0}, false}, unix.SYS_CHDIR, unix.SYS_CHROOT, unix.SYS_STATFS,
		unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR,
		unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR)
	addWalkSignature(walkSignature{sendsRequest, []int{1}, true}, unix.SYS_OPENAT, unix.SYS_STATX, unix.SYS_NEWFSTATAT,
		unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2, unix.SYS_FCHOWNAT,
		unix.SYS_UTIMENSAT)
	addWalkSignature(walkSignature{sendsNoRequest, []int{0}, false}, unix.SYS_EXECVE, unix.SYS_TRUNCATE)
	addWalkSignature(walkSignature{sendsNoRequest, []int{1}, true}, unix.SYS_READLINKAT)
	addWalkSignature(walkSignature{changesEntry, []int{1}, true}, unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_UNLINKAT)
	addWalkSignature(walkSignature{changesEntry, []int{2}, true}, unix.SYS_SYMLINKAT)
	addWalkSignature(walkSignature{changesEntry, []int{1, 3}, true},
		unix.SYS_LINKAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2)
}

// Walk is one path argument of a call. Another thread can change Path after the kernel has copied it.
type Walk struct {
	Path string
	// startLink is the link in /proc to the directory at which a relative path starts.
	startLink string
}

// ReadStart describes the directory at which the walk starts. It returns the zero value for an absolute path.
func (w Walk) ReadStart() procfs.WalkStart {
	if filepath.IsAbs(w.Path) {
		return procfs.WalkStart{}
	}
	return procfs.ReadWalkStart(w.startLink, w.Path)
}

// ListPrefixesBeforeDot returns each absolute prefix of the path that ends with name and precedes "." or "..".
func (w Walk) ListPrefixesBeforeDot(name string) (prefixes []string) {
	names := strings.FieldsFunc(w.Path, func(r rune) bool { return r == '/' })
	for index := 1; index < len(names); index++ {
		if names[index-1] == name && (names[index] == "." || names[index] == "..") {
			start := "/"
			if !filepath.IsAbs(w.Path) {
				start, _ = os.Readlink(w.startLink) // After an error, the prefix matches no absolute path.
			}
			prefixes = append(prefixes, filepath.Join(start, filepath.Join(names[:index]...)))
		}
	}
	return prefixes
}

// ReadWalks returns the paths of the call, or nil if those are unknown.
func (c Call) ReadWalks() (walks []Walk) {
	signature := walkSignatures[c.number]
	for _, index := range signature.pathIndexes {
		descriptor, path := unix.AT_FDCWD, c.path
		if signature.hasDescriptors {
			descriptor = int(int32(c.registers[index-1]))
		}
		if path == "" {
			path = c.readPath(index)
		}
		walks = append(walks, Walk{path, c.getDirectoryLink(descriptor)})
	}
	return walks
}

// NeedsRequestToSucceed reports whether the call certainly cannot use a directory that it has looked up without a
// further request for that directory. The result depends only on registers, which no other thread can change.
func (c Call) NeedsRequestToSucceed() bool {
	switch c.number {
	case unix.SYS_STATX:
		return c.registers[2]&unix.AT_STATX_DONT_SYNC == 0 && c.registers[3]&unix.STATX_BASIC_STATS != 0
	case unix.SYS_NEWFSTATAT:
		return c.registers[3]&unix.AT_STATX_DONT_SYNC == 0
	}
	return !c.MayKeepReference()
}

// MayKeepReference reports whether the call may keep what it looks up without an open request, as O_PATH does.
func (c Call) MayKeepReference() bool {
	_, isReferenceCall := referenceCalls[c.number]
	_, isKnown := walkSignatures[c.number]
	flags, _ := c.GetOpenFlags()
	return isReferenceCall || !isKnown || flags&unix.O_PATH != 0 || c.HasUnknownPaths()
}

// OpensFile reports whether the call can open what it looks up. It may be false if MayKeepReference is true.
func (c Call) OpensFile() bool {
	_, isOpen := openPathIndexes[c.number]
	return isOpen || createCalls[c.number]
}

// HasUnknownPaths reports whether the call may walk paths that ReadWalks cannot return.
func (c Call) HasUnknownPaths() bool { return c == Call{} || c.number == unix.SYS_IO_URING_ENTER }

// ContinuesWith reports whether the call, whose paths are walks, is certain to send a request for the directory that
// its LOOKUP of directoryName has found, and that request can be the LOOKUP of name. "" stands for any other request.
func (c Call) ContinuesWith(walks []Walk, directoryName, name string) bool {
	isFound := false
	for _, walk := range walks {
		previous := ""
		for component := range strings.SplitSeq(walk.Path, "/") {
			if component == "" || component == "." {
				continue
			}
			if previous == directoryName && component == ".." {
				return false
			}
			isFound = isFound || previous == directoryName && component == name
			previous = component
		}
		if previous == name && c.getWalkEnd() == changesEntry {
			return false // EXDEV or EROFS ends such a call before the LOOKUP of its last component.
		}
		if previous == directoryName {
			if c.getWalkEnd() != sendsRequest || !c.NeedsRequestToSucceed() {
				return false
			}
			isFound = isFound || name == ""
		}
	}
	return isFound
}

func (c Call) getWalkEnd() walkEnd {
	switch flags, _ := c.GetOpenFlags(); {
	case flags&unix.O_CREAT != 0:
		return changesEntry
	case flags&(unix.O_ACCMODE|unix.O_TRUNC) != 0:
		return sendsNoRequest
	default:
		return walkSignatures[c.number].end
	}
}

// MayEndAtDirectory reports whether the kernel may send no request for name once it has found a directory there,
// because it refuses the call, as with EEXIST or EISDIR, or leaves that directory through "..".
func (c Call) MayEndAtDirectory(name string) bool {
	return c.getWalkEnd() != sendsRequest && c.hasLastComponent(name) ||
		slices.ContainsFunc(c.ReadWalks(), func(walk Walk) bool { return len(walk.ListPrefixesBeforeDot(name)) > 0 })
}

// LocksDirectoryAfter reports whether the call locks a directory, but only after it has looked up name.
func (c Call) LocksDirectoryAfter(name string) bool {
	return c.getWalkEnd() == changesEntry && !c.MayLockParentOf(name)
}

// MayLockParentOf reports whether the call may hold the lock of a directory while it looks up name there.
func (c Call) MayLockParentOf(name string) bool {
	return c == Call{} || c.getWalkEnd() == changesEntry && c.hasLastComponent(name)
}

func (c Call) hasLastComponent(name string) bool {
	return slices.ContainsFunc(c.ReadWalks(), func(walk Walk) bool { return filepath.Base(walk.Path) == name })
}

// HasSameRegisters reports whether other differs from the call at most in the memory to which its arguments point.
func (c Call) HasSameRegisters(other Call) bool {
	other.path = c.path
	return c == other
}

// CreatesMount reports whether the call may create a superblock.
func (c Call) CreatesMount() bool { return c.number == unix.SYS_MOUNT || c.number == unix.SYS_FSCONFIG }
