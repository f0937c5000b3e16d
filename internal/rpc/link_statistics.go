package rpc

import (
	"time"

	"golang.org/x/sys/unix"
)

// LinkStatistics are the kernel's measurements of TCP connections. Unlike the latency
// of a call, they do not depend on the load of either process.
type LinkStatistics struct {
	SentSegmentCount int64
	// LostSegmentCount is the retransmissions less those that the receiver has reported
	// as duplicates. It is negative if such a report follows in a later interval.
	LostSegmentCount int64
	// MinRoundTrip is 0 without a connection.
	MinRoundTrip time.Duration
}

// segmentCounters are the cumulative counters of one connection, which wrap around.
type segmentCounters struct{ sent, lost uint32 }

// TakeLinkStatistics sums the open direct connections to address, since the previous call for it.
func (p *Pool) TakeLinkStatistics(address string) (sum LinkStatistics) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, lane := range []lane{laneSmall, laneBulk, laneOneWay} {
		for _, c := range p.mu.connections[route{address: address, lane: lane}] {
			sum.addConnection(c.readTCPInfo(), &c.takenCounters)
		}
	}
	if path := p.getReturnPath(address); path != nil {
		sum.addConnection(path.readTCPInfo(), &path.takenCounters)
	}
	return sum
}

// addConnection adds the segments since taken, and advances that. info is nil for a closed connection.
func (sum *LinkStatistics) addConnection(info *unix.TCPInfo, taken *segmentCounters) {
	if info == nil {
		return
	}
	current := segmentCounters{sent: info.Data_segs_out, lost: info.Total_retrans - info.Dsack_dups}
	sum.SentSegmentCount += int64(current.sent - taken.sent)
	sum.LostSegmentCount += int64(int32(current.lost - taken.lost))
	*taken = current
	roundTrip := time.Duration(info.Min_rtt) * time.Microsecond
	if sum.MinRoundTrip == 0 || roundTrip < sum.MinRoundTrip {
		sum.MinRoundTrip = roundTrip
	}
}

// readTCPInfo returns nil unless the connection is open.
func (c *clientConnection) readTCPInfo() *unix.TCPInfo {
	if !c.isEstablished() {
		return nil
	}
	return c.connection.readTCPInfo()
}

func (c *connection) readTCPInfo() (info *unix.TCPInfo) {
	var optionErr error
	err := c.socket.raw.Control(func(descriptor uintptr) {
		info, optionErr = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	})
	if err != nil || optionErr != nil {
		return nil
	}
	return info
}
