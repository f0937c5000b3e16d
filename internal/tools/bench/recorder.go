package bench

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxErrorCount bounds the error messages in a report. The counts include all failures.
const maxErrorCount = 20

// series accumulates the latencies and bytes of one kind of operation. It is safe for
// concurrent use.
type series struct {
	mutex     sync.Mutex // guards all fields
	histogram *hdrhistogram.Histogram
	byteCount int64
}

// newHistogram returns a histogram of microseconds with a relative error below 1%.
func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, time.Hour.Microseconds(), 2)
}

func (s *series) record(latency time.Duration, byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.histogram.RecordValue(min(latency, time.Hour).Microseconds()) // in range, so it cannot fail
	s.byteCount += byteCount
}

func (s *series) export(name string, elapsed time.Duration) (seriesData, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	encoded, err := s.histogram.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	return seriesData{Name: name, Histogram: encoded, ByteCount: s.byteCount, Elapsed: elapsed}, err
}

// phase is a timed part of a workload. Only successful operations count.
type phase struct {
	series
	name    string
	elapsed time.Duration
}

// timeOperation runs operation and records it, unless p is nil.
func (p *phase) timeOperation(byteCount int64, operation func() error) error {
	start := time.Now()
	err := operation()
	if err == nil && p != nil {
		p.record(time.Since(start), byteCount)
	}
	return err
}

// recorder collects one worker's measurements.
type recorder struct {
	isTiming atomic.Bool // system calls are recorded only during timed phases
	calls    sync.Map    // name of a system call -> *series
	phases   []*phase    // changed only between phases

	longestLatency atomic.Int64 // nanoseconds of mu.outcome.LongestCall, written under mu
	mu             struct {
		sync.Mutex
		outcome Outcome
	}
}

func (r *recorder) addPhase(name string) *phase {
	p := &phase{name: name, series: series{histogram: newHistogram()}}
	r.phases = append(r.phases, p)
	return p
}

func (r *recorder) recordCall(name, path string, start time.Time) {
	if !r.isTiming.Load() {
		return
	}
	latency := time.Since(start)
	calls, found := r.calls.Load(name)
	if !found {
		calls, _ = r.calls.LoadOrStore(name, &series{histogram: newHistogram()})
	}
	calls.(*series).record(latency, 0)

	if int64(latency) > r.longestLatency.Load() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.longestLatency.Store(max(r.longestLatency.Load(), int64(latency)))
		r.mu.outcome.add(Outcome{LongestCall: Call{
			Name: name, Path: path, Start: start.UTC(), Milliseconds: latency.Seconds() * 1000,
		}})
	}
}

// isWrongAnswer is also true for a name that is missing or present against expectation.
func isWrongAnswer(err error) bool {
	return errors.Is(err, errWrongAnswer) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist)
}

// recordFailure counts a failed job if err is not nil.
func (r *recorder) recordFailure(err error) {
	if err == nil {
		return
	}
	failure := Outcome{FailedJobs: 1, Errors: []string{err.Error()}}
	if isWrongAnswer(err) {
		failure.WrongAnswers = 1
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mu.outcome.add(failure)
}

// measurements is what a worker sends to worker 0.
type measurements struct {
	Phases, Calls []seriesData
	Outcome       Outcome
}

type seriesData struct {
	Name      string
	Histogram []byte
	ByteCount int64
	Elapsed   time.Duration
}

func (r *recorder) export() (measurements, error) {
	r.mu.Lock()
	result := measurements{Outcome: r.mu.outcome}
	r.mu.Unlock()
	for _, p := range r.phases {
		data, err := p.export(p.name, p.elapsed)
		if err != nil {
			return result, err
		}
		result.Phases = append(result.Phases, data)
	}
	for name, calls := range r.calls.Range {
		data, err := calls.(*series).export(name.(string), 0)
		if err != nil {
			return result, err
		}
		result.Calls = append(result.Calls, data)
	}
	return result, nil
}
