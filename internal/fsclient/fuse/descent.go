package fuse

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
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
}

// inspectDescent starts a descent with the current call of thread.
func inspectDescent(thread threadID) descent {
	call := systemcall.Wait(int(thread))
	return descent{isInspected: true, call: call, walks: call.ReadWalks()}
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
	if last.end != ctx.node.id || ctx.startTime.Sub(last.endTime) > maxLookupAge ||
		!last.call.ContinuesWith(last.walks, last.endName, name) {
		return descent{}
	}
	return last
}

// recordDescent notes that the LOOKUP ctx, which continues previous, returns directory under name.
func (fs *fileSystem) recordDescent(ctx *requestContext, directory *kernelNode, name string, previous descent) {
	if !previous.isInspected {
		previous = inspectDescent(ctx.thread)
	}
	if previous.call.MayKeepReference() {
		directory.recordMountTarget()
	}
	previous.end, previous.endName, previous.endTime = directory.id, name, time.Now()
	previous.depth++
	tracked := fs.threads.get(ctx.thread)
	tracked.descent = previous
	fs.threads.set(ctx.thread, tracked)
}
