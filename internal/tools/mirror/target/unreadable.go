package target

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

const (
	// sampleSize is the number of other objects whose reads distinguish an unreadable object from an outage.
	sampleSize = 9
	// confirmationTimeout is how long a read is repeated between two samples. An outage can end just before the first.
	confirmationTimeout = 10 * time.Second
	// maxUnreadableCount is the number of unreadable objects beyond which the target has an outage, because a cache
	// can serve the sample.
	maxUnreadableCount = 3
)

// ErrUnreadable accompanies ErrDamaged if the damage is not proven, because an outage can have the same effect.
var ErrUnreadable = errors.New("other objects are readable, but check the target for an outage first")

// getObject returns ErrDamaged if key is unreadable for r.retryTimeout, and then for confirmationTimeout while
// the target serves other objects. Later reads of that key get one attempt.
func (r *retryingBackend) getObject(ctx context.Context, key string) (data []byte, err error) {
	sendRequest := func() (err error) {
		if data, err = r.inner.getObject(ctx, key); err != nil {
			bufpool.Put(data)
			data = nil
		}
		return err
	}
	hasObjectFault := func() bool { return err != nil && ctx.Err() == nil && r.faults.isObjectFault(err) }
	_, isUnreadable := r.unreadableKeys.Load(key)
	if isUnreadable {
		err = sendRequest()
		isUnreadable = hasObjectFault()
	}
	if !isUnreadable {
		r.unreadableKeys.Delete(key)
		if err = r.retryRequest(ctx, sendRequest); hasObjectFault() && r.canReadOtherObjects(ctx, key) {
			err = r.retryRequestFor(ctx, confirmationTimeout, sendRequest)
			isUnreadable = hasObjectFault() && r.canReadOtherObjects(ctx, key)
		}
	}
	switch {
	case isUnreadable && r.addUnreadableKey(key):
		return nil, fmt.Errorf("%w: %s stays unreadable: %w; %w", ErrDamaged, key, err, ErrUnreadable)
	case isUnreadable:
		return nil, fmt.Errorf("more than %d objects are unreadable, which counts as an outage: read %s: %w",
			maxUnreadableCount, key, err)
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	return data, nil
}

// addUnreadableKey reports whether there are still at most maxUnreadableCount keys.
func (r *retryingBackend) addUnreadableKey(key string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unreadableKeys.Store(key, true)
	keyCount := 0
	for range r.unreadableKeys.Range {
		keyCount++
	}
	return keyCount <= maxUnreadableCount
}

// canReadOtherObjects reports whether most objects of the sample for key are readable at the first attempt.
func (r *retryingBackend) canReadOtherObjects(ctx context.Context, key string) bool {
	sample, err := r.listSampleKeys(ctx, key)
	if err != nil {
		return false
	}
	readableCount := 0
	for _, otherKey := range sample {
		r.inner.evictObject(otherKey)
		data, err := r.inner.getObject(ctx, otherKey)
		if bufpool.Put(data); err == nil {
			readableCount++
		}
		if 2*readableCount > len(sample) {
			return true
		}
	}
	return false
}

// listSampleKeys returns up to sampleSize other blocks if key is a block, and otherwise records. It prefers the
// subdirectory of key, because an outage of S3 can be limited to a range of keys.
func (r *retryingBackend) listSampleKeys(ctx context.Context, key string) (sample []string, _ error) {
	prefixes := []string{recordPrefix}
	if strings.HasPrefix(key, blockPrefix) {
		prefixes = []string{path.Dir(key) + "/", blockPrefix}
	}
	for _, prefix := range prefixes {
		for otherKey, err := range r.inner.listKeys(ctx, prefix, "") {
			if err != nil {
				return nil, err
			}
			if otherKey == key || !isEncryptedName(path.Base(otherKey)) || slices.Contains(sample, otherKey) {
				continue
			}
			if sample = append(sample, otherKey); len(sample) == sampleSize {
				return sample, nil
			}
		}
	}
	return sample, nil
}
