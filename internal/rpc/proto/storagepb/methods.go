// Package storagepb defines the calls that a storage node serves.
package storagepb

import (
	"cmp"
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// MaxBatchCount is the largest number of blocks that one request may name.
const MaxBatchCount = 1024

const (
	clientRoles = pki.RoleClient | pki.RoleAdmin
	readerRoles = clientRoles | pki.RoleStorage | pki.RoleMeta
)

// Every call is safe to repeat.
var (
	// Put stores a block. It succeeds only when the node has verified the hash
	// and made the bytes and the stamp durable (B1). Errors: StaleMap (refresh
	// the map and choose again), Corrupt (the payload does not match the hash),
	// and NoSpace, Overloaded or Unavailable (go on to the next candidate).
	Put = rpc.NewBulkMethod[PutRequest, PutResponse](500, "storage.Put", clientRoles).WithAdmissionLimit()

	// Stamp is a put without the bytes, for blocks that the node already has.
	// Its errors are those of Put.
	Stamp = rpc.NewMethod[StampRequest, StampResponse](501, "storage.Stamp", clientRoles).SharingBulkConnection()

	// Get returns a block or a range of it, unverified: the caller must pass
	// the payload to block.VerifyPayload (B2). Errors: NotFound, or Corrupt for
	// a copy that cannot be read.
	Get = rpc.NewBulkMethod[GetRequest, GetResponse](502, "storage.Get", readerRoles).WithAdmissionLimit().
		WithResponseBytes(func(request *GetRequest) int { return cmp.Or(int(request.Length), block.MaxSize) })

	// FindSource reserves a source of a hot block, and waits up to a second for
	// one. It is a bulk method so that it shares the connection of the Get before it.
	FindSource = rpc.NewBulkMethod[FindSourceRequest, FindSourceResponse](622, "storage.FindSource", clientRoles)

	// ReportTransfer releases that source and makes the caller one.
	ReportTransfer = rpc.NewBulkMethod[ReportTransferRequest, ReportTransferResponse](623,
		"storage.ReportTransfer", clientRoles)

	// GetCached returns a whole hot block, unverified. A storage node reads it
	// through from an owner. A mount answers NotFound unless it has the block.
	GetCached = rpc.NewBulkMethod[GetCachedRequest, GetCachedResponse](620, "storage.GetCached", clientRoles).
			ServedBy(clientRoles | pki.RoleStorage)

	// Probe does nothing. Every server of Get or GetCached answers it.
	Probe = rpc.NewMethod[ProbeRequest, ProbeResponse](621, "storage.Probe",
		readerRoles).ServedBy(clientRoles | pki.RoleStorage)

	// Check returns the state of the node's copy of each block.
	Check = rpc.NewMethod[CheckRequest, CheckResponse](503, "storage.Check", readerRoles).SharingBulkConnection()

	// ReportCorrupt tells a node that its copy failed verification. The node
	// verifies the copy itself and, if it is bad, replaces it from a peer.
	ReportCorrupt = rpc.NewMethod[ReportCorruptRequest, ReportCorruptResponse](504,
		"storage.ReportCorrupt", readerRoles)
)

// HandleProbes makes server answer Probe.
func HandleProbes(server *rpc.Server) {
	Probe.Handle(server, func(context.Context, *ProbeRequest) (*ProbeResponse, error) { return &ProbeResponse{}, nil })
}

// The calls of repair.
var (
	// Offer compares blocks with a holder, which raises its stamps to the
	// caller's. It fails with StaleMap if a block's candidates have changed since the caller's map (B4).
	Offer = rpc.NewMethod[OfferRequest, OfferResponse](510, "storage.Offer", pki.RoleStorage)

	// RequestRepair asks a node to offer its blocks of some groups to their owners.
	RequestRepair = rpc.NewMethod[RequestRepairRequest, RequestRepairResponse](511,
		"storage.RequestRepair", pki.RoleStorage)
)

// Echo returns its payload. Storage nodes test with it that blocks pass between them.
var Echo = rpc.NewBulkMethod[EchoRequest, EchoResponse](512, "storage.Echo", pki.RoleStorage)
