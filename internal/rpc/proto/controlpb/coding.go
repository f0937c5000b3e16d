package controlpb

import (
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// SetCoding is a method of the control leader.
var SetCoding = rpc.NewMethod[SetCodingRequest, SetCodingResponse](496, "control.SetCoding", pki.RoleAdmin)
