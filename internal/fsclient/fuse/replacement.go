package fuse

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/cachehelper"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// A replaced mount serves all requests, until no job can send one. The kernel does not report that, because the
// mount stays attached beneath its successor.

const userCheckInterval = 2 * time.Second

// PrepareReplacement implements lifecycle.Predecessor.
func (s *Server) PrepareReplacement() error {
	if s.fs.isStopping.Load() {
		return errors.New("it is stopping; start the new process without --replace")
	}
	if s.fs.options.IsGateway {
		return errors.New("it is a gateway, whose clients must all use one process; restart it instead")
	}
	if err := s.fs.retainMountCopy(); err != nil {
		return fmt.Errorf("copy the running mount: %w", err)
	}
	s.fs.files.MarkStopping()
	s.fs.pauseRequests()
	return nil
}

// FinishReplacement implements lifecycle.Predecessor.
func (s *Server) FinishReplacement(isReplaced bool) {
	s.fs.resumeRequests()
	select {
	case <-s.replaced: // An unmount of the first successor has uncovered this mount.
		return
	default:
	}
	if isReplaced {
		close(s.replaced)
		go s.stopAfterLastUser()
	} else if !s.fs.isStopping.Load() {
		s.fs.releaseMountCopy()
		s.fs.holders.CancelStopping()
	}
}

// Replaced returns a channel that is closed once a successor serves the mount point.
func (s *Server) Replaced() <-chan struct{} { return s.replaced }

func (s *Server) stopAfterLastUser() {
	loggedUser := ""
	for user := s.describeUser(); user != ""; user = s.describeUser() {
		if user != loggedUser {
			s.fs.options.Logger.Info("the mount is replaced, and exits after its last user", "user", user)
			loggedUser = user
		}
		select {
		case <-s.stopped:
			return
		case <-time.After(userCheckInterval):
		}
	}
	s.Stop()
}

// describeUser returns "" if nothing can send a request any more. It makes the cheap checks first.
func (s *Server) describeUser() string {
	fs := s.fs
	if fs.useCount.Load() > 1 {
		return "an open file or directory"
	}
	device, _ := fs.getDevice() // Only a mount that knows it can be replaced.
	if directories := procfs.ListWorkingDirectories(device); directories == nil || len(directories) > 0 {
		return "a working directory"
	}
	if process, mountPoint := s.mount.FindUncoveredCopy(); process != 0 {
		return fmt.Sprintf("the mount %q of process %d", mountPoint, process)
	}
	// The kernel keeps only the nodes that are in use, also by O_PATH descriptors and invisible processes.
	const permanentNodeCount = 2 // The root and the helper directory.
	err := dropUnusedDentries(fs.getRootPath())
	if err != nil {
		return "unknown: " + err.Error()
	}
	if time.Sleep(forgetDelay); fs.nodes.size.Load() > permanentNodeCount {
		return "a reference to a file or directory"
	}
	return ""
}

// retainMountCopy keeps a writable copy of the mount, because Options.Path is about to lead elsewhere.
func (fs *fileSystem) retainMountCopy() error {
	if fs.mountCopy.Load() != nil {
		return nil
	}
	descriptor, err := cachehelper.CloneWritableMount(unix.AT_FDCWD, fs.options.Path)
	if err == nil && !fs.mountCopy.CompareAndSwap(nil, &descriptor) {
		return unix.Close(descriptor)
	}
	return err
}

// releaseMountCopy lets an unmount end the connection again.
func (fs *fileSystem) releaseMountCopy() {
	if descriptor := fs.mountCopy.Swap(nil); descriptor != nil {
		unix.Close(*descriptor)
	}
}

// getRootPath returns a path by which this process and its children reach the root of the file system.
func (fs *fileSystem) getRootPath() string {
	if descriptor := fs.mountCopy.Load(); descriptor != nil {
		return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), *descriptor)
	}
	return fs.options.Path
}
