package config

import (
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	validS3File = `cluster_config = "client.toml"
listen_address = "127.0.0.1:9000"
keys_file = "keys.toml"
[buckets]
runs = "/runs"
`
	validS3Keys = `[[key]]
access_key = "ada"
secret_key = "0123456789secret"
uid = 1000
gid = 100
umask = "027"
`
)

func loadS3Text(t *testing.T, file, keys string, keysMode fs.FileMode) (*S3Settings, error) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/s3.toml", []byte(file), 0o644))
	require.NoError(t, os.WriteFile(directory+"/keys.toml", []byte(keys), 0o600))
	require.NoError(t, os.Chmod(directory+"/keys.toml", keysMode))
	return LoadS3(directory + "/s3.toml")
}

func TestS3KeysNeedAPrivateFile(t *testing.T) {
	settings, err := loadS3Text(t, validS3File, "\ufeff"+strings.ReplaceAll(validS3Keys, "\n", "\r\n"), 0o600)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o027), settings.Keys["ada"].GetUmask())
	_, err = loadS3Text(t, validS3File, validS3Keys, 0o640)
	require.ErrorContains(t, err, "chmod 600")
}

func TestInvalidS3SettingsNameTheCauseAndNoSecret(t *testing.T) {
	for _, change := range [][3]string{
		{"127.0.0.1:9000", ":9000", "needs tls_certificate_file"},
		{"127.0.0.1:9000", "9000", "expected HOST:PORT"},
		{"[buckets]", "tls_key_file = 'a'\n[buckets]", "only one of"},
		{"[buckets]", "tls_key_file = 'a'\ntls_certificate_file = 'b'\n[buckets]", "b: no such file"},
		{`keys_file = "keys.toml"`, "", "keys_file is missing"},
		{`runs = "/runs"`, "", "[buckets] is missing or empty"},
		{"runs =", "my_runs =", `name "my_runs"`},
		{`runs = "/runs"`, "runs = '/runs'\nrun42 = '/runs/42/'", `buckets.run42 has "/runs/42/", which is also in`},
		{`runs = "/runs"`, "runs = '/runs'\nalias = '//runs'", "expected separate directories"},
		{`"/runs"`, `"runs"`, "buckets.runs has"},
		{"uid = 1000", "uid = 0", "uid is missing or 0"},
		{"uid = 1000", "uid = -1", "line 4"},
		{"uid = 1000", "uid = 1000\nUID = 1001", `unknown key "key.UID"`},
		{"gid = 100", "", "gid is missing"},
		{"gid = 100", "group = 100", `unknown key "key.group"`},
		{`"027"`, `"28"`, "umask has"},
		{`"0123456789secret"`, "0123456789secret", "line 3"},
		{"0123456789secret", "0123456789secret ", "secret_key is missing or invalid"},
		{"[[key]]", validS3Keys + "[[key]]", `number 2: access_key "ada" is repeated`},
	} {
		replacer := strings.NewReplacer(change[0], change[1])
		_, err := loadS3Text(t, replacer.Replace(validS3File), replacer.Replace(validS3Keys), 0o600)
		require.ErrorContains(t, err, change[2])
		require.NotContains(t, err.Error(), "0123456789")
	}
}
