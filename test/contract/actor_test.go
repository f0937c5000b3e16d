// Package contract tests the rules for open files of docs/user/guarantees.md on a real cluster. Each
// case that needs neither a mapping nor a second process runs on both the mount and the Go API.
package contract

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/client"
)

// actorVariable makes the test binary serve calls on the directory that it names.
const actorVariable = "VULCAN_TEST_ACTOR_DIRECTORY"

func TestMain(m *testing.M) {
	if directory := os.Getenv(actorVariable); directory != "" {
		execute := newExecutor(openInMount(directory))
		calls, replies := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
		for next := new(call); calls.Decode(next) == nil && replies.Encode(execute(*next)) == nil; {
			next = new(call)
		}
		return
	}
	m.Run()
}

// file is what a *client.File and a descriptor in a mount have in common.
type file interface {
	io.ReaderAt
	io.WriterAt
	io.WriteCloser
	Truncate(size int64) error
	Sync() error
	Stat() (fs.FileInfo, error)
	Lock(mode client.LockMode) error
	LockRange(mode client.LockMode, offset, length int64) error
	UnlockRange(offset, length int64) error
}

type openFunction func(name string, flags int) (file, error)

// mountFile has the lock methods of a *client.File.
type mountFile struct{ *os.File }

func openInMount(directory string) openFunction {
	return func(name string, flags int) (file, error) {
		opened, err := os.OpenFile(filepath.Join(directory, name), flags, 0o644)
		return mountFile{opened}, err
	}
}

func repeatAfterSignal(systemCall func() error) error {
	for {
		if err := systemCall(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (f mountFile) Lock(mode client.LockMode) error {
	operation := map[client.LockMode]int{client.LockShared: unix.LOCK_SH, client.LockExclusive: unix.LOCK_EX}[mode]
	return repeatAfterSignal(func() error { return unix.Flock(int(f.Fd()), operation) })
}

func (f mountFile) LockRange(mode client.LockMode, offset, length int64) error {
	lockType := map[client.LockMode]int16{client.LockShared: unix.F_RDLCK, client.LockExclusive: unix.F_WRLCK}[mode]
	return f.setRangeLock(&unix.Flock_t{Type: lockType, Start: offset, Len: length})
}

func (f mountFile) UnlockRange(offset, length int64) error {
	return f.setRangeLock(&unix.Flock_t{Type: unix.F_UNLCK, Start: offset, Len: length})
}

func (f mountFile) setRangeLock(lock *unix.Flock_t) error {
	return repeatAfterSignal(func() error { return unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLKW, lock) })
}

// call is one operation on a file, in a form that another process can receive.
type call struct {
	Operation, Name, Data string
	Flags                 int
	LockMode              client.LockMode
	FileID                int64
	Offset, Length        int64
}

type reply struct {
	FileID, Size           int64
	Data, Error            string
	ModifyTime, ChangeTime int64
}

// newExecutor returns a function that makes calls on the calling goroutine.
func newExecutor(open openFunction) func(call) reply {
	var files sync.Map
	var lastID atomic.Int64
	return func(c call) (result reply) {
		var err error
		if entry, isOpen := files.Load(c.FileID); isOpen {
			result, err = executeOnFile(entry.(file), c)
		} else {
			entry, err = open(c.Name, c.Flags)
			result.FileID = lastID.Add(1)
			files.Store(result.FileID, entry)
		}
		if err != nil {
			result.Error = err.Error()
		}
		return result
	}
}

func executeOnFile(f file, c call) (result reply, err error) {
	switch c.Operation {
	case "read":
		data, err := io.ReadAll(bufio.NewReaderSize(io.NewSectionReader(f, c.Offset, c.Length), 1<<16))
		return reply{Data: string(data)}, err
	case "pwrite":
		_, err = f.WriteAt([]byte(c.Data), c.Offset)
	case "write":
		_, err = f.Write([]byte(c.Data))
	case "truncate":
		err = f.Truncate(c.Length)
	case "sync":
		err = f.Sync()
	case "close":
		err = f.Close()
	case "flock":
		err = f.Lock(c.LockMode)
	case "lock":
		err = f.LockRange(c.LockMode, c.Offset, c.Length)
	case "unlock":
		err = f.UnlockRange(c.Offset, c.Length)
	case "stat":
		return describeFile(f)
	default:
		panic("unknown operation " + c.Operation)
	}
	return result, err
}

func describeFile(f file) (reply, error) {
	info, err := f.Stat()
	if err != nil {
		return reply{}, err
	}
	var changeTime time.Time
	switch attributes := info.Sys().(type) {
	case *client.Attributes:
		changeTime = attributes.ChangeTime
	case *syscall.Stat_t:
		changeTime = time.Unix(attributes.Ctim.Unix())
	}
	return reply{Size: info.Size(), ModifyTime: info.ModTime().UnixNano(), ChangeTime: changeTime.UnixNano()}, nil
}

// actor makes calls in one directory, through one mount or one client of the Go API. Any error fails the test.
type actor struct {
	t       *testing.T
	execute func(call) reply
	// directory is the path in the mount. It is empty for the Go API.
	directory    string
	machineIndex int
}

// startThreads returns an actor that makes each call on a random one of threadCount new threads.
func (a actor) startThreads(threadCount int) actor {
	queues, execute := make([]chan func(), threadCount), a.execute
	for index := range queues {
		queues[index] = make(chan func())
		a.t.Cleanup(func() { close(queues[index]) })
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for task := range queues[index] {
				task()
			}
		}()
	}
	a.execute = func(c call) reply {
		result := make(chan reply)
		queues[rand.IntN(threadCount)] <- func() { result <- execute(c) }
		return <-result
	}
	return a
}

// startProcess returns an actor that makes its calls in a new child process.
func (a actor) startProcess() actor {
	command := exec.Command("/proc/self/exe")
	command.Env = append(os.Environ(), actorVariable+"="+a.directory)
	input, err := command.StdinPipe()
	require.NoError(a.t, err)
	output, err := command.StdoutPipe()
	require.NoError(a.t, err)
	require.NoError(a.t, command.Start())
	a.t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	calls, replies := gob.NewEncoder(input), gob.NewDecoder(output)
	a.execute = func(c call) (result reply) {
		require.NoError(a.t, calls.Encode(c))
		require.NoError(a.t, replies.Decode(&result))
		return result
	}
	return a
}

func (a actor) makeCall(c call) reply {
	result := a.execute(c)
	require.Empty(a.t, result.Error, c.Operation)
	return result
}

func (a actor) openFile(flags int) descriptor {
	return a.openName(fileName, flags)
}

func (a actor) openName(name string, flags int) descriptor {
	return descriptor{a, a.makeCall(call{Operation: "open", Name: name, Flags: flags}).FileID}
}

func (a actor) saveFile(content string) {
	a.openFile(os.O_WRONLY|os.O_CREATE|os.O_TRUNC).writeAt(0, content).closeFile()
}

func (a actor) loadFile() string {
	return a.openFile(os.O_RDONLY).readAndClose()
}

// descriptor is an open file of an actor. The methods that have no result return it for chaining.
type descriptor struct {
	actor actor
	id    int64
}

func (d descriptor) makeCall(c call) reply {
	c.FileID = d.id
	return d.actor.makeCall(c)
}

func (d descriptor) chainCall(c call) descriptor {
	d.makeCall(c)
	return d
}

func (d descriptor) readRange(offset, length int64) string {
	return d.makeCall(call{Operation: "read", Offset: offset, Length: length}).Data
}

func (d descriptor) readFrom(offset int64) string { return d.readRange(offset, math.MaxInt32) }

func (d descriptor) readAndClose() string {
	defer d.closeFile()
	return d.readFrom(0)
}

func (d descriptor) writeAt(offset int64, data string) descriptor {
	return d.chainCall(call{Operation: "pwrite", Offset: offset, Data: data})
}

func (d descriptor) writeText(data string) descriptor {
	return d.chainCall(call{Operation: "write", Data: data})
}

func (d descriptor) truncateTo(size int64) descriptor {
	return d.chainCall(call{Operation: "truncate", Length: size})
}

func (d descriptor) lockFile(mode client.LockMode) descriptor {
	return d.chainCall(call{Operation: "flock", LockMode: mode})
}

func (d descriptor) lockRange(offset, length int64) descriptor {
	return d.chainCall(call{Operation: "lock", LockMode: client.LockExclusive, Offset: offset, Length: length})
}

func (d descriptor) unlockAll() descriptor { return d.chainCall(call{Operation: "unlock"}) }
func (d descriptor) syncFile() descriptor  { return d.chainCall(call{Operation: "sync"}) }
func (d descriptor) statFile() reply       { return d.makeCall(call{Operation: "stat"}) }
func (d descriptor) closeFile()            { d.makeCall(call{Operation: "close"}) }
