package enrollment

import (
	"context"
	"crypto/x509"
	"log/slog"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

const (
	// recordTimeout is short, because a renewal must not depend on a control leader.
	recordTimeout = time.Second
	// nameCheckTimeout leaves time to answer within the caller's requestTimeout.
	nameCheckTimeout = requestTimeout - time.Second
)

// NameRecorder calls controlpb.RecordNames.
type NameRecorder func(context.Context, *controlpb.RecordNamesRequest) error

type issuer struct {
	endpoint    *rpc.Endpoint
	authority   *pki.Authority
	recordNames NameRecorder
	logger      *slog.Logger
	settings    config.Meta
}

// ServeCertificates makes a metadata node certify the keys of joining and
// renewing members. It passes the certificates of holders and tokens to recordNames.
// logger receives a line for each certificate, and must not drop any. A joining metadata node gets settings.
func ServeCertificates(
	endpoint *rpc.Endpoint, authority *pki.Authority, recordNames NameRecorder, logger *slog.Logger,
	settings config.Meta,
) {
	settings.CacheSize = config.ByteSize{} // It depends on the machine.
	nodepb.Certify.Handle(endpoint.Server, issuer{endpoint, authority, recordNames, logger, settings}.issueCertificate)
	serveSettings(endpoint.Server, settings)
}

func (i issuer) issueCertificate(ctx context.Context, request *nodepb.CertifyRequest) (*nodepb.CertifyResponse, error) {
	// The role and the scope come from the caller's certificate, never from the name.
	caller := rpc.GetPeerCertificate(ctx)
	holder := pki.CertificateInfo{Principal: caller.Principal}
	holder.Expiry = i.endpoint.Clock.GetTime().Add(pki.CertificateLifetime)
	if caller.Role == pki.RoleToken {
		// The control group has no record of this name, because it was certified before any node ran.
		if request.Name == administratorName && caller.GrantedRole != pki.RoleAdmin {
			return nil, fserr.New(fserr.Denied, "the name %q is reserved for an administrator; choose another",
				request.Name)
		}
		holder.Principal = pki.Principal{Name: request.Name, Role: caller.GrantedRole, Scope: caller.Scope}
	}
	if holder.Name != request.Name {
		return nil, fserr.New(fserr.Denied, "%q cannot renew the certificate of %q", caller.Name, request.Name)
	}
	if i.endpoint.IsRevoked(holder.Principal) {
		return nil, fserr.New(fserr.Denied, "the name %q is revoked; choose another", request.Name)
	}
	publicKey, err := x509.ParsePKIXPublicKey(request.PublicKey)
	if err != nil {
		return nil, fserr.New(fserr.Invalid, "public_key: %v", err)
	}
	certificate, err := i.authority.CertifyKey(holder.Principal, publicKey, holder.Expiry)
	if err != nil {
		return nil, fserr.New(fserr.Invalid, "%v", err)
	}
	if err := i.recordCertificate(ctx, caller, holder); err != nil {
		return nil, err
	}
	i.logger.Info("certificate issued", "name", holder.Name, "caller", caller.Name, "scope", holder.Scope.String())
	response := &nodepb.CertifyResponse{Certificate: certificate.Raw}
	if caller.GrantedRole == pki.RoleMeta {
		response.Authority, err = i.authority.EncodePEM()
	}
	if err == nil && holder.Role == pki.RoleMeta {
		response.MetaSettings, err = toml.Marshal(i.settings)
	}
	return response, err
}

// recordCertificate returns an error if holder must not get its certificate. A join needs
// the control leader, which knows all names and revocations. A renewal does not, because a
// revocation also covers the renewed certificate.
func (i issuer) recordCertificate(ctx context.Context, caller, holder pki.CertificateInfo) error {
	record := controlpb.NewCertificateRecord(holder)
	request := &controlpb.RecordNamesRequest{Certificates: []*controlpb.CertificateRecord{record}}
	if caller.Role == pki.RoleToken {
		record.Token, request.IsJoin = caller.Name, true
		request.Certificates = append(request.Certificates, controlpb.NewCertificateRecord(caller))
	}
	timeout := recordTimeout
	if request.IsJoin {
		timeout = nameCheckTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := i.recordNames(ctx, request)
	if err == nil || request.IsJoin || fserr.Is(err, fserr.Denied) {
		return err
	}
	i.logger.Warn("cannot record the name of a certificate", "name", holder.Name, "error", err)
	return nil
}
