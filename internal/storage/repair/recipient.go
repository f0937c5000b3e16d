package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/coding"
)

const (
	// fetchConcurrency bounds the blocks that the node fetches or rereads for
	// offers at a time. Small blocks need that many to share an fsync.
	fetchConcurrency = 32
	fetchTimeout     = 10 * time.Second
)

// HandleOffer serves storagepb.Offer, the recipient's side of a pass.
func (repairer *Repairer) HandleOffer(
	ctx context.Context, request *storagepb.OfferRequest,
) (*storagepb.OfferResponse, error) {
	offered, clusterMap, err := repairer.checkOffer(ctx, request)
	if err != nil {
		return nil, err
	}
	var stored []bool
	if request.Confirm {
		stored, err = repairer.confirmCopies(ctx, clusterMap, request, offered)
	} else {
		stored, err = repairer.options.Store.RaiseStamps(offered)
	}
	// Under a newer map this node may have finished its pass before these
	// blocks arrived, and may have dropped them again.
	current := repairer.getMap()
	if current != clusterMap || request.IsFallback && request.Confirm {
		for _, info := range offered {
			repairer.ObserveWrite(placement.GetGroup(info.Hash))
		}
	}
	if err = cmp.Or(checkPlacement(request, offered, current), err); err != nil {
		return nil, err
	}
	usage, err := repairer.options.Store.GetUsage()
	return coding.NewOfferResponse(stored, usage), err
}

// confirmCopies reports for each block whether the store has a copy that was
// just verified, with a durable stamp at least as high as the offered one.
func (repairer *Repairer) confirmCopies(
	ctx context.Context, clusterMap *placement.Map, request *storagepb.OfferRequest, offered []blockstore.Info,
) ([]bool, error) {
	isVerified := make([]bool, len(offered))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(fetchConcurrency)
	for blockIndex, info := range offered {
		workers.Go(func() error {
			err := repairer.ensureCopy(ctx, clusterMap, request, info)
			if isVerified[blockIndex] = err == nil; fserr.Is(err, fserr.NoSpace) {
				return err
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	stored, err := repairer.options.Store.RaiseStamps(offered)
	for blockIndex := range stored {
		stored[blockIndex] = stored[blockIndex] && isVerified[blockIndex]
	}
	return stored, err
}

// checkOffer decodes an offer, and refuses it unless this node places the blocks
// as the caller does and, unless it is a fallback, owns them (B4).
func (repairer *Repairer) checkOffer(
	ctx context.Context, request *storagepb.OfferRequest,
) ([]blockstore.Info, *placement.Map, error) {
	hashes, err := storagepb.DecodeBatch(request.Hashes)
	if err != nil {
		return nil, nil, err
	}
	if len(request.Stamps) != len(hashes) {
		return nil, nil, fserr.New(fserr.Invalid, "offer has %d hashes and %d stamps", len(hashes), len(request.Stamps))
	}
	if err := storagepb.CheckNodeID(request.NodeId, repairer.options.NodeID); err != nil {
		return nil, nil, err
	}
	clusterMap, err := repairer.options.Maps.WaitForMap(ctx, ids.MapVersion(request.MapVersion))
	if err != nil {
		return nil, nil, err
	}
	offered := make([]blockstore.Info, len(hashes))
	for blockIndex, hash := range hashes {
		offered[blockIndex] = blockstore.Info{Hash: hash, Stamp: ids.Epoch(request.Stamps[blockIndex])}
	}
	if err := checkPlacement(request, offered, clusterMap); err != nil {
		return nil, nil, err
	}
	for _, group := range listGroups(offered) {
		if !request.IsFallback && !repairer.isOwner(clusterMap, group) {
			return nil, nil, fserr.New(fserr.Invalid, "node %d does not own group %d in map %d",
				request.NodeId, group, request.MapVersion)
		}
	}
	return offered, clusterMap, nil
}

// checkPlacement returns an error unless current is the caller's map, or a later
// one up to which the candidates of the offered blocks have never changed.
func checkPlacement(request *storagepb.OfferRequest, offered []blockstore.Info, current *placement.Map) error {
	version := ids.MapVersion(request.MapVersion)
	isStale := func(group placement.Group) bool { return current.IsStale(group, version) }
	if current.Version() < version || slices.ContainsFunc(listGroups(offered), isStale) {
		return fserr.New(fserr.StaleMap, "offer has map version %d, the owner has %d", version, current.Version())
	}
	return nil
}

// listGroups returns the placement groups of blocks, each once if they are in hash order.
func listGroups(blocks []blockstore.Info) []placement.Group {
	groups := make([]placement.Group, len(blocks))
	for blockIndex, info := range blocks {
		groups[blockIndex] = placement.GetGroup(info.Hash)
	}
	return slices.Compact(groups)
}

// ensureCopy succeeds if the store has a copy that was just verified.
func (repairer *Repairer) ensureCopy(
	ctx context.Context, clusterMap *placement.Map, request *storagepb.OfferRequest, offered blockstore.Info,
) error {
	source, slots := clusterMap.GetStorageNode(ids.NodeID(request.SourceId)), repairer.ownerSlots
	if request.IsFallback {
		slots = repairer.fallbackSlots
	}
	_, err, _ := repairer.fetches.Do(string(offered.Hash[:]), func() (any, error) {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		local, err := repairer.options.Store.Verify(offered.Hash)
		if fserr.Is(err, fserr.NotFound) || fserr.Is(err, fserr.Corrupt) {
			local.Length, err = repairer.fetchBlock(ctx, clusterMap, source, offered)
		}
		if err != nil {
			return nil, err
		}
		return nil, repairer.options.Throttle.Wait(ctx, local.Length)
	})
	return err
}

// fetchBlock stores a good copy from source or another holder and returns its length.
func (repairer *Repairer) fetchBlock(
	ctx context.Context, clusterMap *placement.Map, source *placement.Node, offered blockstore.Info,
) (int, error) {
	holders := slices.DeleteFunc(clusterMap.GetHolders(placement.GetGroup(offered.Hash)),
		func(holder *placement.Node) bool {
			return holder == source || holder.Down
		})
	sourceIndex := 0
	if source != nil && source.Down {
		sourceIndex = len(holders) // An impaired node still makes offers, and may have the last copy.
	}
	var fast, slow []*placement.Node
	for _, holder := range slices.Insert(holders, sourceIndex, source) {
		switch {
		case holder == nil || repairer.isSelf(holder):
		case holder.Down || repairer.options.SlowNodes.Contains(holder.ID):
			slow = append(slow, holder)
		default:
			fast = append(fast, holder)
		}
	}
	var failures []error
	for _, holder := range append(fast, slow...) {
		length, err := repairer.fetchFrom(ctx, holder, offered)
		if err == nil || fserr.Is(err, fserr.NoSpace) || ctx.Err() != nil {
			return length, err
		}
		if !fserr.Is(err, fserr.NotFound) {
			failures = append(failures, err)
		}
	}
	if len(failures) > 0 {
		repairer.logWarning("no holder supplied a good copy", "hash", offered.Hash, "error", errors.Join(failures...))
	}
	return 0, fserr.New(fserr.NotFound, "no holder supplied a good copy of block %s", offered.Hash)
}

func (repairer *Repairer) fetchFrom(ctx context.Context, holder *placement.Node, offered blockstore.Info) (int, error) {
	ctx, cancel := rpc.WithStallTimeout(ctx, fetchTimeout)
	defer cancel()
	pool := repairer.options.Pool
	_, data, err := storagepb.Get.Call(ctx, pool, holder.Address, &storagepb.GetRequest{Hash: offered.Hash[:]}, nil)
	if err != nil {
		return 0, err
	}
	defer bufpool.Put(data)
	_, err = repairer.options.Store.Put(offered.Hash, data, offered.Stamp, blockstore.BypassCache)
	if fserr.Is(err, fserr.Corrupt) {
		_, reportErr := storagepb.ReportCorrupt.Call(ctx, pool, holder.Address,
			&storagepb.ReportCorruptRequest{Hash: offered.Hash[:]})
		return 0, errors.Join(err, reportErr)
	} else if err != nil {
		return 0, err
	}
	repairer.fetchedBlocks.Inc()
	repairer.fetchedBytes.Add(float64(len(data)))
	return len(data), nil
}
