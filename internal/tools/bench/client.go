package bench

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime/debug"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

// client makes timed system calls through one mount. Paths are relative to root.
// It bypasses package os, which adds fcntl and epoll_ctl calls to every open.
type client struct {
	root       string
	mountIndex int
	recorder   *recorder
}

// descriptor is an open file.
type descriptor struct {
	client *client
	number int
	path   string // absolute
}

type entry struct {
	name        string
	isDirectory bool
}

func (c *client) resolve(path string) string {
	return filepath.Join(c.root, path)
}

// call times one system call, and repeats it if a signal interrupts it.
func (c *client) call(name, path string, systemCall func() error) error {
	start := time.Now()
	err := systemCall()
	for errors.Is(err, unix.EINTR) && name != "close" {
		err = systemCall()
	}
	c.recorder.recordCall(name, path, start)
	if err != nil {
		return &fs.PathError{Op: name, Path: path, Err: err}
	}
	return nil
}

func (c *client) callOnPath(name, path string, systemCall func(path string) error) error {
	path = c.resolve(path)
	return c.call(name, path, func() error { return systemCall(path) })
}

func (c *client) makeDirectory(path string) error {
	return c.callOnPath("mkdir", path, func(path string) error { return unix.Mkdir(path, 0o755) })
}

func (c *client) removeDirectory(path string) error {
	return c.callOnPath("rmdir", path, unix.Rmdir)
}

func (c *client) unlink(path string) error {
	return c.callOnPath("unlink", path, unix.Unlink)
}

func (c *client) rename(oldPath, newPath string) error {
	return c.callOnPath("rename", oldPath, func(path string) error { return unix.Rename(path, c.resolve(newPath)) })
}

func (c *client) makeSymbolicLink(target, path string) error {
	return c.callOnPath("symlink", path, func(path string) error { return unix.Symlink(target, path) })
}

func (c *client) getSize(path string) (int64, error) {
	var status unix.Stat_t
	err := c.callOnPath("stat", path, func(path string) error { return unix.Lstat(path, &status) })
	return status.Size, err
}

// withOpenFile opens path, calls use and closes the file. It returns the first error.
func (c *client) withOpenFile(path string, flags int, use func(descriptor) error) error {
	d := descriptor{client: c, path: c.resolve(path)}
	name := "open"
	if flags&unix.O_EXCL != 0 {
		name = "create"
	}
	err := c.call(name, d.path, func() (err error) {
		d.number, err = unix.Open(d.path, flags|unix.O_CLOEXEC, 0o644)
		return err
	})
	if err != nil {
		return err
	}
	err = use(d)
	if closeErr := c.call("close", d.path, func() error { return unix.Close(d.number) }); err == nil {
		err = closeErr
	}
	return err
}

// readDirectory returns the entries of a directory, without "." and "..".
func (c *client) readDirectory(path string) ([]entry, error) {
	buffer := bufpool.Get(32 * kibibyte)
	defer bufpool.Put(buffer)
	var entries []entry
	err := c.withOpenFile(path, unix.O_RDONLY|unix.O_DIRECTORY, func(d descriptor) error {
		for {
			var length int
			err := c.call("readdir", d.path, func() (err error) {
				length, err = unix.Getdents(d.number, buffer)
				return err
			})
			if err != nil || length == 0 {
				return err
			}
			entries = appendEntries(entries, buffer[:length])
		}
	})
	return entries, err
}

// appendEntries decodes linux_dirent64 records.
func appendEntries(entries []entry, records []byte) []entry {
	var layout unix.Dirent
	for len(records) > 0 {
		length := binary.NativeEndian.Uint16(records[unsafe.Offsetof(layout.Reclen):])
		name, _, _ := bytes.Cut(records[unsafe.Offsetof(layout.Name):length], []byte{0})
		if string(name) != "." && string(name) != ".." {
			entries = append(entries, entry{string(name), records[unsafe.Offsetof(layout.Type)] == unix.DT_DIR})
		}
		records = records[length:]
	}
	return entries
}

func (d descriptor) readAt(buffer []byte, offset int64) (length int, err error) {
	err = d.client.call("read", d.path, func() (err error) {
		length, err = unix.Pread(d.number, buffer, offset)
		return err
	})
	return length, err
}

// writeAt writes all of data. With O_APPEND, Linux ignores offset.
func (d descriptor) writeAt(data []byte, offset int64) error {
	return d.client.call("write", d.path, func() error {
		for len(data) > 0 {
			length, err := unix.Pwrite(d.number, data, offset)
			if err != nil {
				return err
			}
			data, offset = data[length:], offset+int64(length)
		}
		return nil
	})
}

func (d descriptor) sync() error {
	return d.client.call("fsync", d.path, func() error { return unix.Fsync(d.number) })
}

func (d descriptor) syncData() error {
	return d.client.call("fdatasync", d.path, func() error { return unix.Fdatasync(d.number) })
}

// withMapping maps size bytes of the file for use. A failed page fault becomes an error.
func (d descriptor) withMapping(size int64, use func(mapping []byte) error) (err error) {
	var mapping []byte
	err = d.client.call("mmap", d.path, func() (err error) {
		mapping, err = unix.Mmap(d.number, 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
		return err
	})
	if err != nil {
		return err
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if value := recover(); value != nil {
			if _, isFault := value.(interface{ Addr() uintptr }); !isFault {
				panic(value)
			}
			err = fmt.Errorf("read the mapping of %s: %v", d.path, value)
		}
		err = errors.Join(err, unix.Munmap(mapping))
	}()
	return use(mapping)
}

// faultIn takes the page faults of a page-aligned range inside a system call. A fault in
// Go code would block the Go scheduler, and with it the other jobs, until the data arrives.
func (d descriptor) faultIn(pages []byte) error {
	err := d.client.call("page_fault", d.path, func() error { return unix.Madvise(pages, unix.MADV_POPULATE_READ) })
	if errors.Is(err, unix.EINVAL) { // before Linux 5.14 the caller's access takes the faults
		return nil
	}
	return err
}
