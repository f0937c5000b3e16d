package controlclient

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// ListCertificates returns the records of all certificates, in order of name.
func (c *Client) ListCertificates(ctx context.Context) (records []*controlpb.CertificateRecord, _ error) {
	for request := new(controlpb.ListCertificatesRequest); ; request.AfterName = records[len(records)-1].Name {
		page, err := Call(ctx, c, controlpb.ListCertificates, request)
		if len(page.GetCertificates()) == 0 {
			return records, err
		}
		records = append(records, page.Certificates...)
	}
}
