package backupfile

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const certificatesPerCall = 500

// listCertificates returns the control group's records, which are in no shard.
func listCertificates(ctx context.Context, client *controlclient.Client) ([]*controlpb.CertificateRecord, error) {
	if client.GetMap().Record().GetClusterVersion() < version.Format2 {
		return nil, nil
	}
	records, err := client.ListCertificates(ctx)
	for _, record := range records {
		record.IsRevoked = false // The cluster map has the revocations.
		record.UnverifiedTokens = nil
	}
	return records, err
}

func restoreCertificates(
	ctx context.Context, client *controlclient.Client, records []*controlpb.CertificateRecord,
) error {
	for page := range slices.Chunk(records, certificatesPerCall) {
		request := &controlpb.RecordNamesRequest{Certificates: page}
		if _, err := controlclient.Call(ctx, client, controlpb.RecordNames, request); err != nil {
			return err
		}
	}
	return nil
}
