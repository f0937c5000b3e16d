package raftcluster

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// traceHandler traces log records, and counts them by message.
type traceHandler struct {
	world  *world.World
	prefix string
}

func (h *traceHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h *traceHandler) Handle(_ context.Context, record slog.Record) error {
	var attributes []slog.Attr
	for attribute := range record.Attrs {
		attributes = append(attributes, attribute)
	}
	h.world.Counters[record.Message]++
	h.world.Tracef("%s: %s %v", h.prefix, record.Message, attributes)
	return nil
}

func (h *traceHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return &traceHandler{h.world, fmt.Sprint(h.prefix, " ", attributes)}
}

func (h *traceHandler) WithGroup(string) slog.Handler { return h }
