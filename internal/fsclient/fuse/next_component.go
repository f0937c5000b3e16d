package fuse

import (
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
)

// The kernel holds a directory's lock while it looks up a name that it does not remember, and a rename
// waits for that lock while it holds the mount's rename lock. So the LOOKUP of a directory that the mount
// is changing reads the next component of the caller's path, and the thread's next LOOKUP uses the result.
//
// That needs no lease, because the read is within the same system call. A later call with the same
// path would look up the directory again, and every LOOKUP discards the thread's earlier result.

// earlyRead is the result of reading a name before its LOOKUP.
type earlyRead struct {
	nameRead
	err  error
	at   dentryKey
	call systemcall.Call
	// prefix is the part of path that ends at the dentry key.
	path, prefix string
}

// prepareNextLookups runs after the LOOKUP of directory, and makes the reads that the caller's next LOOKUPs
// need.
func (fs *fileSystem) prepareNextLookups(ctx *requestContext, header *fuse.InHeader, directory *kernelNode) {
	if !directory.inode.lastRename.isRecent(ctx.startTime) {
		return
	}
	call, caller := systemcall.Read(int(ctx.thread)), fs.getSearcher(header, directory)
	fs.prefetchRenamedNames(ctx, caller, directory, call)
	// A new file may need no read at all.
	flags, _ := call.GetOpenFlags()
	if expectsNewFile(flags, false) && directory.inode.lastCreate.isRecent(ctx.startTime) {
		return
	}
	path := call.ReadSinglePath()
	prefix, name := findNextComponent(path, directory.dentryKey.Load().name)
	at := dentryKey{directory, name}
	if name == "" || !fs.walksThroughParent(ctx.thread, call, prefix, at) {
		return
	}
	early := &earlyRead{at: at, call: call, path: path, prefix: prefix}
	early.nameRead, early.err = fs.readName(ctx, caller, early.at)
	tracked := fs.threads.get(ctx.thread)
	tracked.earlyRead = early
	fs.threads.set(ctx.thread, tracked)
}

var _ metaclient.PathContext = (*requestContext)(nil)

// PredictNextName implements metaclient.PathContext.
func (r *requestContext) PredictNextName(directoryName string) string {
	_, name := findNextComponent(systemcall.Read(int(r.thread)).ReadSinglePath(), directoryName)
	return name
}

// findNextComponent returns the name that follows the only occurrence of directoryName in path, or "",
// and the prefix of path that ends with that name.
func findNextComponent(path, directoryName string) (prefix, name string) {
	names := strings.Split(path, "/")
	index := slices.Index(names, directoryName)
	rest := names[index+1:]
	if index < 0 || len(rest) == 0 || slices.Contains(rest, directoryName) || rest[0] == "." || rest[0] == ".." {
		return "", ""
	}
	return strings.Join(names[:index+2], "/"), rest[0]
}

// answersLookup reports whether the read was made for the LOOKUP of a dentry key by thread.
func (e *earlyRead) answersLookup(thread threadID, at dentryKey) bool {
	if e.at != at || time.Since(e.startTime) >= maxReuseAge {
		return false
	}
	call := systemcall.Wait(int(thread))
	return call == e.call && call.ReadSinglePath() == e.path
}
