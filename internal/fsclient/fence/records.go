package fence

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The holders of a mount's locks outlive its process, and their paths then lead into its successor. So each holder
// has an empty file whose name is its record. Such a file is atomic, and needs no free space.

// holderRecordDirectory is writable by every user and in containers, and a reboot empties it.
const holderRecordDirectory = "/dev/shm"

// holderRecord says that a process holds a lock, or a writable handle, through a mount.
type holderRecord struct {
	// mountStart identifies the mount's process, and device is the st_dev of its files.
	mountStart procfs.Instant
	device     uint64
	inode      ids.Inode
	// The shard stores the lock under owner and session.
	owner   Owner
	session ids.SessionID
	process procfs.Ancestor
	// flags are those of the open. A record of release 0.5.0 has procfs.AnyFlags.
	flags int
}

const holderRecordFormat = "%d.%d.%d.%d.%d.%d.%d.%d.%d.%d.%d."

// getHolderRecordPrefix returns the start of the path of each record of the mounts at mountPath.
func getHolderRecordPrefix(mountPath string) string {
	namespace, _ := os.Readlink("/proc/self/ns/pid") // Without /proc, no holder is visible.
	// With another offset, a mount would take the process of a record for an exited one, and remove the record.
	digest := sha256.Sum256([]byte(namespace + procfs.ReadBootTimeOffset() + mountPath))
	return fmt.Sprintf("%s/vulcan-lock.%x.", holderRecordDirectory, digest[:8])
}

// createFile stores r, and returns its path.
func (r holderRecord) createFile(prefix string) (string, error) {
	path := prefix + fmt.Sprintf(holderRecordFormat+"%x_%d", r.mountStart.LastID, r.mountStart.Tick, r.device, r.inode,
		r.owner.Class, r.owner.ID, r.session, r.process.Process, r.process.Start.Tick, r.process.ProcessGroup,
		r.process.CgroupsHash, rand.Uint64(), r.flags)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	if err := syscall.Mknod(path, syscall.S_IFREG|0o600, 0); err != nil {
		return "", &os.PathError{Op: "create", Path: path, Err: err}
	}
	return path, nil
}

// readHolderRecords returns the records that this user has stored under prefix, by path.
func readHolderRecords(prefix string) map[string]holderRecord {
	paths, _ := filepath.Glob(prefix + "*") // It fails only for an invalid pattern.
	records := make(map[string]holderRecord)
	for _, path := range paths {
		r := holderRecord{flags: procfs.AnyFlags}
		if _, flags, hasFlags := strings.Cut(path, "_"); hasFlags {
			r.flags, _ = strconv.Atoi(flags)
		}
		_, err := fmt.Sscanf(strings.TrimPrefix(path, prefix), holderRecordFormat, &r.mountStart.LastID,
			&r.mountStart.Tick, &r.device, &r.inode, &r.owner.Class, &r.owner.ID, &r.session, &r.process.Process,
			&r.process.Start.Tick, &r.process.ProcessGroup, &r.process.CgroupsHash)
		r.process.Start.LastID = r.process.Process
		if err == nil && isOwnFile(path) {
			records[path] = r
		}
	}
	return records
}

func isOwnFile(path string) bool {
	var status syscall.Stat_t
	return syscall.Lstat(path, &status) == nil && int(status.Uid) == os.Geteuid()
}
