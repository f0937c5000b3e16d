package storagepb

import (
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

var (
	// OfferFragments is Offer for the fragments that the node owns. It fails with StaleMap if the owners of a
	// stripe or the setting of erasure coding have changed since the caller's map (B5).
	OfferFragments = rpc.NewMethod[OfferFragmentsRequest, OfferResponse](520,
		"storage.OfferFragments", pki.RoleStorage)

	// GetFragment returns unverified bytes of a fragment that the node stores. It calls no other node.
	GetFragment = rpc.NewBulkMethod[GetFragmentRequest, GetFragmentResponse](521,
		"storage.GetFragment", readerRoles).WithAdmissionLimit().
		WithResponseBytes(func(request *GetFragmentRequest) int { return int(request.Length) })

	// Purge removes the bytes of all deleted blocks and fragments from the node's files. It can take hours.
	Purge = rpc.NewMethod[PurgeRequest, PurgeResponse](522, "storage.Purge", pki.RoleAdmin)
)
