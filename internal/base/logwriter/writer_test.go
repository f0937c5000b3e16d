package logwriter

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFlushWaitsForAWorkingOutput(t *testing.T) {
	var output bytes.Buffer
	writer := FlushingWriter{New(&output, time.Hour, func(err error) { t.Error(err) })}
	for count := range 1000 {
		_, err := writer.Write([]byte{'\n'})
		require.NoError(t, err)
		require.Equal(t, count+1, output.Len())
	}
}

func TestBlockedOutputGetsTheQueuedLinesLater(t *testing.T) {
	reader, output := io.Pipe()
	writer := FlushingWriter{New(output, time.Millisecond, func(err error) { t.Error(err) })}
	var expected []byte
	for index := 0; ; index++ {
		require.LessOrEqual(t, len(expected), 2*maxQueuedBytes)
		line := bytes.Repeat([]byte{byte(index)}, 1<<20)
		if _, err := writer.Write(line); err != nil {
			require.ErrorIs(t, err, ErrQueueFull)
			break
		}
		expected = append(expected, line...)
	}
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(reader, actual)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}
