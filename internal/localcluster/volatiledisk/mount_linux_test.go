package volatiledisk

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChildProcessInheritsNoFUSEDescriptor(t *testing.T) {
	disk, err := Mount(t.TempDir(), t.TempDir())
	if err != nil {
		t.Skip(err)
	}
	output, err := exec.CommandContext(t.Context(), "ls", "-l", "/proc/self/fd/").Output()
	require.NoError(t, disk.Unmount())
	require.NoError(t, err)
	require.Contains(t, string(output), os.DevNull, "expected the target of standard input")
	require.NotContains(t, string(output), "/dev/fuse")
}
