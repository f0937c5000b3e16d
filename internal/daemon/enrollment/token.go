package enrollment

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

const (
	tokenPrefix = "vulcan1."
	// MaxTokenLifetime limits how long a leaked token admits machines.
	MaxTokenLifetime = 30 * 24 * time.Hour
)

// Token admits any number of machines in one role until it expires. It is a
// short-lived identity, so a joining machine authenticates the cluster and
// itself by the same mutual TLS as every other caller, and it can be revoked.
type Token struct {
	MetaAddresses []string
	Identity      *pki.Identity
}

type encodedToken struct {
	MetaAddresses []string `json:"meta_addresses"`
	Credentials   string   `json:"credentials"`
}

// CheckTokenGrant returns an error for the arguments that NewToken refuses.
func CheckTokenGrant(role pki.Role, scope *pki.Scope, lifetime time.Duration) error {
	if scope != nil && role != pki.RoleClient {
		return fmt.Errorf("a token for the role %q cannot have a scope; only a client token can", role)
	}
	if role&pki.RoleAny == 0 {
		return fmt.Errorf("a token cannot grant the role %q", role)
	}
	if lifetime <= 0 || lifetime > MaxTokenLifetime {
		return fmt.Errorf("token lifetime %s is not between 0 and %s", lifetime, MaxTokenLifetime)
	}
	return nil
}

// NewToken creates a token that grants role within scope, which is nil for no limit.
// bootstrapID is that of pki.GenerateTokenName.
func NewToken(
	authority *pki.Authority, metaAddresses []string, role pki.Role, scope *pki.Scope, lifetime time.Duration,
	bootstrapID string,
) (*Token, error) {
	if err := CheckTokenGrant(role, scope, lifetime); err != nil {
		return nil, err
	}
	principal := pki.Principal{
		Name: pki.GenerateTokenName(bootstrapID), Role: pki.RoleToken, GrantedRole: role,
	}
	principal.Scope = scope
	identity, err := authority.IssueIdentityFor(principal, lifetime)
	if err != nil {
		return nil, err
	}
	return &Token{MetaAddresses: metaAddresses, Identity: identity}, nil
}

// Encode returns the token as one line of text, which is a secret.
func (t *Token) Encode() (string, error) {
	credentials, err := t.Identity.EncodePEM()
	if err != nil {
		return "", err
	}
	contents, err := json.Marshal(encodedToken{MetaAddresses: t.MetaAddresses, Credentials: string(credentials)})
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(contents), err
}

// DecodeToken reverses Token.Encode, ignoring white space and a byte order mark.
func DecodeToken(text string) (*Token, error) {
	body, hasPrefix := strings.CutPrefix(strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), ""),
		tokenPrefix)
	if !hasPrefix {
		return nil, fmt.Errorf("the join token does not start with %q", tokenPrefix)
	}
	var encoded encodedToken
	contents, err := base64.RawURLEncoding.DecodeString(body)
	if err != nil || json.Unmarshal(contents, &encoded) != nil || len(encoded.MetaAddresses) == 0 {
		return nil, errors.New("the join token is truncated or damaged")
	}
	identity, err := pki.DecodeIdentity([]byte(encoded.Credentials))
	if err != nil {
		return nil, fmt.Errorf("the join token is damaged: %w", err)
	}
	if expiry := identity.GetExpiry(); time.Now().After(expiry) {
		return nil, fmt.Errorf("the join token expired at %s; create another with 'vulcan token'",
			expiry.Format(time.RFC3339))
	}
	return &Token{MetaAddresses: encoded.MetaAddresses, Identity: identity}, nil
}
