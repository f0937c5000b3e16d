package posix

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestQuotasOfMappings(t *testing.T) {
	runCases(t, startCluster(t),
		testStoresIntoHolesEndAtQuota,
		testSendfileOfHolesNeedsNoQuota,
		testWriteDoesNotUseReservationOfMapping,
	)
}

const sparseFileBytes = 4 * projectLimitBytes

// openSparseFile returns a read-write descriptor of a new file, for whose holes nothing is reserved.
func openSparseFile(t *testing.T, path string) *os.File {
	runShell(t, "/", `truncate -s "$1" "$2"`, strconv.Itoa(sparseFileBytes), path)
	return openFile(t, path, os.O_RDWR)
}

func testStoresIntoHolesEndAtQuota(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	file := openSparseFile(t, a+"/matrix")
	mapping := mapFile(t, file, sparseFileBytes, unix.PROT_READ|unix.PROT_WRITE)
	// The kernel makes the stores, so that a refusal gives EFAULT instead of SIGBUS.
	source := openFile(t, "/dev/urandom", os.O_RDONLY)
	var err error
	storedBytes := 0
	for count := 0; err == nil && storedBytes < len(mapping); storedBytes += count {
		count, err = source.Read(mapping[storedBytes:][:os.Getpagesize()])
	}
	require.ErrorIs(t, err, unix.EFAULT)
	require.Equal(t, projectLimitBytes, storedBytes)
	expected := string(mapping[:storedBytes]) + strings.Repeat("\x00", sparseFileBytes-storedBytes)
	require.NoError(t, errors.Join(unix.Msync(mapping, unix.MS_SYNC), unix.Munmap(mapping), file.Close()))
	requireSameBytes(t, expected, loadFile(t, b+"/matrix"))

	// A full project can still overwrite its data.
	file = openFile(t, a+"/matrix", os.O_RDWR)
	_, err = source.Read(mapFile(t, file, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE))
	require.NoError(t, err)
}

func testSendfileOfHolesNeedsNoQuota(t *testing.T, f fixture) {
	a, _ := f.createProject(t)
	source, destination := openSparseFile(t, a+"/sparse"), openFile(t, os.DevNull, os.O_WRONLY)
	for offset := int64(0); offset < sparseFileBytes; {
		count, err := unix.Sendfile(int(destination.Fd()), int(source.Fd()), &offset, mebibyte)
		require.NoError(t, err)
		require.Positive(t, count)
	}
}

func testWriteDoesNotUseReservationOfMapping(t *testing.T, f fixture) {
	a, _ := f.createProject(t)
	file := openFile(t, a+"/matrix", os.O_RDWR|os.O_CREATE)
	require.NoError(t, file.Truncate(projectLimitBytes-mebibyte))
	_, err := file.WriteAt(make([]byte, mebibyte), projectLimitBytes-mebibyte)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("x"), projectLimitBytes)
	require.ErrorIs(t, err, unix.EDQUOT)
}
