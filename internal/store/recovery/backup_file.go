package recovery

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/migration"
)

// A backup file is backupHeader, the length-delimited messages of an export without log entries or
// history, an attachment that may be empty, and the SHA-256 of all that.
const backupHeader = "galemeet backup " + string('0'+store.Format) + "\n"

// readableHeaders have equal lengths.
var readableHeaders = []string{backupHeader, "galemeet backup " + string('0'+store.EncodingFormat) + "\n", migration.BackupHeader}

// writeBackupFile replaces the file at path once header, the output of writeContent and their checksum are durable.
func writeBackupFile(path, header string, writeContent func(io.Writer) error) error {
	partialPath := generatePartialPath(path)
	defer os.Remove(partialPath)
	err := writeSyncedFile(partialPath, func(file *bufio.Writer) error {
		digest := sha256.New()
		content := io.MultiWriter(file, digest)
		_, err := io.WriteString(content, header)
		if err == nil {
			err = writeContent(content)
		}
		if err == nil {
			_, err = file.Write(digest.Sum(nil))
		}
		return err
	})
	if err == nil {
		err = os.Rename(partialPath, path)
	}
	if err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

// readBackupFile verifies the checksum of the backup at path, and calls readContent with its header and content.
func readBackupFile(path string, readContent func(header string, content *bufio.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	information, err := file.Stat()
	if err != nil {
		return err
	}
	header, checksumOffset := make([]byte, len(backupHeader)), information.Size()-sha256.Size
	if _, err := io.ReadFull(file, header); err != nil || checksumOffset < int64(len(header)) || !slices.Contains(readableHeaders, string(header)) {
		return fmt.Errorf("file does not start with %q, or is truncated", backupHeader)
	}
	digest, storedSum := sha256.New(), make([]byte, sha256.Size)
	_, copyErr := io.Copy(digest, io.NewSectionReader(file, 0, checksumOffset))
	if _, err := file.ReadAt(storedSum, checksumOffset); err != nil || copyErr != nil {
		return errors.Join(err, copyErr)
	}
	if !bytes.Equal(storedSum, digest.Sum(nil)) {
		return errors.New("checksum does not match: the file is corrupt or truncated")
	}
	return readContent(string(header), bufio.NewReader(io.LimitReader(file, checksumOffset-int64(len(header)))))
}

// readExport passes the messages of a backup to send, and leaves content at its attachment.
func readExport(content *bufio.Reader, send sendFunc) error {
	for {
		message := &clusterpb.ExportStateResponse{}
		if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(content, message); err != nil {
			return err
		}
		if err := send(message); err != nil || isLastMessage(message) {
			return err
		}
	}
}

func copyFileTo(destination io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(destination, file)
	return err
}
