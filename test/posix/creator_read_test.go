package posix

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTruncatingCreatorFollowsSavesUntilItsFirstRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t))
	const flags = os.O_RDWR | os.O_CREATE | os.O_TRUNC
	t.Run("Read", func(t *testing.T) {
		a, b := f.getPaths("read")
		creator := openFile(t, a, flags)
		appendToFile(t, a, "body")
		require.Equal(t, "body", readWholeFile(t, creator))
		saveFile(t, b, "replaced")
		require.Equal(t, "body", readWholeFile(t, creator))
	})
	t.Run("SeekToEnd", func(t *testing.T) {
		a, b := f.getPaths("seek")
		creator := openFile(t, a, flags)
		appendToFile(t, b, "body")
		require.Equal(t, len("body"), seekFile(t, creator, io.SeekEnd))
		writeString(t, creator, "T")
		require.NoError(t, creator.Close())
		require.Equal(t, "bodyT", loadFile(t, b))
	})
}
