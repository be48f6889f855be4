package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

// AttachmentWriter may create a file at path, which a backup then carries beside the store.
type AttachmentWriter func(path string) error

// WriteBackup saves, at path, the keys of the running store with every write acknowledged before the call, and no deleted
// or replaced value. It replaces the file only when it is complete and verified. writeAttachment, which may be nil, runs after the export.
func WriteBackup(ctx context.Context, environment *node.Environment, path string, writeAttachment AttachmentWriter) error {
	path, err := prepareBackupPath(path)
	if err != nil {
		return err
	}
	peers, closePeers, err := dialPeers(environment, "")
	if err != nil {
		return err
	}
	defer closePeers()
	return tryEachSource(environment.Logger, "back up", peers, func(source peer) error {
		return backUpExport(ctx, path, writeAttachment, func(send sendFunc) error { return receiveExport(ctx, source.client, true, send) })
	})
}

// tryEachSource calls readExport for each of sources until it succeeds. action starts the error of each source.
func tryEachSource(logger *slog.Logger, action string, sources []peer, readExport func(peer) error) error {
	var errs []error
	for _, source := range sources {
		err := readExport(source)
		if err == nil {
			return nil
		}
		if errors.Is(err, checkpoint.ErrCorrupt) {
			logger.Warn(corruptCopyMessage, "source", source.name, "error", err)
		}
		errs = append(errs, fmt.Errorf("%s %s: %w", action, source.name, err))
	}
	return errors.Join(errs...)
}

// OfflineBackupOptions configures WriteOfflineBackup.
type OfflineBackupOptions struct {
	DataDirectory, BackupPath string
	// SkipsVerification saves the keys of the database as they are, without its log.
	SkipsVerification bool
}

// WriteOfflineBackup saves the store of a stopped member. It may lack acknowledged writes:
// it is the last resort when too few members have survived.
func WriteOfflineBackup(ctx context.Context, logger *slog.Logger, options OfflineBackupOptions) error {
	path, err := prepareBackupPath(options.BackupPath)
	if err != nil {
		return err
	}
	directory := dataDirectory(options.DataDirectory)
	log, logErr := directory.readLog()
	databasePath := directory.findDatabase(log)
	if options.SkipsVerification {
		log = raftState{}
	} else if logErr != nil && !errors.Is(logErr, errNoData) {
		logger.Warn("write-ahead log is unreadable, so the backup lacks the last seconds of writes", "error", logErr)
	}
	err = viewDatabase(databasePath, func(view checkpoint.View) error {
		switch {
		case needsMigration(view):
			return backUpUnmigratedDirectory(ctx, databasePath, view, log, path)
		case options.SkipsVerification:
			return backUpView(ctx, view, path, nil)
		}
		advance := log.advanceToCheckpoint
		if logErr != nil {
			advance = log.selectStoredCheckpoint
		}
		if err := advance(view); err != nil {
			return err
		}
		return backUpExport(ctx, path, nil, func(send sendFunc) error { return sendState(view, log, send) })
	})
	if errors.Is(err, checkpoint.ErrCorrupt) && !options.SkipsVerification {
		return fmt.Errorf("%w; back up another member, or pass --skip-verification to save corrupt entries as they are", err)
	} else if err != nil {
		return fmt.Errorf("back up %s, whose global controller must be stopped: %w", options.DataDirectory, err)
	}
	return nil
}

// selectStoredCheckpoint sets the last checkpoint that view itself records.
func (s *raftState) selectStoredCheckpoint(view checkpoint.View) error {
	base, baseErr := readBase(view)
	result, err := view.FindStoredResult()
	if s.checkpoint = result; base.GetCheckpoint().GetRevision() > result.GetRevision() {
		s.checkpoint = base.GetCheckpoint()
	}
	if s.checkpoint == nil {
		return fmt.Errorf("%w, or has no checkpoint yet", checkpoint.ErrCorrupt)
	}
	return cmp.Or(err, baseErr)
}

// backUpExport saves the result of export at path.
func backUpExport(ctx context.Context, path string, writeAttachment AttachmentWriter, export exportFunc) error {
	return viewExport(ctx, generatePartialPath(path), export, func(view checkpoint.View) error { return backUpView(ctx, view, path, writeAttachment) })
}

// viewExport verifies export, applies its log entries in a temporary database at databasePath, and passes the result to read.
func viewExport(ctx context.Context, databasePath string, export exportFunc, read func(checkpoint.View) error) error {
	defer os.Remove(databasePath)
	state, err := importState(databasePath, export)
	if err == nil {
		getStartProgress(ctx).recordStep()
		err = replayEntries(ctx, databasePath, state.entries, nil)
	}
	if err != nil {
		return err
	}
	getStartProgress(ctx).recordStep()
	return viewDatabase(databasePath, read)
}

// backUpView saves the current keys of view at path.
func backUpView(ctx context.Context, view checkpoint.View, path string, writeAttachment AttachmentWriter) error {
	return writeBackupFile(path, backupHeader, func(content io.Writer) error {
		err := sendCurrentKeys(ctx, view, raftState{}, func(message *clusterpb.ExportStateResponse) error {
			_, err := protodelim.MarshalTo(content, message)
			return err
		})
		if err != nil || writeAttachment == nil {
			return err
		}
		attachmentPath := generatePartialPath(path)
		defer os.Remove(attachmentPath)
		if err := writeAttachment(attachmentPath); err != nil {
			return err
		}
		if err := copyFileTo(content, attachmentPath); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}
