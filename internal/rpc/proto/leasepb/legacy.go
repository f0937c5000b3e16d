package leasepb

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The methods that a shard's leader serves to the clients of release 0.3.0.
var (
	Renew   = rpc.NewMethod[RenewRequest, RenewResponse](300, "lease.Renew", pki.RoleClient|pki.RoleAdmin)
	Release = rpc.NewMethod[ReleaseRequest, ReleaseResponse](301, "lease.Release", pki.RoleClient|pki.RoleAdmin)
)

// LegacyKey names what one lease covers: the entry Name in Directory or, if Name is
// empty, the mode and owner of Directory itself.
type LegacyKey struct {
	Directory ids.Inode
	Name      string
}

// LegacyValue is what a lease covers. It is immutable.
type LegacyValue struct {
	// Subdirectory is the target of an entry's key.
	Subdirectory ids.Inode
	// State is the value of a directory's own key.
	State *namespacepb.InodeState
}

// GetKey returns the recalled key.
func (r *Recall) GetKey() LegacyKey {
	return LegacyKey{Directory: ids.Inode(r.Directory), Name: string(r.Name)}
}

// NewGrant returns the grant of a shared key.
func NewGrant(sequence uint64, key LegacyKey, value LegacyValue) *Grant {
	return &Grant{
		Sequence: sequence, Directory: uint64(key.Directory), Name: []byte(key.Name),
		Subdirectory: uint64(value.Subdirectory), State: value.State,
	}
}

// GetKey returns the granted key.
func (g *Grant) GetKey() LegacyKey {
	return LegacyKey{Directory: ids.Inode(g.Directory), Name: string(g.Name)}
}

// GetValue returns the value of the granted key.
func (g *Grant) GetValue() LegacyValue {
	return LegacyValue{Subdirectory: ids.Inode(g.Subdirectory), State: g.State}
}
