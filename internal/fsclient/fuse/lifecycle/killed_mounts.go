package lifecycle

import (
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// abortPathPattern matches the link to an abort file, whose mount of fusectl may be detached.
var abortPathPattern = regexp.MustCompile(`/[0-9]+/abort$`)

// AbortKilledMounts does the work of the watchdogs that were killed together with their mounts. Such a mount is a
// killed process of this user with a remaining thread that has /dev/fuse and its connection's abort file open.
func AbortKilledMounts(logger *slog.Logger) {
	entries, _ := os.ReadDir("/proc") // Without /proc, no process is visible.
	for _, entry := range entries {
		process, err := strconv.ParseUint(entry.Name(), 10, 32)
		if err != nil || !procfs.IsKilled(procfs.ThreadID(process)) {
			continue
		}
		threads, _ := filepath.Glob("/proc/" + entry.Name() + "/task/*") // It fails only for an invalid pattern.
		for _, thread := range threads {
			if path := findAbortDescriptor(thread); path != "" && os.WriteFile(path, []byte("1"), 0) == nil {
				logger.Warn("aborted the connection of a killed mount", "pid", process)
				break
			}
		}
	}
}

// findAbortDescriptor returns the link to the abort file below threadDirectory, or "" if that is no mount's thread.
func findAbortDescriptor(threadDirectory string) (abortLink string) {
	const fusectlMagic = 0x65735543
	var status unix.Stat_t
	if unix.Stat(threadDirectory, &status) != nil || int(status.Uid) != os.Geteuid() {
		return ""
	}
	entries, _ := os.ReadDir(threadDirectory + "/fd") // The thread may have exited.
	hasDevice := false
	for _, entry := range entries {
		link := threadDirectory + "/fd/" + entry.Name()
		target, _ := os.Readlink(link)
		hasDevice = hasDevice || filepath.Base(target) == filepath.Base(fuseDevice)
		// The pattern keeps statfs from waiting for an unrelated file system.
		isAbortPath := abortPathPattern.MatchString(target)
		var system unix.Statfs_t
		if isAbortPath && unix.Statfs(link, &system) == nil && system.Type == fusectlMagic {
			abortLink = link
		}
	}
	if !hasDevice {
		return ""
	}
	return abortLink
}
