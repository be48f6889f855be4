//go:build unix

package recovery

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func TestRestoreRefusesDirectoryOfAnotherUser(t *testing.T) {
	operator := nodetest.NewEnvironment(t, nodetest.NewCluster(t, 3, "north"), pki.RoleOperator, "")
	options := RestoreOptions{Name: "global-0", DataDirectory: t.TempDir(), BackupPath: filepath.Join(t.TempDir(), "missing")}
	expectedError := "read backup"
	// Only root can give the directory to another user. Any other user checks that its own is accepted.
	if os.Chown(options.DataDirectory, os.Geteuid()+1, -1) == nil {
		expectedError = "run the restore as that user"
	}
	_, err := Restore(t.Context(), operator, options)
	require.ErrorContains(t, err, expectedError)
}
