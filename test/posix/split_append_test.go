package posix

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestF4AppendOfSeveralRequestsStaysContiguous(t *testing.T) {
	const recordBytes, recordCount, fillBytes = 2*mebibyte + 100, 4, "abc"
	f := newFixture(t, startCluster(t))
	for name, flags := range map[string]int{"with-reader": 0, "synchronous": unix.O_DSYNC} {
		t.Run(name, func(t *testing.T) {
			a, b := f.getPaths(name)
			saveFile(t, a, "")
			if flags == 0 {
				defer openFile(t, a, os.O_RDONLY).Close()
			}
			var appenders errgroup.Group
			for _, fillByte := range []byte(fillBytes) {
				file := openFile(t, a, os.O_WRONLY|os.O_APPEND|flags)
				record := bytes.Repeat([]byte{fillByte}, recordBytes)
				appenders.Go(func() error {
					for range recordCount / 2 {
						if _, err := file.Write(record); err != nil {
							return err
						}
						if _, err := unix.Writev(int(file.Fd()), [][]byte{record[:7], record[7:]}); err != nil {
							return err
						}
					}
					return file.Close()
				})
			}
			require.NoError(t, appenders.Wait())
			content := loadFile(t, b)
			require.Equal(t, len(fillBytes)*recordCount*recordBytes, len(content))
			for offset := 0; offset < len(content); offset += recordBytes {
				record := content[offset : offset+recordBytes]
				require.Equal(t, recordBytes, strings.Count(record, record[:1]), "the record at offset %d", offset)
			}
		})
	}
}

// Each call has fewer bytes than its arguments say, or a first request that is small.
func TestSynchronousAppendIsSavedAfterItsLastRequest(t *testing.T) {
	requirePrograms(t, "python3")
	const program = `
import ctypes, mmap, os, resource, sys
other, call = sys.argv[1:]
size = 2 << 20
def write_beyond_size_limit():
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, size))
    return os.write(descriptor, mmap.mmap(-1, 2 * size))
def write_partly_unreadable_buffer():
    buffer = mmap.mmap(-1, 2 * size)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(address + size), ctypes.c_size_t(size), 0) == 0
    return os.write(descriptor, buffer)
def write_fragmented_vector():
    return os.writev(descriptor, [b"x"] * 256 + [mmap.mmap(-1, size - 256)])
descriptor = os.open(call, os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
print(globals()[call](), os.path.getsize(other + "/" + call))`
	f := newFixture(t, startCluster(t))
	calls := []string{"write_beyond_size_limit", "write_partly_unreadable_buffer", "write_fragmented_vector"}
	for _, call := range calls {
		t.Run(call, func(t *testing.T) {
			require.Equal(t, "2097152 2097152\n", runShell(t, f.a, `python3 -c "$@"`, program, f.b, call))
		})
	}
}
