package recovery

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
	"github.com/galewood-learning/galemeet/internal/store/migration"
)

// An unmigrated database has an earlier format than store.EncodingFormat. It has no checkpoint, so its stored position is trusted.

// needsMigration reports whether view is an unmigrated database.
func needsMigration(view checkpoint.View) (isNeeded bool) {
	if view.ReadMetadata([]byte(baseKey)) != nil {
		return false
	}
	// The verification of the database reports an error of the scan.
	_ = view.Scan(view.LastRevision, view.LastRevision, func(_, encoded []byte) error {
		var pair mvccpb.KeyValue
		if string(checkpoint.ParseKey(encoded)) != store.GenerationKey {
			return nil
		}
		isNeeded = proto.Unmarshal(encoded, &pair) == nil && migration.IsNeeded(pair.Value)
		return io.EOF
	})
	return isNeeded
}

func readStoredPosition(view checkpoint.View) position {
	return position{term: view.ReadNumber(schema.MetaTermKeyName), index: view.ReadNumber(schema.MetaConsistentIndexKeyName)}
}

// replayUnmigratedCopy copies the database of view from sourcePath to path, and applies the entries of log that it lacks.
func replayUnmigratedCopy(ctx context.Context, sourcePath string, view checkpoint.View, log raftState, path string) error {
	// etcd can apply an entry before it has logged it.
	applied := readStoredPosition(view)
	if !log.hasPosition(applied) && applied.index <= log.getLastPosition().index {
		return fmt.Errorf("%w: its log lacks its position %+v", checkpoint.ErrCorrupt, applied)
	}
	// etcd's storage layer ends the process at an invalid revision.
	if _, err := readPairs(view, int64(view.ReadNumber(schema.ScheduledCompactKeyName))); err != nil {
		return err
	}
	if err := writeSyncedFile(path, func(file *bufio.Writer) error { return copyFileTo(file, sourcePath) }); err != nil {
		return err
	}
	return replayEntries(ctx, path, log.entries[log.countEntriesUpTo(applied.index):], nil)
}

// readPairs verifies and returns the revisions of view from compactRevision on. Their values are valid until view ends.
func readPairs(view checkpoint.View, compactRevision int64) (pairs []*mvccpb.KeyValue, err error) {
	err = view.Scan(compactRevision, view.LastRevision, func(revision, encoded []byte) error {
		pair := &mvccpb.KeyValue{}
		err := errors.Join(proto.Unmarshal(encoded, pair), migration.VerifyValue(pair.Value))
		if mainRevision := mvcc.BytesToRev(revision).Main; err == nil && !mvcc.IsTombstone(revision) && pair.ModRevision != mainRevision {
			err = fmt.Errorf("its revision %d is stored as %d", pair.ModRevision, mainRevision)
		}
		if err != nil {
			return fmt.Errorf("%w: key %q: %w", checkpoint.ErrCorrupt, pair.Key, err)
		}
		// The copies of all values could exceed the memory.
		offset := bytes.LastIndex(encoded, pair.Value)
		pair.Value, pairs = encoded[offset:offset+len(pair.Value)], append(pairs, pair)
		return nil
	})
	return pairs, err
}

// buildMigratedDatabase creates a database of the current format at path, from the current keys of the unmigrated view.
func buildMigratedDatabase(view checkpoint.View, path string) error {
	oldPairs, err := readPairs(view, view.LastRevision)
	if err != nil {
		return err
	}
	pairs, err := migration.Migrate(oldPairs, view.LastRevision)
	if err != nil {
		return err
	}
	return buildDatabaseFromPairs(path, view.LastRevision, pairs)
}

// buildDatabaseFromPairs is buildDatabase for pairs that are sorted by ModRevision.
func buildDatabaseFromPairs(path string, compactRevision int64, pairs iter.Seq[*mvccpb.KeyValue]) error {
	return buildDatabase(path, compactRevision, func(visit checkpoint.Visitor) error {
		var revision mvcc.Revision
		for pair := range pairs {
			if revision.Sub++; pair.ModRevision != revision.Main {
				revision = mvcc.Revision{Main: pair.ModRevision}
			}
			encoded, err := proto.Marshal(pair)
			if err == nil {
				err = visit(mvcc.RevToBytes(revision, mvcc.NewRevBytes()), encoded)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// buildCompactedDatabase creates a database at path with the keys that view has at revision.
func buildCompactedDatabase(view checkpoint.View, revision int64, path string) error {
	return buildDatabase(path, revision, func(visit checkpoint.Visitor) error {
		if err := view.Scan(revision, revision, visit); err != nil {
			return err
		}
		// The earlier releases require an entry at the compaction revision.
		return visitEmptyRevision(revision, visit)
	})
}

// visitEmptyRevision passes visit a last entry of revision that has no effect: the deletion of an absent key.
func visitEmptyRevision(revision int64, visit checkpoint.Visitor) error {
	tombstone, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte(barrierKey)})
	if err != nil {
		return err
	}
	return visit(append(mvcc.RevToBytes(mvcc.Revision{Main: revision, Sub: math.MaxInt32}, mvcc.NewRevBytes()), 't'), tombstone)
}

// backUpUnmigratedView saves the current keys of view at path, in a backup that the earlier releases can restore.
func backUpUnmigratedView(view checkpoint.View, path string) error {
	databasePath := generatePartialPath(path)
	defer os.Remove(databasePath)
	if err := buildCompactedDatabase(view, view.LastRevision, databasePath); err != nil {
		return err
	}
	return writeBackupFile(path, migration.BackupHeader, func(content io.Writer) error { return copyFileTo(content, databasePath) })
}

func backUpUnmigratedDirectory(ctx context.Context, sourcePath string, view checkpoint.View, log raftState, path string) error {
	replayedPath := generatePartialPath(path)
	defer os.Remove(replayedPath)
	if err := replayUnmigratedCopy(ctx, sourcePath, view, log, replayedPath); err != nil {
		return err
	}
	return viewDatabase(replayedPath, func(replayed checkpoint.View) error { return backUpUnmigratedView(replayed, path) })
}
