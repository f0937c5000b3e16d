package procfs

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Server has what the forked workers of a process inherit, and keep after it has exited.
type Server struct {
	Start            Instant
	CommandName      string
	workingDirectory fileID
}

// ReadServer describes process. It takes the exec lock.
func ReadServer(process ThreadID) Server {
	return Server{ReadStart(process), ReadCommandName(process), readLinkID(process, "cwd")}
}

// ListWorkers returns the start of each later process with the command name and the working directory of s. It takes
// their exec locks.
func (s Server) ListWorkers() (starts []Instant) {
	if s.CommandName == "" {
		return nil
	}
	entries, _ := os.ReadDir("/proc") // It was readable for ReadServer.
	for _, entry := range entries {
		process := parseStatusField([]byte(entry.Name()), "")
		if ReadCommandName(process) != s.CommandName {
			continue
		}
		if other := ReadServer(process); other.workingDirectory == s.workingDirectory && other.Start.IsAfter(s.Start) {
			starts = append(starts, other.Start)
		}
	}
	return starts
}

// readLinkID identifies the target of the link name in the /proc directory of thread, without a request to its file
// system. It returns the zero value if that is not visible.
func readLinkID(thread ThreadID, name string) fileID {
	var status unix.Statx_t
	link := fmt.Sprintf("/proc/%d/%s", thread, name)
	if unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status) != nil {
		return fileID{}
	}
	return fileID{unix.Mkdev(status.Dev_major, status.Dev_minor), status.Ino}
}
