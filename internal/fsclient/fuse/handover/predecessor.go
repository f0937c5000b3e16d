package handover

import (
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// callTimeout bounds the calls other than requests, so that a frozen predecessor cannot block a reload or a stop.
const callTimeout = 30 * time.Second

// Predecessor is the connection to an earlier process of the mount.
type Predecessor struct {
	Process
	client *rpc.Client
	pid    int
	// Exited is closed when the connection has ended.
	Exited chan struct{}

	mu sync.Mutex
	// interests has the files and the directories of an Interest.
	interests       map[ids.Inode]bool
	keptDirectories map[ids.Inode]bool
	coversAllNames  bool
}

// exitDetector closes exited at its first failed read, after which package rpc reads no more.
type exitDetector struct {
	*net.UnixConn
	exited func()
}

func (d exitDetector) Read(buffer []byte) (int, error) {
	length, err := d.UnixConn.Read(buffer)
	if err != nil {
		d.exited()
	}
	return length, err
}

// connect also returns a descriptor of /dev/fuse.
func connect(socketPath string) (_ *Predecessor, device int, _ error) {
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socketPath})
	if err != nil {
		return nil, 0, err
	}
	if device, err = receiveDescriptor(connection); err != nil {
		connection.Close()
		return nil, 0, err
	}
	p := &Predecessor{
		Exited: make(chan struct{}), interests: make(map[ids.Inode]bool), keptDirectories: make(map[ids.Inode]bool),
	}
	if p.pid, err = readPeerPID(connection); err != nil {
		return nil, 0, errors.Join(err, connection.Close(), unix.Close(device))
	}
	p.client = rpc.NewClient(exitDetector{connection, sync.OnceFunc(func() { close(p.Exited) })})
	return p, device, nil
}

func readPeerPID(connection *net.UnixConn) (int, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	var peer *unix.Ucred
	controlErr := raw.Control(func(descriptor uintptr) {
		peer, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err = errors.Join(controlErr, err); err != nil {
		return 0, err
	}
	return int(peer.Pid), nil
}

func receiveDescriptor(connection *net.UnixConn) (int, error) {
	defer time.AfterFunc(callTimeout, func() { connection.Close() }).Stop()
	control := make([]byte, unix.CmsgSpace(4))
	if _, _, _, _, err := connection.ReadMsgUnix(make([]byte, 1), control); err != nil {
		return 0, err
	}
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil {
		return 0, fmt.Errorf("receive /dev/fuse: %w", err)
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return 0, fmt.Errorf("receive /dev/fuse: %w", err)
	}
	return descriptors[0], nil
}

func (p *Predecessor) callWithTimeout(method string, argument, result any) error {
	select {
	case call := <-p.client.Go(serviceName+"."+method, argument, result, nil).Done:
		return call.Error
	case <-time.After(callTimeout):
		return fmt.Errorf("the process at %s has not answered %s within %v", p.SocketPath, method, callTimeout)
	}
}

// HasExited reports whether Exited is closed.
func (p *Predecessor) HasExited() bool {
	select {
	case <-p.Exited:
		return true
	default:
		return false
	}
}

// ServeOwnRequest makes p reply to a request for one of its ids. It reports false if p has exited.
func (p *Predecessor) ServeOwnRequest(request []byte) bool {
	return p.client.Call(serviceName+".ServeOwnRequest", request, new(struct{})) == nil
}

// ServeOffer returns the zero value if p has exited.
func (p *Predecessor) ServeOffer(offer Offer) (answer Answer) {
	if p.client.Call(serviceName+".ServeOffer", offer, &answer) != nil {
		return Answer{}
	}
	return answer
}

// TakeRetry is Mount.TakeRetry. It returns 0 if p has exited, or is of release 0.6.0.
func (p *Predecessor) TakeRetry(thread uint32) (nodeKind uint8) {
	if p.client.Call(serviceName+".TakeRetry", thread, &nodeKind) != nil {
		return 0
	}
	return nodeKind
}

// Stop makes p exit once its files are closed.
func (p *Predecessor) Stop() error {
	if err := p.callWithTimeout("Stop", struct{}{}, new(struct{})); !p.HasExited() {
		return err
	}
	return nil
}

// SetProcessCount tells p how many processes serve the mount. It does not wait, and release 0.6.0 ignores it.
func (p *Predecessor) SetProcessCount(processCount int) {
	p.client.Go(serviceName+".SetProcessCount", processCount, new(struct{}), nil)
}

// IsInterested reports whether p may accept an offer that concerns one of the given files and directories.
func (p *Predecessor) IsInterested(numbers ...ids.Inode) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, number := range numbers {
		if p.interests[number] {
			return true
		}
	}
	return p.coversAllNames
}

// MayHaveFile reports whether p had a node of the file number at the reload, or has got one since.
func (p *Predecessor) MayHaveFile(number ids.Inode) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.interests[number]
}

// KeepsDirectory reports whether p may still serve all files of the directory number.
func (p *Predecessor) KeepsDirectory(number ids.Inode) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.keptDirectories[number] && !p.HasExited()
}

// RemoveKeptDirectory records that p has declined a LOOKUP in the directory number.
func (p *Predecessor) RemoveKeptDirectory(number ids.Inode) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.keptDirectories, number)
}

// RemoveFile records that another process has got the file number.
func (p *Predecessor) RemoveFile(number ids.Inode) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.interests, number)
}

// AddInterests extends the results of IsInterested.
func (p *Predecessor) AddInterests(numbers ...ids.Inode) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, number := range numbers {
		p.interests[number] = true
	}
}

// Takeover is the successor's side of a reload.
type Takeover struct {
	Description
	// Device is the descriptor of /dev/fuse.
	Device int
	// Predecessors has the present reader last.
	Predecessors []*Predecessor
}

// BeginTakeover connects to the processes of the mount with the st_dev device. They continue to serve it.
func BeginTakeover(device uint64) (*Takeover, error) {
	reader, descriptor, err := connect(getReaderPath(device))
	if err != nil {
		return nil, fmt.Errorf("it is not running, not root's, or of an earlier release than this kind of reload; "+
			"restart it instead: %w", err)
	}
	t := &Takeover{Device: descriptor}
	if err := reader.callWithTimeout("Describe", struct{}{}, &t.Description); err != nil {
		return nil, err
	}
	lastIndex := len(t.Processes) - 1
	for _, process := range t.Processes[:lastIndex] {
		p, descriptor, err := connect(process.SocketPath)
		if errors.Is(err, unix.ENOENT) {
			continue // It has just exited.
		}
		if err != nil {
			return nil, err
		}
		unix.Close(descriptor)
		p.Process, t.Predecessors = process, append(t.Predecessors, p)
	}
	reader.Process, t.Predecessors = t.Processes[lastIndex], append(t.Predecessors, reader)
	return t, nil
}

func (t *Takeover) getReader() *Predecessor { return t.Predecessors[len(t.Predecessors)-1] }

// GetReaderPID returns the process that reads the requests until Commit.
func (t *Takeover) GetReaderPID() int { return t.getReader().pid }

// GetFirstID returns the start of the successor's range of ids.
func (t *Takeover) GetFirstID() uint64 { return t.getReader().FirstID + IDCount }

// Pause makes all calls on the mount wait until Commit or Close.
func (t *Takeover) Pause() (*Snapshot, error) {
	snapshot := new(Snapshot)
	if err := t.getReader().callWithTimeout("Pause", struct{}{}, snapshot); err != nil {
		return nil, err
	}
	for _, p := range t.Predecessors {
		interest := new(Interest)
		if err := p.callWithTimeout("GetInterest", struct{}{}, interest); err != nil && !p.HasExited() {
			return nil, err
		}
		p.AddInterests(append(interest.Files, interest.Directories...)...)
		p.coversAllNames = interest.CoversAllNames
		for _, number := range interest.KeptDirectories {
			p.keptDirectories[number] = true
		}
	}
	return snapshot, nil
}

// Close abandons a takeover that is not committed.
func (t *Takeover) Close() {
	for _, p := range t.Predecessors {
		p.client.Close()
	}
}

// Commit obliges this process, which has listener, to read the requests.
func (t *Takeover) Commit(listener *Listener) error {
	return t.getReader().client.Call(serviceName+".Commit", listener.GetPath(), new(struct{}))
}
