package fuse

import (
	"context"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The kernel marks FUSE inodes S_NOATIME, and sends no request for a cached read, a mapped page or a cached link. So
// an open for reading counts too if such reads can follow, and a symbolic link when the kernel fetches its target.

const (
	// accessRefreshInterval is the period at which open files and cached symbolic links count again.
	accessRefreshInterval = time.Hour
	// mountFlagsLifetime lets the reports to all shards share one reading of the mount table.
	mountFlagsLifetime = time.Second
)

// mountFlagsCache is the latest result of checkAccessTimesEnabled.
type mountFlagsCache struct {
	mu        sync.Mutex
	isEnabled bool
	readTime  time.Time
}

// configureAccessTimes makes reads leave atimes alone while the mount has the flag ro or noatime.
func (fs *fileSystem) configureAccessTimes() {
	cache := &mountFlagsCache{isEnabled: !fs.options.ReadOnly && !fs.options.NoAccessTimes}
	fs.client.AccessTimes.SetEnabledCheck(cache.isEnabled, func() bool { return fs.checkAccessTimesEnabled(cache) })
}

// checkAccessTimesEnabled follows remounts, of which the kernel sends no notice. A request does not name its
// mount, so the reads through all bind mounts count if those through any do. An unmount keeps the last result.
func (fs *fileSystem) checkAccessTimesEnabled(cache *mountFlagsCache) bool {
	cache.mu.Lock()
	defer cache.mu.Unlock()
	device, err := fs.getDevice()
	if err != nil || time.Since(cache.readTime) < mountFlagsLifetime {
		return cache.isEnabled
	}
	cache.readTime = time.Now()
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (isSkipped, isLast bool) {
		return unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) != device, false
	})
	if err == nil && len(mounts) > 0 {
		cache.isEnabled = slices.ContainsFunc(mounts, func(mount *mountinfo.Info) bool {
			flags := strings.Split(mount.Options, ",")
			return slices.Contains(flags, "rw") && !slices.Contains(flags, "noatime")
		})
	}
	return cache.isEnabled
}

// recordRead counts a listing, a READLINK or an open. It leaves a file that is certain to need a READ to that
// request, because programs that preserve an atime call fstat between their open and their first read.
func (fs *fileSystem) recordRead(n *kernelNode, flags int) {
	attributes := n.loadAttributes()
	if n.inode.fileType == syscall.S_IFREG && !n.mayHavePages.Load() {
		isOld := attributes.AtimeNs <= fs.client.Clock.Now()-int64(namespacepb.MaxAccessTimeAge)
		if attributes.Size > 0 || !isOld { // An empty file gets no READ, so its opens count once a day.
			return
		}
	}
	if openfile.AdvancesAccessTime(flags) && fs.client.AccessTimes.RecordRead(attributes) {
		fs.kernel.InodeNotify(uint64(n.id), -1, 0) // An fstat would use the attributes of the preceding LOOKUP.
	}
}

// recordReadRequest counts a READ. The kernel invalidates its cached atime after the reply.
func (fs *fileSystem) recordReadRequest(input *fuse.ReadIn) {
	n := fs.nodes.get(nodeID(input.NodeId))
	n.mayHavePages.Store(true)
	if openfile.AdvancesAccessTime(int(input.Flags)) && !fs.pageLoader.isCaller(&input.InHeader) {
		fs.client.AccessTimes.RecordRead(n.loadAttributes())
	}
}

// fillAccessTime adds this mount's reads to the attributes of a reply.
func (fs *fileSystem) fillAccessTime(attributes *namespacepb.Attributes, out *fuse.Attr) {
	out.SetTimes(new(time.Unix(0, fs.client.AccessTimes.GetAccessTime(attributes))), nil, nil)
}

// runAccessRefresh keeps the atimes of files that stay open or mapped, and of links that stay cached, until ctx ends.
func (fs *fileSystem) runAccessRefresh(ctx context.Context) {
	for ctxtime.Sleep(ctx, accessRefreshInterval) {
		for _, h := range fs.fileHandles.All {
			h.RecordAccess()
		}
		for id, n := range fs.nodes.All {
			if n.inode.fileType == syscall.S_IFLNK {
				fs.kernel.InodeNotify(uint64(id), 0, 0)
			}
		}
	}
}
