package fuse

import (
	"slices"
	"strings"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// descent is a thread's latest series of LOOKUPs, each in the directory that the previous one has returned.
// FUSE does not say where a system call ends, so a descent continues only as the inspected paths predict.
type descent struct {
	// end is the directory that the last LOOKUP has returned under endName, or 0.
	end     nodeID
	endName string
	endTime time.Time
	depth   int
	// call and walks are those of the first LOOKUP. They are meaningful only if isInspected is set.
	isInspected bool
	call        systemcall.Call
	walks       []systemcall.Walk
	// caller is nil, or has the groups that an earlier LOOKUP has read. They cannot change during a call.
	caller *namespacepb.Caller
}

// inspectDescent starts a descent with the current call of thread.
func inspectDescent(thread threadID) descent {
	call := systemcall.Wait(int(thread))
	return descent{isInspected: true, call: call, walks: call.ReadWalks()}
}

// isContinuedBy reports whether a request for directory at requestTime belongs to the call of the descent. name is
// that of a LOOKUP, or "".
func (d *descent) isContinuedBy(directory *kernelNode, name string, requestTime time.Time) bool {
	return d.end == directory.id && requestTime.Sub(d.endTime) <= maxLookupAge &&
		d.call.ContinuesWith(d.walks, d.endName, name)
}

// mayLeaveThroughParent reports whether the call may have a ".." component.
func (d *descent) mayLeaveThroughParent() bool {
	return d.call.HasUnknownPaths() ||
		slices.ContainsFunc(d.walks, func(walk systemcall.Walk) bool { return strings.Contains(walk.Path, "..") })
}

// extendTo returns the descent after a LOOKUP that has found directory under name.
func (d descent) extendTo(directory *kernelNode, name string, now time.Time) descent {
	if d.call.MayKeepReference() {
		directory.recordUse(useUntracked)
	}
	d.end, d.endName, d.endTime = directory.id, name, now
	d.depth++
	return d
}

// getCall returns the call of a LOOKUP at a dentry key, which has started or continued the descent.
func (fs *fileSystem) getCall(thread threadID, current descent, at dentryKey) systemcall.Call {
	// A path without links has each component only once, and nothing can end its call between two LOOKUPs.
	if current.isInspected && (current.depth == 0 || len(current.walks) == 1 &&
		at.hasPath(fs.options.Path, current.walks[0].Path)) {
		return current.call
	}
	return systemcall.Wait(int(thread))
}

// takeDescent returns the descent that a request continues, or the zero value. name is that of a LOOKUP, or "".
func (fs *fileSystem) takeDescent(ctx *requestContext, name string) descent {
	tracked := fs.threads.get(ctx.thread)
	last := tracked.descent
	if last.end == 0 {
		return descent{}
	}
	tracked.descent = descent{}
	fs.threads.set(ctx.thread, tracked)
	if !last.isContinuedBy(ctx.node, name, ctx.startTime) {
		return descent{}
	}
	return last
}

// recordDescent notes that the LOOKUP ctx, which continues previous, returns directory under name.
func (fs *fileSystem) recordDescent(ctx *requestContext, directory *kernelNode, name string, previous descent) {
	if !previous.isInspected {
		previous = inspectDescent(ctx.thread)
	}
	tracked := fs.threads.get(ctx.thread)
	tracked.descent = previous.extendTo(directory, name, time.Now())
	fs.threads.set(ctx.thread, tracked)
}
