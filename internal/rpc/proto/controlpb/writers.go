package controlpb

import "github.com/vulcan-fs/vulcan/internal/rpc"

// ListOpenWriters is served by the control leader.
var ListOpenWriters = rpc.NewMethod[ListOpenWritersRequest, ListOpenWritersResponse](
	495, "control.ListOpenWriters", clientRoles)
