package scope

import (
	"context"
	"errors"
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

const maxCachedSessionCount = 1 << 16

// ProjectReader returns the current project of an inode, or ESTALE.
type ProjectReader func(ctx context.Context, inode uint64) (uint64, error)

// ProjectIDReader returns the number by which a scope names project, or 0 if the project has ended.
type ProjectIDReader func(ctx context.Context, project uint64) (uint64, error)

// OwnerChecker calls controlpb.CheckSessionOwner.
type OwnerChecker func(ctx context.Context, session uint64, owner string) error

// MetadataGuard is the rpc.ScopeGuard of a metadata node. It checks an inode's project before the
// handler runs. That is sufficient because no scoped caller can change the project of an inode.
type MetadataGuard struct {
	readProject   ProjectReader
	readProjectID ProjectIDReader
	checkOwner    OwnerChecker

	mu sync.Mutex
	// ownerBySession caches the successes of checkOwner. A session never changes its owner.
	ownerBySession map[uint64]string
}

// NewMetadataGuard returns a guard with an empty cache.
func NewMetadataGuard(
	readProject ProjectReader, readProjectID ProjectIDReader, checkOwner OwnerChecker,
) *MetadataGuard {
	return &MetadataGuard{
		readProject: readProject, readProjectID: readProjectID, checkOwner: checkOwner,
		ownerBySession: make(map[uint64]string),
	}
}

// CheckRequest implements rpc.ScopeGuard.
func (g *MetadataGuard) CheckRequest(ctx context.Context, caller pki.Principal, request rpc.Message) error {
	clearContentsRequest(caller.Scope, request)
	switch request := request.(type) {
	case *nodepb.PingRequest, *nodepb.CertifyRequest, *controlpb.GetMapRequest, *controlpb.OpenSessionRequest,
		*controlpb.GetUsageRequest, *controlpb.GetStatusRequest, *controlpb.ReportClockRequest,
		*controlpb.ProbeLinkRequest, *controlpb.ReportLinksRequest, *leasepb.ExtendBatchRequest,
		*controlpb.DiskCache, *multiraftpb.GetTermRequest, *controlpb.ListOpenWritersRequest,
		*namespacepb.GetUsageRequest, *leasepb.ExtendRequest, *leasepb.PollRecallsRequest:
		return nil
	case *namespacepb.LookupRequest, *namespacepb.GetInodeRequest, *namespacepb.GetInodesRequest,
		*namespacepb.GetPartitionLayoutRequest:
		// The path to a project leads through other directories. FilterResponse protects the files.
		return nil
	case *controlpb.RenewSessionRequest:
		return g.checkSessionUnlessEnded(ctx, caller, request.SessionId)
	case *controlpb.CloseSessionRequest:
		return g.checkSessionUnlessEnded(ctx, caller, request.SessionId)
	case *namespacepb.ReadDirectoryRequest:
		return g.checkDirectory(ctx, caller, request.Directory)
	case *namespacepb.ReadChangesRequest:
		return g.checkDirectory(ctx, caller, request.Directory)
	case *namespacepb.ListNameSpansRequest:
		return g.checkInode(ctx, caller, request.Directory)
	case *namespacepb.ReadExtentsRequest, *namespacepb.GetXattrRequest, *namespacepb.ListXattrsRequest,
		*namespacepb.TestLockRequest, *namespacepb.ListVersionsRequest, *namespacepb.GetPastInodeRequest:
		return g.checkInode(ctx, caller, request.(interface{ GetInode() uint64 }).GetInode())
	case *namespacepb.GetSealManifestRequest:
		// A manifest opens its whole tree permanently, while the projects in that tree can still change.
		if !caller.Scope.AllowsAllProjects() {
			return refuseInode(caller, request.Inode)
		}
		return nil
	case *snapshotpb.ListSeriesRequest:
		// An S3 gateway must know which of its empty directories it may remove.
		if !request.OnlyExistence || request.OnlyDirectory == 0 {
			return refuseUnknown(caller, request)
		}
		return g.checkDirectory(ctx, caller, request.OnlyDirectory)
	case *namespacepb.ReportAccessesRequest:
		return g.filterAccesses(ctx, caller, request)
	case *namespacepb.ReserveRequest:
		if err := checkWritable(caller); err != nil {
			return err
		}
		return g.checkInode(ctx, caller, request.Inode)
	case *namespacepb.MutateRequest:
		if err := g.checkMutation(ctx, caller, request); err != nil {
			return err
		}
		// A mutation in another client's session could replace the results of that client's mutations (N1).
		return g.checkSession(ctx, caller, request.Id.GetSession())
	default:
		return refuseUnknown(caller, request)
	}
}

// clearContentsRequest keeps a project-scoped caller from leasing the contents of a directory.
// Such a lease lists the directory, and a lookup outside the scope could request it.
func clearContentsRequest(scope *pki.Scope, request rpc.Message) {
	leasing, hasLease := request.(interface {
		GetLease() *namespacepb.LeaseRequest
	})
	if hasLease && leasing.GetLease() != nil && !scope.AllowsAllProjects() {
		leasing.GetLease().MaxContentsEntries, leasing.GetLease().IncludesPopularNames = 0, false
		leasing.GetLease().FurtherNames = nil
	}
}

// filterAccesses removes the inodes that caller may not change. A scoped client also reads some outside its projects.
func (g *MetadataGuard) filterAccesses(
	ctx context.Context, caller pki.Principal, request *namespacepb.ReportAccessesRequest,
) error {
	reported := request.Accesses
	if request.Accesses = nil; !caller.Scope.AllowsWrites() {
		return nil
	}
	for _, access := range reported {
		switch err := g.checkInode(ctx, caller, access.GetInode()); {
		case err == nil:
			request.Accesses = append(request.Accesses, access)
		case !errors.Is(err, syscall.EACCES) && !errors.Is(err, syscall.ESTALE):
			return err
		}
	}
	return nil
}

// isReaderMutation reports whether request changes only the state that a reader keeps on a shard.
func isReaderMutation(request *namespacepb.MutateRequest) bool {
	switch operation := request.Operation.(type) {
	case *namespacepb.MutateRequest_Cancel:
		return true
	case *namespacepb.MutateRequest_UpdateHold:
		return len(operation.UpdateHold.GetAddBlocks()) == 0
	case *namespacepb.MutateRequest_SetLock:
		return operation.SetLock.GetLock().GetType() != namespacepb.LockType_LOCK_TYPE_EXCLUSIVE
	default:
		return false
	}
}

// isRelease reports whether request only ends a lock or a hold of its own session.
func isRelease(request *namespacepb.MutateRequest) bool {
	lock := request.GetSetLock().GetLock()
	return lock != nil && lock.Type == namespacepb.LockType_LOCK_TYPE_UNLOCK || request.GetUpdateHold().GetRelease()
}

func (g *MetadataGuard) checkMutation(
	ctx context.Context, caller pki.Principal, request *namespacepb.MutateRequest,
) error {
	if err := checkWritable(caller); err != nil && !isReaderMutation(request) {
		return err
	}
	if isRelease(request) {
		return nil // The file may have left the scope since the session locked or held it.
	}
	inode := uint64(request.GetRoutingInode())
	switch operation := request.Operation.(type) {
	case *namespacepb.MutateRequest_Cancel:
		return nil
	case *namespacepb.MutateRequest_Create, *namespacepb.MutateRequest_Remove:
		return g.checkDirectory(ctx, caller, inode)
	case *namespacepb.MutateRequest_Link:
		if err := g.checkInode(ctx, caller, operation.Link.GetEntry().GetInode()); err != nil {
			return err
		}
		return g.checkDirectory(ctx, caller, inode)
	case *namespacepb.MutateRequest_Rename:
		if err := g.checkDirectory(ctx, caller, operation.Rename.GetSourceDirectory()); err != nil {
			return err
		}
		return g.checkDirectory(ctx, caller, inode)
	case *namespacepb.MutateRequest_SetAttributes:
		if changes := operation.SetAttributes.GetChanges(); changes != nil && changes.Project != nil {
			return fserr.New(fserr.Denied, "the scoped certificate of %q cannot change a project", caller.Name)
		}
		return g.checkInode(ctx, caller, inode)
	case *namespacepb.MutateRequest_ChangeSeal:
		// Mounts believe a manifest, and a forged one could name the inodes of other projects.
		if change := operation.ChangeSeal; change != nil && !caller.Scope.AllowsAllProjects() {
			change.Manifest = nil
		}
		return g.checkInode(ctx, caller, inode)
	case *namespacepb.MutateRequest_Commit, *namespacepb.MutateRequest_SetXattr,
		*namespacepb.MutateRequest_UpdateHold, *namespacepb.MutateRequest_SetLock:
		return g.checkInode(ctx, caller, inode)
	default:
		return refuseUnknown(caller, operation)
	}
}

func (g *MetadataGuard) checkInode(ctx context.Context, caller pki.Principal, inode uint64) error {
	if caller.Scope.AllowsAllProjects() {
		return nil
	}
	project, err := g.readProject(ctx, inode)
	if err != nil {
		return err
	}
	isCovered, err := g.coversProject(ctx, caller.Scope, project)
	if err == nil && !isCovered {
		return refuseInode(caller, inode)
	}
	return err
}

// coversProject reads the directory of project, because its files can outlast it and a restore can reuse its number.
func (g *MetadataGuard) coversProject(ctx context.Context, scope *pki.Scope, project uint64) (bool, error) {
	if project == 0 {
		return false, nil
	}
	id, err := g.readProjectID(ctx, project)
	return err == nil && scope.AllowsProject(id), err
}

// checkDirectory is checkInode with the error that a shard gives for a reclaimed directory.
func (g *MetadataGuard) checkDirectory(ctx context.Context, caller pki.Principal, directory uint64) error {
	err := g.checkInode(ctx, caller, directory)
	if errors.Is(err, syscall.ESTALE) {
		return fserr.FromErrno(syscall.ENOENT)
	}
	return err
}

func (g *MetadataGuard) checkSession(ctx context.Context, caller pki.Principal, session uint64) error {
	owner := caller.GetSessionOwner()
	g.mu.Lock()
	isCached := g.ownerBySession[session] == owner
	g.mu.Unlock()
	if isCached {
		return nil
	}
	if err := g.checkOwner(ctx, session, owner); err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.ownerBySession) == maxCachedSessionCount {
		clear(g.ownerBySession)
	}
	g.ownerBySession[session] = owner
	return nil
}

// checkSessionUnlessEnded leaves the answer for an ended session, or for none, to the handler.
func (g *MetadataGuard) checkSessionUnlessEnded(ctx context.Context, caller pki.Principal, session uint64) error {
	if session == 0 {
		return nil
	}
	if err := g.checkSession(ctx, caller, session); !fserr.Is(err, fserr.SessionExpired) {
		return err
	}
	return nil
}
