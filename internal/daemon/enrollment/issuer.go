package enrollment

import (
	"context"
	"crypto/x509"
	"log/slog"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

// recordTimeout is short, because a renewal must not depend on a control leader.
const recordTimeout = time.Second

// ServeCertificates makes a metadata node certify the keys of joining and
// renewing members. It passes the names of holders and tokens to recordNames.
func ServeCertificates(
	endpoint *rpc.Endpoint, authority *pki.Authority, recordNames func(context.Context, ...string) error,
	logger *slog.Logger,
) {
	nodepb.Certify.Handle(endpoint.Server, func(ctx context.Context, request *nodepb.CertifyRequest) (*nodepb.CertifyResponse, error) {
		caller := rpc.GetPeer(ctx)
		if endpoint.IsRevoked(request.Name) {
			return nil, fserr.New(fserr.Denied, "the name %q is revoked; choose another", request.Name)
		}
		response, err := certifyKey(authority, caller, request, endpoint.Clock.GetTime().Add(pki.CertificateLifetime))
		if err == nil {
			logger.Info("certificate issued", "name", request.Name, "caller", caller.Name)
			ctx, cancel := context.WithTimeout(ctx, recordTimeout)
			defer cancel()
			if err := recordNames(ctx, request.Name, caller.Name); err != nil {
				logger.Warn("cannot record the name of a certificate", "name", request.Name, "error", err)
			}
		}
		return response, err
	})
}

func certifyKey(
	authority *pki.Authority, caller pki.Principal, request *nodepb.CertifyRequest, expiry time.Time,
) (*nodepb.CertifyResponse, error) {
	holder := caller
	if caller.Role == pki.RoleToken {
		holder = pki.Principal{Name: request.Name, Role: caller.GrantedRole}
	}
	if holder.Name != request.Name {
		return nil, fserr.New(fserr.Denied, "%q cannot renew the certificate of %q", caller.Name, request.Name)
	}
	publicKey, err := x509.ParsePKIXPublicKey(request.PublicKey)
	if err != nil {
		return nil, fserr.New(fserr.Invalid, "public_key: %v", err)
	}
	certificate, err := authority.CertifyKey(holder, publicKey, expiry)
	if err != nil {
		return nil, fserr.New(fserr.Invalid, "%v", err)
	}
	response := &nodepb.CertifyResponse{Certificate: certificate.Raw}
	if caller.GrantedRole == pki.RoleMeta {
		response.Authority, err = authority.EncodePEM()
	}
	return response, err
}
