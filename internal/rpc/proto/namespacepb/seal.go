package namespacepb

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

// GetSealManifest is a call of clients.
var GetSealManifest = rpc.NewMethod[GetSealManifestRequest, GetSealManifestResponse](
	290, "namespace.GetSealManifest", clientRoles).WithAdmissionLimit()

// CheckMutable returns EPERM if a seal has frozen the inode.
func (attributes *Attributes) CheckMutable() error {
	if attributes.GetSeal() != nil {
		return fserr.FromErrno(syscall.EPERM)
	}
	return nil
}

// GetPublishedSeal returns the id of the seal whose root the inode is, if that is complete, and otherwise 0.
func (attributes *Attributes) GetPublishedSeal() uint64 {
	if mark := attributes.GetSeal(); mark.GetPhase() == SealMark_PHASE_SEALED {
		return mark.Id
	}
	return 0
}
