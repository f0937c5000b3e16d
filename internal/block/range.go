package block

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
