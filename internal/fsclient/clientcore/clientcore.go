// Package clientcore lets Vulcan's own commands reach the session of a client.Client, which the public
// API does not expose because it checks no permissions.
package clientcore

import (
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
)

// Get returns the session of a *client.Client. Package client sets it.
var Get func(client any) *fsclient.Client

// GetTree returns what a *client.Client works with. Package client sets it.
var GetTree func(client any) *treeclient.Client
