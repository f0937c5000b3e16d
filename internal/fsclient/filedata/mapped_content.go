package filedata

// MarkMapped makes each later change of the base keep the bytes from before it, for TakeReplacedContent.
func (w *Writer) MarkMapped() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.isMapped = true
}

// keepReplacedContentLocked runs before the writer moves to a version with the bytes of other writers.
func (w *Writer) keepReplacedContentLocked() {
	if w.isMapped && w.replacedContent == nil {
		w.sealAllBuffersLocked()
		w.replacedContent = &view{mu: &w.mu, content: w.content.clone(), readerCount: 1}
	}
}

// TakeReplacedContent returns a reader of the bytes from before the last change of the base, or nil. After
// MarkMapped it must follow each such change.
func (w *Writer) TakeReplacedContent() *Reader {
	w.mu.Lock()
	defer w.mu.Unlock()
	replaced := w.replacedContent
	if w.replacedContent = nil; replaced == nil {
		return nil
	}
	return &Reader{store: w.store, readAhead: &w.readAhead, view: replaced}
}

// Duplicate returns another reader of the same bytes, or nil if r is nil. r must not be closed.
func (r *Reader) Duplicate() *Reader {
	if r == nil {
		return nil
	}
	r.view.mu.Lock()
	defer r.view.mu.Unlock()
	r.view.readerCount++
	return &Reader{store: r.store, readAhead: r.readAhead, view: r.view}
}

// DropWritesOutside forgets the unsaved data outside of changed, which must equal the bytes beneath it.
func (w *Writer) DropWritesOutside(changed RangeSet) {
	w.operationMu.Lock()
	defer w.operationMu.Unlock()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, next := range w.content.overlay.listExtents(0, w.content.size) {
		if next.source == nil {
			continue
		}
		for _, unchanged := range changed.ListGaps(next.offset, next.end()) {
			w.content.overlay.removeRange(unchanged.Start, unchanged.End)
		}
	}
}
