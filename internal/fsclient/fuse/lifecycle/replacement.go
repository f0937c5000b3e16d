package lifecycle

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A successor replaces a running mount by attaching on top of it. The predecessor stays attached beneath, because
// getcwd fails in a detached mount (journal/mount-reload.md). They agree on that through a socket of the predecessor:
//
//  1. The successor connects. The predecessor prepares, and sends one byte, or the text of an error.
//  2. The successor attaches, and sends one byte once it serves.
//  3. If the connection ends without that byte, the predecessor continues as before.

const (
	// socketDirectory is accessible only to root.
	socketDirectory = "/run/vulcan-mounts"
	// successByte begins no error text.
	successByte        = 0
	preparationTimeout = 30 * time.Second
)

// Predecessor is the side of a replacement that is running already.
type Predecessor interface {
	// PrepareReplacement precedes the start of a successor.
	PrepareReplacement() error
	// FinishReplacement follows each successful PrepareReplacement.
	FinishReplacement(isReplaced bool)
}

func getDevice(mount *mountinfo.Info) uint64 {
	return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor))
}

func getSocketPath(device uint64) string { return fmt.Sprintf("%s/%d.socket", socketDirectory, device) }

// IsOnTop reports whether the mount point leads to m. It needs CompleteStart.
func (m *Mount) IsOnTop() bool {
	top, err := FindContainingMount(m.path)
	return err == nil && getDevice(top) == m.device
}

// ServeSuccessors lets successors replace m, one at a time, until the listener is closed. It needs CompleteStart.
func (m *Mount) ServeSuccessors(predecessor Predecessor) (io.Closer, error) {
	path := getSocketPath(m.device)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	_ = os.Remove(path) // A killed mount may have had the same device number.
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	go func() {
		for connection, err := listener.Accept(); !errors.Is(err, net.ErrClosed); connection, err = listener.Accept() {
			if err == nil {
				m.serveSuccessor(connection, predecessor)
			}
		}
	}()
	return listener, nil
}

func (m *Mount) serveSuccessor(connection net.Conn, predecessor Predecessor) {
	defer connection.Close()
	err := errors.New("another process has replaced it meanwhile")
	if m.IsOnTop() {
		err = predecessor.PrepareReplacement()
	}
	if err != nil {
		_, _ = io.WriteString(connection, err.Error()) // The successor fails in any case.
		return
	}
	message := []byte{successByte}
	if _, err = connection.Write(message); err == nil {
		_, err = connection.Read(message)
	}
	if err != nil {
		m.logger.Warn("a successor has failed, so this process continues", "path", m.path)
		if err := detachDeadMounts(m.path); err != nil {
			m.logger.Error("the mount of the failed successor remains", "error", err)
		}
	}
	predecessor.FinishReplacement(!m.IsOnTop())
}

// PrepareReplacement is PrepareMount for a path with a running mount. The caller must call CloseReplacement.
func PrepareReplacement(path string, logger *slog.Logger) (*Mount, error) {
	m, err := newMount(path, logger)
	if err == nil {
		err = m.connectToPredecessor()
	}
	if err != nil {
		return nil, fmt.Errorf("replace the mount at %q: %w", path, err)
	}
	return m, nil
}

func (m *Mount) connectToPredecessor() error {
	if os.Geteuid() != 0 {
		return errors.New("only root can replace a running mount")
	}
	top, err := FindContainingMount(m.path)
	if err != nil {
		return err
	}
	if countVulcanMounts(m.path) == 0 {
		return errors.New("it has no Vulcan mount")
	}
	if err := protectNestedMounts(top); err != nil {
		return err
	}
	connection, err := net.Dial("unix", getSocketPath(getDevice(top)))
	if err != nil {
		return fmt.Errorf("it is not running, not root's, or of a release before 0.6.0; restart it instead: %w", err)
	}
	if err := waitForPreparation(connection); err != nil {
		connection.Close()
		return err
	}
	m.predecessor, m.coversMount = connection, true
	return nil
}

func waitForPreparation(connection net.Conn) error {
	if err := connection.SetReadDeadline(time.Now().Add(preparationTimeout)); err != nil {
		return err
	}
	reply := make([]byte, unix.PathMax)
	length, err := connection.Read(reply)
	if err != nil {
		return fmt.Errorf("it does not answer: %w", err)
	}
	if reply[0] != successByte {
		return errors.New(string(reply[:length]))
	}
	return nil
}

// CloseReplacement tells any predecessor whether m serves now.
func (m *Mount) CloseReplacement(isServing bool) {
	if m.predecessor == nil {
		return
	}
	if isServing {
		_, _ = m.predecessor.Write([]byte{successByte}) // The predecessor may have been killed.
	}
	m.predecessor.Close()
}
