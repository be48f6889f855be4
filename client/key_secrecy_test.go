package client_test

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// listEncodings returns the forms in which a file or a log entry could contain key, at any offset of a longer value.
func listEncodings(key []byte) []string {
	_, escaped, _ := strings.Cut(prototext.MarshalOptions{}.Format(&clusterpb.Association{Keys: key}), `"`)
	escaped = strings.TrimSuffix(escaped, `"`)
	encodings := []string{string(key), hex.EncodeToString(key), strings.Trim(fmt.Sprintf("%d", key), "[]"), escaped, strings.ReplaceAll(escaped, `\`, `\\`)}
	for offset := range 3 {
		encodings = append(encodings, base64.StdEncoding.EncodeToString(key[offset:][:12]))
	}
	return encodings
}

// requireNoFileHasKey searches the nodes' logs and the store's files.
func (c testCluster) requireNoFileHasKey(t *testing.T, key []byte) {
	require.NotEqual(t, make([]byte, len(key)), key)
	directory, encodings, searchedNames := os.DirFS(c.Config.Directory), listEncodings(key), ""
	require.NoError(t, fs.WalkDir(directory, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || strings.HasSuffix(path, ".tmp") {
			return err
		}
		content, err := fs.ReadFile(directory, path)
		// The store preallocates its log.
		content = bytes.TrimRight(content, "\x00")
		require.False(t, slices.ContainsFunc(encodings, func(encoding string) bool { return bytes.Contains(content, []byte(encoding)) }), "%s has an SRTP key", path)
		searchedNames += entry.Name() + " "
		return err
	}))
	for _, expected := range []string{"gateway-1.log ", "forwarder-1.log ", ".wal ", " db "} {
		require.Contains(t, searchedNames, expected)
	}
}
