package block

import (
	"context"
	"errors"
	"sync/atomic"
)

// ErrHot is the result of a get of part of a block that has too many readers.
// The caller should get the whole block, which other readers can serve.
var ErrHot = errors.New("the block is hot and must be fetched whole")

type withoutRedirectKey struct{}

// WithoutRedirect returns a context for a get that an owner serves even if the block is hot.
func WithoutRedirect(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutRedirectKey{}, true)
}

// AcceptsRedirect reports whether ctx does not derive from WithoutRedirect.
func AcceptsRedirect(ctx context.Context) bool { return ctx.Value(withoutRedirectKey{}) == nil }

type copiedBytesKey struct{}

// WithCopiedBytes returns a context for the stamps of a clone or restore, whose failure loses nothing. They add the
// length of each coded block that needs copies to copiedBytes, and fail if that sum endangers the free space.
func WithCopiedBytes(ctx context.Context, copiedBytes *atomic.Int64) context.Context {
	return context.WithValue(ctx, copiedBytesKey{}, copiedBytes)
}

// GetCopiedBytes returns the argument of WithCopiedBytes, or nil.
func GetCopiedBytes(ctx context.Context) *atomic.Int64 {
	copiedBytes, _ := ctx.Value(copiedBytesKey{}).(*atomic.Int64)
	return copiedBytes
}

// Range is the bytes [Offset, Offset+Length) of a block of BlockLength bytes.
type Range struct {
	Hash        Hash
	BlockLength int
	Offset      int
	Length      int
}

// End returns the offset of the first byte after the range.
func (r Range) End() int { return r.Offset + r.Length }

// Align returns the smallest verifiable range that contains r.
func (r Range) Align() Range {
	r.Offset, r.Length = AlignRange(r.Offset, r.Length, r.BlockLength)
	return r
}

// GetWhole returns the range that is all of r's block.
func (r Range) GetWhole() Range {
	r.Offset, r.Length = 0, r.BlockLength
	return r
}
