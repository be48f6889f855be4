package gate

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/node"
)

// A backup file is backupHeader, a database, and the SHA-256 of both.
const backupHeader = "galemeet backup 1\n"

// WriteBackup saves, at path, a copy of the running store that includes every
// write acknowledged before the call. It replaces the file only when it is complete and verified.
func WriteBackup(ctx context.Context, environment *node.Environment, path string) error {
	path, err := prepareBackupPath(path)
	if err != nil {
		return err
	}
	peers, closePeers, err := dialGates(environment, "")
	if err != nil {
		return err
	}
	defer closePeers()
	var errs []error
	for _, source := range peers {
		err := writeVerifiedBackup(ctx, environment.Logger, path, newChecksumReaders(peers, source.name), func(database io.Writer) error {
			return receiveExport(ctx, source.client, true, func(message *clusterpb.ExportStateResponse) error {
				_, err := database.Write(message.GetDatabase())
				return err
			})
		})
		if err == nil {
			return nil
		}
		if errors.Is(err, errDamaged) {
			environment.Logger.Warn("copy of the store is damaged; restart its source", "source", source.name, "error", err)
		}
		errs = append(errs, fmt.Errorf("back up %s: %w", source.name, err))
	}
	return errors.Join(errs...)
}

// WriteOfflineBackup saves, at path, the database in the data directory of a
// stopped member. It may lack acknowledged writes: it is the last resort when too
// few members have survived.
func WriteOfflineBackup(logger *slog.Logger, directoryPath, path string) error {
	path, err := prepareBackupPath(path)
	if err != nil {
		return err
	}
	directory := dataDirectory(directoryPath)
	state, databasePath, stateErr := directory.readState()
	if stateErr != nil {
		// The backup omits the log, so only the database must be intact.
		databasePath = directory.getDatabasePath(memberDirectory)
	}
	if err := verifyDatabase(databasePath); err != nil {
		return fmt.Errorf("read %s, whose global controller must be stopped: %w", directoryPath, err)
	}
	if err = compareWithOwnLog(databasePath, state); err == nil {
		err = verifyAppliedEntriesOnCopy(databasePath, generatePartialPath(path), state)
	}
	if errors.Is(err, errDamaged) {
		return fmt.Errorf("%w; back up another member, or move %s away to save the damaged entry as it is", err, directory.getPath(memberDirectory, "wal"))
	} else if err != nil {
		return err
	}
	if stateErr != nil {
		logger.Warn("backup is verified, but not compared with the write-ahead log", "error", stateErr)
	}
	return copyDatabaseToBackup(databasePath, path)
}

// verifyAppliedEntriesOnCopy calls verifyAppliedEntries, which can write, with a temporary copy of databasePath at copyPath.
func verifyAppliedEntriesOnCopy(databasePath, copyPath string, state raftState) error {
	database, err := os.Open(databasePath)
	if err != nil {
		return err
	}
	defer database.Close()
	defer os.Remove(copyPath)
	err = writeSyncedFile(copyPath, func(file *bufio.Writer) error {
		_, err := database.WriteTo(file)
		return err
	})
	if err != nil {
		return err
	}
	return verifyAppliedEntries(context.Background(), copyPath, state.appliedEntries)
}

// writeVerifiedBackup lets writeDatabase fill a temporary file, because bbolt cannot open a database inside a backup.
func writeVerifiedBackup(ctx context.Context, logger *slog.Logger, path string, readers map[string]checksumReader, writeDatabase func(io.Writer) error) error {
	databasePath := generatePartialPath(path)
	defer os.Remove(databasePath)
	if err := writeSyncedFile(databasePath, func(file *bufio.Writer) error { return writeDatabase(file) }); err != nil {
		return err
	}
	if err := verifyDatabase(databasePath); err != nil {
		return err
	}
	if err := compareDatabase(ctx, databasePath, readers); errors.Is(err, errNoComparison) && ctx.Err() == nil {
		logger.Warn("backup is verified, but not compared with a second member", "error", err)
	} else if err != nil {
		return err
	}
	return copyDatabaseToBackup(databasePath, path)
}

func copyDatabaseToBackup(databasePath, path string) error {
	file, err := os.Open(databasePath)
	if err != nil {
		return err
	}
	defer file.Close()
	return writeBackupFile(path, func(database io.Writer) error {
		_, err := file.WriteTo(database)
		return err
	})
}

func writeBackupFile(path string, writeDatabase func(io.Writer) error) error {
	partialPath := generatePartialPath(path)
	defer os.Remove(partialPath)
	err := writeSyncedFile(partialPath, func(file *bufio.Writer) error {
		digest := sha256.New()
		content := io.MultiWriter(file, digest)
		_, err := io.WriteString(content, backupHeader)
		if err == nil {
			err = writeDatabase(content)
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

// extractDatabase copies the database of a backup of byteCount bytes, and fails
// at the end if the checksum differs.
func extractDatabase(database io.Writer, backup io.Reader, byteCount int64) error {
	digest, header := sha256.New(), make([]byte, len(backupHeader))
	databaseBytes := byteCount - int64(len(header)) - sha256.Size
	if _, err := io.ReadFull(io.TeeReader(backup, digest), header); err != nil || databaseBytes < 0 || string(header) != backupHeader {
		return fmt.Errorf("file does not start with %q, or is truncated", backupHeader)
	}
	if _, err := io.CopyN(io.MultiWriter(database, digest), backup, databaseBytes); err != nil {
		return err
	}
	storedSum, err := io.ReadAll(backup)
	if err != nil {
		return err
	}
	if !bytes.Equal(storedSum, digest.Sum(nil)) {
		return errors.New("checksum does not match: the file is damaged or truncated")
	}
	return nil
}
