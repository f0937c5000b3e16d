package controlpb

import (
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// Methods of the control leader that concern limits.
var (
	// SetLimit returns the resulting limit.
	SetLimit    = rpc.NewMethod[SetLimitRequest, Limit](445, "control.SetLimit", pki.RoleAdmin)
	ListLimits  = rpc.NewMethod[ListLimitsRequest, ListLimitsResponse](446, "control.ListLimits", pki.RoleAdmin)
	ShareLimits = rpc.NewMethod[ShareLimitsRequest, ShareLimitsResponse](447, "control.ShareLimits", clientRoles)
)

// GetWeights returns the weights among the limits of x, or nil.
func (x *ClusterMap) GetWeights() (weights *fairqueue.Weights) {
	for _, limit := range x.GetLimits() {
		if limit.Weight == 0 {
			continue
		}
		if weights == nil {
			weights = &fairqueue.Weights{Users: map[fairqueue.User]float64{}, Clients: map[string]float64{}}
		}
		if limit.Client != "" {
			weights.Clients[limit.Client] = limit.Weight
		} else {
			weights.Users[fairqueue.NewUser(limit.Uid)] = limit.Weight
		}
	}
	return weights
}
