package coding

import (
	"cmp"
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

const (
	// After each hedgeDelay an assembly takes its next step, if hedgeBudget allows that or maxHedgeDelay has passed.
	hedgeDelay      = 200 * time.Millisecond
	maxHedgeDelay   = 2 * time.Second
	hedgesPerSecond = 20
)

// span is the bytes [start, end) of a slice.
type span struct{ start, end int }

func (s span) getLength() int { return max(s.end-s.start, 0) }

func (s span) covers(other span) bool {
	return other.getLength() == 0 || s.start <= other.start && other.end <= s.end
}

// fetch is one call for a span of a fragment, or with an index of -1 for the list of a node's fragments.
type fetch struct {
	node  *placement.Node
	index int
	span
	withPrefix bool
	// payload, fragmentMask and err are set before the fetch is sent to assembly.results.
	payload      []byte
	fragmentMask uint32
	err          error
	// isDone is set when the assembly has received it, and isLate if the assembly has hedged it.
	isDone, isLate bool
}

// assembly reads one range of a coded block. One goroutine uses it. It fetches more in steps, until the result
// matches the hash: the range itself, then enough of its column to decode it, then the column from all
// owners, from every holder, and at last from all other nodes.
type assembly struct {
	*Coder
	part        block.Range
	isForClient bool
	clusterMap  *placement.Map
	stripe      placement.Stripe
	stride      int
	// column is the span of each slice that decoding needs.
	column span

	// requiredCount is the number of slices whose column is to be fetched.
	requiredCount int
	// isSearching is set once the holders are asked for their fragments, and hasAskedAll once the other nodes are.
	isSearching, hasAskedAll bool
	fetches                  []*fetch
	pendingCount             int
	results                  chan *fetch
	// lastFailure is the last error that was not a definite answer.
	lastFailure error

	decoder
}

// assembleRange returns the verified payload of a get of part in a bufpool buffer.
func (coder *Coder) assembleRange(ctx context.Context, part block.Range, isForClient bool) ([]byte, error) {
	err := cmp.Or(fragment.CheckBlockLength(part.BlockLength),
		block.CheckRange(part.Offset, part.Length, part.BlockLength))
	if err != nil {
		return nil, err
	}
	a := &assembly{
		Coder: coder, part: part, isForClient: isForClient, clusterMap: coder.getMap(),
		stride: fragment.GetStride(part.BlockLength), results: make(chan *fetch),
	}
	a.stripe = a.clusterMap.GetStripe(placement.GetGroup(part.Hash))
	if a.column = a.getDirectSpan(part.Offset / a.stride); a.column.getLength() < part.Length {
		a.column = span{0, a.stride}
	}
	a.output = bufpool.Get(block.PayloadSize(part.BlockLength, part.Length))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err = a.waitForRange(ctx); err != nil {
		bufpool.Put(a.output)
		a.output = nil
	}
	for _, started := range a.fetches {
		if started.isDone {
			bufpool.Put(started.payload)
		} else if err == nil && started.isLate {
			coder.suspects.addSuspect(started.node.ID)
		}
	}
	return a.output, err
}

// getDirectSpan returns the bytes of the data slice with index that are in the range.
func (a *assembly) getDirectSpan(index int) span {
	return span{max(a.part.Offset-index*a.stride, 0), min(a.part.End()-index*a.stride, a.stride)}
}

// getStoredColumn returns the part of the column that the slice with index stores. The rest is zeros.
func (a *assembly) getStoredColumn(index int) span {
	return span{a.column.start, min(a.column.end, fragment.GetSliceLength(a.part.BlockLength, index))}
}

// isAvoided reports whether the assembly does without the owner of the fragment with index.
func (a *assembly) isAvoided(index int) bool {
	owner := a.stripe[index]
	return owner == nil || owner.Down || a.suspects.isSuspect(owner.ID, func() bool {
		return a.tryFetch(owner, &storagepb.GetFragmentRequest{
			Hash: a.part.Hash[:], Index: uint32(index), WithPrefix: true,
		})
	})
}

func (a *assembly) waitForRange(ctx context.Context) error {
	for index := range fragment.DataCount {
		if direct := a.getDirectSpan(index); direct.getLength() == 0 {
			continue
		} else if a.isAvoided(index) {
			a.requiredCount = fragment.DataCount
		} else {
			a.startFetch(ctx, &fetch{node: a.stripe[index], index: index, span: direct, withPrefix: a.fetches == nil})
		}
	}
	startTime, ticker := time.Now(), time.NewTicker(hedgeDelay)
	defer ticker.Stop()
	for {
		if a.fetchColumns(ctx); a.pendingCount == 0 {
			if !a.takeNextStep(ctx) {
				return a.describeFailure()
			}
			continue
		}
		select {
		case finished := <-a.results:
			if a.recordResult(ctx, finished); finished.err == nil && finished.index >= 0 && a.buildOutput() {
				return nil
			}
		case <-ticker.C:
			if !a.isSearching && (time.Since(startTime) >= maxHedgeDelay || a.hedgeBudget.Allow()) {
				a.markLateFetches()
				a.takeNextStep(ctx)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// takeNextStep returns false if there is none.
func (a *assembly) takeNextStep(ctx context.Context) bool {
	switch {
	case a.requiredCount < fragment.Count:
		a.requiredCount = fragment.Count
	case !a.isSearching:
		a.isSearching = true
		for _, holder := range a.clusterMap.GetStripeHolders(placement.GetGroup(a.part.Hash)) {
			a.startFetch(ctx, &fetch{node: holder, index: -1})
		}
	case !a.hasAskedAll:
		a.hasAskedAll = true
		holders := a.clusterMap.GetStripeHolders(placement.GetGroup(a.part.Hash))
		for _, node := range a.clusterMap.ListOtherNodes(holders) {
			a.startFetch(ctx, &fetch{node: node, index: -1})
		}
	default:
		return false
	}
	return true
}

// hasColumnFetch reports whether a fetch of the column with index is running or has succeeded, and whether
// one has failed. It considers only node, unless that is nil.
func (a *assembly) hasColumnFetch(node *placement.Node, index int) (isStarted, hasFailed bool) {
	for _, started := range a.fetches {
		if started.index == index && (node == nil || started.node == node) {
			isFailed := started.isDone && started.err != nil
			isStarted = isStarted || !isFailed && started.covers(a.getStoredColumn(index))
			hasFailed = hasFailed || isFailed
		}
	}
	return isStarted, hasFailed
}

// fetchColumns asks further owners until requiredCount slices are expected.
func (a *assembly) fetchColumns(ctx context.Context) {
	if a.requiredCount == 0 {
		return
	}
	var unstarted []int
	expectedCount := 0
	for index := range a.stripe {
		isStarted, hasFailed := a.hasColumnFetch(nil, index)
		if isStarted || a.getStoredColumn(index).getLength() == 0 {
			expectedCount++
		} else if !hasFailed && !a.isAvoided(index) {
			unstarted = append(unstarted, index)
		}
	}
	for _, index := range unstarted[:min(len(unstarted), max(a.requiredCount-expectedCount, 0))] {
		a.startColumnFetch(ctx, a.stripe[index], index)
	}
}

func (a *assembly) startColumnFetch(ctx context.Context, node *placement.Node, index int) {
	a.startFetch(ctx, &fetch{node: node, index: index, span: a.getStoredColumn(index), withPrefix: !a.hasTree})
}

func (a *assembly) startFetch(ctx context.Context, started *fetch) {
	started.withPrefix = started.withPrefix && a.part.Length < a.part.BlockLength
	a.fetches, a.pendingCount = append(a.fetches, started), a.pendingCount+1
	go func() {
		if started.index < 0 {
			var replicas []*storagepb.Replica
			if replicas, started.err = a.fetchReplicas(ctx, started.node, a.part.Hash[:]); started.err == nil {
				// The column of a corrupt fragment may be intact.
				started.fragmentMask = replicas[0].FragmentMask | replicas[0].CorruptFragmentMask
			}
		} else {
			started.payload, started.err = a.fetchFragment(ctx, started.node, &storagepb.GetFragmentRequest{
				Hash: a.part.Hash[:], Index: uint32(started.index), Offset: uint32(started.start),
				Length: uint32(started.getLength()), WithPrefix: started.withPrefix, IsForClient: a.isForClient,
			})
		}
		select {
		case a.results <- started:
		case <-ctx.Done():
			bufpool.Put(started.payload)
		}
	}()
}

func (a *assembly) recordResult(ctx context.Context, finished *fetch) {
	finished.isDone, a.pendingCount = true, a.pendingCount-1
	if finished.err == nil && finished.index >= 0 {
		finished.err = a.addPayload(finished)
	}
	if finished.err != nil {
		a.requiredCount = max(a.requiredCount, fragment.DataCount)
		if !fserr.Is(finished.err, fserr.NotFound) && !fserr.Is(finished.err, fserr.Corrupt) {
			a.lastFailure = finished.err
		}
	}
	for index := range fragment.Count {
		if finished.fragmentMask&(1<<index) == 0 || a.getStoredColumn(index).getLength() == 0 {
			continue
		}
		if isStarted, _ := a.hasColumnFetch(finished.node, index); !isStarted {
			a.startColumnFetch(ctx, finished.node, index)
		}
	}
}

func (a *assembly) markLateFetches() {
	for _, started := range a.fetches {
		started.isLate = !started.isDone
	}
}

func (a *assembly) describeFailure() error {
	kind := fserr.NotFound
	if a.lastFailure != nil {
		kind = fserr.Unavailable
	} else if a.hasMismatch {
		kind = fserr.Corrupt
	}
	return fserr.New(kind, "block %s: no %d of its fragments are readable and match its hash; last error: %v",
		a.part.Hash, fragment.DataCount, a.lastFailure)
}
