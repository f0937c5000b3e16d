package config

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadResolvesParentOfASymlinkedDirectory(t *testing.T) {
	root := t.TempDir()
	contents := "meta_addresses = ['meta:7000']\ncredentials_file = 'node.pem'\ndata_directory = '../data'\n"
	require.NoError(t, errors.Join(os.MkdirAll(root+"/site/etc", 0o755), os.Symlink("site/etc", root+"/link"),
		os.WriteFile(root+"/link/node.toml", []byte(contents), 0o644)))
	file, err := Load(root + "/link/node.toml")
	require.NoError(t, err)
	require.Equal(t, root+"/site/data", file.DataDirectory)

	require.NoError(t, os.Mkdir(root+"/data", 0o755))
	file, err = Load(root + "/link/node.toml")
	require.NoError(t, err)
	require.Equal(t, root+"/data", file.DataDirectory, "an upgraded node must keep its data directory")

	require.NoError(t, os.Mkdir(root+"/site/data", 0o755))
	_, err = Load(root + "/link/node.toml")
	require.ErrorContains(t, err, "use an absolute path")
}
