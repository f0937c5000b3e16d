package target

import (
	"context"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

// readFaultBackend fails a read with the result of getFault. Other requests succeed.
type readFaultBackend struct {
	backend
	getFault func(key string) error
}

func (f readFaultBackend) getObject(ctx context.Context, key string) ([]byte, error) {
	if err := f.getFault(key); err != nil {
		return nil, err
	}
	return f.backend.getObject(ctx, key)
}

// openReadFaultTarget returns a target with the block plaintext, three other blocks and two records.
func openReadFaultTarget(t *testing.T, faults faultModel, getFault func(key string) error) *Target {
	opened := openTarget(t, newDirectoryOptions(t))
	for _, data := range [][]byte{plaintext, {1}, {2}, {3}} {
		require.NoError(t, opened.PutBlock(t.Context(), block.Sum(data), data))
	}
	for _, name := range []string{"root", "other"} {
		require.NoError(t, opened.PutRecord(t.Context(), name, plaintext))
	}
	opened.backend = newRetryingBackend(readFaultBackend{opened.backend.inner, getFault}, faults)
	opened.backend.retryTimeout = faults.retryTimeout
	return opened
}

func TestPermanentlyUnreadableObjectIsDamaged(t *testing.T) {
	for _, test := range []struct {
		faults    faultModel
		fault     error
		isDamaged bool
	}{
		{directoryFaults, syscall.EIO, true},
		{directoryFaults, syscall.EBADMSG, true},
		{directoryFaults, syscall.ETIMEDOUT, false},
		{directoryFaults, syscall.EACCES, false},
		{bucketFaults, minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "SlowDownRead"}, true},
		{bucketFaults, io.ErrUnexpectedEOF, true},
		{bucketFaults, minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable, Code: "SlowDown"}, false},
		{bucketFaults, minio.ErrorResponse{StatusCode: http.StatusForbidden}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			faults := make(map[string]error)
			opened := openReadFaultTarget(t, test.faults, func(key string) error { return faults[key] })
			blockKey, recordKey := opened.makeBlockKey(block.Sum(plaintext)), opened.makeRecordKey("root")
			faults[blockKey], faults[recordKey] = test.fault, test.fault
			_, blockErr := opened.GetBlock(t.Context(), block.Sum(plaintext))
			_, recordErr := opened.GetRecord(t.Context(), "root")
			for key, err := range map[string]error{blockKey: blockErr, recordKey: recordErr} {
				require.ErrorIs(t, err, test.fault)
				require.ErrorContains(t, err, key)
				if test.isDamaged {
					require.ErrorIs(t, err, ErrDamaged)
				} else {
					require.NotErrorIs(t, err, ErrDamaged)
				}
			}
		})
	}
}

func TestOutageIsNoDamage(t *testing.T) {
	// Most durations end near the retry timeout, at which the other objects are sampled.
	durations := []time.Duration{time.Second, time.Hour}
	for duration := 55 * time.Second; duration < 90*time.Second; duration += 5 * time.Second {
		durations = append(durations, duration)
	}
	for _, duration := range durations {
		synctest.Test(t, func(t *testing.T) {
			start, lateKey := time.Now(), ""
			opened := openReadFaultTarget(t, directoryFaults, func(key string) error {
				if time.Since(start) < duration && strings.HasPrefix(key, blockPrefix) ||
					time.Since(start) < duration+5*time.Second && key == lateKey {
					return syscall.EIO
				}
				return nil
			})
			lateKey = opened.makeBlockKey(block.Sum(plaintext))
			_, err := opened.GetBlock(t.Context(), block.Sum(plaintext))
			require.NotErrorIs(t, err, ErrDamaged, "outage of %s", duration)
		})
	}
}

func TestOutageBehindCacheIsNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faults := make(map[string]error)
		opened := openReadFaultTarget(t, directoryFaults, func(key string) error { return faults[key] })
		// The cache has the stored blocks, which form the sample.
		for index := range maxUnreadableCount + 2 {
			hash := block.Sum([]byte{0, byte(index)})
			faults[opened.makeBlockKey(hash)] = syscall.EIO
			_, err := opened.GetBlock(t.Context(), hash)
			require.ErrorIs(t, err, syscall.EIO)
			if index < maxUnreadableCount {
				require.ErrorIs(t, err, ErrUnreadable)
			} else {
				require.NotErrorIs(t, err, ErrDamaged)
			}
		}
	})
}

func TestUnreadableObjectIsRetriedAgainOnlyAfterItsReplacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failureCounts, hash := make(map[string]int), block.Sum(plaintext)
		opened := openReadFaultTarget(t, directoryFaults, func(key string) error {
			if failureCounts[key]--; failureCounts[key] >= 0 {
				return syscall.EIO
			}
			return nil
		})
		key := opened.makeBlockKey(hash)
		for _, failureCount := range []int{1000, 1} {
			failureCounts[key] = failureCount
			_, err := opened.GetBlock(t.Context(), hash)
			require.ErrorIs(t, err, ErrDamaged)
		}
		require.NoError(t, opened.PutBlock(t.Context(), hash, plaintext))
		failureCounts[key] = 1
		require.Equal(t, plaintext, requireValue(opened.GetBlock(t.Context(), hash)))
	})
}

func TestTargetSurvivesUnreadableDescriptor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := newDirectoryOptions(t)
		opened := openTarget(t, options)
		require.NoError(t, opened.PutRecord(t.Context(), "root", plaintext))
		faults := map[string]error{descriptorKey: syscall.EIO}
		faulty := readFaultBackend{opened.backend.inner, func(key string) error { return faults[key] }}
		reader := &Target{backend: newRetryingBackend(faulty, directoryFaults)}
		require.NoError(t, reader.loadKeys(t.Context(), Options{KeyFile: options.KeyFile}))
		require.Equal(t, plaintext, requireValue(reader.GetRecord(t.Context(), "root")))
	})
}
