// Package nodepb defines the calls that concern a process and its credentials.
package nodepb

import (
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

var (
	// Ping is answered by every metadata and storage node once it has started.
	Ping = rpc.NewMethod[PingRequest, PingResponse](1, "node.Ping", pki.RoleAny)
	// Certify asks a metadata node for a certificate: a first one with a join
	// token, and otherwise a renewal.
	Certify = rpc.NewMethod[CertifyRequest, CertifyResponse](2, "node.Certify", pki.RoleAny|pki.RoleToken)
	// SampleActivity counts the calls that a node serves during an interval.
	SampleActivity = rpc.NewMethod[SampleActivityRequest, Activity](3, "node.SampleActivity", pki.RoleAdmin)
	// GetMetaSettings is answered by every metadata node.
	GetMetaSettings = rpc.NewMethod[GetMetaSettingsRequest, GetMetaSettingsResponse](
		7, "node.GetMetaSettings", pki.RoleMeta)
	// ReadClock is answered by every metadata and storage node.
	ReadClock = rpc.NewMethod[ReadClockRequest, ClockReading](8, "node.ReadClock", pki.RoleMeta)
	// SaveRevocations returns once a metadata or storage node has stored the names. Release 0.6.0 lacks it.
	SaveRevocations = rpc.NewMethod[SaveRevocationsRequest, SaveRevocationsResponse](
		9, "node.SaveRevocations", pki.RoleMeta)
)
