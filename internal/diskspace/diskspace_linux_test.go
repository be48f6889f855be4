package diskspace

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFileSystemWithoutBlockCountsIsNotFull(t *testing.T) {
	_, err := ReadFreeBytes("/proc")
	require.ErrorIs(t, err, errors.ErrUnsupported)
	freeBytes, err := ReadFreeBytes(t.TempDir())
	require.NoError(t, err)
	require.Positive(t, freeBytes)
}
