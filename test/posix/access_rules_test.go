package posix

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestAccessRules(t *testing.T) {
	requireRoot(t)
	runCases(t, startCluster(t),
		testTruncateWithoutLookupSeesRemoteChmod,
		testUnsavedWriteRemovesSetuidEverywhere,
		testSaveKeepsSetuidOfALaterRemoteChmod,
		testStickyDirectoryProtectsUnmappedFiles,
		testHardLinksAreProtectedAsOnLocalDisk,
		testDroppedGroupStopsCounting,
		testFIFOCannotBeReopenedForWriting,
	)
}

func getDescriptorLink(file *os.File) string { return fmt.Sprintf("/proc/self/fd/%d", file.Fd()) }

func testTruncateWithoutLookupSeesRemoteChmod(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "ACGT")
	require.NoError(t, os.Chmod(a, 0o666))
	link := getDescriptorLink(openFile(t, a, unix.O_PATH))
	require.NoError(t, os.Chmod(b, 0o444))
	require.ErrorIs(t, otherUser.run(func() error { return os.Truncate(link, 0) }), unix.EACCES)
	require.Equal(t, "ACGT", loadFile(t, b))
}

func testUnsavedWriteRemovesSetuidEverywhere(t *testing.T, f fixture) {
	a, b := f.getPaths("program")
	saveFile(t, a, "code")
	require.NoError(t, errors.Join(os.Chown(a, owner.id, projectGroup), unix.Chmod(a, 0o4775)))
	file := openFile(t, a, os.O_WRONLY)
	require.NoError(t, member.run(func() error {
		_, err := file.WriteString("other")
		return err
	}))
	for _, path := range []string{a, b} {
		require.EqualValues(t, 0o775, statPath(t, path).Mode&0o7777)
	}
	require.NoError(t, errors.Join(unix.Chmod(a, statPath(t, a).Mode&0o7757), file.Close()))
	require.EqualValues(t, 0o755, statPath(t, b).Mode&0o7777)
}

func testSaveKeepsSetuidOfALaterRemoteChmod(t *testing.T, f fixture) {
	a, b := f.getPaths("program")
	saveFile(t, a, "code")
	require.NoError(t, os.Chown(a, owner.id, projectGroup))
	file := openFile(t, a, os.O_WRONLY)
	require.NoError(t, owner.run(func() error {
		_, err := file.WriteString("other")
		return errors.Join(err, unix.Chmod(b, 0o4755), file.Close())
	}))
	require.EqualValues(t, 0o4755, statPath(t, b).Mode&0o7777)
}

func testStickyDirectoryProtectsUnmappedFiles(t *testing.T, f fixture) {
	runShell(t, f.a, `mkdir -m 1777 scratch; cd scratch; chown 1002:1002 .; touch mapped user group
		chown 1002:1002 mapped; chown 1003:1002 user; chown 1002:1003 group`)
	idMap := []syscall.SysProcIDMap{{ContainerID: 0, HostID: 1001, Size: 2}}
	for name, isRemovable := range map[string]bool{"mapped": true, "user": false, "group": false} {
		command := exec.CommandContext(t.Context(), "unlink", f.a+"/scratch/"+name)
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: unix.CLONE_NEWUSER, UidMappings: idMap, GidMappings: idMap,
			GidMappingsEnableSetgroups: true, Credential: &syscall.Credential{},
		}
		if output, err := command.CombinedOutput(); isRemovable {
			require.NoError(t, err, string(output))
		} else {
			require.Contains(t, string(output), "not permitted", name)
		}
	}
}

func testHardLinksAreProtectedAsOnLocalDisk(t *testing.T, f fixture) {
	// The ancestors of a temporary directory are private.
	local := getDescriptorLink(openFile(t, t.TempDir(), os.O_RDONLY))
	api := f.Connect(t).WithUser(otherUser.toClientUser())
	for _, mode := range []uint32{0o644, 0o666, 0o4666, 0o2666, 0o2676} {
		name := fmt.Sprintf("%o", mode)
		createLink := func(directory string) error {
			path := directory + "/" + name
			saveFile(t, path, "ACGT")
			require.NoError(t, errors.Join(os.Chmod(directory, 0o777), unix.Chmod(path, mode)))
			return otherUser.run(func() error { return unix.Link(path, path+".link") })
		}
		expected := createLink(local)
		require.Equal(t, expected, createLink(f.a), name)
		require.ErrorIs(t, api.Link(t.Context(), f.getNamespacePath(name), f.getNamespacePath(name+".api")), expected)
	}
}

func testDroppedGroupStopsCounting(t *testing.T, f fixture) {
	path := f.a + "/file"
	saveFile(t, path, "ACGT")
	require.NoError(t, errors.Join(os.Chown(path, owner.id, projectGroup), os.Chmod(path, 0o640)))
	var errAfterDrop error
	require.NoError(t, user{groups: member.groups}.run(func() error {
		if err := unix.Setfsuid(member.id); err != nil {
			return err
		}
		_, err := os.ReadFile(path)
		err = errors.Join(err, unix.Setgroups(nil))
		_, errAfterDrop = os.ReadFile(path)
		return err
	}))
	require.ErrorIs(t, errAfterDrop, unix.EACCES)
}

func testFIFOCannotBeReopenedForWriting(t *testing.T, f fixture) {
	runShell(t, f.a, "mkfifo -m 644 fifo")
	var reader *os.File
	require.NoError(t, otherUser.run(func() (err error) {
		reader, err = os.OpenFile(f.a+"/fifo", os.O_RDONLY|unix.O_NONBLOCK, 0)
		return err
	}))
	defer reader.Close()
	err := otherUser.open(getDescriptorLink(reader), os.O_WRONLY|unix.O_NONBLOCK)
	if err != nil {
		require.ErrorIs(t, err, unix.EACCES)
	}
	knownbug.ExpectFailure(t, "journal-40", err == nil, "a reader reopens a read-only FIFO for writing")
}
