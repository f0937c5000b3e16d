package client

import (
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Attributes is what the Sys method of this package's fs.FileInfo values returns.
type Attributes struct {
	// Inode equals st_ino in a mount. Only the restore of a backup reuses one.
	Inode     uint64 `json:"inode"`
	UID       uint32 `json:"uid"`
	GID       uint32 `json:"gid"`
	LinkCount uint32 `json:"link_count"`
	// AllocatedBytes is the size without holes.
	AllocatedBytes int64     `json:"allocated_bytes"`
	AccessTime     time.Time `json:"access_time"`
	ChangeTime     time.Time `json:"change_time"`
}

type fileInfo struct {
	name       string
	attributes *namespacepb.Attributes
}

func newFileInfo(filePath string, attributes *namespacepb.Attributes) fs.FileInfo {
	return &fileInfo{name: path.Base(filePath), attributes: attributes}
}

func (i *fileInfo) Name() string       { return i.name }
func (i *fileInfo) Size() int64        { return int64(i.attributes.Size) }
func (i *fileInfo) Mode() fs.FileMode  { return decodeMode(i.attributes.Mode) }
func (i *fileInfo) ModTime() time.Time { return time.Unix(0, i.attributes.MtimeNs) }
func (i *fileInfo) IsDir() bool        { return i.attributes.IsDirectory() }

func (i *fileInfo) Sys() any {
	return &Attributes{
		Inode:          i.attributes.Inode,
		UID:            i.attributes.Uid,
		GID:            i.attributes.Gid,
		LinkCount:      i.attributes.GetReportedLinkCount(),
		AllocatedBytes: int64(i.attributes.AllocatedBytes),
		AccessTime:     time.Unix(0, i.attributes.AtimeNs),
		ChangeTime:     time.Unix(0, i.attributes.CtimeNs),
	}
}

var fileTypes = map[uint32]fs.FileMode{
	syscall.S_IFDIR:  fs.ModeDir,
	syscall.S_IFLNK:  fs.ModeSymlink,
	syscall.S_IFIFO:  fs.ModeNamedPipe,
	syscall.S_IFSOCK: fs.ModeSocket,
	syscall.S_IFBLK:  fs.ModeDevice,
	syscall.S_IFCHR:  fs.ModeDevice | fs.ModeCharDevice,
}

var specialBits = [...]struct {
	posixBit uint32
	modeBit  fs.FileMode
}{{syscall.S_ISUID, fs.ModeSetuid}, {syscall.S_ISGID, fs.ModeSetgid}, {syscall.S_ISVTX, fs.ModeSticky}}

func decodeMode(posixMode uint32) fs.FileMode {
	mode := fs.FileMode(posixMode).Perm() | fileTypes[posixMode&syscall.S_IFMT]
	for _, bits := range specialBits {
		if posixMode&bits.posixBit != 0 {
			mode |= bits.modeBit
		}
	}
	return mode
}

func encodePermissions(mode fs.FileMode) uint32 {
	posixMode := uint32(mode.Perm())
	for _, bits := range specialBits {
		if mode&bits.modeBit != 0 {
			posixMode |= bits.posixBit
		}
	}
	return posixMode
}
