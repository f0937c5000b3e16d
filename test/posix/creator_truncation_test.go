package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreatorTruncatesSaveOfAnotherOpen(t *testing.T) {
	t.Parallel()
	a, b := newFixture(t, startCluster(t)).getPaths("file")
	creator := openFile(t, a, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	writer := openFile(t, a, os.O_WRONLY)
	writeString(t, writer, "0123456789")
	require.NoError(t, writer.Close())
	require.NoError(t, creator.Truncate(5))
	require.NoError(t, creator.Close())
	require.Equal(t, "01234", loadFile(t, b))
}
