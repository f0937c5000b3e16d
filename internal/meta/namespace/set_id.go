package namespace

import (
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// removeSetIDAfterWrite keeps the content of an unprivileged caller from running
// with the privileges of the file's owner or group.
func (e *execution) removeSetIDAfterWrite(attributes *namespacepb.Attributes) {
	if e.isAtLeast(version.Format2) {
		attributes.Mode = e.caller.ToCredentials().GetModeAfterWrite(attributes.ToFile())
	} else if !e.caller.IsPrivileged() {
		attributes.ClearSetID()
	}
}
