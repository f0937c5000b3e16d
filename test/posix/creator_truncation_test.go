package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestCreatorTruncatesToTheSizeOfAnotherSave(t *testing.T) {
	t.Parallel()
	a, b := newFixture(t, startCluster(t)).getPaths("file")
	creator := openFile(t, a, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	saveFile(t, b, "ab")
	require.NoError(t, creator.Truncate(2))
	require.NoError(t, creator.Close())
	content := loadFile(t, b)
	require.Contains(t, []string{"ab", "\x00\x00"}, content)
	knownbug.ExpectFailure(t, "final-3", content != "ab", "the creator's save replaces the bytes by zeros")
}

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
