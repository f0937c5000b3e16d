package mount

import (
	"os"
	"reflect"
	"strconv"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/bufpool"
)

type fastFS struct {
	fuse.RawFileSystem
	fs *fileSystem
}

func (f fastFS) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	now := time.Now()
	_, parent := f.fs.beginRequest(header)
	if parent == nil {
		return fuse.EAGAIN
	}
	caller := f.fs.getCaller(header)
	state, ok := f.fs.client.Meta.LookupCached(caller, parent.inode.number, name)
	if !ok {
		return fuse.EAGAIN
	}
	f.fs.replyWithEntry(threadID(header.Pid), caller, position{parent, name}, state, out)
	f.fs.metrics.recordRequest(header.Opcode, now)
	return fuse.OK
}

func serveProto(fs *fileSystem, server *fuse.Server, opts *fuse.MountOptions, mode string) {
	v := reflect.ValueOf(server).Elem().FieldByName("fuseFD").Elem().FieldByName("file")
	orig := (*os.File)(v.UnsafePointer())
	fd := int(orig.Fd())
	spin, _ := strconv.Atoi(os.Getenv("SPIN"))
	slow, fast := fuse.NewProtocolServer(fs, opts), fuse.NewProtocolServer(fastFS{fuse.NewDefaultRawFileSystem(), fs}, opts)
	unix.SetNonblock(fd, mode != "block")
	var conn syscall.RawConn
	if mode == "poll" {
		d, _ := unix.Dup(fd)
		conn, _ = os.NewFile(uintptr(d), "fuse").SyscallConn()
	}
	write := func(b []byte) {
		if len(b) < 8192 {
			unix.RawSyscall(unix.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
		} else {
			unix.Write(fd, b)
		}
	}
	handle := func(in []byte) {
		h := (*fuse.InHeader)(unsafe.Pointer(&in[0]))
		size := 512
		switch h.Opcode {
		case 15:
			r := (*fuse.ReadIn)(unsafe.Pointer(&in[0]))
			b := bufpool.Get(int(r.Size))
			res, st := fs.Read(nil, r, b)
			o := fuse.OutHeader{Length: 16, Unique: h.Unique, Status: -int32(st)}
			iov := [][]byte{unsafe.Slice((*byte)(unsafe.Pointer(&o)), 16)}
			if st == 0 {
				s, _ := res.(*readReply).Slices()
				iov = append(iov, s...)
				o.Length += uint32(res.Size())
				defer res.Done()
			}
			unix.Writev(fd, iov)
			bufpool.Put(b)
			bufpool.Put(in)
			return
		case 28:
			size += int((*fuse.ReadIn)(unsafe.Pointer(&in[0])).Size)
		case 5, 22, 23:
			size += 65536
		}
		out := bufpool.Get(size)
		if n, _ := slow.HandleRequest([][]byte{in}, [][]byte{out}); n > 0 {
			write(out[:n])
		}
		bufpool.Put(out)
		bufpool.Put(in)
	}
	var mu sync.Mutex
	var idle []chan []byte
	dispatch := func(in []byte) {
		mu.Lock()
		if l := len(idle); l > 0 {
			c := idle[l-1]
			idle = idle[:l-1]
			mu.Unlock()
			c <- in
			return
		}
		mu.Unlock()
		go func() {
			c := make(chan []byte, 1)
			for {
				handle(in)
				mu.Lock()
				idle = append(idle, c)
				mu.Unlock()
				in = <-c
			}
		}()
	}
	buf, out := bufpool.Get(1<<20+4096), make([]byte, 512)
	var n int
	var err error
	expectsNext := false
	try := func(uintptr) bool {
		var start time.Time
		for {
			r, _, e := unix.RawSyscall(unix.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf)))
			n, err = int(r), nil
			if e != 0 {
				err = e
			}
			if e != unix.EAGAIN {
				return true
			}
			if !expectsNext || spin == 0 {
				return false
			}
			if start.IsZero() {
				start = time.Now()
			} else if time.Since(start) > time.Duration(spin)*time.Microsecond {
				expectsNext = false
				return false
			}
			unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		}
	}
	for {
		switch mode {
		case "block":
			n, err = unix.Read(fd, buf)
		case "ppoll":
			for !try(0) {
				unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, -1)
			}
		default:
			if conn.Read(try) != nil {
				return
			}
		}
		if err == unix.EINTR || err == unix.ENOENT {
			continue
		}
		if err != nil {
			return
		}
		expectsNext = false
		if (*fuse.InHeader)(unsafe.Pointer(&buf[0])).Opcode == 1 {
			m, _ := fast.HandleRequest([][]byte{buf[:n]}, [][]byte{out})
			if (*fuse.OutHeader)(unsafe.Pointer(&out[0])).Status == 0 {
				write(out[:m])
				expectsNext = true
				continue
			}
		}
		if n > 16384 {
			dispatch(buf[:n])
			buf = bufpool.Get(1<<20 + 4096)
		} else {
			in := bufpool.Get(n)
			copy(in, buf)
			dispatch(in)
		}
	}
}
