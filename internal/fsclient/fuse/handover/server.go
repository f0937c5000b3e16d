package handover

import (
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// socketDirectory is accessible only to root.
	socketDirectory = "/run/vulcan-mounts"
	serviceName     = "Mount"
	// commitTimeout is how long calls may wait for a successor that has paused the mount.
	commitTimeout = 10 * time.Second
)

// Mount is the process that a Listener serves.
type Mount interface {
	Describe() (Description, error)
	// Pause must be followed by FinishPause if it succeeds.
	Pause() (Snapshot, error)
	FinishPause(isCommitted bool)
	// These follow FinishPause(true), or run during a pause.
	GetInterest() Interest
	ServeOwnRequest(request []byte)
	ServeOffer(Offer) Answer
	// TakeRetry ends the repetition of a call by thread, and returns the kind of node that it needs, or 0.
	TakeRetry(thread uint32) uint8
	SetProcessCount(processCount int)
	Stop()
}

// getReaderPath returns the symbolic link to the socket of the process that reads the requests for device.
func getReaderPath(device uint64) string { return fmt.Sprintf("%s/%d.reader", socketDirectory, device) }

// Listener is the socket of one process.
type Listener struct {
	socket     *net.UnixListener
	readerPath string
	// pauseMu is locked during a pause, and until its commit has changed readerPath.
	pauseMu sync.Mutex
}

// Listen creates the socket of this process for the mount with the st_dev device.
func Listen(device uint64) (*Listener, error) {
	if err := os.MkdirAll(socketDirectory, 0o700); err != nil {
		return nil, err
	}
	path := fmt.Sprintf("%s/%d.%d.socket", socketDirectory, device, os.Getpid())
	_ = os.Remove(path) // A killed process may have had the same numbers.
	socket, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	return &Listener{socket: socket, readerPath: getReaderPath(device)}, nil
}

// GetPath returns the path of the socket.
func (l *Listener) GetPath() string { return l.socket.Addr().String() }

// PublishAsReader directs successors to the first process of a mount.
func (l *Listener) PublishAsReader() error { return l.publishReader(l.GetPath()) }

func (l *Listener) publishReader(socketPath string) error {
	temporaryPath := l.GetPath() + ".link"
	_ = os.Remove(temporaryPath) // A killed process may have left it.
	if err := os.Symlink(socketPath, temporaryPath); err != nil {
		return err
	}
	return os.Rename(temporaryPath, l.readerPath)
}

// Close removes the socket. The connections last until the process exits.
func (l *Listener) Close() {
	if target, _ := os.Readlink(l.readerPath); target == l.GetPath() {
		_ = os.Remove(l.readerPath) // The next mount with this device number replaces it.
	}
	l.socket.Close()
}

// Serve answers the calls to mount, whose descriptor of /dev/fuse is device, until Close.
func (l *Listener) Serve(mount Mount, device *os.File) {
	for {
		connection, err := l.socket.AcceptUnix()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			go l.serveConnection(connection, mount, device)
		}
	}
}

func (l *Listener) serveConnection(connection *net.UnixConn, mount Mount, device *os.File) {
	defer connection.Close()
	calls, server := &service{listener: l, mount: mount}, rpc.NewServer()
	if sendDescriptor(connection, device) == nil && server.RegisterName(serviceName, calls) == nil {
		server.ServeConn(connection)
		_ = calls.finishPause("") // There is usually no pause.
	}
}

func sendDescriptor(connection *net.UnixConn, file *os.File) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		_, _, err = connection.WriteMsgUnix([]byte{0}, unix.UnixRights(int(descriptor)), nil)
	})
	return errors.Join(controlErr, err)
}

// service has the calls of one connection.
type service struct {
	listener *Listener
	mount    Mount

	mu sync.Mutex
	// commitTimer is nil unless this connection has paused the mount.
	commitTimer *time.Timer
}

func (s *service) Describe(_ struct{}, description *Description) (err error) {
	*description, err = s.mount.Describe()
	return err
}

func (s *service) Pause(_ struct{}, snapshot *Snapshot) (err error) {
	s.listener.pauseMu.Lock()
	if *snapshot, err = s.mount.Pause(); err != nil {
		s.listener.pauseMu.Unlock()
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.commitTimer = time.AfterFunc(commitTimeout, func() { _ = s.finishPause("") }) // Commit reports it.
	return nil
}

func (s *service) Commit(socketPath string, _ *struct{}) error { return s.finishPause(socketPath) }

// finishPause commits to the successor with the given socket, unless that is "".
func (s *service) finishPause(socketPath string) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.commitTimer == nil {
		return fmt.Errorf("the takeover has lasted over %v, so the running process continues", commitTimeout)
	}
	defer s.listener.pauseMu.Unlock()
	s.commitTimer.Stop()
	if s.commitTimer = nil; socketPath != "" {
		err = s.listener.publishReader(socketPath)
	}
	s.mount.FinishPause(socketPath != "" && err == nil)
	return err
}

func (s *service) GetInterest(_ struct{}, interest *Interest) error {
	*interest = s.mount.GetInterest()
	return nil
}

func (s *service) ServeOwnRequest(request []byte, _ *struct{}) error {
	s.mount.ServeOwnRequest(request)
	return nil
}

func (s *service) ServeOffer(offer Offer, answer *Answer) error {
	*answer = s.mount.ServeOffer(offer)
	return nil
}

func (s *service) TakeRetry(thread uint32, nodeKind *uint8) error {
	*nodeKind = s.mount.TakeRetry(thread)
	return nil
}

func (s *service) Stop(struct{}, *struct{}) error {
	s.mount.Stop()
	return nil
}

func (s *service) SetProcessCount(processCount int, _ *struct{}) error {
	s.mount.SetProcessCount(processCount)
	return nil
}
