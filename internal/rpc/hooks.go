package rpc

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// ScopeGuard sees every call of a caller whose certificate has a scope, and no other call.
type ScopeGuard interface {
	// CheckRequest returns nil if the handler may run. It may clear optional parts of request.
	CheckRequest(ctx context.Context, caller pki.Principal, request Message) error
	// FilterResponse returns what the caller receives instead of the handler's response.
	FilterResponse(ctx context.Context, caller pki.Principal, response Message) (Message, error)
}

// SetScopeGuard installs the server's only guard. A server without one refuses all scoped callers.
func (s *Server) SetScopeGuard(guard ScopeGuard) { s.scopeGuard.Store(&guard) }

func (s *Server) checkScope(
	ctx context.Context, caller *pki.CertificateInfo, method *descriptor, request Message,
) error {
	if caller.Scope == nil {
		return nil
	}
	guard := s.scopeGuard.Load()
	if guard == nil {
		return fserr.New(fserr.Denied, "%s is not served to the scoped certificate of %q", method.name, caller.Name)
	}
	return (*guard).CheckRequest(ctx, caller.Principal, request)
}

// FinishedCall is a call that its handler has answered, or that was refused for
// the caller's role, scope or revocation.
type FinishedCall struct {
	Caller     *pki.CertificateInfo
	MethodName string
	// AllowedRoles are the roles that may call the method.
	AllowedRoles pki.Role
	// Request is nil if the call was refused before it was decoded.
	Request Message
	// Response is valid only if Err is nil.
	Response Message
	Err      error
}

// Auditor sees each call before its result is sent. Calls are concurrent.
type Auditor func(FinishedCall)

// SetAuditor installs the server's only auditor.
func (s *Server) SetAuditor(auditor Auditor) { s.auditor.Store(&auditor) }

func (s *Server) auditCall(caller *pki.CertificateInfo, method *descriptor, request, response Message, err error) {
	if auditor := s.auditor.Load(); auditor != nil {
		(*auditor)(FinishedCall{caller, method.name, method.callers, request, response, err})
	}
}
