package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/s3server"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestSiteLossPage(t *testing.T) {
	page, err := os.ReadFile("../../docs/administrator/site-loss.md")
	require.NoError(t, err)
	scripts := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	require.Len(t, scripts, 4)
	lost, server, offsiteDirectory := startFixture(t, 3), s3server.Start(t), t.TempDir()
	replacer := strings.NewReplacer("/etc/vulcan", lost.Directory, "s3://offsite", "s3://"+s3server.Bucket)
	runScript := func(site fixture, script string) string {
		command := exec.Command("bash", "-euc", replacer.Replace(script))
		command.Dir, command.Env = offsiteDirectory, append(os.Environ(), "AWS_ENDPOINT_URL="+server.Endpoint,
			"VULCAN_CONFIG="+site.GetAdminConfigPath(), "PATH="+filepath.Dir(site.Executable)+":"+os.Getenv("PATH"))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	writeFiles(t, lost.Connect(t), "/runs", 20)
	expected := lost.computeDigest("/runs")
	runScript(lost, scripts[0][1]+"mkdir offsite; mv /etc/vulcan/mirror.key offsite")
	lost.destroyNodes(lost.Nodes)
	runScript(lost, scripts[1][1])

	recovered := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3}), t}
	runScript(recovered, scripts[2][1])
	require.Equal(t, expected, recovered.computeDigest("/runs"))
	require.Contains(t, runScript(recovered, scripts[3][1]), "in 0 blocks")
	runScript(recovered, scripts[1][1])
}
