package pki

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func generateSecrets(t *testing.T) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "secrets")
	require.NoError(t, Generate(directory, []string{"localhost"}))
	return directory
}

func TestGenerateNeverOverwritesSecrets(t *testing.T) {
	require.ErrorIs(t, Generate(generateSecrets(t), nil), os.ErrExist)
}

func TestInvalidPublicHostCreatesNothing(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "secrets")
	for _, hosts := range [][]string{{"https://meet.example.org"}, {"meet.example.org:443"}, {"localhost", "müller.example"}} {
		require.ErrorContains(t, Generate(directory, hosts), "public host")
	}
	require.NoError(t, Generate(directory, []string{"*.example.org", "2001:db8::1"}))
}

func TestReloadRenewedCertificateButNotMismatchedFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := generateSecrets(t)
		secrets, err := Load(directory, RoleForwarder)
		require.NoError(t, err)
		getSerialNumber := func() string {
			time.Sleep(2 * reloadInterval)
			certificate, err := secrets.NewTLSConfig().GetCertificate(nil)
			require.NoError(t, err)
			return certificate.Leaf.SerialNumber.String()
		}
		original := getSerialNumber()
		require.NoError(t, os.Rename(filepath.Join(directory, "gateway.key"), secrets.KeyFile))
		require.Equal(t, original, getSerialNumber())
		require.NoError(t, RenewCertificates(directory))
		require.NotEqual(t, original, getSerialNumber())
	})
}

func TestRotateTokenKeysSignsWithDistributedKey(t *testing.T) {
	directory := generateSecrets(t)
	readLines := func() []string {
		content, err := os.ReadFile(filepath.Join(directory, TokenKeysFile))
		require.NoError(t, err)
		return strings.Split(strings.TrimSpace(string(content)), "\n")
	}
	initial := readLines()
	require.NoError(t, RotateTokenKeys(directory, true))
	require.Equal(t, initial[1], readLines()[0])
	require.Contains(t, readLines(), initial[0])
	require.NoError(t, RotateTokenKeys(directory, true))
	require.NotContains(t, readLines(), initial[0])
}

func TestRotateTokenKeysReadsCommentsAsTheKeyringDoes(t *testing.T) {
	for _, comment := range []string{"# production\n", "# rotated in January\r\n", "#old\n"} {
		path := filepath.Join(generateSecrets(t), TokenKeysFile)
		initial, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append([]byte(comment), initial...), 0o600))
		require.NoError(t, RotateTokenKeys(filepath.Dir(path), true))
		rotated, err := os.ReadFile(path)
		require.NoError(t, err)
		lines := strings.SplitAfter(string(initial), "\n")
		require.Regexp(t, "^"+comment+lines[1]+`\w{8} [0-9a-f]{64}\n`+lines[0]+"format 3\n$", string(rotated))

		require.NoError(t, os.WriteFile(path, append([]byte("production keys\n"), initial...), 0o600))
		require.ErrorContains(t, RotateTokenKeys(filepath.Dir(path), true), "line 1 is not a key ID")
	}
}

func TestUpgradeTokenKeysOnlyAppendsFormatLine(t *testing.T) {
	keyLine := "key " + strings.Repeat("ab", MinTokenKeyBytes)
	for content, expectedSuffix := range map[string]string{
		keyLine: "\nformat 3\n", "\ufeff# production\r\n" + keyLine + "\r\n": "format 3\n", keyLine + "\r\nformat  3\r\n": "",
	} {
		path := filepath.Join(t.TempDir(), TokenKeysFile)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		for range 2 {
			require.NoError(t, UpgradeTokenKeys(filepath.Dir(path)))
		}
		upgraded, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, strings.TrimPrefix(content, "\ufeff")+expectedSuffix, string(upgraded))
		keys, _, err := ParseTokenKeys(string(upgraded))
		require.NoError(t, err)
		require.Len(t, keys, 1)
	}
}

func TestSecretsLoadWithByteOrderMarks(t *testing.T) {
	directory := generateSecrets(t)
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append([]byte("\ufeff"), content...), 0o600))
	}
	_, err = Load(directory, RoleForwarder)
	require.NoError(t, err)
}
