package openfile

import (
	"context"
	"errors"
	"syscall"
)

// retryIfReclaimed calls use, which opens the version of File.newest. Nothing protects that version, so after
// ESTALE it reads the current state and calls use again, which must then decide anew.
func (f *File) retryIfReclaimed(ctx context.Context, use func() error) error {
	for {
		usedID := evaluate(f, f.getNewestIDLocked)
		err := use()
		if !errors.Is(err, syscall.ESTALE) {
			return err
		}
		if err := f.Refresh(ctx); err != nil {
			return err
		}
		if evaluate(f, f.getNewestIDLocked) == usedID {
			return err
		}
	}
}

// retryDuringOutage repeats step, an idempotent part of a read, write or save, until the cluster is available or
// ctx ends. The caller holds no mutex other than an ioMutex.
func (f *File) retryDuringOutage(ctx context.Context, step func() error) error {
	return f.table.client.Files.RetryDuringOutage(ctx, step)
}

// retryOnNewest is retryIfReclaimed within retryDuringOutage.
func (f *File) retryOnNewest(ctx context.Context, use func() error) error {
	return f.retryDuringOutage(ctx, func() error { return f.retryIfReclaimed(ctx, use) })
}
