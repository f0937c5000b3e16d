// Package cachehelper makes system calls on the mount's own files, from child processes.
//
// They change the kernel's pages and sizes in ways that no FUSE notification can. A thread of the mount
// would wait uninterruptibly for its own process, so that a mount that was killed meanwhile could never exit.
package cachehelper

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// programName is argv[0] of a child.
const programName = "vulcan-cache-helper"

// Operation is what a child does with a file.
type Operation uint8

const (
	// EvictPage drops the page at Offset unless it is mapped or has any other reference, and then reads it.
	// So a READ of that page arrives only if the page has left the cache.
	EvictPage Operation = iota
	// LowerSize sends a GETATTR if the kernel's size exceeds Offset.
	LowerSize
	// WritePage writes Data at Offset through the page cache.
	WritePage
	// LockInode takes and releases the kernel's lock of the inode, and sends an LSEEK.
	LockInode
	// IdentifyDescriptor sends a GETLK with the file handle of Descriptor in the process Users[0].
	IdentifyDescriptor
	// ReadLinkCount returns the kernel's link count instead of its size.
	ReadLinkCount
	// ReportClose causes the event IN_CLOSE_WRITE.
	ReportClose
	// ReportModification causes IN_MODIFY before that, and sends a FALLOCATE.
	ReportModification
	// FindMappedPage returns 1 instead of the size if another process has mapped a page, and otherwise 0.
	FindMappedPage
	// WriteBack waits for the writeback of all dirty pages, and sends an FSYNC.
	WriteBack
	// ReadPages reads each page of the Length bytes at Offset.
	ReadPages
	// ReadSize changes nothing. A READ needs it while calls of LowerSize wait for its pages.
	ReadSize
	operationCount
)

// Request is the message to a child.
type Request struct {
	Operation Operation
	// Device and Inode identify the file. The child opens no other file, whatever its paths lead to.
	Device, Inode uint64
	// Path names the file. If it cannot be opened, as on a detached mount, the child tries the descriptors of Users.
	Path       string
	Users      []procfs.ThreadID
	Descriptor int
	Offset     int64
	Length     int64
	Data       []byte
	// PrefersDescriptors makes the child try the descriptors of Users before Path, whose lookup locks a directory.
	PrefersDescriptors bool
}

// response has the kernel's size after the operation, or the text of an error.
type response struct {
	Size  int64
	Error string
}

// Any program that can mount must also work as the child. Only init is certain to run on the main thread,
// by whose id the mount recognizes the requests.
func init() {
	if len(os.Args) != 1 || os.Args[0] != programName {
		return
	}
	decoder, encoder := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	for request := new(Request); decoder.Decode(request) == nil; request = new(Request) {
		size, err := request.runOperation()
		result := response{Size: size}
		if err != nil {
			result.Error = err.Error()
		}
		if encoder.Encode(result) != nil {
			break
		}
	}
	os.Exit(0)
}

// runOperation keeps no descriptor, which would make umount and execve fail.
func (r *Request) runOperation() (size int64, _ error) {
	descriptor, err := r.openFile()
	if err != nil {
		return 0, err
	}
	defer unix.Close(descriptor)
	if size, err = r.readSize(descriptor, unix.AT_STATX_DONT_SYNC); err != nil {
		return 0, err
	}
	switch r.Operation {
	case EvictPage:
		err = unix.Fadvise(descriptor, r.Offset, int64(os.Getpagesize()), unix.FADV_DONTNEED)
		_, _ = unix.Pread(descriptor, make([]byte, 1), r.Offset) // The mount refuses the READ.
	case LowerSize:
		if size > r.Offset {
			_, err = r.readSize(descriptor, unix.AT_STATX_FORCE_SYNC)
		}
	case WritePage:
		_, err = unix.Pwrite(descriptor, r.Data, r.Offset)
	case LockInode:
		_, err = unix.Seek(descriptor, 0, unix.SEEK_DATA)
	case IdentifyDescriptor:
		err = unix.FcntlFlock(uintptr(descriptor), unix.F_GETLK, new(unix.Flock_t))
	case ReportModification:
		err = unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, 0, 1)
	case ReadPages:
		err = unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM)
		for offset := r.Offset; offset < min(r.Offset+r.Length, size); offset += int64(os.Getpagesize()) {
			_, _ = unix.Pread(descriptor, make([]byte, 1), offset) // The mount refuses the READ.
		}
	case WriteBack:
		err = unix.Fsync(descriptor)
	case FindMappedPage:
		if isMapped, err := hasMappedPage(descriptor, size); !isMapped {
			return 0, err
		}
		return 1, nil
	case ReadLinkCount:
		status, err := r.readStatus(descriptor, unix.AT_STATX_DONT_SYNC)
		return int64(status.Nlink), err
	}
	if err != nil {
		return 0, err
	}
	return r.readSize(descriptor, unix.AT_STATX_DONT_SYNC)
}

// readStatus fails with ENOENT if descriptor refers to another file.
func (r *Request) readStatus(descriptor, flags int) (status unix.Statx_t, _ error) {
	const fields = unix.STATX_INO | unix.STATX_SIZE | unix.STATX_NLINK
	if err := unix.Statx(descriptor, "", flags|unix.AT_EMPTY_PATH, fields, &status); err != nil {
		return status, os.NewSyscallError("statx", err)
	}
	if unix.Mkdev(status.Dev_major, status.Dev_minor) != r.Device || status.Ino != r.Inode {
		return unix.Statx_t{}, syscall.ENOENT
	}
	return status, nil
}

func (r *Request) readSize(descriptor, flags int) (int64, error) {
	status, err := r.readStatus(descriptor, flags)
	return int64(status.Size), err
}

func (r *Request) openFile() (int, error) {
	if r.Operation == IdentifyDescriptor {
		process, err := unix.PidfdOpen(int(r.Users[0]), 0)
		if err != nil {
			return 0, err
		}
		defer unix.Close(process)
		return unix.PidfdGetfd(process, r.Descriptor, 0)
	}
	sources := []func() []string{func() []string { return []string{r.Path} }, r.listDescriptorLinks, r.listAliasPaths}
	if r.PrefersDescriptors {
		sources[0], sources[1] = sources[1], sources[0]
	}
	var openErr error = syscall.ENOENT
	for _, listPaths := range sources {
		for _, path := range listPaths() {
			descriptor, err := r.openPath(path)
			if err == nil {
				return descriptor, nil
			}
			if !errors.Is(err, syscall.ENOENT) {
				openErr = err
			}
		}
	}
	return 0, os.NewSyscallError("open", openErr)
}

func (r *Request) listDescriptorLinks() (paths []string) {
	for _, user := range r.Users {
		links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", user)) // The pattern is valid.
		paths = append(paths, links...)
	}
	return paths
}

// listAliasPaths returns the last component of Path under each mount point of Device that one of Users has.
// An open in progress has no descriptor yet.
func (r *Request) listAliasPaths() (paths []string) {
	for _, user := range r.Users {
		table, _ := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", user)) // A user that has exited has no mounts.
		mounts, _ := mountinfo.GetMountsFromReader(bytes.NewReader(table), nil)
		for _, mount := range mounts {
			if unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == r.Device {
				paths = append(paths, fmt.Sprintf("/proc/%d/root%s/%s", user, mount.Mountpoint, filepath.Base(r.Path)))
			}
		}
	}
	return paths
}

// openPath identifies the file before it opens it, because another process controls where path leads.
func (r *Request) openPath(path string) (int, error) {
	reference, err := unix.Open(path, unix.O_PATH, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(reference)
	if _, err := r.readSize(reference, unix.AT_STATX_DONT_SYNC); err != nil {
		return 0, err
	}
	switch r.Operation {
	case WritePage:
		return openPageWriter(reference)
	case ReportClose, ReportModification:
		return reopenDescriptor(reference, unix.O_WRONLY)
	default:
		return reopenDescriptor(reference, unix.O_RDONLY)
	}
}
