// Package pki implements the cluster's certificate authority and the
// identities that processes present over mutual TLS.
//
// A certificate names its holder in the common name and its role in the
// organizational unit. Peers are authenticated by role, not by host name.
package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"regexp"
	"strings"
)

// Role is a set of roles. A certificate has exactly one.
type Role uint8

// The roles of a cluster's processes.
const (
	RoleClient Role = 1 << iota
	RoleStorage
	RoleMeta
	RoleAdmin
	// RoleToken is a join token, which may only request a certificate.
	RoleToken

	// RoleAny is the set of all roles of a cluster's members.
	RoleAny = RoleClient | RoleStorage | RoleMeta | RoleAdmin
)

// roleNames[i] is the name of the role 1<<i.
var roleNames = []string{"client", "storage", "meta", "admin", "token"}

// ParseRole returns the role with the given name.
func ParseRole(name string) (Role, error) {
	for index, roleName := range roleNames {
		if name == roleName {
			return 1 << index, nil
		}
	}
	return 0, fmt.Errorf("role %q is not one of %s", name, strings.Join(roleNames, ", "))
}

func (role Role) String() string {
	var names []string
	for index, name := range roleNames {
		if role&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, "|")
}

// Principal is the holder of a certificate.
type Principal struct {
	Name string
	Role Role
	// GrantedRole is the role that the holder of a join token may request.
	GrantedRole Role
	// Scope limits a client, or the clients that a token admits. It is nil for no limit.
	Scope *Scope
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

func (p Principal) getSubject() (pkix.Name, error) {
	if !namePattern.MatchString(p.Name) {
		return pkix.Name{}, fmt.Errorf("name %q does not match %s", p.Name, namePattern)
	}
	subject := pkix.Name{CommonName: p.Name, OrganizationalUnit: append(p.Scope.encodeUnits(), p.Role.String())}
	if p.Role == RoleToken {
		subject.Organization = []string{p.GrantedRole.String()}
	}
	return subject, nil
}

// GetPrincipal returns the holder that certificate names.
func GetPrincipal(certificate *x509.Certificate) (Principal, error) {
	subject := certificate.Subject
	principal := Principal{Name: subject.CommonName}
	scope, roleUnits, err := parseScopeUnits(subject.OrganizationalUnit)
	if err == nil {
		principal.Scope = scope
		principal.Role, err = ParseRole(strings.Join(roleUnits, ","))
	}
	if principal.Role == RoleToken {
		principal.GrantedRole, err = ParseRole(strings.Join(subject.Organization, ","))
	}
	if err != nil {
		return Principal{}, fmt.Errorf("certificate of %q: %w", principal.Name, err)
	}
	return principal, nil
}
