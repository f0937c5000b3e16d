package preconnect

import (
	"math/rand/v2"
	"net"
	"time"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// maxHostPause lets each round count as a use of the host's connections long before the pool would close them.
const maxHostPause = time.Minute

// dialSchedule divides a mount's time equally among the hosts of the storage nodes. With one pause for all of them,
// the mounts would gather at the slowest host and leave the others idle (journal/rpc.md).
type dialSchedule struct {
	hostByName map[string]*host
	// pendingHosts has those with addresses, in random order.
	pendingHosts []*host
}

type host struct {
	// addresses are those that remain in this round.
	addresses  []string
	resumeTime time.Time
}

// beginRound replaces the remaining addresses with those of nodes. The pauses continue.
func (s *dialSchedule) beginRound(nodes []*placement.Node) {
	previous := s.hostByName
	s.hostByName, s.pendingHosts = make(map[string]*host), nil
	for _, index := range rand.Perm(len(nodes)) {
		if nodes[index].Down {
			continue
		}
		name, _, _ := net.SplitHostPort(nodes[index].Address) // The dial reports an invalid address.
		if s.hostByName[name] == nil {
			added := new(host)
			if known := previous[name]; known != nil {
				added.resumeTime = known.resumeTime
			}
			s.hostByName[name], s.pendingHosts = added, append(s.pendingHosts, added)
		}
		s.hostByName[name].addresses = append(s.hostByName[name].addresses, nodes[index].Address)
	}
}

// findNextHost returns a host with an address that is not paused, or else the one whose pause ends first, or nil.
func (s *dialSchedule) findNextHost() (next *host) {
	for len(s.pendingHosts) > 0 && len(s.pendingHosts[0].addresses) == 0 {
		s.pendingHosts = s.pendingHosts[1:]
	}
	now := time.Now()
	for _, h := range s.pendingHosts {
		if len(h.addresses) > 0 && (next == nil || h.resumeTime.Before(next.resumeTime)) {
			if next = h; !h.resumeTime.After(now) {
				break
			}
		}
	}
	return next
}

// pauseHost takes the pause that a cluster with one host would need.
func (s *dialSchedule) pauseHost(h *host, pause time.Duration) {
	h.resumeTime = time.Now().Add(min(pause*time.Duration(len(s.hostByName)), maxHostPause))
}

func (h *host) takeAddress() (address string) {
	address, h.addresses = h.addresses[0], h.addresses[1:]
	return address
}
