package storage

import (
	"cmp"
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/coding"
)

const (
	// largeCloneFillPercent is the use from which a node refuses large clones. History is discarded from 85%.
	largeCloneFillPercent = 80
	// A clone is large if its copies take more than 1/largeCloneDivisor of the free space.
	largeCloneDivisor = 10
)

// checkSpareSpace refuses a new copy of hash, which a clone of its incomplete stripe needs, if the clone endangers the
// free space. shareBytes is the clone_share_bytes of the request.
func (node *Node) checkSpareSpace(hash block.Hash, shareBytes uint64) error {
	if _, err := node.store.Lookup(hash); err == nil {
		return nil
	}
	usage, _ := node.store.GetUsage() // A disk that does not answer counts with its last values.
	if hasSpaceForClone(usage, shareBytes) {
		return nil
	}
	return fserr.New(fserr.NoSpace, "the coded block lacks fragments and needs three copies, but such copies would "+
		"take too much of the %d free bytes of storage node %q; wait for the absent nodes, or copy fewer files",
		usage.AvailableBytes, node.options.Name)
}

// hasSpaceForClone reports whether a node with usage accepts a clone that has put about shareBytes on it.
// The space for one block is left to saves.
func hasSpaceForClone(usage blockstore.Usage, shareBytes uint64) bool {
	usedBytes := float64(usage.LiveBytes + usage.GarbageBytes)
	return 100*usedBytes < largeCloneFillPercent*(usedBytes+float64(usage.AvailableBytes)) ||
		shareBytes <= uint64(max(usage.AvailableBytes-block.MaxSize, 0)/largeCloneDivisor)
}

// addFragmentMasks describes the node's fragments of hash in replica.
func (node *Node) addFragmentMasks(hash block.Hash, verify bool, replica *storagepb.Replica) error {
	fragments, err := node.store.ListFragments(hash)
	for _, info := range fragments {
		bit, verifyErr := uint32(1)<<info.GetFragmentIndex(), error(nil)
		if verify || info.IsUnverified {
			info, verifyErr = node.store.Verify(info.Hash)
		}
		switch {
		case info.Corrupt:
			replica.CorruptFragmentMask |= bit
		case verifyErr == nil:
			if replica.FragmentMask == 0 || uint64(info.Stamp) < replica.FragmentStamp {
				replica.FragmentStamp = uint64(info.Stamp)
			}
			replica.FragmentMask |= bit
		case !fserr.Is(verifyErr, fserr.NotFound):
			return verifyErr
		}
	}
	return err
}

func (node *Node) newCoder(registration *controlclient.Registration, member *membership) *coding.Coder {
	return coding.New(coding.Options{
		NodeID: registration.NodeID(), Store: node.store, Maps: node.control, Pool: node.options.Endpoint.Pool,
		Throttle: node.throttle, OnDrop: node.scheduleCompaction,
		GetCycle: func() *controlpb.GCCycle {
			cycle, _ := registration.WatchCycle()
			return cycle
		},
		MarkDirty: func(groups ...placement.Group) { member.repairer.MarkDirty(groups...) },
		Logger:    node.options.Logger, Registerer: node.options.Registerer,
	})
}

// findCoder returns an error of the kind NotFound unless the node has a fragment of hash.
func (node *Node) findCoder(ctx context.Context, hash block.Hash) (*coding.Coder, error) {
	if fragments, err := node.store.ListFragments(hash); len(fragments) == 0 {
		return nil, cmp.Or[error](err, fserr.New(fserr.NotFound, "block %s", hash))
	}
	member, err := node.waitForMembership(ctx)
	if err != nil {
		return nil, err
	}
	return member.coder, nil
}

// readCodedRange answers a get of a block of which the node has no full copy.
func (node *Node) readCodedRange(ctx context.Context, part block.Range) ([]byte, error) {
	coder, err := node.findCoder(ctx, part.Hash)
	if err != nil {
		return nil, err
	}
	return coder.ReadRange(ctx, part, rpc.GetPeer(ctx).Role != pki.RoleStorage)
}

func (node *Node) handleGetFragment(
	ctx context.Context, request *storagepb.GetFragmentRequest, _ []byte,
) (*storagepb.GetFragmentResponse, []byte, error) {
	if request.IsForClient {
		node.throttle.RecordClientCall()
	}
	payload, err := coding.HandleGetFragment(ctx, node.store, request)
	if rpc.GetPeer(ctx).Role != pki.RoleStorage {
		node.metrics.getBytes.Add(uint64(len(payload)))
	}
	return &storagepb.GetFragmentResponse{}, payload, err
}

func (node *Node) handleOfferFragments(
	ctx context.Context, request *storagepb.OfferFragmentsRequest,
) (*storagepb.OfferResponse, error) {
	member, err := node.waitForMembership(ctx)
	if err != nil {
		return nil, err
	}
	return member.coder.HandleOffer(ctx, request)
}

// stampStripes needs no check of the caller's map, because the owners check that of this node (B5).
func (node *Node) stampStripes(
	ctx context.Context, hashes []block.Hash, request *storagepb.StampRequest,
) (*storagepb.StampResponse, error) {
	node.throttle.RecordClientCall()
	member, err := node.waitForMembership(ctx)
	if err != nil {
		return nil, err
	}
	stamped := make([]bool, len(hashes))
	member.coder.StampStripes(ctx, hashes, ids.Epoch(request.Epoch), stamped)
	return &storagepb.StampResponse{Stamped: stamped, MapVersion: node.getMapVersion()}, nil
}
