package fairqueue

import (
	"cmp"
	"math/bits"
	"time"
)

const (
	adjustInterval = 5 * time.Millisecond
	// After restartInterval without a call, the size returns to its initial value.
	restartInterval       = time.Second
	maxRoundDuration      = 100 * time.Millisecond
	maxGenerationDuration = 500 * time.Millisecond
	// A client can delay the others of its user once it has heavyClientFactor times MinCost outstanding.
	heavyClientFactor = 4
	// maxClientSampleCount bounds the search for a lighter client, which starts at a random one.
	maxClientSampleCount = 256
	// medianStep is the factor by which a sample moves the estimate of a median.
	medianStep = 1.05
	// stallDuration is the time without any finished call after which a shared window grows.
	stallDuration = 50 * time.Millisecond
)

// controller chooses the size of a Window, so that at most half of its calls are late. Unlike a mean, that ignores
// the few calls that wait for something other than the resource.
type controller struct {
	options *WindowOptions
	size    int64
	// standardLatencies has the median at low load, by class and binary logarithm of the cost.
	standardLatencies [classCount][64]standardLatency
	// sharedTime is when isShared was last set.
	sharedTime time.Time
	isShared   bool
	// minimumTime is zero unless size is MinCost, and then when it became so.
	minimumTime time.Time
	// standardLatency is the highest among the calls of the last round that had any.
	standardLatency time.Duration
	// isStarting is set from a round in which no call has waited until one with late calls.
	isStarting bool
	round
}

type standardLatency struct {
	median   time.Duration
	riseTime time.Time
}

// round has the calls that have started under the present size.
type round struct {
	startTime time.Time
	// A prompt call has had almost no delay, and a very late one over twice the allowed latency.
	finishedCount, promptCount, lateCount, veryLateCount int
	// earlierCount is the number of calls of earlier rounds that have finished.
	earlierCount           int
	nextStandardLatency    time.Duration
	finishedCost, peakCost int64
	wasFull                bool
}

func newController(options *WindowOptions) controller {
	return controller{options: options, size: 2 * options.MinCost, isStarting: true}
}

func (c *controller) recordLatency(ticket *Ticket, latency time.Duration) {
	estimate := &c.standardLatencies[ticket.class][bits.Len64(uint64(ticket.cost))]
	standard := &estimate.median
	switch {
	case !ticket.isUnloaded:
	case *standard == 0:
		*standard = latency
	case latency <= *standard:
		*standard = time.Duration(float64(*standard) / medianStep)
	case ticket.startTime.Sub(c.sharedTime) > restartInterval ||
		ticket.startTime.Sub(estimate.riseTime).Abs() >= c.options.RiseInterval:
		*standard, estimate.riseTime = time.Duration(float64(*standard+1)*medianStep), ticket.startTime
	}
	if ticket.startTime.Before(c.startTime) {
		c.earlierCount++
		return
	}
	c.finishedCount, c.finishedCost = c.finishedCount+1, c.finishedCost+ticket.cost
	// Without a standard the window shrinks until it has one, for which slow calls must count until they end.
	c.nextStandardLatency = max(c.nextStandardLatency, cmp.Or(*standard, latency/4))
	allowed := c.getAllowedLatency(*standard)
	if latency <= *standard+(allowed-*standard)/4 {
		c.promptCount++
	} else if latency > allowed {
		if c.lateCount++; latency > 2*allowed {
			c.veryLateCount++
		}
	}
}

func (c *controller) getAllowedLatency(standard time.Duration) time.Duration {
	if c.isShared {
		return 2*standard + c.options.SharedDelay
	}
	return 2*standard + c.options.LoneDelay
}

func (c *controller) getGenerationDuration() time.Duration {
	duration := max(4*c.getAllowedLatency(c.standardLatency), 2*adjustInterval)
	if c.isShared {
		return min(duration, c.options.MaxSharedGeneration)
	}
	return min(duration, maxGenerationDuration)
}

// hasDrainedAtMinimum reports whether the backlog from a larger size has probably drained.
func (c *controller) hasDrainedAtMinimum(now time.Time) bool {
	return !c.minimumTime.IsZero() && now.Sub(c.minimumTime) >= c.getGenerationDuration()
}

// adjustSize runs once per adjustInterval, or after a longer interval without calls.
func (c *controller) adjustSize(root *node, now time.Time, interval time.Duration) {
	if c.isShared = root.outstandingCost > c.options.MinCost && c.canDelayOtherFlow(root); c.isShared {
		c.sharedTime = now
	}
	isFull, age := c.wasFull || len(root.backlog) > 0, now.Sub(c.startTime)
	hasMajority := func(count int) bool { return 2*count > c.finishedCount }
	switch {
	case interval >= restartInterval && root.outstandingCost == 0:
		c.size, c.isStarting = 2*c.options.MinCost, true
	case isFull && c.isStarting && !c.isShared && !hasMajority(c.lateCount):
		c.size *= 2
	case age < min(c.getAllowedLatency(c.standardLatency), maxRoundDuration),
		c.finishedCount == 0 && age < c.getGenerationDuration():
		return // The effect of the last change is not known yet.
	case hasMajority(c.veryLateCount):
		c.size, c.isStarting = c.size/2, false
	case hasMajority(c.lateCount):
		c.size, c.isStarting = c.size-c.size/8, false
	case isFull && c.finishedCount == 0 && age < max(stallDuration, c.getGenerationDuration()),
		isFull && c.finishedCount > 0 && c.finishedCost < c.size && age < c.getGenerationDuration():
		return // An earlier backlog is draining, or only the fastest calls have finished.
	case isFull && c.finishedCount == 0 && c.earlierCount > 0:
	case isFull && (hasMajority(c.promptCount) || c.finishedCount == 0):
		c.size += c.size / 2
	case isFull:
		c.size += max(c.size/16, 1)
	default:
		if c.isStarting = true; c.size > 2*max(c.peakCost, c.options.MinCost) {
			c.size -= c.size / 4 // Otherwise the next burst would start as a backlog in the resource.
		}
	}
	if c.size = min(max(c.size, c.options.MinCost), c.options.MaxCost); c.size > c.options.MinCost {
		c.minimumTime = time.Time{}
	} else if c.minimumTime.IsZero() {
		c.minimumTime = now
	}
	if c.finishedCount > 0 {
		c.standardLatency = c.nextStandardLatency
	}
	c.round = round{startTime: now}
}

// canDelayOtherFlow reports whether a second user has called recently, or a client with far fewer calls than a heavy
// one of the same user. A short queue lowers the throughput, so neither background work nor similar clients count.
func (c *controller) canDelayOtherFlow(root *node) bool {
	var only *node
	for key, user := range root.children {
		if key == (nodeKey{}) && user.outstandingCost <= c.options.MinCost {
			continue
		}
		if only != nil {
			return true
		}
		only = user
	}
	if only == nil || only.heaviestChild == nil ||
		only.heaviestChild.outstandingCost < heavyClientFactor*c.options.MinCost {
		return false
	}
	sampleCount := 0
	for _, client := range only.children {
		if client.outstandingCost < only.heaviestChild.outstandingCost/4 {
			return true
		}
		if sampleCount++; sampleCount == maxClientSampleCount {
			break
		}
	}
	return false
}
