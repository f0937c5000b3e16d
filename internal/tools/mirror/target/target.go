// Package target stores encrypted blocks and records in a directory or an S3 bucket.
// docs/reference/formats/mirror.md has the format.
//
// A put is atomic, and is durable when it returns. An absent object is fs.ErrNotExist.
package target

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

const (
	// MaxRecordNameBytes keeps the encrypted name, and that of its temporary file, within NAME_MAX.
	MaxRecordNameBytes = 120

	blockPrefix  = "blocks/"
	recordPrefix = "records/"
	// fanOutLength is the number of characters of a block's name that select its subdirectory.
	fanOutLength = 2
)

// ErrDamaged means that an object was changed, truncated or renamed, or stays unreadable while others are readable.
var ErrDamaged = errors.New("the object is damaged")

// backend stores objects under slash-separated keys. Its methods are safe for concurrent use.
type backend interface {
	// putObject returns fs.ErrExist if isExclusive is set and key exists.
	putObject(ctx context.Context, key string, data []byte, isExclusive bool) error
	// getObject returns a buffer of bufpool.
	getObject(ctx context.Context, key string) ([]byte, error)
	// evictObject removes key from this machine's cache, so that the next getObject reaches the storage.
	evictObject(key string)
	statObject(ctx context.Context, key string) error
	// deleteObject succeeds if key is absent.
	deleteObject(ctx context.Context, key string) error
	// listKeys yields the keys above afterKey in ascending order, including the temporary files of interrupted puts.
	listKeys(ctx context.Context, prefix, afterKey string) iter.Seq2[string, error]
}

// Options describes a target.
type Options struct {
	// Location is a directory, s3://BUCKET/PREFIX, or the Location of a Target.
	Location string
	// S3Endpoint is a URL. The default is $AWS_ENDPOINT_URL.
	S3Endpoint string
	KeyFile    string
	// CanInitialize lets Open create an absent target, and its key file if that is absent too.
	CanInitialize bool
	// UsedLocations are values of Target.Location at which Open creates no target, because they have had one.
	UsedLocations []string
	// ProgressTimeout fails a request to S3 that transfers no byte for that long. The default is one minute.
	ProgressTimeout time.Duration
	// BytesPerSecond limits transfers. 0 is unlimited.
	BytesPerSecond int64
}

// Target is safe for concurrent use.
type Target struct {
	// Location is the absolute path, or the URL with its endpoint.
	Location string
	// HasCreatedKey is set if Open wrote the key file.
	HasCreatedKey bool

	backend *retryingBackend
	keys    *keySet
	// intactDescriptorKey is the object from which keys derive.
	intactDescriptorKey string
	// limiter is nil if the rate is unlimited.
	limiter *rate.Limiter
}

// Open fails unless the key file has the target's key.
func Open(ctx context.Context, options Options) (_ *Target, err error) {
	t := new(Target)
	if options.BytesPerSecond > 0 {
		burstBytes := min(options.BytesPerSecond/10+1, block.MaxSize)
		t.limiter = rate.NewLimiter(rate.Limit(options.BytesPerSecond), int(burstBytes))
	}
	if strings.Contains(options.Location, "://") {
		t.backend, t.Location, err = openBucket(ctx, options)
	} else {
		t.backend, t.Location, err = openDirectory(options)
	}
	if err == nil {
		err = t.loadKeys(ctx, options)
	}
	if err != nil {
		return nil, fmt.Errorf("open the target %s: %w", options.Location, err)
	}
	t.backend.retryTimeout = t.backend.faults.retryTimeout
	return t, nil
}

func (t *Target) waitForRateLimit(ctx context.Context, byteCount int) error {
	for ; t.limiter != nil && byteCount > 0; byteCount -= t.limiter.Burst() {
		if err := t.limiter.WaitN(ctx, min(byteCount, t.limiter.Burst())); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (t *Target) putObject(ctx context.Context, key string, data []byte, isExclusive bool) error {
	if err := t.waitForRateLimit(ctx, len(data)); err != nil {
		return err
	}
	sealed := t.keys.sealObject(key, data)
	defer bufpool.Put(sealed)
	return t.backend.putObject(ctx, key, sealed, isExclusive)
}

func (t *Target) getObject(ctx context.Context, key string) ([]byte, error) {
	sealed, err := t.backend.getObject(ctx, key)
	defer bufpool.Put(sealed)
	if err == nil {
		err = t.waitForRateLimit(ctx, len(sealed))
	}
	if err != nil {
		return nil, err
	}
	return t.keys.openObject(key, sealed)
}

// listNames yields the decrypted names below prefix. It omits what other programs have added, such as Thumbs.db.
func (t *Target) listNames(ctx context.Context, prefix string) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for key, err := range t.backend.listKeys(ctx, prefix) {
			var name []byte
			if err == nil && !isEncryptedName(path.Base(key)) {
				continue
			} else if err == nil {
				name, err = t.keys.decryptName(prefix, key)
			}
			if !yield(name, err) || err != nil {
				return
			}
		}
	}
}

func isTemporaryKey(key string) bool { return strings.Contains(key, "/.") }

// DeleteTemporaryFiles removes what interrupted puts have left. No put may run meanwhile.
func (t *Target) DeleteTemporaryFiles(ctx context.Context) error {
	for _, prefix := range []string{recordPrefix, blockPrefix} {
		for key, err := range t.backend.listKeys(ctx, prefix) {
			if err == nil && isTemporaryKey(key) {
				err = t.backend.deleteObject(ctx, key)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *Target) makeBlockKey(hash block.Hash) string {
	name := t.keys.encryptName(blockPrefix, hash[:])
	return blockPrefix + name[:fanOutLength] + "/" + name
}

func (t *Target) wrapError(kind string, name any, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %v at %s: %w", kind, name, t.Location, err)
}

// PutBlock does not reference data after it returns.
func (t *Target) PutBlock(ctx context.Context, hash block.Hash, data []byte) error {
	return t.wrapError("block", hash, t.putObject(ctx, t.makeBlockKey(hash), data, false))
}

// GetBlock returns verified bytes, which the caller may pass to bufpool.Put.
func (t *Target) GetBlock(ctx context.Context, hash block.Hash) ([]byte, error) {
	data, err := t.getObject(ctx, t.makeBlockKey(hash))
	if err == nil && block.Sum(data) != hash {
		data, err = nil, fmt.Errorf("%w: its bytes have another hash", ErrDamaged)
	}
	return data, t.wrapError("block", hash, err)
}

// HasBlock does not read the block.
func (t *Target) HasBlock(ctx context.Context, hash block.Hash) (bool, error) {
	err := t.backend.statObject(ctx, t.makeBlockKey(hash))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, t.wrapError("block", hash, err)
}

// DeleteBlock succeeds if the block is absent.
func (t *Target) DeleteBlock(ctx context.Context, hash block.Hash) error {
	return t.wrapError("block", hash, t.backend.deleteObject(ctx, t.makeBlockKey(hash)))
}

// ListBlocks yields the hashes in no order, and ends after an error.
func (t *Target) ListBlocks(ctx context.Context) iter.Seq2[block.Hash, error] {
	return func(yield func(block.Hash, error) bool) {
		for name, err := range t.listNames(ctx, blockPrefix) {
			var hash block.Hash
			if err == nil {
				hash, err = block.HashFromBytes(name)
			}
			if !yield(hash, t.wrapError("list", "blocks", err)) || err != nil {
				return
			}
		}
	}
}

func (t *Target) makeRecordKey(name string) string {
	return recordPrefix + t.keys.encryptName(recordPrefix, []byte(name))
}

// PutRecord replaces any record of that name.
func (t *Target) PutRecord(ctx context.Context, name string, data []byte) error {
	return t.putRecord(ctx, name, data, false)
}

// CreateRecord returns fs.ErrExist if the record exists. After a lost reply, that can be the caller's own.
func (t *Target) CreateRecord(ctx context.Context, name string, data []byte) error {
	return t.putRecord(ctx, name, data, true)
}

func (t *Target) putRecord(ctx context.Context, name string, data []byte, isExclusive bool) error {
	if len(name) > MaxRecordNameBytes {
		return fmt.Errorf("the record name %q exceeds %d bytes", name, MaxRecordNameBytes)
	}
	return t.wrapError("record", name, t.putObject(ctx, t.makeRecordKey(name), data, isExclusive))
}

// GetRecord returns authenticated bytes.
func (t *Target) GetRecord(ctx context.Context, name string) ([]byte, error) {
	data, err := t.getObject(ctx, t.makeRecordKey(name))
	return data, t.wrapError("record", name, err)
}

// DeleteRecord succeeds if the record is absent. The deletion is durable when it returns.
func (t *Target) DeleteRecord(ctx context.Context, name string) error {
	return t.wrapError("record", name, t.backend.deleteObject(ctx, t.makeRecordKey(name)))
}

// ListRecords returns the sorted names. It fails if the target has disappeared, as an unmounted one does.
func (t *Target) ListRecords(ctx context.Context) (names []string, _ error) {
	for name, err := range t.listNames(ctx, recordPrefix) {
		if err != nil {
			return nil, t.wrapError("list", "records", err)
		}
		names = append(names, string(name))
	}
	if err := t.backend.statObject(ctx, t.intactDescriptorKey); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("the target %s has disappeared: it lacks %s", t.Location, t.intactDescriptorKey)
	} else if err != nil {
		return nil, t.wrapError("list", "records", err)
	}
	slices.Sort(names)
	return names, nil
}
