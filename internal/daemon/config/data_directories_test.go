package config

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

func TestDataDirectoriesMustBeDistinctAndOnAStorageNode(t *testing.T) {
	file := File{DataDirectories: []string{"/a", "/b"}}
	require.NoError(t, file.CheckDataDirectories(pki.RoleStorage))
	require.ErrorContains(t, file.CheckDataDirectories(pki.RoleMeta), "only a storage node")
	file.DataDirectories[1] = "/a/"
	require.ErrorContains(t, file.CheckDataDirectories(pki.RoleStorage), `repeated path "/a/"`)
	file.DataDirectory = "/c"
	require.ErrorContains(t, file.CheckDataDirectories(pki.RoleStorage), "both set")
}
