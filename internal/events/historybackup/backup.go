// Package historybackup does the history database's part of a backup, a restore and a bootstrap.
package historybackup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

const (
	// readTimeout outlasts the connection timeouts of several database hosts.
	readTimeout = 20 * time.Second
	// shardReadTimeout outlasts the election of a shard's leader.
	shardReadTimeout = 3 * time.Second
)

// useDatabase calls use with the database of cluster, unless that is an embedded one whose file is missing.
func useDatabase(cluster *config.Cluster, use func(*database.Database) error) error {
	if _, isMissing, err := database.IsMissing(cluster); err != nil || isMissing {
		return err
	}
	opened, err := database.Open(cluster)
	if err != nil {
		return err
	}
	defer opened.Close()
	return use(opened)
}

// readContent returns the zero value for a missing file.
func readContent(ctx context.Context, cluster *config.Cluster) (content eventdb.Content, _ error) {
	err := useDatabase(cluster, func(opened *database.Database) (err error) {
		content, err = eventdb.New(opened).ReadContent(ctx)
		return err
	})
	return content, err
}

// CheckEmbedded returns an error if the history of outbox is in an embedded database, and the one of cluster lacks a part of it.
func CheckEmbedded(ctx context.Context, cluster *config.Cluster, outbox *events.Outbox) error {
	_, err := selectEmbedded(ctx, cluster, outbox)
	return err
}

// selectEmbedded is CheckEmbedded that also returns a cluster file that selects that database, or nil if the history is in PostgreSQL.
func selectEmbedded(ctx context.Context, cluster *config.Cluster, outbox *events.Outbox) (*config.Cluster, error) {
	attachment, err := outbox.ReadAttachment(ctx)
	if err != nil {
		return nil, err
	}
	if cluster.History.DatabaseURLFile != "" {
		if attachment.DatabaseID == "" || attachment.IsMoved {
			return nil, nil
		}
		// Until the import, the cluster file selects PostgreSQL, and the gateways use the embedded database.
		if content, _ := readContent(ctx, cluster); content.DatabaseID == attachment.DatabaseID {
			return nil, nil
		}
		embedded := *cluster
		embedded.History.DatabaseURLFile, cluster = "", &embedded
	}
	path, _, err := database.IsMissing(cluster)
	if err != nil || attachment.DatabaseID == "" {
		return cluster, err
	}
	storeID, idErr := outbox.ReadStoreID(ctx)
	deletedPositions, deletedErr := readDeletedPositions(ctx, outbox, storeID)
	content, err := readContent(ctx, cluster)
	if err = cmp.Or(idErr, deletedErr, err); err != nil {
		return nil, err
	}
	if attachment.IsMoved {
		return nil, errors.New("the cluster's history is in PostgreSQL; set history.database_url_file in this cluster file")
	}
	isComplete := content.DatabaseID == attachment.DatabaseID
	for outboxID, position := range deletedPositions {
		isComplete = isComplete && content.Positions[outboxID].ContainsAll(position)
	}
	if !isComplete {
		return nil, fmt.Errorf("%s is missing, or is not the gateways' history database; run the backup where their file is visible, or pass --skip-history", path)
	}
	return cluster, nil
}

// readDeletedPositions returns, by outbox ID, the records that only the database has. It omits a shard that does not answer, whose own backup fails.
func readDeletedPositions(ctx context.Context, global *events.Outbox, storeID string) (map[string]events.Position, error) {
	deleted, err := global.ReadDeleted(ctx)
	shardCount, countErr := global.ReadShardCount(ctx)
	positions := map[string]events.Position{storeID: deleted.Position}
	for shardNumber := 1; shardNumber <= shardCount; shardNumber++ {
		shardContext, cancel := context.WithTimeout(ctx, shardReadTimeout)
		deleted, _ = global.SelectShard(shardNumber).ReadDeleted(shardContext)
		cancel()
		positions[events.FormatOutboxID(storeID, shardNumber)] = deleted.Position
	}
	return positions, cmp.Or(err, countErr)
}

// WriteSnapshot copies the embedded database to outputPath, if it passes CheckEmbedded. It writes nothing if the history is in PostgreSQL or no gateway has run yet.
func WriteSnapshot(ctx context.Context, cluster *config.Cluster, outbox *events.Outbox, outputPath string) error {
	embedded, err := selectEmbedded(ctx, cluster, outbox)
	if err != nil || embedded == nil {
		return err
	}
	return useDatabase(embedded, func(opened *database.Database) error { return opened.WriteSnapshot(ctx, outputPath) })
}
