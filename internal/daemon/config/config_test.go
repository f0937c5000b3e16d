package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const minimalText = "meta_addresses = [\"a:7400\"]\ncredentials_file = \"node.pem\"\n"

func TestFileReadsTheSameHoweverItWasSaved(t *testing.T) {
	text := minimalText + "[storage]\ncapacity = \"2 GiB\"\n"
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for name, variant := range map[string]string{
		"clean":            text,
		"byte order mark":  "\ufeff" + text,
		"CRLF":             strings.ReplaceAll(text, "\n", "\r\n"),
		"UTF-16":           utf16Text,
		"no final newline": strings.TrimSpace(text),
		"bare number":      strings.Replace(text, `"2 GiB"`, "2147483648", 1),
	} {
		file, err := parseFile([]byte(variant))
		require.NoError(t, err, name)
		require.Equal(t, &File{
			MetaAddresses: []string{"a:7400"}, CredentialsFile: "node.pem",
			Storage: Storage{Capacity: ByteSize{2 << 30}},
		}, file, name)
	}
}

func TestErrorNamesTheKey(t *testing.T) {
	for text, expected := range map[string]string{
		minimalText + "port = \"a:1\"":                               `line 3: unknown key "port"`,
		minimalText + "[storage]\nsize = 1":                          `line 4: unknown key "storage.size"`,
		minimalText + "[storage]\ncapacity = \"1,5 TB\"":             "capacity",
		minimalText + "[storage]\nbackground_rate = '500 Mb'":        `"500 Mb" is in bits`,
		minimalText + "[mount]\nread_only = true\nRead_Only = false": `unknown key "mount.Read_Only"`,
		minimalText + "[Mount]\nread_only = true":                    `unknown key "Mount"`,
		minimalText + "[client]\ntimeout = '1 5 s'":                  "timeout",
		minimalText + "[storage]\ncapacity = -1":                     "capacity",
		minimalText + "[storage]\ncapacity = 28":                     "storage.capacity: the size 28 needs a unit",
		minimalText + "[storage]\ncapacity = \"1.5\"":                "needs a unit",
		minimalText + "[meta]\nretention = \"-7d\"":                  "retention",
		minimalText + "[meta]\nretention = \"300000d\"":              "retention",
		minimalText + "[client]\ntimeout = 60":                       "timeout",
		minimalText + "address = \"host\"":                           `address has "host"`,
		minimalText + "address = 7400":                               "address",
		minimalText + "log_level = \"loud\"":                         "log_level",
		"credentials_file = \"node.pem\"":                            "meta_addresses",
		strings.Replace(minimalText, "7400", "740000", 1):            "meta_addresses",
	} {
		_, err := parseFile([]byte(text))
		require.ErrorContains(t, err, expected, text)
	}
}

func TestDurationUnits(t *testing.T) {
	for text, expected := range map[string]time.Duration{
		"7d": 168 * time.Hour, "1w": 168 * time.Hour, "1.5d": 36 * time.Hour, "1d12h": 36 * time.Hour,
		"1.5h": 90 * time.Minute, "250ms": 250 * time.Millisecond, "0": 0,
		"60 s": time.Minute, "1 min": time.Minute, "7 days": 168 * time.Hour, "1\u00a0h 30 min ": 90 * time.Minute,
	} {
		file, err := parseFile([]byte(minimalText + "[meta]\nretention = '" + text + "'"))
		require.NoError(t, err, text)
		require.Equal(t, expected, file.Meta.Retention.Duration, text)
	}
}

func TestSavedFileLoadsWithPathsRelativeToIt(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "node.toml")
	file := File{
		MetaAddresses: []string{"a:1"}, CredentialsFile: "node.pem", DataDirectory: "/data",
		Storage: Storage{Capacity: ByteSize{12345}},
	}
	require.NoError(t, file.Save(path))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(contents), "[client]", "defaults are not written")

	t.Setenv(EnvironmentVariable, path)
	loaded, err := Load("")
	require.NoError(t, err)
	file.CredentialsFile = filepath.Join(directory, "node.pem")
	require.Equal(t, &file, loaded)
}

func TestLoadResolvesParentComponentAfterSymlink(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(root+"/test/work", 0o755))
	require.NoError(t, os.Symlink("test/work", root+"/link"))
	require.NoError(t, os.WriteFile(root+"/admin.toml", []byte(minimalText), 0o644))
	require.NoError(t, os.WriteFile(root+"/test/admin.toml", []byte(minimalText), 0o644))
	t.Chdir(root + "/link")
	for _, path := range []string{root + "/link/../admin.toml", "../admin.toml"} {
		file, err := Load(path)
		require.NoError(t, err)
		require.Equal(t, root+"/test/node.pem", file.CredentialsFile, path)
	}
}
