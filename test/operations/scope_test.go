package operations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// runJoin joins with a new token, and returns the directory of the configuration.
func (f fixture) runJoin(name string, tokenArguments ...string) (string, testcluster.Result) {
	directory, token := f.t.TempDir(), f.RequireCommand(append([]string{"token"}, tokenArguments...)...)
	tokenPath := filepath.Join(directory, "token")
	require.NoError(f.t, os.WriteFile(tokenPath, []byte(token), 0o600))
	return directory, f.RunCommand("join", tokenPath, "--dir", directory, "--name", name)
}

// remountWithScope restarts the only mount with a scoped certificate that has been renewed once.
func (f fixture) remountWithScope(name string, flags ...string) {
	directory, result := f.runJoin(name, append([]string{"client"}, flags...)...)
	require.Zero(f.t, result.ExitCode, result.Stderr)
	f.RequireCommand("certificate", "renew", "--config", filepath.Join(directory, "mount.toml"))
	mounts := f.ListNodes(localcluster.RoleMount)
	require.NoError(f.t, f.Down(mounts))
	file, err := config.Load(f.GetConfigPath(mounts[0]))
	require.NoError(f.t, err)
	file.CredentialsFile = filepath.Join(directory, "mount.pem")
	require.NoError(f.t, file.Save(f.GetConfigPath(mounts[0])))
	f.StartStoppedNodes()
}

func startAuditedFixture(t *testing.T) (_ fixture, auditPath string) {
	t.Parallel()
	auditPath = filepath.Join(t.TempDir(), "audit.jsonl")
	configure := func(_ localcluster.Node, file *config.File) { file.Meta.AuditLogFile = auditPath }
	cluster := testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 1, Configure: configure})
	return fixture{Cluster: cluster, t: t}, auditPath
}

func TestScopedMounts(t *testing.T) {
	f, _ := startAuditedFixture(t)
	archive, runs := f.Mounts[0]+"/data/archive", f.Mounts[0]+"/data/runs"
	for _, directory := range []string{archive, runs} {
		require.NoError(t, os.MkdirAll(directory, 0o755))
		require.NoError(t, os.WriteFile(directory+"/old", []byte("ACGT"), 0o644))
	}
	requireContents := func(path string) {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "ACGT", string(contents))
	}
	require.Contains(t, f.RunCommand("token", "client", "--project", "/data/runs").Stderr, "vulcan quota set")
	require.Contains(t, f.RunCommand("token", "admin", "--read-only").Stderr, "cannot have a scope")
	f.RequireCommand("quota", "set", "/data/runs", "--bytes", "0")

	f.remountWithScope("sequencer", "--project", "/data/runs")
	require.NoError(t, os.Mkdir(runs+"/lane", 0o755))
	require.NoError(t, os.WriteFile(runs+"/lane/new", []byte("ACGT"), 0o644))
	require.NoError(t, os.Rename(runs+"/lane/new", runs+"/new"))
	require.NoError(t, os.Remove(runs+"/lane"))
	requireContents(runs + "/old")
	entries, err := os.ReadDir(runs)
	require.NoError(t, err)
	require.Len(t, entries, 2)
	_, readErr := os.ReadFile(archive + "/old")
	_, listErr := os.ReadDir(archive)
	for index, err := range []error{
		readErr, listErr, syscall.Unlink(archive + "/old"), os.Chmod(archive, 0o777), os.Rename(archive, archive+"2"),
		os.WriteFile(archive+"/old", nil, 0o644), os.WriteFile(archive+"/new", nil, 0o644),
		os.Link(archive+"/old", runs+"/link"),
	} {
		require.ErrorIs(t, err, syscall.EACCES, "operation %d", index)
	}

	f.remountWithScope("viewer", "--read-only")
	requireContents(archive + "/old")
	require.ErrorIs(t, os.Remove(archive+"/old"), syscall.EROFS)
	_, err = os.OpenFile(archive+"/old", os.O_WRONLY, 0)
	require.ErrorIs(t, err, syscall.EROFS)

	directory, _ := f.runJoin("cohort-viewer", "client", "--read-only", "--project", "/data/runs")
	configFlag := "--config=" + filepath.Join(directory, "mount.toml")
	require.Equal(t, "ACGT", f.RequireCommand("cat", configFlag, "/data/runs/new"))
	require.Contains(t, f.RunCommand("cat", configFlag, "/data/archive/old").Stderr, "permission denied")
	require.Contains(t, f.RunCommand("rm", configFlag, "/data/runs/new").Stderr, "read-only")
}

func TestScopeCoversOnlyItsPartOfASealedTree(t *testing.T) {
	f, _ := startAuditedFixture(t)
	tree := f.Mounts[0] + "/runs/42"
	for _, name := range []string{"clinical", "used", "unused"} {
		require.NoError(t, os.MkdirAll(tree+"/"+name, 0o755))
		require.NoError(t, os.WriteFile(tree+"/"+name+"/calls", []byte("ACGT"), 0o644))
	}
	readFile := func(name string) error {
		_, err := os.ReadFile(tree + "/" + name + "/calls")
		return err
	}
	f.RequireCommand("quota", "set", "/runs", "--bytes", "0")
	f.RequireCommand("seal", "/runs/42")
	f.RequireCommand("quota", "set", "/runs/42/clinical", "--bytes", "0")
	f.remountWithScope("sequencer", "--project", "/runs")
	require.NoError(t, readFile("used"))
	require.ErrorIs(t, readFile("clinical"), syscall.EACCES)
	f.RequireCommand("quota", "remove", "/runs")
	require.ErrorIs(t, readFile("unused"), syscall.EACCES)
}

func TestJoinKeepsTheRoleAndScopeOfAName(t *testing.T) {
	f := startFixture(t, 3)
	storageName, metaName := f.ListNodes(localcluster.RoleStorage)[0].Name, f.ListNodes(localcluster.RoleMeta)[0].Name
	for range 2 {
		_, result := f.runJoin("viewer", "client", "--read-only")
		require.Zero(t, result.ExitCode, result.Stderr)
	}
	for _, join := range []struct{ name, role string }{
		{"viewer", "client"}, {metaName, "client"}, {metaName, "storage"},
		{storageName, "client"}, {storageName, "storage"},
	} {
		_, result := f.runJoin(join.name, join.role)
		require.Contains(t, result.Stderr, "belongs to a", join)
	}
	f.RequireCommand("certificate", "revoke", "viewer", "--yes")
	listing := f.RequireCommand("certificate", "list")
	require.Regexp(t, `viewer +client +revoked +2\S+ +token-\w+ +read-only\n`, listing)
	require.Regexp(t, metaName+` +meta +valid`, listing)
	require.Regexp(t, `token:storage +valid`, listing)
}

func TestActivityIsAttributedToUsersAndCertificates(t *testing.T) {
	f, auditPath := startAuditedFixture(t)
	oldPath, newPath := f.Mounts[0]+"/old", f.Mounts[0]+"/new\n\xff"
	require.NoError(t, os.WriteFile(oldPath, nil, 0o644))
	require.NoError(t, os.Chmod(oldPath, 0o600))
	require.NoError(t, os.Rename(oldPath, newPath))
	require.NoError(t, os.Remove(newPath))
	type auditRecord struct {
		Operation, Certificate, Outcome string
		UID                             int
		NewMode                         string `json:"new_mode"`
		ExactName                       []byte `json:"name_base64"`
	}
	contents, err := os.ReadFile(auditPath)
	require.NoError(t, err)
	var records []auditRecord
	for line := range strings.Lines(string(contents)) {
		records = append(records, decodeOutput[auditRecord](t, line))
	}
	for _, expected := range []auditRecord{
		{Operation: "set_permissions", NewMode: "0600"}, {Operation: "rename"},
		{Operation: "delete", ExactName: []byte("new\n\xff")},
	} {
		expected.Certificate = f.ListNodes(localcluster.RoleMount)[0].Name
		expected.Outcome, expected.UID = "succeeded", os.Getuid()
		require.Contains(t, records, expected)
	}

	f.RequireCommand("certificate", "revoke", "lost-laptop", "--yes", "--force")
	var logs []byte
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		log, err := os.ReadFile(f.GetLogPath(node))
		require.NoError(t, err)
		logs = append(logs, log...)
	}
	require.Regexp(t, `"control.RevokeName","certificate":"admin","serial_number":"[0-9A-F]+".*lost-laptop`,
		string(logs))

	files := f.Connect(t).WithUser(client.User{UID: 54321})
	stop := repeatInBackground(t, func(int) error {
		_, err := files.ReadDir(t.Context(), "/")
		return err
	})
	defer stop()
	f.waitUntil("top shows uid 54321", func() bool {
		activity := decodeOutput[client.Activity](t, f.RequireCommand("top", "--json", "--duration", "300ms"))
		return slices.ContainsFunc(activity.Users, func(load client.Load) bool { return load.Name == "54321" })
	})
}
