package lifecycle

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"
)

// PrepareReplacement is PrepareMount for a process that takes over the connection of the running mount at path,
// instead of calling Attach. It also returns that mount's st_dev.
func PrepareReplacement(path string, logger *slog.Logger) (_ *Mount, device uint64, _ error) {
	if os.Geteuid() != 0 {
		return nil, 0, errors.New("only root can replace a running mount")
	}
	m, err := newMount(path, logger)
	if err != nil {
		return nil, 0, err
	}
	top, err := FindContainingMount(m.path)
	if err != nil {
		return nil, 0, fmt.Errorf("find its mount: %w", err)
	}
	if countVulcanMounts(m.path) == 0 {
		return nil, 0, errors.New("it has no Vulcan mount")
	}
	m.coversMount = true
	return m, unix.Mkdev(uint32(top.Major), uint32(top.Minor)), nil
}
