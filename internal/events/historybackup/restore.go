package historybackup

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

// FindMinGeneration returns the lowest generation whose versions differ from those of all events in the database of cluster, and at
// least requested. It fails if another store still uses that database, or if requested is 0 and the database cannot be read.
func FindMinGeneration(ctx context.Context, cluster *config.Cluster, requested uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var lastGeneration uint64
	var runningErr error
	err := useDatabase(cluster, func(opened *database.Database) (err error) {
		tables := eventdb.New(opened)
		// The store of an embedded database has its controllers on this host, and the caller has checked those.
		if lastGeneration, err = tables.ReadLastGeneration(ctx); err == nil && !opened.IsEmbedded() {
			runningErr = tables.RequireStoppedStore(ctx)
		}
		return err
	})
	if err != nil && requested == 0 {
		return 0, fmt.Errorf("the history database must tell the cluster's last generation; make it reachable from here, "+
			"or pass --min-generation with a number above that of every earlier restore, or 1 for a new cluster: %w", err)
	}
	return max(requested, lastGeneration+1), runningErr
}

// RequireUnusedServer returns an error if cluster selects a PostgreSQL database with events, which may be those of another, stopped cluster.
// It accepts one that cannot be read, because that of a new cluster may start later.
func RequireUnusedServer(ctx context.Context, cluster *config.Cluster) error {
	if cluster.History.DatabaseURLFile == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if content, _ := readContent(ctx, cluster); len(content.Positions) > 0 {
		return errors.New("the database in history.database_url_file has the history of an earlier store; give a new cluster or a rehearsal its own database, " +
			"or pass --continue-history if this cluster has lost that store, or if the database is a copy")
	}
	return nil
}

// Restore makes the database of cluster the one with databaseID, with at least the events of the snapshot at snapshotPath, which
// may be empty. It reports whether it has written the snapshot. If that would lose other events, it fails and changes nothing.
func Restore(ctx context.Context, cluster *config.Cluster, databaseID, snapshotPath string) (isWritten bool, _ error) {
	path, isMissing, err := database.IsMissing(cluster)
	// PostgreSQL has backups of its own, which may be restored later.
	if err != nil || path == "" && snapshotPath == "" {
		return false, err
	}
	existing, err := readContent(ctx, cluster)
	if err == nil {
		// A corrupt file may have later events than the snapshot, so only the operator can give it up.
		err = useDatabase(cluster, func(opened *database.Database) error { return opened.CheckIntegrity(ctx) })
	}
	if err != nil {
		return false, fmt.Errorf("read the history database; repair or remove it, or pass --skip-history: %w", err)
	}
	snapshotCluster := &config.Cluster{History: config.History{EmbeddedFile: snapshotPath}}
	var saved eventdb.Content
	if snapshotPath != "" {
		if saved, err = readContent(ctx, snapshotCluster); err != nil {
			return false, fmt.Errorf("read its history database: %w", err)
		}
	}
	switch {
	case existing.DatabaseID == databaseID && saved.DatabaseID != databaseID:
		return false, nil
	case existing.DatabaseID == databaseID && existing.Contains(saved):
		return false, compareEmbedded(ctx, cluster, snapshotPath)
	case saved.DatabaseID != databaseID:
		return false, errors.New("neither it nor this host has the cluster's history database; put the gateways' file at history.embedded_file, " +
			"or pass --skip-history and run galemeet history attach afterwards")
	case !saved.Contains(existing):
		return false, errors.New("its history database and the one that the cluster file selects each have events that the other lacks; " +
			"stop the gateways and recorders and move the existing one away, or pass --skip-history to keep it")
	}
	if isMissing {
		// A process that has the deleted file open would share these with the new one.
		err = errors.Join(os.RemoveAll(path+"-wal"), os.RemoveAll(path+"-shm"), database.Prepare(cluster))
	}
	if err != nil {
		return false, err
	}
	return true, useDatabase(snapshotCluster, func(snapshot *database.Database) error {
		return useDatabase(cluster, func(target *database.Database) error { return target.ReplaceContent(ctx, snapshot) })
	})
}

// compareEmbedded checks the embedded database of cluster against the snapshot at snapshotPath, which the backup's checksum has covered. It accepts a server.
func compareEmbedded(ctx context.Context, cluster *config.Cluster, snapshotPath string) error {
	if cluster.History.DatabaseURLFile != "" {
		return nil
	}
	err := useDatabase(cluster, func(opened *database.Database) error {
		return eventdb.New(opened).CompareWithSnapshot(ctx, snapshotPath)
	})
	if err != nil {
		return fmt.Errorf("compare the history database; repair or remove it, or pass --skip-history: %w", err)
	}
	return nil
}

// FindEnds is eventdb.Tables.FindEnds for the database of cluster. A missing file has none.
func FindEnds(ctx context.Context, cluster *config.Cluster, lessons []events.RunningLesson) (ends []events.LessonEnd, _ error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	err := useDatabase(cluster, func(opened *database.Database) (err error) {
		ends, err = eventdb.New(opened).FindEnds(ctx, lessons)
		return err
	})
	return ends, err
}
