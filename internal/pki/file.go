package pki

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/galewood-learning/galemeet/internal/fileowner"
)

// writeSecretFile replaces the file atomically, because running nodes reload it. A replaced file
// keeps its owner, group and mode, so that nodes that run as another user can read what root has rotated.
// The file of a role that an earlier release lacks gets those of the gateway's.
// If the caller cannot give those to a new file, it overwrites the existing one.
func writeSecretFile(path string, content []byte) error {
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	templatePath := path
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		templatePath = filepath.Join(filepath.Dir(path), string(RoleGateway)+filepath.Ext(path))
	}
	ownerError := fileowner.CopyAccess(templatePath, file)
	_, writeError := file.Write(content)
	err = errors.Join(writeError, file.Sync(), file.Close())
	if err == nil && errors.Is(ownerError, fs.ErrPermission) {
		// Only root can give a file to another user or to a foreign group. After a crash, the temporary file has the content.
		return overwriteFile(path, content)
	}
	if err := errors.Join(ownerError, err); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return os.Rename(file.Name(), path)
}

// overwriteFile replaces the content of the file at path with a single write, so that it is never empty.
func overwriteFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(content); err == nil {
		err = errors.Join(file.Truncate(int64(len(content))), file.Sync())
	}
	return errors.Join(err, file.Close())
}
