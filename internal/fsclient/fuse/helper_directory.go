package fuse

import (
	"context"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/singleflight"
)

// The kernel locks a directory to look up a name that it does not remember. The holder of the root's lock can be a
// LINK that waits for a child of package cachehelper. So the aliases for those children are in a hidden directory,
// whose lock no program takes. The walk to that directory needs no lock while the kernel remembers its dentry.

// linkHelperTimeout bounds the waits of a link's LOOKUP for a child, which may need a lock that the LOOKUP holds.
const linkHelperTimeout = 5 * time.Second

var helperDirectoryName = aliasPrefix + "helpers"

// getHelperAlias returns the name of a node in that directory. For any other caller, findAliasedNode cannot parse it.
func getHelperAlias(id nodeID) string {
	return aliasPrefix + "helper-" + strconv.FormatUint(uint64(id), 10)
}

// helperDirectory is the state of that directory.
type helperDirectory struct {
	// node is a second node of the root, which the mount never forgets.
	node *kernelNode
	// lastRefresh is the end of the last run in refreshes.
	lastRefresh eventTime
	refreshes   singleflight.Group
}

// refreshHelperDirectory makes the kernel remember the directory. It runs before a link takes its locks.
func (fs *fileSystem) refreshHelperDirectory(ctx context.Context) {
	directory := &fs.helperDirectory
	if directory.lastRefresh.isRecent(time.Now()) {
		return
	}
	finished := directory.refreshes.DoChan("", func() (any, error) {
		err := lookUpInChildProcess(filepath.Join(fs.getRootPath(), helperDirectoryName))
		directory.lastRefresh.Store(new(time.Now()))
		return nil, err
	})
	select {
	case <-finished: // After a failure, the next child looks the directory up.
	case <-time.After(linkHelperTimeout):
	case <-ctx.Done():
	}
}
