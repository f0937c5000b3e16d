package world

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// Network delays and reorders messages. On request it also loses, duplicates
// and blocks them.
type Network struct {
	// FaultProbability applies separately to the loss, the duplication and a
	// long delay of each message.
	FaultProbability float64
	// QueueingDelay is added to each message between two machines.
	QueueingDelay time.Duration

	world *World
	// blockCounts has, by source and destination, the partitions in force.
	blockCounts map[[2]string]int
}

// Block loses the messages from one machine to another until unblock is called.
func (n *Network) Block(source, destination string) (unblock func()) {
	if n.blockCounts == nil {
		n.blockCounts = map[[2]string]int{}
	}
	link := [2]string{source, destination}
	n.blockCounts[link]++
	return func() { n.blockCounts[link]-- }
}

// Send calls deliver zero or more times, later.
func (n *Network) Send(source, destination string, deliver func()) {
	w := n.world
	if source == destination {
		w.After(w.DrawDuration(0, 100*time.Microsecond), deliver)
		return
	}
	if n.blockCounts[[2]string{source, destination}] > 0 || w.DrawChance(n.FaultProbability) {
		return
	}
	w.After(n.drawDelay(), deliver)
	if w.DrawChance(n.FaultProbability) {
		w.After(n.drawDelay(), deliver)
	}
}

func (n *Network) drawDelay() time.Duration {
	if n.world.DrawChance(n.FaultProbability) {
		return n.world.DrawDuration(0, 3*time.Second)
	}
	return n.QueueingDelay + n.world.DrawDuration(100*time.Microsecond, 2*time.Millisecond)
}

// Server is the destination of calls.
type Server interface {
	GetMachine() string
	// GetProcess returns nil while the server is down.
	GetProcess() *Process
}

// Call runs handler as a task of server, once per copy of the request that
// arrives, and returns the first response. It fails with fserr.Unavailable if
// there is none within timeout.
func Call[T any](w *World, server Server, timeout time.Duration, handler func() (T, error)) (T, error) {
	type response struct {
		value T
		err   error
	}
	caller, callee := w.GetCurrentProcess().Machine, server.GetMachine()
	result := Await(w, func(complete func(response)) {
		w.After(timeout, func() { complete(response{err: errNoResponse}) })
		w.Network.Send(caller, callee, func() {
			process := server.GetProcess()
			if process == nil {
				w.Network.Send(callee, caller, func() { complete(response{err: errNoResponse}) })
				return
			}
			process.Go(func() {
				value, err := handler()
				w.Network.Send(callee, caller, func() { complete(response{value, err}) })
			})
		})
	})
	return result.value, result.err
}

var errNoResponse = fserr.New(fserr.Unavailable, "the server did not respond")
