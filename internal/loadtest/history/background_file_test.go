package history

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockedFileDoesNotBlockWritesAndReportsItsErrorAtClose(t *testing.T) {
	reader, writer := io.Pipe()
	file, data := newBackgroundFile(writer), []byte{0}
	for ; data[0] < 3; data[0]++ {
		_, err := file.Write(data)
		require.NoError(t, err)
	}
	written, err := io.ReadAll(io.LimitReader(reader, 2))
	require.NoError(t, err)
	require.Equal(t, []byte{0, 1}, written)
	require.NoError(t, reader.Close())
	require.ErrorIs(t, file.Close(), io.ErrClosedPipe)
}
