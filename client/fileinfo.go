package client

import (
	"io/fs"
	"path"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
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
	// Version is the number of a regular file's saved version, and increases with each save. Together with
	// Inode it identifies the contents. For a File with unsaved changes, it is the version that they modify.
	Version uint64 `json:"version"`
}

type fileInfo struct {
	name       string
	attributes *namespacepb.Attributes
	version    uint64
}

func newFileInfo(filePath string, attributes *namespacepb.Attributes, version uint64) fs.FileInfo {
	return &fileInfo{name: path.Base(filePath), attributes: attributes, version: version}
}

func describeState(filePath string, state metaclient.State) fs.FileInfo {
	return newFileInfo(filePath, state.Attributes, state.GetVersion().GetNumber())
}

func (i *fileInfo) Name() string       { return i.name }
func (i *fileInfo) Size() int64        { return int64(i.attributes.Size) }
func (i *fileInfo) Mode() fs.FileMode  { return treeclient.DecodeMode(i.attributes.Mode) }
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
		Version:        i.version,
	}
}
