// Package lifecycle attaches a mount to its mount point, replaces the mounts of earlier processes, and ends the
// connections of killed ones. It serves no requests.
package lifecycle

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/pathname"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/placeholder"
)

const (
	// FileSystemName is the source and the subtype of a mount.
	FileSystemName    = "vulcan"
	fuseDevice        = "/dev/fuse"
	fusermountProgram = "fusermount3"
)

// Mount is the attachment of one process to a mount point.
type Mount struct {
	path   string
	logger *slog.Logger
	// coversMount is set if path had the mount of an earlier process. coveredCount of those remain beneath this one.
	coversMount  bool
	coveredCount int
	// StopWatchdog lets this process exit without ending the connection. CompleteStart sets it.
	StopWatchdog func()
	// abortFile ends the connection. It is nil if the mount has no watchdog.
	abortFile *os.File
}

// PrepareMount checks that this process can mount at path.
func PrepareMount(path string, logger *slog.Logger) (*Mount, error) {
	m, err := newMount(path, logger)
	if err != nil {
		return nil, err
	}
	if m.coversMount = isDeadMount(m.path); !m.coversMount {
		if err := checkMountPoint(m.path); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func newMount(path string, logger *slog.Logger) (*Mount, error) {
	resolvedPath, err := resolveMountPoint(path)
	if err != nil {
		return nil, fmt.Errorf("resolve mount point %q: %w", path, err)
	}
	if err := CheckSupport(); err != nil {
		return nil, err
	}
	if err := placeholder.Remove(resolvedPath); err != nil {
		return nil, err
	}
	return &Mount{path: resolvedPath, logger: logger}, nil
}

// resolveMountPoint returns an absolute path whose last component is no symbolic link. The kernel would ask a dead
// mount for permission to resolve a link that ends in "/.".
func resolveMountPoint(path string) (string, error) {
	const maxLinkCount = 40
	for range maxLinkCount {
		absolutePath, err := pathname.MakeAbsolute(path)
		if err != nil {
			return "", err
		}
		if path, _ = os.Readlink(absolutePath); path == "" { // checkMountPoint reports other errors.
			return absolutePath, nil
		}
		if !filepath.IsAbs(path) {
			path = filepath.Dir(absolutePath) + "/" + path
		}
	}
	return "", syscall.ELOOP
}

// GetPath returns the absolute path of the mount point.
func (m *Mount) GetPath() string { return m.path }

// Attach calls mount, and keeps jobs out of the local directory meanwhile.
func (m *Mount) Attach(mount func(mountPoint string) error) error {
	if os.Geteuid() == 0 && isDeadMount(m.path) {
		return mount(m.path)
	}
	hiddenNames, err := mountWithPlaceholder(m.path, mount)
	if len(hiddenNames) > 0 {
		m.logger.Error("the mount hides files on the local disk, which are not in Vulcan; "+
			"unmount it to move them", "path", m.path, "names", fmt.Sprintf("%q", hiddenNames))
	}
	return err
}

// CompleteStart must follow Attach once the mount serves. getDevice returns its st_dev. stopped must be closed when
// the kernel ends the connection.
func (m *Mount) CompleteStart(getDevice func() (uint64, error), stopped <-chan struct{}) {
	m.startWatchdog(func() (*os.File, error) { return openAbortFile(getDevice) }, stopped)
	if m.coversMount {
		m.coveredCount = countVulcanMounts(m.path) - 1
	}
}

// RemoveCoveredMount follows the end of the connection. It detaches the dead mounts that an unmount has uncovered.
func (m *Mount) RemoveCoveredMount() {
	// After an abort, this mount is still attached, and path must stay covered.
	if m.coveredCount > 0 && countVulcanMounts(m.path) == m.coveredCount {
		if err := detachDeadMounts(m.path); err != nil {
			m.logger.Error("the mount of a killed process remains", "error", err)
		}
	}
}

// AbortConnection fails all present and future requests, if the mount has a watchdog.
func (m *Mount) AbortConnection() { _, _ = m.abortFile.WriteString("1") }

// CheckSupport returns an error that says what to install or change if this process
// cannot mount a FUSE file system.
func CheckSupport() error {
	if err := checkSupport(fuseDevice, os.Geteuid() == 0); err != nil {
		return err
	}
	return checkRequestTimeouts(fuseSysctlDirectory)
}

func checkSupport(device string, isRoot bool) error {
	if _, err := os.Stat(device); err != nil {
		return fmt.Errorf("FUSE is not available: install the fuse3 package and run 'modprobe fuse', "+
			"or start the container with '--device /dev/fuse --cap-add SYS_ADMIN': %w", err)
	}
	if isRoot {
		return nil
	}
	if _, err := exec.LookPath(fusermountProgram); err != nil {
		return fmt.Errorf("a user other than root needs %s to mount: install the fuse3 package: %w",
			fusermountProgram, err)
	}
	return nil
}
