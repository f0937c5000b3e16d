// Package loglimit bounds the rate at which a process logs, so that a fault which
// fails every request cannot fill a disk or hide other messages.
package loglimit

import (
	"context"
	"log/slog"
	"sync"

	"golang.org/x/time/rate"
)

// A record must fit the limit of its call site and then that of the process. One
// call site therefore cannot exhaust the limit of the others.
const (
	siteRecordsPerSecond    = 1
	siteBurstCount          = 100
	processRecordsPerSecond = 20
	processBurstCount       = 2000
)

type handler struct {
	slog.Handler
	limits *limits
}

// limits is shared by a handler and all that derive from it.
type limits struct {
	mu      sync.Mutex
	process *rate.Limiter
	// sites is keyed by program counter, so the size of the program bounds it.
	sites map[uintptr]*site
}

type site struct {
	limiter         *rate.Limiter
	suppressedCount int
}

// NewHandler returns a handler that passes a limited rate of records to next. After
// it has dropped records, the next one from their call site has a suppressed_count.
func NewHandler(next slog.Handler) slog.Handler {
	process := rate.NewLimiter(processRecordsPerSecond, processBurstCount)
	return handler{next, &limits{process: process, sites: map[uintptr]*site{}}}
}

func (h handler) Handle(ctx context.Context, record slog.Record) error {
	suppressedCount, isAdmitted := h.limits.admitRecord(&record)
	if !isAdmitted {
		return nil
	}
	if suppressedCount > 0 {
		record = record.Clone()
		record.AddAttrs(slog.Int("suppressed_count", suppressedCount))
	}
	return h.Handler.Handle(ctx, record)
}

func (h handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attributes), h.limits}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.limits}
}

func (l *limits) admitRecord(record *slog.Record) (suppressedCount int, isAdmitted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.sites[record.PC]
	if s == nil {
		s = &site{limiter: rate.NewLimiter(siteRecordsPerSecond, siteBurstCount)}
		l.sites[record.PC] = s
	}
	if !s.limiter.AllowN(record.Time, 1) || !l.process.AllowN(record.Time, 1) {
		s.suppressedCount++
		return 0, false
	}
	suppressedCount, s.suppressedCount = s.suppressedCount, 0
	return suppressedCount, true
}
