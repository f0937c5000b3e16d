package blockcache

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

// stallingSource has only the block with the zero hash. The gets of all others stall.
type stallingSource struct{ stalls chan struct{} }

func (s stallingSource) Get(ctx context.Context, part block.Range) ([]byte, error) {
	if part.Hash == (block.Hash{}) {
		return bufpool.Get(part.Length), nil
	}
	block.ReportStall(ctx)
	s.stalls <- struct{}{}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestStalledFetchesDelayNoOthers(t *testing.T) {
	source := stallingSource{make(chan struct{})}
	cache := New(source, Options{})
	defer cache.Close()
	part := block.Range{BlockLength: block.MaxSize, Length: block.MaxSize}
	for index := range 2 * maxFetchingBytes / block.MaxSize {
		unavailable := part
		unavailable.Hash[0] = byte(index + 1)
		require.True(t, cache.Prefetch(new(Stream), unavailable))
		<-source.stalls
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, cache.Read(ctx, Request{Range: part, Destination: make([]byte, part.Length)}))
}
