package scope

import (
	"context"
	"slices"
	"syscall"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// FilterResponse implements rpc.ScopeGuard. It redacts the files outside the scope,
// wherever response has an InodeState. A response that would open such a file becomes EACCES, so
// that a program does not learn of the refusal only from close.
func (g *MetadataGuard) FilterResponse(
	ctx context.Context, caller pki.Principal, response rpc.Message,
) (rpc.Message, error) {
	if caller.Scope.AllowsAllProjects() {
		return response, nil
	}
	var err error
	isCovered := make(map[uint64]bool)
	isExcludedFile := func(state *namespacepb.InodeState) bool {
		if state.GetVersion() == nil {
			return false
		}
		project := state.Attributes.GetProject()
		if _, isKnown := isCovered[project]; !isKnown && err == nil {
			isCovered[project], err = g.coversProject(ctx, caller.Scope, project)
		}
		return !isCovered[project]
	}
	removeExcludedGrants(isExcludedFile, response)
	files := listExcludedFiles(isExcludedFile, response.(proto.Message))
	if err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return response, nil
	}
	if opensFile(response) {
		return nil, refuseInode(caller, files[0].Attributes.GetInode())
	}
	// The response may share messages with the shard's caches.
	filtered := proto.Clone(response.(proto.Message))
	for _, file := range listExcludedFiles(isExcludedFile, filtered) {
		redactFile(file)
	}
	return filtered.(rpc.Message), nil
}

// redactFile leaves only what the listing of a hard link needs: an empty file of root without permissions.
func redactFile(file *namespacepb.InodeState) {
	file.Version.Reset()
	stored := file.Attributes
	file.Attributes = &namespacepb.Attributes{
		Inode: stored.GetInode(), Mode: stored.GetMode() & syscall.S_IFMT, LinkCount: stored.GetLinkCount(),
		Project: stored.GetProject(),
	}
}

type statePredicate func(*namespacepb.InodeState) bool

// removeExcludedGrants removes the leases that list a directory, or that would let a client open an
// excluded file without a call. A LeaseUpdate belongs to one call, so it is modified directly.
func removeExcludedGrants(isExcludedFile statePredicate, response rpc.Message) {
	update, _ := response.(*namespacepb.LeaseUpdate)
	if leasing, hasLease := response.(interface {
		GetLease() *namespacepb.LeaseUpdate
	}); hasLease {
		update = leasing.GetLease()
	}
	if update == nil {
		return
	}
	update.Grants = slices.DeleteFunc(slices.Clone(update.Grants), func(grant *namespacepb.LeaseGrant) bool {
		return len(grant.Names) > 0 || isExcludedFile(grant.State)
	})
}

func opensFile(response rpc.Message) bool {
	switch response := response.(type) {
	case *namespacepb.LookupResponse, *namespacepb.GetInodeResponse:
		return true
	case *namespacepb.MutateResponse:
		return response.Existed
	default:
		return false
	}
}

// listExcludedFiles returns the states in message of the regular files that the scope does not cover.
func listExcludedFiles(isExcludedFile statePredicate, message proto.Message) (files []*namespacepb.InodeState) {
	// Range returns only the errors of its callback.
	_ = protorange.Range(message.ProtoReflect(), func(path protopath.Values) error {
		if value, isMessage := path.Index(-1).Value.Interface().(interface{ Interface() proto.Message }); isMessage {
			state, _ := value.Interface().(*namespacepb.InodeState)
			if isExcludedFile(state) {
				files = append(files, state)
			}
		}
		return nil
	})
	return files
}
