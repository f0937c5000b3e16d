package controlpb

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// NewCertificateRecord returns the record of a certificate.
func NewCertificateRecord(info pki.CertificateInfo) *CertificateRecord {
	return &CertificateRecord{
		Name: info.Name, Role: info.Role.String(), GrantedRole: info.GrantedRole.String(),
		Scope: info.Scope.String(), ExpirySeconds: info.Expiry.Unix(),
	}
}

// CheckRevocations refuses a join whose name or token is revoked in clusterMap.
func (r *RecordNamesRequest) CheckRevocations(clusterMap *ClusterMap) error {
	for _, record := range r.Certificates {
		roleEntry := pki.FormatRoleRevocation(record.Name, record.Role)
		coversRecord := func(entry string) bool { return entry == record.Name || entry == roleEntry }
		if r.IsJoin && slices.ContainsFunc(clusterMap.GetRevokedNames(), coversRecord) {
			return fserr.New(fserr.Denied, "the name %q is revoked", record.Name)
		}
	}
	return nil
}

// CheckServerName refuses a join under the name of a server of another role, or of a storage node
// that is up. A metadata token yields the authority's key, so no check could restrict it further.
func (r *RecordNamesRequest) CheckServerName(clusterMap *ClusterMap) error {
	if !r.IsJoin || len(r.Certificates) == 0 {
		return nil
	}
	joining := r.Certificates[0]
	for _, node := range clusterMap.GetMetadata().GetNodes() {
		if node.Name == joining.Name && joining.Role != pki.RoleMeta.String() {
			return fserr.New(fserr.Denied, "the name %q belongs to a metadata node; choose another", node.Name)
		}
	}
	for _, node := range clusterMap.GetStorageNodes() {
		switch {
		case node.Name != joining.Name:
		case joining.Role != pki.RoleStorage.String():
			return fserr.New(fserr.Denied, "the name %q belongs to a storage node; choose another", node.Name)
		case node.State != NodeState_NODE_STATE_REMOVED && !node.Down:
			return fserr.New(fserr.Denied, "the name %q belongs to a storage node that is up; "+
				"choose another, or stop the node and wait until 'vulcan status' reports it as down", node.Name)
		}
	}
	return nil
}
