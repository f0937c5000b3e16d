package redirect

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A source serves slotsPerSource readers at a time on its own host, and as
	// many on other hosts if the block came to it from another host.
	slotsPerSource = 2
	// A free slot is dropped after slotLifetime, or when maxFreeSlotCount newer
	// ones exist, because its mount may have evicted the block.
	slotLifetime     = 5 * time.Second
	maxFreeSlotCount = 32

	// The owner serves at most this many of a swarm's readers.
	seedsPerSecond = 2
	seedBurst      = 2

	// After hostTimeout without progress on a host, another of its readers fetches
	// the block from outside.
	hostTimeout = 2 * time.Second
)

// swarm is the mounts that have or need one hot block.
type swarm struct {
	lastUseTime time.Time
	seedBudget  *rate.Limiter
	// remote serves the transfers between hosts.
	remote               slotPool
	hosts                map[string]*host
	transferCount        int
	cacheNodeReaderCount int
}

// host is the mounts of one machine. Only its delegate fetches the block over
// the network, and the others wait for a local source.
type host struct {
	local           slotPool
	delegateAddress string
	progressTime    time.Time
	// isDelegateFetching is set until the delegate reports its transfer.
	isDelegateFetching bool
}

func newSwarm() *swarm {
	return &swarm{seedBudget: rate.NewLimiter(seedsPerSecond, seedBurst), hosts: make(map[string]*host)}
}

// getHostName returns address without its port.
func getHostName(address string) string {
	return address[:strings.LastIndexByte(address, ':')+1]
}

// takeSource returns the address of a source, "" for the owner, or the pool in
// which reader must wait.
func (s *swarm) takeSource(readerHost *host, reader Reader, now time.Time) (address string, pool *slotPool) {
	if address = readerHost.local.takeSlot(reader.Address, now); address != "" {
		readerHost.progressTime = now
		return address, nil
	}
	if reader.Address != readerHost.delegateAddress && !reader.HasFailed &&
		now.Sub(readerHost.progressTime) < hostTimeout {
		return "", &readerHost.local
	}
	readerHost.delegateAddress, readerHost.progressTime = reader.Address, now
	readerHost.isDelegateFetching = true
	if address = s.remote.takeSlot(reader.Address, now); address != "" || s.seedBudget.AllowN(now, 1) {
		return address, nil
	}
	return "", &s.remote
}

// recordTransfer frees the slot of the source and adds those of the reader.
func (s *swarm) recordTransfer(readerHost *host, readerAddress, sourceAddress string, now time.Time) {
	s.transferCount++
	readerHost.progressTime = now
	if readerAddress == readerHost.delegateAddress {
		readerHost.isDelegateFetching = false
	}
	isLocal := getHostName(sourceAddress) == getHostName(readerAddress)
	if isLocal {
		readerHost.local.addSlot(sourceAddress, now)
	} else if sourceAddress != "" {
		s.remote.addSlot(sourceAddress, now)
	}
	for range slotsPerSource {
		readerHost.local.addSlot(readerAddress, now)
		if !isLocal {
			s.remote.addSlot(readerAddress, now)
		}
	}
}

// removeSource drops the free slots of the mount at address.
func (s *swarm) removeSource(address string) {
	s.remote.removeSlots(address)
	if sourceHost := s.hosts[getHostName(address)]; sourceHost != nil {
		sourceHost.local.removeSlots(address)
		if !sourceHost.isDelegateFetching {
			sourceHost.progressTime = time.Time{} // No local source may be left to wait for.
		}
	}
}

// slotPool matches free slots with waiting readers. At most one of its lists is
// not empty.
type slotPool struct {
	// freeSlots is oldest first.
	freeSlots []slot
	// Each waiter has capacity 1 and receives at most one address.
	waiters []chan string
}

// slot is the right to one transfer from a source.
type slot struct {
	address  string
	freeTime time.Time
}

// takeSlot returns the address of the newest free slot, or "". It drops those of
// the reader, which evidently no longer has the block.
func (p *slotPool) takeSlot(readerAddress string, now time.Time) string {
	p.freeSlots = slices.DeleteFunc(p.freeSlots, func(free slot) bool {
		return free.address == readerAddress || now.Sub(free.freeTime) >= slotLifetime
	})
	if len(p.freeSlots) == 0 {
		return ""
	}
	newest := p.freeSlots[len(p.freeSlots)-1]
	p.freeSlots = p.freeSlots[:len(p.freeSlots)-1]
	return newest.address
}

func (p *slotPool) removeSlots(address string) {
	p.freeSlots = slices.DeleteFunc(p.freeSlots, func(free slot) bool { return free.address == address })
}

// addSlot gives the slot to a random waiter. In order of arrival, the same few
// mounts would be the first sources of every block of a file.
func (p *slotPool) addSlot(address string, now time.Time) {
	if len(p.waiters) > 0 {
		index := rand.IntN(len(p.waiters))
		p.waiters[index] <- address
		p.waiters = slices.Delete(p.waiters, index, index+1)
		return
	}
	if len(p.freeSlots) == maxFreeSlotCount {
		p.freeSlots = slices.Delete(p.freeSlots, 0, 1)
	}
	p.freeSlots = append(p.freeSlots, slot{address: address, freeTime: now})
}

func (p *slotPool) addWaiter() chan string {
	waiter := make(chan string, 1)
	p.waiters = append(p.waiters, waiter)
	return waiter
}

// removeWaiter returns the address that waiter has received meanwhile, or "".
func (p *slotPool) removeWaiter(waiter chan string) string {
	index := slices.Index(p.waiters, waiter)
	if index < 0 {
		return <-waiter
	}
	p.waiters = slices.Delete(p.waiters, index, index+1)
	return ""
}
