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
