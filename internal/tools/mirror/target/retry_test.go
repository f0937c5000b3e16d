package target

import (
	"context"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

// faultyBackend fails a request, or a listing before its next key, with the result of getFault.
type faultyBackend struct {
	backend
	getFault func() error
}

func (f faultyBackend) getObject(ctx context.Context, key string) ([]byte, error) {
	if err := f.getFault(); err != nil {
		return nil, err
	}
	return f.backend.getObject(ctx, key)
}

func (f faultyBackend) listKeys(ctx context.Context, prefix, afterKey string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for key, err := range f.backend.listKeys(ctx, prefix, afterKey) {
			if err == nil {
				err = f.getFault()
			}
			if !yield(key, err) || err != nil {
				return
			}
		}
	}
}

func openFaultyTarget(t *testing.T, getFault func() error) *Target {
	opened := openTarget(t, newDirectoryOptions(t))
	opened.backend = newRetryingBackend(faultyBackend{opened.backend.inner, getFault}, bucketFaults)
	opened.backend.retryTimeout = bucketFaults.retryTimeout
	return opened
}

func TestRequestIsRepeatedOnlyAfterTransientErrors(t *testing.T) {
	unavailable := minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable}
	denied := minio.ErrorResponse{StatusCode: http.StatusForbidden}
	for _, test := range []struct {
		fault, expectedErr error
		outageDuration     time.Duration
	}{
		{unavailable, nil, 14 * time.Minute},
		{io.ErrUnexpectedEOF, nil, 14 * time.Minute},
		{unavailable, unavailable, 16 * time.Minute},
		{denied, denied, time.Nanosecond},
		{fs.ErrNotExist, fs.ErrNotExist, time.Nanosecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			opened := openFaultyTarget(t, func() error {
				if time.Since(start) < test.outageDuration {
					return test.fault
				}
				return nil
			})
			require.NoError(t, opened.PutRecord(t.Context(), "root", plaintext))
			_, err := opened.GetRecord(t.Context(), "root")
			require.ErrorIs(t, err, test.expectedErr, "%+v", test)
		})
	}
}

func TestFailedListingContinuesAfterItsLastKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callCount := 0
		// The faults take longer than retryTimeout together.
		opened := openFaultyTarget(t, func() error {
			if callCount++; callCount%4 >= 2 {
				time.Sleep(5 * time.Minute)
				return io.ErrUnexpectedEOF
			}
			return nil
		})
		var expected []block.Hash
		for index := range byte(20) {
			expected = append(expected, block.Sum([]byte{index}))
			require.NoError(t, opened.PutBlock(t.Context(), expected[index], []byte{index}))
		}
		require.ElementsMatch(t, expected, requireValue(listBlocks(t.Context(), opened)))
	})
}
