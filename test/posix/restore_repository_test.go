package posix

import (
	"testing"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// git init creates and removes a symbolic link to probe the file system.
func TestRestoreOfGitRepositoryOmitsNothing(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "git")
	f := newFixture(t, testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 2}))
	runShell(t, f.a, "git init -q tree; rm -rf tree")
	f.RequireCommand("restore", f.getNamespacePath("tree"))
	runShell(t, f.b, "git --git-dir tree/.git fsck")
}
