package fuse

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/handover"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/requestloop"
)

// This is the running process's side of a reload, which package handover describes.

const (
	// A request in progress can wait for a lock that a paused one holds, so a long pause ends and is repeated.
	pauseTimeout     = 500 * time.Millisecond
	maxPauseAttempts = 20

	userCheckInterval = time.Second
	// Freeing the unused dentries also drops the successor's pages of closed files, so its interval doubles.
	maxDentryDropInterval = 10 * time.Minute
)

// Describe implements handover.Mount.
func (s *Server) Describe() (handover.Description, error) {
	fs := s.fs
	description := handover.Description{
		Settings: fs.listFixedSettings(), InitRequest: getBytes(fs.kernel.KernelSettings()),
		RequestBytes: fs.options.limits.requestBytes,
	}
	for _, p := range fs.predecessors {
		if !p.HasExited() {
			description.Processes = append(description.Processes, p.Process)
		}
	}
	own := handover.Process{SocketPath: s.listener.GetPath(), FirstID: fs.firstID, AliasPrefix: aliasPrefix}
	description.Processes = append(description.Processes, own)
	return description, s.checkReplaceable()
}

func (s *Server) checkReplaceable() error {
	switch {
	case s.isReplaced():
		return errors.New("another process has replaced it meanwhile")
	case s.fs.isStopping.Load():
		return errors.New("it is stopping; start the new process without --replace")
	case s.fs.options.IsGateway:
		return errors.New("it is a gateway, whose clients must all use one process; restart it instead")
	}
	return nil
}

// Pause implements handover.Mount. It holds s.stopMu until FinishPause.
func (s *Server) Pause() (snapshot handover.Snapshot, err error) {
	s.stopMu.Lock()
	if err = s.checkReplaceable(); err == nil {
		snapshot.UnservedRequests, err = s.fs.pauseReading()
	}
	if err != nil {
		s.stopMu.Unlock()
		return snapshot, err
	}
	s.fs.recordEarlyHandles()
	snapshot.WasRemountedWritable = s.dispatcher.wasRemountedWritable.Load()
	if snapshot.Directories, err = s.fs.encodeAllDirectories(); err != nil {
		s.FinishPause(false)
	}
	return snapshot, err
}

func (fs *fileSystem) pauseReading() (unservedRequests [][]byte, err error) {
	// The successor replaces the nodes of unused files anyway, and fewer directories shorten the pause.
	if err := dropUnusedDentries(fs.getRootPath()); err != nil {
		return nil, err
	}
	options := requestloop.PauseOptions{
		IsExempt: fs.isOwnRequest,
		IsSettled: func() bool {
			for _, move := range fs.moves.byFormerKey.All {
				if !move.isFinished() {
					return false
				}
			}
			return true
		},
		CauseRequest: func() { _ = unix.Statfs(fs.getRootPath(), new(unix.Statfs_t)) }, // Any reply will do.
	}
	for range maxPauseAttempts {
		ctx, cancel := context.WithTimeout(context.Background(), pauseTimeout)
		resumeCallWaits := fs.client.GetThrottle().SuspendCallWaits() // A request may be waiting for a cap.
		unservedRequests, err = fs.requests.Pause(ctx, options)
		resumeCallWaits()
		if cancel(); err == nil {
			return unservedRequests, nil
		}
		time.Sleep(pauseTimeout)
	}
	return nil, fmt.Errorf("in %d attempts, a lookup or change of a name has lasted over %v, as in an outage; "+
		"repeat the reload later", maxPauseAttempts, pauseTimeout)
}

// isOwnRequest reports whether request comes from a child of one of the mount's processes.
func (fs *fileSystem) isOwnRequest(request requestloop.Request) bool {
	header := requestloop.GetInput[fuse.InHeader](request)
	return header.Opcode == requestloop.OpcodeLookup && (fs.moves.findHelperNode(threadID(header.Pid)) != nil ||
		bytes.HasPrefix(request[len(getBytes(header)):], []byte(aliasPrefix)) || fs.findForeignID(request) != 0)
}

// FinishPause implements handover.Mount.
func (s *Server) FinishPause(isCommitted bool) {
	defer s.stopMu.Unlock()
	if !isCommitted {
		s.fs.options.Logger.Warn("a successor has failed, so this process continues", "path", s.fs.options.Path)
		s.fs.requests.Resume()
		return
	}
	for at := range s.fs.directoryNodes.All {
		s.fs.directoryNodes.remove(at)
	}
	s.fs.isReplaced.Store(true)
	close(s.replaced)
	go s.exitAfterLastUser()
}

// Replaced returns a channel that is closed once a successor reads the requests.
func (s *Server) Replaced() <-chan struct{} { return s.replaced }

func (s *Server) isReplaced() bool { return s.fs.isReplaced.Load() }

func (s *Server) exitAfterLastUser() {
	fs, loggedUser := s.fs, ""
	dropInterval, dropTime := userCheckInterval, time.Time{}
	for ctxtime.Sleep(fs.requests.Context(), userCheckInterval) {
		if s.dispatcher.device.IsDisconnected() {
			fs.requests.End()
			return
		}
		user := s.describeUser()
		if user == "" {
			s.beginExit()
			continue // An unmount can still precede the exit.
		}
		if user != loggedUser {
			fs.options.Logger.Info("the mount is replaced, and exits after its last user", "user", user)
			loggedUser = user
		}
		if !fs.isStopping.Load() && time.Since(dropTime) >= dropInterval && !fs.hasAnyEarlyHandle() {
			dropInterval, dropTime = min(2*dropInterval, maxDentryDropInterval), time.Now()
			if err := dropUnusedDentries(fs.getRootPath()); err != nil {
				fs.options.Logger.Warn("unused files keep the replaced mount running", "error", err)
			}
		}
	}
}

// describeUser returns "" if nothing needs this process any more.
func (s *Server) describeUser() string {
	switch {
	case s.fs.kept.Load().hasAdmittedName() || s.fs.useCount.Load() > 1:
		return "an open file or directory"
	case s.fs.files.HasDatabaseServer():
		return "a PostgreSQL server"
	}
	for _, i := range s.fs.inodes.All {
		if !i.isDirectory() {
			return "a reference to a file"
		}
	}
	return ""
}

func (fs *fileSystem) hasAnyEarlyHandle() bool {
	for number := range fs.kept.Load().earlyHandles {
		if fs.hasEarlyHandle(number) {
			return true
		}
	}
	return false
}
