package posix

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// reloadedDatabaseSetup keeps the first process running, and defines the users of a Berkeley DB environment.
const reloadedDatabaseSetup = `
log = open("unrelated.log", O_WRONLY | O_CREAT)
mkdir("environment")
def open_environment(name="data.db"):
    return [open("environment/" + name, O_RDWR | O_CREAT) for name in ("__db.001", name)]
def shares_writes(name="data.db"):
    first, second = open_environment(name), open_environment(name)
    mark = urandom(8)
    pwrite(first[1], mark, 0)
    is_shared = pread(second[1], 8, 0) == mark
    [close(descriptor) for descriptor in first + second]
    return is_shared
`

func TestClosedDatabaseStaysInOneProcessAfterAReload(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	runJobAcrossReload(t, f, reloadedDatabaseSetup+`
import sqlite3
early = open_environment()
mkdir("wal")
def insert():
    connection = sqlite3.connect("wal/db", isolation_level=None)
    return connection.execute("insert into rows values (1)").rowcount
killed = subprocess.Popen([sys.executable, "-c", """
import sqlite3, sys
connection = sqlite3.connect("wal/db", isolation_level=None)
connection.executescript("pragma journal_mode=wal; create table rows (value)")
print(flush=True)
sys.stdin.read()"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
killed.stdout.readline()`, func() { reloadMount(t, f) },
		reloadStep{`close(early[0]) or close(early[1]) or killed.kill() or killed.wait()`, "-9"},
		reloadStep{`[stat("environment/data.db").st_size for _ in range(20)][0]`, "0"},
		reloadStep{`shares_writes(), shares_writes("other.db")`, "(True, True)"},
		reloadStep{`close(open("new", O_RDONLY | O_CREAT)) or rename("new", "environment/moved.db")`, "None"},
		reloadStep{`shares_writes("moved.db")`, "True"},
		reloadStep{`insert(), insert()`, "(1, 1)"},
	)
}

func TestReaderAcrossAReloadSplitsNoDatabase(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	runJobAcrossReload(t, f, reloadedDatabaseSetup+`
reader = open("environment/data.db", O_RDONLY | O_CREAT)`, func() { reloadMount(t, f) },
		reloadStep{`shares_writes()`, "True"})
}

func TestPathDescriptorAcrossAReloadSplitsNoDatabase(t *testing.T) {
	requireRoot(t)
	for _, test := range []struct {
		name string
		size int
	}{{"data.db", 0}, {"data.db", 3 * 4096}, {"__db.001", 1000}} {
		t.Run(fmt.Sprint(test.name, "-", test.size), func(t *testing.T) {
			f := newFixture(t, startCluster(t))
			runJobAcrossReload(t, f, reloadedDatabaseSetup+fmt.Sprintf(`
created = open(%[1]q + %[2]q, O_WRONLY | O_CREAT)
write(created, bytes(%[3]d))
close(created)
reference = open(%[2]q, O_PATH)`, f.b+"/", "environment/"+test.name, test.size), func() { reloadMount(t, f) },
				reloadStep{`shares_writes(), shares_writes("other.db")`, "(True, True)"})
		})
	}
}

func TestBindMountAcrossAReloadSplitsNoDatabase(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	boundPath := t.TempDir() + "/data.db"
	saveFile(t, boundPath, "")
	runJobAcrossReload(t, f, reloadedDatabaseSetup, func() {
		saveFile(t, f.b+"/environment/data.db", string(make([]byte, 4096)))
		require.NoError(t, unix.Mount(f.a+"/environment/data.db", boundPath, "", unix.MS_BIND, ""))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(boundPath, unix.MNT_DETACH)) })
		reloadMount(t, f)
	}, reloadStep{`shares_writes()`, "True"})
}

func TestMappedFileStaysInItsProcessAfterASecondReload(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	require.NoError(t, os.Mkdir(f.a+"/results", 0o755))
	defer openFile(t, f.a+"/results/index", os.O_RDWR|os.O_CREATE).Close()
	reloadMount(t, f)
	saveFile(t, f.a+"/matrix", "--")
	runJobAcrossReload(t, f, `
import mmap
first = mmap.mmap(open("matrix", O_RDWR), 0)
first[0:1] = b"0"
rename("matrix", "results/matrix")`, func() { reloadMount(t, f) },
		reloadStep{`mmap.mmap(open("results/matrix", O_RDWR), 0)[:].decode()`, "0-"})
}

func TestDirectoryOfOverlappingOutputsMovesToTheSuccessor(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	first := getFirstMountPID(t, f)
	database, log := openFile(t, f.a+"/db", os.O_RDWR|os.O_CREATE), openFile(t, f.a+"/log", os.O_WRONLY|os.O_CREATE)
	reloadMount(t, f)
	require.NoError(t, database.Close())
	waitUntil(t, "the first mount has exited", func() bool {
		nextLog := openFile(t, f.a+"/"+rand.Text(), os.O_WRONLY|os.O_CREATE|unix.O_EXCL)
		require.NoError(t, log.Close())
		log = nextLog
		return hasMountExited(first)
	})
	require.NoError(t, log.Close())
}
