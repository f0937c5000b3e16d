package pki

import "strings"

// roleSeparator cannot occur in a name that an administrator revokes.
const roleSeparator = " "

// FormatRoleRevocation returns the entry of a list of revoked names that covers name only with role.
func FormatRoleRevocation(name, role string) string { return role + roleSeparator + name }

// ParseRevocation splits an entry of a list of revoked names. role is empty if entry covers all roles.
func ParseRevocation(entry string) (name, role string) {
	if role, name, hasRole := strings.Cut(entry, roleSeparator); hasRole {
		return name, role
	}
	return entry, ""
}
