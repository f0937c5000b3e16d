package namespace

import (
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Before Format3, root of a user namespace passed both checks of a sticky directory for any mapped owner.

func (e *execution) mayRemoveAnyFromSticky(directory *namespacepb.Attributes) bool {
	if !e.isAtLeast(version.Format3) {
		return e.caller.IsOwner(directory)
	}
	return e.caller.ToCredentials().MayRemoveAnyFromSticky(directory.ToFile())
}

func (e *execution) mayRemoveFromSticky(file *namespacepb.Attributes) bool {
	if !e.isAtLeast(version.Format3) {
		return e.caller.IsOwner(file)
	}
	return e.caller.ToCredentials().MayRemoveFromSticky(file.ToFile())
}
