package coding

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

// buildConcurrency bounds the fragments that the node builds or rereads for offers at a time.
const buildConcurrency = 8

// offeredFragment is a fragment that this node owns.
type offeredFragment struct {
	fragment.Header
	stamp ids.Epoch
}

func (offered offeredFragment) getKey() block.Hash {
	return fragment.MakeKey(offered.Hash, offered.Index)
}

// HandleOffer serves storagepb.OfferFragments.
func (coder *Coder) HandleOffer(
	ctx context.Context, request *storagepb.OfferFragmentsRequest,
) (*storagepb.OfferResponse, error) {
	offered, groups, err := coder.decodeOffer(ctx, request)
	if err != nil {
		return nil, err
	}
	stored, err := coder.applyOffer(ctx, request, offered)
	current, version := coder.getMap(), ids.MapVersion(request.MapVersion)
	if request.Action != storagepb.FragmentAction_FRAGMENT_ACTION_QUERY && current.RepairVersion() > version {
		// The pass for the newer map may have ended before these fragments arrived.
		coder.options.MarkDirty(groups...)
	}
	if err = cmp.Or(checkPlacement(current, groups, version), err); err != nil {
		return nil, err
	}
	usage, err := coder.options.Store.GetUsage()
	return NewOfferResponse(stored, usage), err
}

// decodeOffer refuses an offer unless this node places its stripes as the caller does, and owns a fragment of each.
func (coder *Coder) decodeOffer(
	ctx context.Context, request *storagepb.OfferFragmentsRequest,
) (offered []offeredFragment, groups []placement.Group, _ error) {
	hashes, err := storagepb.DecodeBatch(request.Hashes)
	if err = cmp.Or(err, storagepb.CheckNodeID(request.NodeId, coder.options.NodeID)); err != nil {
		return nil, nil, err
	}
	if len(request.Stamps) != len(hashes) || len(request.BlockLengths) != len(hashes) {
		return nil, nil, fserr.New(fserr.Invalid, "offer has %d hashes, %d stamps and %d lengths",
			len(hashes), len(request.Stamps), len(request.BlockLengths))
	}
	version := ids.MapVersion(request.MapVersion)
	clusterMap, err := coder.options.Maps.WaitForMap(ctx, version)
	if err != nil {
		return nil, nil, err
	}
	index := 0
	for position, hash := range hashes {
		if group := placement.GetGroup(hash); position == 0 || group != groups[len(groups)-1] {
			stripe := clusterMap.GetStripe(group)
			groups, index = append(groups, group), slices.IndexFunc(stripe[:], coder.isSelf)
		}
		if index < 0 {
			err = fserr.New(fserr.Invalid, "node %d owns no fragment of block %s in map %d",
				request.NodeId, hash, version)
		}
		header := fragment.Header{Hash: hash, BlockLength: int(request.BlockLengths[position]), Index: index}
		offered = append(offered, offeredFragment{header, ids.Epoch(request.Stamps[position])})
	}
	return offered, groups, cmp.Or(checkPlacement(clusterMap, groups, version), err)
}

// checkPlacement returns an error unless current has version, or is a later map up to which neither the
// stripes of groups nor the setting have ever changed (B5).
func checkPlacement(current *placement.Map, groups []placement.Group, version ids.MapVersion) error {
	isStale := func(group placement.Group) bool { return current.IsStripeStale(group, version) }
	if current.Version() < version || slices.ContainsFunc(groups, isStale) {
		return fserr.New(fserr.StaleMap, "offer has map version %d, the owner has %d", version, current.Version())
	}
	return nil
}

// applyOffer reports for each fragment whether the action succeeded, and its durable stamp is at least the offered one.
func (coder *Coder) applyOffer(
	ctx context.Context, request *storagepb.OfferFragmentsRequest, offered []offeredFragment,
) ([]bool, error) {
	failures, stamps := make([]error, len(offered)), make([]blockstore.Info, len(offered))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(buildConcurrency)
	for position, next := range offered {
		stamps[position] = blockstore.Info{Hash: next.getKey(), Stamp: next.stamp}
		if request.Action == storagepb.FragmentAction_FRAGMENT_ACTION_QUERY {
			continue
		}
		workers.Go(func() error {
			failures[position] = coder.ensureFragment(ctx, request, next)
			if fserr.Is(failures[position], fserr.NoSpace) {
				return failures[position]
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	stored, err := coder.options.Store.RaiseStamps(stamps)
	for position := range stored {
		stored[position] = stored[position] && failures[position] == nil
	}
	return stored, err
}

// ensureFragment succeeds if the store has a fragment that was just verified or built.
func (coder *Coder) ensureFragment(
	ctx context.Context, request *storagepb.OfferFragmentsRequest, offered offeredFragment,
) error {
	if request.Action == storagepb.FragmentAction_FRAGMENT_ACTION_REREAD {
		_, err := coder.options.Store.Verify(offered.getKey())
		return err
	}
	isRebuild := request.Action == storagepb.FragmentAction_FRAGMENT_ACTION_REBUILD
	_, err, _ := coder.builds.Do(fmt.Sprint(offered.getKey(), isRebuild), func() (any, error) {
		select {
		case coder.buildSlots <- struct{}{}:
			defer func() { <-coder.buildSlots }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		local, err := coder.options.Store.Verify(offered.getKey())
		// A rebuild has no stamp to offer, so it must not restore a deleted fragment.
		if offered.stamp = max(offered.stamp, local.Stamp); fserr.Is(err, fserr.Corrupt) ||
			isRebuild && err == nil || !isRebuild && fserr.Is(err, fserr.NotFound) {
			local.Length, err = coder.buildFragment(ctx, ids.NodeID(request.SourceId), offered)
		}
		if err != nil {
			return nil, err
		}
		return nil, coder.options.Throttle.Wait(ctx, local.Length)
	})
	return err
}

// buildFragment stores a fragment of verified bytes (B6), and returns how many it has read.
func (coder *Coder) buildFragment(ctx context.Context, source ids.NodeID, offered offeredFragment) (int, error) {
	if err := fragment.CheckBlockLength(offered.BlockLength); err != nil {
		return 0, err
	}
	part := block.Range{Hash: offered.Hash, BlockLength: offered.BlockLength}.GetWhole()
	sliceLength := fragment.GetSliceLength(offered.BlockLength, offered.Index)
	if sliceLength == 0 {
		part.Length = block.GroupSize // Any range comes with the tree.
	} else if offered.Index < fragment.DataCount {
		part.Offset, part.Length = offered.Index*fragment.GetStride(offered.BlockLength), sliceLength
	}
	payload, readBytes, err := coder.readVerifiedRange(ctx, source, part)
	if err != nil {
		if ctx.Err() == nil {
			coder.logWarning("cannot build a fragment", "block", offered.Hash, "index", offered.Index, "error", err)
		}
		return 0, err
	}
	defer bufpool.Put(payload)
	slice := payload[:sliceLength]
	if offered.Tree = payload[part.Length:]; offered.Index >= fragment.DataCount {
		offered.Tree = make([]byte, block.TreeSize(len(payload)))
		block.BuildTree(offered.Tree, payload)
		if slice, err = fragment.ComputeParity(payload, offered.Index); err != nil {
			return 0, err
		}
		defer bufpool.Put(slice)
	}
	stored := fragment.Encode(offered.Header, slice)
	defer bufpool.Put(stored)
	if _, err := coder.options.Store.PutFragment(offered.getKey(), stored, offered.stamp); err != nil {
		return 0, err
	}
	coder.builtFragments.Inc()
	return readBytes, nil
}

// readVerifiedRange returns the payload of a get of part, with a verified tree. It tries the copies of this node
// and of source, then the stripe, and then all other copies.
func (coder *Coder) readVerifiedRange(
	ctx context.Context, source ids.NodeID, part block.Range,
) (payload []byte, readBytes int, err error) {
	clusterMap := coder.getMap()
	for _, id := range slices.Compact([]ids.NodeID{coder.options.NodeID, source}) {
		if payload = coder.fetchFromCopy(ctx, clusterMap.GetStorageNode(id), part); payload != nil {
			return payload, len(payload), nil
		}
	}
	payload, err = coder.assembleRange(ctx, part, false)
	for _, holder := range clusterMap.GetHolders(placement.GetGroup(part.Hash)) {
		if payload == nil && !holder.Down {
			payload = coder.fetchFromCopy(ctx, holder, part)
		}
	}
	if payload == nil {
		return nil, 0, err
	}
	return payload, part.BlockLength, nil // The decoding of one slice reads eight others.
}

// fetchFromCopy returns nil unless node, which may be nil, has a good full copy.
func (coder *Coder) fetchFromCopy(ctx context.Context, node *placement.Node, part block.Range) (payload []byte) {
	ctx, cancel := rpc.WithStallTimeout(ctx, fetchTimeout)
	defer cancel()
	var err error
	if coder.isSelf(node) {
		payload, err = coder.options.Store.Read(ctx, part.Hash, part.Offset, part.Length)
	} else if node != nil {
		_, payload, err = storagepb.Get.Call(ctx, coder.options.Pool, node.Address, &storagepb.GetRequest{
			Hash: part.Hash[:], Offset: uint32(part.Offset), Length: uint32(part.Length), IsCopyOnly: true,
		}, nil)
	}
	if err != nil || payload == nil {
		return nil
	}
	_, err = block.VerifyPayload(part.Hash, part.BlockLength, part.Offset, part.Length, payload)
	if err == nil && part.Length < part.BlockLength {
		err = block.VerifyTree(part.Hash, part.BlockLength, payload[part.Length:])
	}
	if err != nil {
		bufpool.Put(payload)
		// A lost report only delays the repair until the next read or scrub.
		_, _ = storagepb.ReportCorrupt.Call(ctx, coder.options.Pool, node.Address,
			&storagepb.ReportCorruptRequest{Hash: part.Hash[:]})
		return nil
	}
	return payload
}
