package config

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadRefusesParentOfASymlinkedDirectory(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, errors.Join(os.MkdirAll(root+"/site/etc", 0o755),
		os.Symlink("site/etc", root+"/link"), os.Symlink("site", root+"/site-link"),
		os.WriteFile(root+"/link/node.toml", []byte(minimalText+"data_directory = '../data'"), 0o644)))
	_, err := Load(root + "/link/node.toml")
	require.ErrorContains(t, err, fmt.Sprintf("can mean %q or %q", root+"/data", root+"/site/data"))

	for _, parent := range []string{root + "/site", root + "/site-link"} {
		file, err := Load(parent + "/etc/node.toml")
		require.NoError(t, err)
		require.Equal(t, parent+"/data", file.DataDirectory)
	}
}

func TestPathsThatAShellWouldChangeAreRefused(t *testing.T) {
	for key, format := range map[string]string{
		"authority_file":              "authority_file = %q",
		"data_directory":              "data_directory = %q",
		"data_directories":            "data_directories = ['/a', %q]",
		"mount.path":                  "[mount]\npath = %q",
		"client.disk_cache_directory": "[client]\ndisk_cache_directory = %q",
		"meta.audit_log_file":         "[meta]\naudit_log_file = %q",
	} {
		for _, path := range []string{
			"~/data", "~user", "$HOME/data", "/data/${HOST}", " /data", "/data ", "\u200b/data",
		} {
			_, err := parseFile(fmt.Appendf([]byte(minimalText), format, path))
			require.ErrorContains(t, err, fmt.Sprintf("%s has %q", key, path))
		}
		for _, path := range []string{"/two words", "./~", "/data~", "/share$", "/données"} {
			_, err := parseFile(fmt.Appendf([]byte(minimalText), format, path))
			require.NoError(t, err)
		}
	}
}
