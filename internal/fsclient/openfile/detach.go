package openfile

import "context"

// runDetached runs work to its end, but in a mount returns as soon as ctx ends, which
// means that the caller was killed. Its save must go on: the bytes were accepted, may
// be those of other processes, and must be saved before the caller's locks end.
func (t *Table) runDetached(ctx context.Context, work func(context.Context) error) error {
	if t.cache == nil || ctx.Done() == nil {
		return work(ctx)
	}
	result := make(chan error, 1)
	go func() { result <- work(context.WithoutCancel(ctx)) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
