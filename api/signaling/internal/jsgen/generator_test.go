package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGeneratedFilesAreCurrent(t *testing.T) {
	t.Chdir("../../../..")
	files, err := generateFiles(sourceDirectory)
	require.NoError(t, err)
	require.Len(t, files, 2)
	for name, expected := range files {
		actual, err := os.ReadFile(filepath.Join(outputDirectory, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(actual), "%s is outdated; run make generate", name)
	}
}

func TestRejectFieldsWithoutJavaScriptForm(t *testing.T) {
	directory := t.TempDir()
	source := "package p\ntype Message struct {\nUntagged int\nValues chan int `json:\"values\"`\n}\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "p.go"), []byte(source), 0o600))
	_, err := generateFiles(directory)
	require.ErrorContains(t, err, "field Untagged")
	require.ErrorContains(t, err, "type chan int")
}
