package pki

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/galewood-learning/galemeet/internal/fileowner"
)

// writeSecretFile replaces the file atomically, because running nodes reload it. A replaced file
// keeps its owner, group and mode, so that nodes that run as another user can read what root has rotated.
func writeSecretFile(path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	ownerError := fileowner.CopyAccess(path, file)
	_, writeError := file.Write(content)
	if err := errors.Join(ownerError, writeError, file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return os.Rename(file.Name(), path)
}
