package posix

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestRestoreReturnsTreeAsItWasBeforeItsDeletion(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2}))
	for name, deletion := range map[string]string{
		"recursive":   "rm -rf tree",
		"glob":        "rm -rf tree/*; ls tree; rmdir tree",
		"find-delete": "find tree -delete",
		"find-xargs":  `find tree -type f -print0 | xargs -0 rm; rm -r tree`,
		"renamed":     "mv tree trash; rm -r trash",
	} {
		t.Run(name, func(t *testing.T) {
			directory, _ := f.getPaths(name)
			runScript := func(script string) []string {
				output, err := exec.Command("sh", "-ec", `mkdir -p "$0"; cd "$0"; `+script, directory).CombinedOutput()
				require.NoError(t, err, "%s", output)
				return strings.Fields(string(output))
			}
			runScript(`mkdir -p tree/a/b tree/empty; touch tree/database tree/a/1 tree/a/b/2 tree/withdrawn
				touch tree/journal tree/empty/lock; rm tree/journal tree/empty/lock; rm tree/withdrawn;` + deletion)
			relative, err := filepath.Rel(f.Mounts[0], directory)
			require.NoError(t, err)
			f.RequireCommand("restore", "/"+relative+"/tree")
			require.ElementsMatch(t, []string{"tree/database", "tree/a/1", "tree/a/b/2"},
				runScript("find tree -type f"))
		})
	}
}
