package shard

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/reservation"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A project's headroom is its byte limit minus its usage and its reservations.
const (
	// A file that is created or opened may grow by the headroom divided by
	// growthGrantDivisor without a reservation. That bounds the overshoot per file.
	growthGrantDivisor = 1024
	// A reservation exceeds what a write needs by at most the headroom divided by
	// extraBytesDivisor, so that idle writers keep little from the others.
	extraBytesDivisor = 32
	// Below this headroom per shard, Reserve does not trust the periodic reports.
	minHeadroomPerShard = 1 << 30
	// remoteUsageTimeout bounds the delay that an unavailable shard adds to Reserve.
	remoteUsageTimeout = 500 * time.Millisecond
	// remoteUsageBackoff is how long Reserve omits a shard after that timeout.
	remoteUsageBackoff = 5 * time.Second
)

func getHeadroom(quota *namespacepb.Quota) int64 {
	if quota.Limit.GetBytes() == 0 {
		return math.MaxInt64
	}
	return quota.Limit.Bytes - quota.GetChargedBytes() - quota.RemoteUsage.GetBytes()
}

// readQuota returns the quota of project as this replica knows it.
func (r *replica) readQuota(project uint64) (*namespacepb.Quota, error) {
	// A commit is applied before its reservation ends, so this order misses neither.
	var reservedBytes int64
	if l := r.leader.Load(); l != nil {
		reservedBytes = l.reservations.GetReservedBytes(project)
	}
	quota, err := r.NewReader(r.group.GetDB()).ReadQuota(project)
	quota.ReservedBytes = reservedBytes
	return quota, err
}

// grantGrowth sets the growth grant of state, which may be nil. Without a grant
// the client calls Reserve, which reports any failure to read the quota.
func (r *replica) grantGrowth(state *namespacepb.InodeState) {
	attributes := state.GetAttributes()
	if attributes.GetProject() == 0 || attributes.GetType() != syscall.S_IFREG || attributes.LinkCount == 0 {
		return
	}
	if quota, err := r.readQuota(attributes.Project); err == nil {
		state.GrowthGrantBytes = min(max(getHeadroom(quota), 0)/growthGrantDivisor, namespacepb.MaxGrantBytes)
	}
}

// releaseMutationReservation ends the reservation of a commit, whose bytes are now part of the
// usage, and grants growth in the replies on which a client bases a working copy.
func (l *leader) releaseMutationReservation(request *namespacepb.MutateRequest, response *namespacepb.MutateResponse) {
	commit := request.GetCommit()
	if commit.GetReservationId() != 0 && !commit.Draft && response.GetState().GetAttributes().GetLinkCount() > 0 {
		l.reservations.Release(commit.ReservationId)
	}
	if commit != nil || request.GetCreate() != nil || request.GetSetLock() != nil {
		l.grantGrowth(response.GetState())
	}
}

func validateReservation(request *namespacepb.ReserveRequest) error {
	sizes := []int64{request.BaseBytes, request.AcceptedBytes, request.RequiredBytes, request.ExtraBytes}
	if request.ReservationId == 0 || slices.Min(sizes) < 0 || slices.Max(sizes) > namespacepb.MaxFileSize {
		return fserr.New(fserr.Invalid, "reservation {%v} has no id, or a size outside [0, %d]",
			request, int64(namespacepb.MaxFileSize))
	}
	return nil
}

func (l *leader) reserve(
	ctx context.Context, request *namespacepb.ReserveRequest,
) (*namespacepb.ReserveResponse, error) {
	if err := validateReservation(request); err != nil {
		return nil, err
	}
	requiredBytes := max(request.RequiredBytes, request.AcceptedBytes)
	if requiredBytes == 0 {
		l.reservations.Release(request.ReservationId)
		return &namespacepb.ReserveResponse{}, nil
	}
	if err := l.ReadIndex(ctx); err != nil {
		return nil, err
	}
	inode, err := l.NewReader(l.group.GetDB()).ReadInode(ids.Inode(request.Inode))
	if err != nil {
		return nil, err
	}
	if inode.Attributes.Project == 0 {
		l.reservations.Release(request.ReservationId)
		return &namespacepb.ReserveResponse{GrantedBytes: requiredBytes + namespacepb.MaxGrantBytes}, nil
	}
	countedBytes, excludedBytes := namespace.GetCountedContentBytes(inode), int64(0)
	if request.IsAppend && inode.Attributes.LinkCount > 0 {
		excludedBytes = request.BaseBytes
	}
	acceptedBytes := request.AcceptedBytes
	if request.BeginsRewrite && inode.Attributes.LinkCount > 0 {
		acceptedBytes = max(acceptedBytes-max(request.BaseBytes-countedBytes, 0), 0)
		requiredBytes = max(request.RequiredBytes, acceptedBytes)
	}
	record := func(grantedBytes int64) *namespacepb.ReserveResponse {
		l.reservations.Set(reservation.Reservation{
			ID: request.ReservationId, Project: inode.Attributes.Project, Inode: ids.Inode(request.Inode),
			GrantedBytes: grantedBytes - excludedBytes, BaseBytes: request.BaseBytes - excludedBytes,
			Expiry: time.Now().Add(namespacepb.ReservationLifetime),
		}, countedBytes)
		return &namespacepb.ReserveResponse{GrantedBytes: grantedBytes, IsRecorded: true}
	}
	// Recording before checking makes one of two concurrent calls see the other,
	// even on different shards.
	response := record(requiredBytes)
	if requiredBytes == acceptedBytes {
		return response, nil
	}
	if creditedBytes := min(request.BaseBytes, countedBytes); requiredBytes <= creditedBytes {
		return record(creditedBytes), nil // Even a project above its limit may rewrite a file.
	}
	headroom, err := l.measureHeadroom(ctx, inode.Attributes.Project, requiredBytes-acceptedBytes)
	if err == nil && headroom < 0 {
		err = fserr.FromErrno(syscall.EDQUOT)
	}
	if err != nil {
		record(acceptedBytes)
		return nil, err
	}
	return record(requiredBytes + min(request.ExtraBytes, headroom/extraBytesDivisor, namespacepb.MaxGrantBytes)), nil
}

// measureHeadroom returns the headroom of a project that has just reserved
// addedBytes. Near the limit it asks the other shards that are available.
func (l *leader) measureHeadroom(ctx context.Context, project uint64, addedBytes int64) (int64, error) {
	quota, err := l.readQuota(project)
	if err != nil {
		return 0, err
	}
	shards := l.service.listShards()
	if headroom := getHeadroom(quota); headroom/int64(max(len(shards), 1)) >= minHeadroomPerShard+addedBytes {
		return headroom, nil
	}
	remoteBytes, isComplete := l.fetchRemoteBytes(ctx, project, shards)
	quota, err = l.recountQuota(project)
	if !isComplete {
		remoteBytes = max(remoteBytes+quota.UnavailableBytes, quota.RemoteUsage.GetBytes())
	}
	quota.RemoteUsage = &namespacepb.Usage{Bytes: remoteBytes}
	return getHeadroom(quota), err
}

// listShards returns the ids of all shards, or none while the cluster map is unknown.
func (s *Service) listShards() []ids.GroupID {
	shards := make([]ids.GroupID, s.options.Router.CountShards())
	for index := range shards {
		shards[index] = ids.GroupID(index + 1)
	}
	return shards
}

// fetchRemoteBytes returns what project has saved and reserved on those of the other shards that answer.
func (l *leader) fetchRemoteBytes(
	ctx context.Context, project uint64, shards []ids.GroupID,
) (_ int64, isComplete bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), remoteUsageTimeout)
	defer cancel()
	var totalBytes, answerCount atomic.Int64
	var calls sync.WaitGroup
	for _, shard := range shards {
		failureTime, hasFailed := l.remoteUsageFailures.Load(shard)
		if shard == l.group.GetID() || hasFailed && time.Since(failureTime.(time.Time)) < remoteUsageBackoff {
			continue
		}
		calls.Go(func() {
			request := &namespacepb.GetUsageRequest{Group: uint32(shard), Project: project}
			response, err := callLeader(ctx, l.service.peers, destination{group: shard},
				namespacepb.GetUsage, (*leader).getUsage, request)
			if err != nil {
				l.service.options.Logger.Debug("using the reported usage of a shard", "shard", shard, "error", err)
				l.remoteUsageFailures.Store(shard, time.Now())
				return
			}
			answerCount.Add(1)
			for _, quota := range response.Quotas {
				totalBytes.Add(quota.GetChargedBytes())
			}
		})
	}
	calls.Wait()
	return totalBytes.Load(), int(answerCount.Load()) == len(shards)-1
}

// recountQuota is readQuota after an update of the reservations from their inodes.
func (l *leader) recountQuota(project uint64) (*namespacepb.Quota, error) {
	reader := l.NewReader(l.group.GetDB())
	l.reservations.Recount(project, func(number ids.Inode) int64 {
		inode, err := reader.ReadInode(number)
		if err != nil {
			return 0 // A reclaimed inode is not part of the usage.
		}
		return namespace.GetCountedContentBytes(inode)
	})
	return l.readQuota(project)
}

func (l *leader) getUsage(
	ctx context.Context, request *namespacepb.GetUsageRequest,
) (*namespacepb.GetUsageResponse, error) {
	if err := l.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if request.Project != 0 {
		quota, err := l.recountQuota(request.Project)
		return &namespacepb.GetUsageResponse{Quotas: []*namespacepb.Quota{quota}}, err
	}
	response, err := l.NewReader(l.group.GetDB()).GetUsage(request)
	for _, quota := range response.GetQuotas() {
		quota.ReservedBytes = l.reservations.GetReservedBytes(quota.Project)
	}
	return response, err
}
