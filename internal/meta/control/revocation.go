package control

import (
	"context"
	"slices"
	"strings"
	"unicode"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// The revocation of a misspelled name would leave the intended certificate valid. So
// the control group records each name that joins, renews or opens a session.

func (l *leader) revokeName(
	ctx context.Context, request *controlpb.RevokeNameRequest,
) (*controlpb.RevokeNameResponse, error) {
	if err := controlpb.CheckLength("name", request.Name); err != nil {
		return nil, err
	}
	if request.Name == "" || strings.ContainsFunc(request.Name, unicode.IsSpace) {
		return nil, fserr.New(fserr.Invalid, "name %q is empty or contains white space", request.Name)
	}
	if request.Name == rpc.GetPeer(ctx).Name {
		return nil, fserr.New(fserr.Invalid,
			"name %q is the caller's own; revoke it with another administrator's certificate", request.Name)
	}
	if request.MustBeKnown && !l.isNameKnown(request.Name) {
		if err := l.confirmLeadership(ctx); err != nil {
			return nil, err
		}
		return nil, fserr.New(fserr.NotFound, "the cluster has seen no certificate with the name %q", request.Name)
	}
	if request.IsDryRun {
		return &controlpb.RevokeNameResponse{}, nil
	}
	if err := l.revokeNames(ctx, []string{request.Name}); err != nil {
		return nil, err
	}
	return &controlpb.RevokeNameResponse{}, l.saveRevocation(ctx, request.Name)
}

func (l *leader) revokeNames(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	return l.editMap(ctx, func(editor *membership.Editor) error {
		if merged := mergeNames(editor.Next.RevokedNames, names); len(merged) > len(editor.Next.RevokedNames) {
			editor.Next.RevokedNames, editor.IsChanged = merged, true
		}
		return nil
	})
}

// mergeNames returns the sorted union of two lists.
func mergeNames(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// recoverRevocations takes the revocations that followed a backup from a storage node,
// in case the metadata machines were lost with their own lists. Only a node of the
// lost cluster has this right, and only until it has registered after the restore.
func (l *leader) recoverRevocations(ctx context.Context, request *controlpb.RegisterStorageRequest) error {
	if !slices.Contains(l.listUnregisteredNodes(), request.Name) {
		if wasAdded, err := l.wasAddedAfterBackup(request); !wasAdded {
			return err
		}
	}
	return l.mergeLostRevocations(ctx, request.RevokedNames)
}

// wasAddedAfterBackup reports whether the sender of request is a storage node of the lost
// cluster that the restored map lacks. A certificate that the restored cluster has issued does not qualify.
func (l *leader) wasAddedAfterBackup(request *controlpb.RegisterStorageRequest) (bool, error) {
	current := l.getMap()
	isSender := func(node *controlpb.StorageNode) bool { return node.Name == request.Name }
	if current.GetReplacedClusterId() == "" || request.ClusterId != current.ClusterId ||
		slices.ContainsFunc(current.StorageNodes, isSender) {
		return false, nil
	}
	record, err := readCertificate(l.group.GetDB(), request.Name)
	if err != nil {
		return false, err
	}
	// Every join has UnverifiedTokens while mayLackRevocations is true, so another record is from the backup.
	return record.GetToken() == "" || len(record.UnverifiedTokens) == 0 && l.mayLackRevocations(), nil
}

// listUnregisteredNodes returns the names of the backup's storage nodes that have not registered since the restore.
func (l *leader) listUnregisteredNodes() (names []string) {
	l.state.mu.RLock()
	restoredVersion := l.state.adoptionEpoch
	l.state.mu.RUnlock()
	for _, node := range l.getMap().GetStorageNodes() {
		if !node.IsRemoved() && node.RegisteredVersion < restoredVersion {
			names = append(names, node.Name)
		}
	}
	return names
}

// mayLackRevocations reports whether a backup or its storage nodes can still add revocations.
func (l *leader) mayLackRevocations() bool {
	return l.getMap().CheckUnused() == nil || len(l.listUnregisteredNodes()) > 0
}

// checkTokenOrigin refuses a join with a token that a lost cluster may have revoked: any that does not name these
// metadata nodes' bootstrap.
func (l *leader) checkTokenOrigin(joining *controlpb.CertificateRecord) error {
	origin := pki.GetTokenOrigin(joining.Token)
	if origin == "" || !strings.HasPrefix(l.getMap().GetBootstrapID(), origin) {
		return fserr.New(fserr.Denied, "%s may have been revoked before these metadata nodes started empty; "+
			"create another with 'vulcan token'", joining.Token)
	}
	return nil
}

// revokeOfflineJoins revokes whoever an earlier release has admitted to the empty cluster with a token that has
// no origin.
func (l *leader) revokeOfflineJoins(ctx context.Context) error {
	return l.revokeNamesAndJoins(ctx, nil, func(token string) bool { return pki.GetTokenOrigin(token) == "" })
}

// mergeLostRevocations revokes names that a lost cluster had revoked, and whoever has joined with such a token.
func (l *leader) mergeLostRevocations(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	return l.revokeNamesAndJoins(ctx, names, func(token string) bool {
		return slices.Contains(names, token) && !slices.Contains(l.getMap().GetRevokedNames(), token)
	})
}

// revokeNamesAndJoins revokes names, and each certificate with an unverified token that isInvalid selects.
func (l *leader) revokeNamesAndJoins(ctx context.Context, names []string, isInvalid func(token string) bool) error {
	l.joinMu.Lock()
	defer l.joinMu.Unlock()
	var admittedNames []string
	err := scanRecords(l.group.GetDB(), nameTag, func(record *controlpb.CertificateRecord) {
		if slices.ContainsFunc(record.UnverifiedTokens, isInvalid) {
			// The lost cluster may have a valid certificate with this name and another role.
			admittedNames = append(admittedNames, pki.FormatRoleRevocation(record.Name, record.Role))
			l.logger.Error("revoking a name whose join token may have been revoked",
				"name", record.Name, "role", record.Role)
		}
	})
	if err != nil {
		return err
	}
	return l.revokeNames(ctx, slices.Concat(names, admittedNames))
}

func makeNameKey(name string) []byte { return append(makeKey(nameTag), name...) }

func (l *leader) isNameKnown(name string) bool {
	if _, closer, err := l.group.GetDB().Get(makeNameKey(name)); err == nil {
		closer.Close()
		return true
	}
	current := l.getMap()
	return slices.Contains(current.RevokedNames, name) ||
		slices.ContainsFunc(current.Metadata.Nodes, func(n *controlpb.MetadataNode) bool { return n.Name == name }) ||
		slices.ContainsFunc(current.StorageNodes, func(n *controlpb.StorageNode) bool { return n.Name == name })
}
