package shardsplit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	defaultPageBytes = 256 << 10
	// maxScannedKeyCount bounds the time between two pages while the keys stay with the source.
	maxScannedKeyCount = 1 << 16
	// maxChangedKeyCount bounds the memory of a copy that is slower than the shard's changes.
	maxChangedKeyCount = 1 << 20
	// endTag follows the tables of a shard.
	endTag = 0xff
)

// changeSet has the copied keys that were written since they were last read. It is safe for concurrent use.
type changeSet struct {
	split *shardpb.SourceSplit
	mutex sync.Mutex
	keys  map[string]struct{}
	// err is set once keys is incomplete.
	err error
}

func (c *changeSet) recordBatch(representation []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for reader := batchrepr.Read(representation); c.err == nil && len(reader) > 0; {
		kind, key, _, _, err := reader.Next()
		isCopied := false
		if err == nil && statestore.IsMachineKey(key) {
			isCopied, err = namespace.IsKeyCopied(key, c.split.MovesSlot)
		}
		switch c.err = err; {
		case !isCopied:
		case kind == pebble.InternalKeyKindRangeDelete:
			c.err = fmt.Errorf("the range from key %x was deleted during the copy", key)
		case len(c.keys) >= maxChangedKeyCount:
			c.err = errors.New("the shard changes faster than its copy")
		default:
			c.keys[string(key)] = struct{}{}
		}
	}
}

func (c *changeSet) takeKeys() ([]string, error) {
	c.mutex.Lock()
	keys, err := c.keys, c.err
	c.keys = make(map[string]struct{})
	c.mutex.Unlock()
	return slices.Sorted(maps.Keys(keys)), err
}

// copier sends keys one request at a time, so a later request never has an older value. It holds no snapshot: a key
// that is written after its read is in changes, which must observe the replica before the first read.
type copier struct {
	database  *pebble.DB
	cluster   Cluster
	pageBytes int
	split     *shardpb.SourceSplit
	prefix    []byte
	changes   *changeSet
	// allowsValuePrefixes means that all metadata nodes can apply ImportRequest.ValuePrefix.
	allowsValuePrefixes bool
	// nextKey is the lowest key that the scan has not reached.
	nextKey []byte
	// request is being filled, and has requestBytes.
	request      *shardpb.ImportRequest
	requestBytes int
	copiedBytes  uint64
}

func newCopier(options Options, split *shardpb.SourceSplit, recoveryVersion uint64) *copier {
	prefix := statestore.GetKeyPrefix(options.Group)
	return &copier{
		database: options.Database, cluster: options.Cluster, pageBytes: cmp.Or(options.PageBytes, defaultPageBytes),
		split: split, prefix: prefix, nextKey: prefix,
		changes: &changeSet{split: split, keys: make(map[string]struct{})},
		request: &shardpb.ImportRequest{Group: split.Target, Attempt: split.Attempt, RecoveryVersion: recoveryVersion},

		allowsValuePrefixes: options.Replica.GetFormat() >= version.Format8,
	}
}

// sendNextPage continues the scan, and then sends the changes.
func (c *copier) sendNextPage(ctx context.Context) (isComplete bool, err error) {
	if isComplete, err = c.scanPage(); err == nil {
		_, err = c.sendChanges(ctx)
	}
	return isComplete, err
}

func (c *copier) scanPage() (isComplete bool, _ error) {
	iterator, err := c.database.NewIter(&pebble.IterOptions{
		LowerBound: c.nextKey, UpperBound: slices.Concat(c.prefix, []byte{endTag}),
	})
	if err != nil {
		return false, err
	}
	iterator.First()
	for count := 0; err == nil && iterator.Valid() && count < maxScannedKeyCount && !c.isPageFull(); count++ {
		var isCopied bool
		if isCopied, err = namespace.IsKeyCopied(iterator.Key(), c.split.MovesSlot); isCopied {
			var value []byte
			value, err = iterator.ValueAndErr()
			c.addKey(iterator.Key(), value)
		}
		iterator.Next()
	}
	if isComplete = !iterator.Valid(); !isComplete {
		c.nextKey = slices.Clone(iterator.Key())
	}
	return isComplete, errors.Join(err, iterator.Close())
}

func (c *copier) isPageFull() bool { return c.requestBytes >= c.pageBytes }

func (c *copier) addKey(key, value []byte) {
	c.request.Keys = append(c.request.Keys, slices.Clone(key[len(c.prefix):]))
	c.request.Values = append(c.request.Values, slices.Clone(value))
	c.requestBytes += len(key) + len(value)
}

// sendChanges sends the current values of the changed keys, and returns their number.
func (c *copier) sendChanges(ctx context.Context) (int, error) {
	keyCount, err := c.addChanges(ctx)
	// The first request also empties the target, and shows that it is available.
	if err == nil && (c.requestBytes > 0 || c.request.Sequence == 0) {
		_, err = c.sendRequest(ctx)
	}
	return keyCount, err
}

// addChanges sends only full pages. The target applies a request's deletions last, which is their order here too.
func (c *copier) addChanges(ctx context.Context) (keyCount int, _ error) {
	keys, err := c.changes.takeKeys()
	if err != nil {
		return 0, err
	}
	for _, key := range keys {
		if c.isPageFull() {
			if _, err := c.sendRequest(ctx); err != nil {
				return 0, err
			}
		}
		value, closer, err := c.database.Get([]byte(key))
		switch {
		case errors.Is(err, pebble.ErrNotFound):
			c.request.DeletedKeys = append(c.request.DeletedKeys, []byte(key[len(c.prefix):]))
			c.requestBytes += len(key)
		case err != nil:
			return 0, err
		default:
			c.addKey([]byte(key), value)
			closer.Close()
		}
	}
	return len(keys), nil
}

// sendLastKeys completes the copy of a frozen shard.
func (c *copier) sendLastKeys(ctx context.Context, frozen *shardpb.ShardRecord) (*shardpb.MovedUsage, error) {
	if _, err := c.addChanges(ctx); err != nil {
		return nil, err
	}
	c.request.SourceRecord = frozen
	return c.sendRequest(ctx)
}

func (c *copier) sendRequest(ctx context.Context) (*shardpb.MovedUsage, error) {
	sent := c.request
	// A value above pageBytes is the last of its request.
	if last := len(sent.Values) - 1; last >= 0 && c.allowsValuePrefixes {
		var prefixes [][]byte
		prefixes, sent.Values[last] = statestore.SplitValue(sent.Values[last])
		for _, prefix := range prefixes {
			request := &shardpb.ImportRequest{
				Group: sent.Group, Attempt: sent.Attempt, Sequence: sent.Sequence, ValuePrefix: prefix,
				RecoveryVersion: sent.RecoveryVersion,
			}
			if _, err := c.cluster.Import(ctx, request); err != nil {
				return nil, fmt.Errorf("copy part of a large record to shard %d: %w", sent.Group, err)
			}
			sent.Sequence++
		}
	}
	c.request = &shardpb.ImportRequest{
		Group: sent.Group, Attempt: sent.Attempt, Sequence: sent.Sequence + 1, RecoveryVersion: sent.RecoveryVersion,
	}
	c.copiedBytes, c.requestBytes = c.copiedBytes+uint64(c.requestBytes), 0
	response, err := c.cluster.Import(ctx, sent)
	if err != nil {
		return nil, fmt.Errorf("copy to shard %d: %w", sent.Group, err)
	}
	return response, nil
}
