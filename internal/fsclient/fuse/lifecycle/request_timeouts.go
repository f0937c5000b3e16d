package lifecycle

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const fuseSysctlDirectory = "/proc/sys/fs/fuse"

// checkRequestTimeouts refuses the settings with which Linux aborts a whole mount when one request waits too long.
// The kernel reads them only when it creates a connection. See journal/fuse-request-timeouts.md.
func checkRequestTimeouts(sysctlDirectory string) error {
	for _, name := range []string{"default_request_timeout", "max_request_timeout"} {
		content, err := os.ReadFile(filepath.Join(sysctlDirectory, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue // The kernel has no such timeout.
		}
		if err != nil {
			return err
		}
		if seconds := strings.TrimSpace(string(content)); seconds != "0" {
			return fmt.Errorf("fs.fuse.%[1]s is %[2]s, so a wait of %[2]s s for a lock or in an outage "+
				"would abort the mount and lose its unsaved writes: "+
				"run 'sysctl fs.fuse.%[1]s=0' before the mount starts", name, seconds)
		}
	}
	return nil
}
