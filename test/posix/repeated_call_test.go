package posix

import (
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestRepeatedOpenThatLeavesTheMountDoesNotAffectTheNextOpen(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	f := newFixture(t, testcluster.Start(t, testcluster.Options{MountCount: 2}))
	for round := range 5 {
		a, b := f.getPaths(fmt.Sprint(round))
		require.NoError(t, os.Mkdir(b, 0o755))
		saveFile(t, a+"/matrix", "00")
		var mappings [2][]byte
		for index := range mappings {
			logName := fmt.Sprint("/log", index)
			require.NoError(t, os.Symlink(os.DevNull, b+logName))
			if index > 0 {
				saveFile(t, a+logName, "")
			}
			mappings[index] = mapFile(t, openFile(t, a+"/matrix", os.O_RDWR), 2, unix.PROT_READ|unix.PROT_WRITE)
			mappings[index][index] = '1'
		}
		for _, mapping := range mappings {
			require.Equal(t, "11", string(mapping))
			require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		}
		require.Equal(t, "11", loadFile(t, b+"/matrix"))
	}
}
