package webhook

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecretOmitsByteOrderMark(t *testing.T) {
	r, expected := receiver{secretPath: filepath.Join(t.TempDir(), "secret")}, strings.Repeat("s", minSecretBytes)
	for _, content := range []string{"\ufeff" + expected + "\r\n", "\xff\xfe" + strings.Repeat("s\x00", minSecretBytes) + "\r\x00\n\x00"} {
		require.NoError(t, os.WriteFile(r.secretPath, []byte(content), 0o600))
		secret, err := r.readSecret()
		require.NoError(t, err)
		require.Equal(t, expected, string(secret))
	}
}
