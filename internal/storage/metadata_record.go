package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const metadataRecordRetryInterval = 5 * time.Second

// metadataRecord is the header and the metadata nodes of the newest cluster map that the node has ever had.
// It outlasts the metadata machines, so it and its epoch reveal that one of them has returned with outdated replicas.
type metadataRecord struct {
	newest atomic.Pointer[controlpb.ClusterMap]
}

// loadFile accepts an absent file.
func (r *metadataRecord) loadFile(path string) error {
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	stored := new(controlpb.ClusterMap)
	if err := errors.Join(err, stored.UnmarshalVT(contents)); err != nil {
		return fmt.Errorf("read the record of the metadata nodes %s: %w", path, err)
	}
	r.newest.Store(stored)
	return nil
}

// observeMap reports whether current has changed the record. After a restart, current can be outdated.
func (r *metadataRecord) observeMap(current *controlpb.ClusterMap) bool {
	known, layout := r.newest.Load(), current.GetMetadata()
	if known.GetIncarnation() == current.GetIncarnation() &&
		known.GetMetadata().GetChangedVersion() >= layout.GetChangedVersion() {
		return false
	}
	header := current.CopyHeader()
	header.Metadata = &controlpb.MetadataLayout{ChangedVersion: layout.GetChangedVersion(), Nodes: layout.GetNodes()}
	header.RecordedEpoch = r.getEpoch(current)
	r.newest.Store(header)
	return true
}

// getEpoch returns 0 if the record is of another incarnation than current.
func (r *metadataRecord) getEpoch(current *controlpb.ClusterMap) uint64 {
	if known := r.newest.Load(); known.GetIncarnation() == current.GetIncarnation() {
		return known.GetRecordedEpoch()
	}
	return 0
}

// observeEpoch reports whether epoch has changed the record. It must follow observeMap.
func (r *metadataRecord) observeEpoch(epoch uint64) bool {
	known := r.newest.Load()
	if known == nil || epoch <= known.RecordedEpoch {
		return false
	}
	known = known.CloneVT()
	known.RecordedEpoch = epoch
	r.newest.Store(known)
	return true
}

func (r *metadataRecord) handleGet(context.Context, *controlpb.GetMapRequest) (*controlpb.GetMapResponse, error) {
	return &controlpb.GetMapResponse{Map: r.newest.Load()}, nil
}

// updateMetadataRecord keeps the record and its file current until ctx ends.
func (node *Node) updateMetadataRecord(ctx context.Context, registration *controlclient.Registration) {
	path, isUnsaved := node.options.MetadataRecordPath, false
	for {
		current, changed := node.control.WatchMap()
		isUnsaved = current != nil && node.metadataRecord.observeMap(current.Record()) || isUnsaved
		epoch, epochChanged := registration.WatchEpoch()
		isUnsaved = node.metadataRecord.observeEpoch(epoch) || isUnsaved
		if isUnsaved && path != "" {
			contents, err := node.metadataRecord.newest.Load().MarshalVT()
			if err == nil {
				err = durablefile.Write(path, contents, 0o600)
			}
			if isUnsaved = err != nil; isUnsaved {
				node.options.Logger.Warn("cannot record the metadata nodes", "path", path, "error", err)
			}
		}
		select {
		case <-changed:
		case <-epochChanged:
		case <-time.After(metadataRecordRetryInterval):
		case <-ctx.Done():
			return
		}
	}
}
