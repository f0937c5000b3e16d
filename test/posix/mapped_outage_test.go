package posix

import (
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func (p *steppedProgram) hasExited() bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.command.Process.Pid))
	return strings.Contains(string(status), "(zombie)")
}

func TestKillEndsAProcessWithDirtyPagesDuringAnOutage(t *testing.T) {
	const dirtyPageCount, cacheBytes = 16, 16 << 20
	f := newFixture(t, testcluster.Start(t, testcluster.Options{
		StorageCount: 3, MountCount: 2,
		Configure: func(_ localcluster.Node, file *config.File) { file.Client.CacheSize.Bytes = cacheBytes },
	}))
	saveRandomBytes := func(name string, byteCount int) []byte {
		content := make([]byte, byteCount)
		rand.Read(content)
		saveFile(t, f.b+"/"+name, string(content))
		return content
	}
	programs, expected := make(map[string]*steppedProgram), make(map[string][]byte)
	for name, lockCall := range map[string]string{
		"no lock": "pass", "file lock": "fcntl.lockf(descriptor, fcntl.LOCK_EX)",
		"record locks": "set_lock(fcntl.LOCK_EX, offset)",
	} {
		expected[name] = saveRandomBytes(name, dirtyPageCount<<16)
		programs[name] = startRecordProgram(t, f.a, name, `
mapping = mmap.mmap(descriptor, 0)
for offset in range(0, len(mapping), 1 << 16):
    `+lockCall+`
for offset in range(0, len(mapping), 1 << 16):
    mapping[offset] ^= 1`, "")
	}
	// Each process opens another version, so they have separate pages of one working copy.
	var secondMapper *steppedProgram
	for _, store := range []string{"mapping[0]", "set_lock(fcntl.LOCK_EX, 1); mapping[1] ^= 1"} {
		saveRandomBytes("two caches", 1<<20)
		secondMapper = startRecordProgram(t, f.a, "two caches",
			"set_lock(fcntl.LOCK_SH, 0); mapping = mmap.mmap(descriptor, 0); "+store, "")
	}
	saveRandomBytes("evicting", 4*cacheBytes)
	loadFile(t, f.a+"/evicting")
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleStorage)))
	for _, program := range programs {
		require.NoError(t, program.command.Process.Kill())
	}
	for name, program := range programs {
		assert.Eventually(t, program.hasExited, waitTimeout/2, pollInterval, "the process with %s has not exited", name)
	}
	require.NoError(t, secondMapper.command.Process.Kill())
	waitUntil(t, "the second mapper has exited", secondMapper.hasExited)
	f.StartStoppedNodes()
	waitUntil(t, "the stores are in history", func() bool {
		return f.readMetric(t, 0, "vulcan_client_discarded_saves_total") >= len(programs)
	})
	for name, content := range expected {
		requireSameBytes(t, string(content), loadFile(t, f.b+"/"+name))
	}
}
