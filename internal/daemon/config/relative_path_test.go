package config

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestLoadResolvesParentOfASymlinkedDirectory(t *testing.T) {
	root := t.TempDir()
	contents := "meta_addresses = ['meta:7000']\ncredentials_file = 'node.pem'\ndata_directory = '../data'\n"
	require.NoError(t, errors.Join(os.MkdirAll(root+"/site/etc", 0o755), os.Symlink("site/etc", root+"/link"),
		os.WriteFile(root+"/link/node.toml", []byte(contents), 0o644)))
	file, err := Load(root + "/link/node.toml")
	require.NoError(t, err)
	require.Contains(t, []string{root + "/site/data", root + "/data"}, file.DataDirectory)
	knownbug.ExpectFailure(t, "config-parent-of-symlink", file.DataDirectory == root+"/data", ".. is removed lexically")
}
