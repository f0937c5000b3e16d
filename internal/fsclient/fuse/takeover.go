package fuse

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/handover"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/lifecycle"
)

// This is the successor's side of a reload, which package handover describes.

func replaceMount(client *fsclient.Client, options Options) (*Server, error) {
	mount, device, err := lifecycle.PrepareReplacement(options.Path, options.Logger)
	if err != nil {
		return nil, err
	}
	takeover, err := handover.BeginTakeover(device)
	if err != nil {
		return nil, err
	}
	options.limits.requestBytes = takeover.RequestBytes
	s, err := newServer(client, options, mount, takeover.GetFirstID())
	if err == nil {
		err = s.takeOverConnection(takeover, device)
	}
	if err != nil {
		takeover.Close()
	}
	return s, err
}

// takeOverConnection makes s the reader of the running mount with the st_dev device.
func (s *Server) takeOverConnection(takeover *handover.Takeover, device uint64) error {
	fs := s.fs.fileSystem
	if err := checkSettings(getRunningSettings(takeover), fs.listFixedSettings()); err != nil {
		return err
	}
	var err error
	if s.dispatcher, err = adoptConnection(s.fs, takeover); err != nil {
		return err
	}
	if s.listener, err = handover.Listen(device); err != nil {
		return err
	}
	snapshot, err := takeover.Pause()
	if err == nil {
		err = fs.adoptDirectories(snapshot.Directories)
	}
	if err == nil {
		s.mount.CompleteStart(fs.getDevice, s.stopped)
		if err = takeover.Commit(s.listener); err != nil {
			s.mount.StopWatchdog()
		}
	}
	if err != nil {
		s.listener.Close()
		return err
	}
	fs.predecessors = takeover.Predecessors
	s.dispatcher.wasRemountedWritable.Store(snapshot.WasRemountedWritable)
	fs.requests.ServeRequests(snapshot.UnservedRequests)
	s.startServing()
	go s.shareMemoryLimit()
	return nil
}

// adoptConnection is mountFileSystem for a connection that has had its INIT. go-fuse insists on reading that request,
// so it gets a copy from a socket, whose descriptor then becomes that of the connection.
func adoptConnection(fs *stoppableFileSystem, takeover *handover.Takeover) (*dispatcher, error) {
	defer unix.Close(takeover.Device)
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	defer unix.Close(sockets[1])
	_, writeErr := unix.Write(sockets[1], takeover.InitRequest)
	if writeErr != nil {
		return nil, os.NewSyscallError("write", writeErr)
	}
	d, err := newDispatcher(fs, fmt.Sprint("/dev/fd/", sockets[0]))
	return d, errors.Join(err, os.NewSyscallError("dup3", unix.Dup3(takeover.Device, sockets[0], unix.O_CLOEXEC)))
}

// shareMemoryLimit divides the limit among the processes of the mount, while s reads the requests. A reload starts in
// the cgroup of the running process.
func (s *Server) shareMemoryLimit() {
	for hasPredecessor := true; hasPredecessor && !s.isReplaced(); {
		running := slices.DeleteFunc(slices.Clone(s.fs.predecessors), (*handover.Predecessor).HasExited)
		s.SetProcessCount(1 + len(running))
		for _, p := range running {
			p.SetProcessCount(1 + len(running))
		}
		hasPredecessor = len(running) > 0 && ctxtime.Sleep(s.fs.requests.Context(), userCheckInterval)
	}
}

// SetProcessCount implements handover.Mount.
func (s *Server) SetProcessCount(processCount int) {
	if memorybudget.ShareCgroupLimit(processCount) {
		s.fs.options.Logger.Info("the mount's processes share any memory limit", "process_count", processCount)
	}
}

// stopPredecessors precedes the stop of the process that reads the requests.
func (s *Server) stopPredecessors() {
	for _, p := range s.fs.predecessors {
		if err := p.Stop(); err != nil {
			s.fs.options.Logger.Error("cannot stop an earlier process of the mount", "error", err)
		}
	}
}

// waitForPredecessors returns once no other process needs this one to read its requests.
func (s *Server) waitForPredecessors() {
	for _, p := range s.fs.predecessors {
		select {
		case <-p.Exited:
		case <-s.stopped:
		}
	}
}
