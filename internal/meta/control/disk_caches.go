package control

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// The control group records each client's disk cache, so that an erasure can name those of stopped mounts (S3).

const (
	maxLocationBytes   = 1 << 10
	maxDiskCacheCount  = 100_000
	diskCachePageCount = 500
)

func makeDiskCacheKey(cache *controlpb.DiskCache) []byte {
	return append(makeKey(diskCacheTag), cache.Name+"\x00"+cache.Location...)
}

func writeDiskCache(batch *pebble.Batch, cache *controlpb.DiskCache) error {
	if cache.IsForgotten {
		return batch.Delete(makeDiskCacheKey(cache), nil)
	}
	return writeRecord(batch, makeDiskCacheKey(cache), cache)
}

func (l *leader) logDiskCache(ctx context.Context, cache *controlpb.DiskCache) error {
	_, err := l.propose(ctx, &controlpb.Command{Operation: &controlpb.Command_RecordDiskCache{RecordDiskCache: cache}})
	return err
}

func (l *leader) checkDiskCacheFormat() error {
	if l.getMap().GetClusterVersion() < version.Format6 {
		return fserr.New(fserr.Unavailable, "records of disk caches need cluster version %d", version.Format6)
	}
	return nil
}

func (l *leader) reportDiskCache(
	ctx context.Context, cache *controlpb.DiskCache,
) (*controlpb.ReportDiskCacheResponse, error) {
	if len(cache.Location) > maxLocationBytes {
		return nil, fserr.New(fserr.Invalid, "location has %d bytes, expected at most %d",
			len(cache.Location), maxLocationBytes)
	}
	cache.Name, cache.IsForgotten = rpc.GetPeer(ctx).Name, false
	err := l.checkDiskCacheFormat()
	if _, closer, getErr := l.group.GetDB().Get(makeDiskCacheKey(cache)); getErr == nil {
		closer.Close()
	} else if count := 0; err == nil {
		err = scanRecords(l.group.GetDB(), diskCacheTag, func(*controlpb.DiskCache) { count++ })
		if count >= maxDiskCacheCount {
			err = fserr.New(fserr.Overloaded, "the cluster has the maximum of %d disk caches", maxDiskCacheCount)
		}
	}
	if err != nil {
		return nil, err
	}
	return &controlpb.ReportDiskCacheResponse{}, l.logDiskCache(ctx, cache)
}

func (l *leader) purgeDiskCaches(
	ctx context.Context, request *controlpb.PurgeDiskCachesRequest,
) (*controlpb.PurgeDiskCachesResponse, error) {
	if err := l.checkDiskCacheFormat(); err != nil {
		return nil, err
	}
	// An edit confirms the leadership, even if it changes nothing.
	err := l.editMap(ctx, func(editor *membership.Editor) error {
		if request.ErasureId != 0 && request.ErasureId != editor.Next.ErasureId {
			editor.Next.ErasureId, editor.IsChanged = request.ErasureId, true
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	response := &controlpb.PurgeDiskCachesResponse{ErasureId: l.getMap().ErasureId}
	var forgotten []*controlpb.DiskCache
	err = scanRecords(l.group.GetDB(), diskCacheTag, func(cache *controlpb.DiskCache) {
		if cache.IsForgotten = slices.Contains(request.ForgottenLocations, cache.Location); cache.IsForgotten {
			forgotten = append(forgotten, cache)
		} else if key := makeDiskCacheKey(cache); bytes.Compare(key, request.Cursor) > 0 && response.Cursor == nil {
			if response.Caches = append(response.Caches, cache); len(response.Caches) == diskCachePageCount {
				response.Cursor = key
			}
		}
	})
	for _, cache := range forgotten {
		err = cmp.Or(err, l.logDiskCache(ctx, cache))
	}
	return response, err
}
