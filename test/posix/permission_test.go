package posix

import (
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const projectGroup = 5000

type user struct {
	id     int
	groups []int
}

var (
	owner     = user{id: 1001, groups: []int{projectGroup}}
	member    = user{id: 1002, groups: []int{projectGroup}}
	otherUser = user{id: 1003}
)

// run calls action on a thread that has the user's credentials. The thread is
// never unlocked, so it ends with its goroutine.
func (u user) run(action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		err := unix.Setgroups(u.groups)
		for _, call := range []uintptr{unix.SYS_SETRESGID, unix.SYS_SETRESUID} {
			if _, _, errno := unix.RawSyscall(call, uintptr(u.id), uintptr(u.id), uintptr(u.id)); errno != 0 {
				err = errno
			}
		}
		if err == nil {
			err = action()
		}
		result <- err
	}()
	return <-result
}

func (u user) open(path string, flags int) error {
	return u.run(func() error {
		file, err := os.OpenFile(path, flags, 0o664)
		if err != nil {
			return err
		}
		return file.Close()
	})
}

func makeOwnedDirectory(t *testing.T, path string, mode uint32) {
	require.NoError(t, os.Mkdir(path, 0o700))
	require.NoError(t, os.Chown(path, owner.id, projectGroup))
	require.NoError(t, unix.Chmod(path, mode))
}

func TestPermissions(t *testing.T) {
	requireRoot(t)
	runCases(t, startCluster(t),
		testFileModesAndSupplementaryGroups,
		testPrivateTreeIsUnreachable,
		testSearchFollowsRemoteChangesOfTheMode,
		testSetgidDirectoryAndUmask,
		testStickyDirectory,
		testOnlyOwnerChangesAttributes,
		testWriteRemovesSetuid,
		testEveryKindOfWriteRemovesSetID,
		testFIFORefusesWriterWithoutPermission,
		testExecuteNeedsPermission,
		testPrivateSocketRefusesOthers,
	)
}

func testFileModesAndSupplementaryGroups(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "content")
	require.NoError(t, os.Chown(a, owner.id, projectGroup))
	require.NoError(t, os.Chmod(a, 0o640))
	require.NoError(t, owner.open(b, os.O_RDWR))
	require.NoError(t, member.open(b, os.O_RDONLY))
	require.ErrorIs(t, member.open(b, os.O_WRONLY), unix.EACCES)
	require.ErrorIs(t, member.open(b, os.O_RDONLY|os.O_TRUNC), unix.EACCES)
	require.ErrorIs(t, member.run(func() error { return os.Truncate(b, 0) }), unix.EACCES)
	require.ErrorIs(t, member.run(func() error { return unix.Access(b, unix.W_OK) }), unix.EACCES)
	require.ErrorIs(t, otherUser.open(b, os.O_RDONLY), unix.EACCES)
	require.ErrorIs(t, otherUser.run(func() error {
		_, err := unix.Getxattr(b, "user.name", nil)
		return err
	}), unix.EACCES)
	require.ErrorIs(t, otherUser.open(b+".new", os.O_WRONLY|os.O_CREATE), unix.EACCES)
	require.Equal(t, "content", loadFile(t, a))
}

// The walk starts at a descriptor, so the mount has last seen the directory with its former mode.
func testSearchFollowsRemoteChangesOfTheMode(t *testing.T, f fixture) {
	makeOwnedDirectory(t, f.a+"/project", 0o755)
	require.NoError(t, os.MkdirAll(f.a+"/project/data/run", 0o755))
	directory := int(openFile(t, f.b+"/project", os.O_RDONLY).Fd())
	search := func() error { return unix.Fstatat(directory, "data/run", new(unix.Stat_t), 0) }
	for _, mode := range []uint32{0o755, 0o750, 0o755, 0o705, 0o700} {
		require.NoError(t, unix.Chmod(f.a+"/project", mode))
		for range 3 { // The later walks use leases.
			require.Equal(t, mode&0o010 != 0, member.run(search) == nil, "member, mode %o", mode)
			require.Equal(t, mode&0o001 != 0, otherUser.run(search) == nil, "other user, mode %o", mode)
		}
	}
}

// The owner's walks fill every cache on the other user's mount first.
func testPrivateTreeIsUnreachable(t *testing.T, f fixture) {
	makeOwnedDirectory(t, f.a+"/home", 0o755)
	require.NoError(t, os.MkdirAll(f.a+"/home/public/deep", 0o755))
	saveFile(t, f.a+"/home/public/deep/file", "content")
	path := f.b + "/home/public/deep/file"
	for _, chmodDirectory := range []string{f.a, f.b} {
		require.NoError(t, os.Chmod(chmodDirectory+"/home", 0o755))
		for range 50 {
			require.NoError(t, otherUser.open(path, os.O_RDONLY))
		}
		require.NoError(t, os.Chmod(chmodDirectory+"/home", 0o700))
		for range 20 {
			require.ErrorIs(t, otherUser.open(path, os.O_RDONLY), unix.EACCES)
			require.NoError(t, owner.open(path, os.O_RDONLY))
		}
		require.ErrorIs(t, otherUser.open(f.b+"/home", os.O_RDONLY), unix.EACCES)
	}
}

func testSetgidDirectoryAndUmask(t *testing.T, f fixture) {
	makeOwnedDirectory(t, f.a+"/project", unix.S_ISGID|0o770)
	defer unix.Umask(unix.Umask(0o027))
	require.NoError(t, member.run(func() error { return os.Mkdir(f.a+"/project/run", 0o777) }))
	require.NoError(t, member.open(f.a+"/project/run/file", os.O_WRONLY|os.O_CREATE))
	require.Equal(t, "2750 1002 5000\n640 1002 5000\n",
		runShell(t, f.b, "stat -c '%a %u %g' project/run project/run/file"))
}

func testStickyDirectory(t *testing.T, f fixture) {
	makeOwnedDirectory(t, f.a+"/scratch", unix.S_ISVTX|0o777)
	a, b := f.getPaths("scratch/file")
	require.NoError(t, member.open(a, os.O_WRONLY|os.O_CREATE))
	require.ErrorIs(t, otherUser.run(func() error { return unix.Unlink(b) }), unix.EPERM)
	require.ErrorIs(t, otherUser.run(func() error { return unix.Rename(b, b+"2") }), unix.EPERM)
	require.NoError(t, member.run(func() error { return unix.Unlink(b) }))
}

func testOnlyOwnerChangesAttributes(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "")
	require.NoError(t, os.Chown(a, owner.id, owner.id))
	require.NoError(t, os.Chmod(a, 0o666))
	require.ErrorIs(t, member.run(func() error { return os.Chtimes(b, time.Unix(1, 0), time.Unix(1, 0)) }), unix.EPERM)
	require.ErrorIs(t, member.run(func() error {
		file, err := os.OpenFile(b, os.O_WRONLY|os.O_TRUNC, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		return file.Chmod(0o777)
	}), unix.EPERM)
	require.ErrorIs(t, owner.run(func() error { return os.Chown(b, member.id, -1) }), unix.EPERM)
	require.NoError(t, owner.run(func() error { return os.Chown(b, -1, projectGroup) }))
}

func testWriteRemovesSetuid(t *testing.T, f fixture) {
	a, b := f.getPaths("program")
	saveFile(t, a, "code")
	require.NoError(t, unix.Chmod(a, unix.S_ISUID|0o777))
	require.NoError(t, otherUser.run(func() error { return os.WriteFile(b, []byte("other code"), 0) }))
	require.EqualValues(t, 0o777, statPath(t, a).Mode&0o7777)
}

func testExecuteNeedsPermission(t *testing.T, f fixture) {
	runShell(t, f.a, `cp "$(type -P true)" true`)
	run := func(mode os.FileMode) error {
		require.NoError(t, os.Chmod(f.a+"/true", mode))
		command := exec.Command(f.b + "/true")
		command.SysProcAttr = &syscall.SysProcAttr{
			Credential: &syscall.Credential{Uid: uint32(otherUser.id), Gid: uint32(otherUser.id)},
		}
		return command.Run()
	}
	require.ErrorIs(t, run(0o744), unix.EACCES)
	require.NoError(t, run(0o711))
}

func testPrivateSocketRefusesOthers(t *testing.T, f fixture) {
	path := f.a + "/agent"
	listener, err := net.Listen("unix", path)
	require.NoError(t, err)
	defer listener.Close()
	require.NoError(t, os.Chown(path, owner.id, owner.id))
	require.NoError(t, os.Chmod(path, 0o600))
	connect := func() error {
		connection, err := net.Dial("unix", path)
		if err != nil {
			return err
		}
		return connection.Close()
	}
	require.ErrorIs(t, otherUser.run(connect), unix.ECONNREFUSED)
	require.NoError(t, owner.run(connect))
}

func TestMountOptions(t *testing.T) {
	cluster := testcluster.Create(t, localcluster.Spec{
		Meta: localcluster.Tier{Count: 3}, Storage: localcluster.Tier{Count: 3}, Mount: localcluster.Tier{Count: 4},
		Configure: func(node localcluster.Node, file *config.File) {
			switch node.Name {
			case "mount1":
				file.Mount.ReadOnly = true
			case "mount2":
				file.Mount.RootSquash, file.Mount.KernelPermissions = true, true
			case "mount3":
				file.Mount.Subdirectory = "/projects/one"
			}
		},
	})
	require.NoError(t, cluster.Up(t.Context(), cluster.Nodes[:len(cluster.Nodes)-1]))
	full, readOnly, squashed, subdirectory := cluster.Mounts[0], cluster.Mounts[1], cluster.Mounts[2], cluster.Mounts[3]
	runShell(t, full,
		"mkdir -p projects/one; echo -n data > projects/one/file; mkdir -m 700 private; mkdir -m 777 public")
	cluster.StartStoppedNodes()

	t.Run("ReadOnly", func(t *testing.T) {
		require.Equal(t, "data", loadFile(t, readOnly+"/projects/one/file"))
		require.ErrorIs(t, os.WriteFile(readOnly+"/projects/one/file", nil, 0o644), unix.EROFS)
		require.ErrorIs(t, os.Mkdir(readOnly+"/new", 0o755), unix.EROFS)
	})
	t.Run("Subdirectory", func(t *testing.T) {
		require.Equal(t, "file\ndata", runShell(t, subdirectory, "ls; cat file; echo -n more > second"))
		require.Equal(t, "more", loadFile(t, full+"/projects/one/second"))
	})
	t.Run("KernelPermissions", func(t *testing.T) {
		runShell(t, full, "mkfifo -m 644 public/fifo")
		require.ErrorIs(t, otherUser.open(squashed+"/public/fifo", os.O_RDWR), unix.EACCES)
	})
	t.Run("RootSquash", func(t *testing.T) {
		requireRoot(t)
		_, err := os.ReadDir(squashed + "/private")
		require.ErrorIs(t, err, unix.EACCES)
		saveFile(t, squashed+"/public/file", "")
		require.EqualValues(t, 65534, statPath(t, full+"/public/file").Uid)
	})
}
