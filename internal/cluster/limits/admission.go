package limits

import (
	"context"
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// maxAdmittedCalls covers the lookups and the mutation of a rename.
const maxAdmittedCalls = 8

// Admission lets up to maxAdmittedCalls calls start without a wait. The first is paid for, and the others become debt.
// It is for a caller that is about to take a lock which other users need.
type Admission struct{ callCount atomic.Int64 }

// AdmissionKey is the context key of an *Admission, which may be nil.
type AdmissionKey struct{}

// IsUnused reports whether a is not nil, and no call has used it.
func (a *Admission) IsUnused() bool { return a != nil && a.callCount.Load() == 0 }

// WaitForAdmission charges one call in advance, and waits until the caps allow it. It fails only if ctx ends first.
func (t *Throttle) WaitForAdmission(ctx context.Context) (*Admission, error) {
	if err := t.waitForCaps(ctx, t.options.GetLimits(), resourceCalls, 1); err != nil {
		return nil, err
	}
	return new(Admission), nil
}

// useAdmission reports whether the admission of ctx covers another call, and then charges that call.
func (t *Throttle) useAdmission(ctx context.Context, limits []*controlpb.Limit) bool {
	admission, _ := ctx.Value(AdmissionKey{}).(*Admission)
	if admission == nil {
		return false
	}
	callCount := admission.callCount.Add(1)
	if 1 < callCount && callCount <= maxAdmittedCalls {
		t.chargeCaps(ctx, limits, resourceCalls, 1)
	}
	return callCount <= maxAdmittedCalls
}
