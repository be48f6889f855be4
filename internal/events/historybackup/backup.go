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

// readTimeout outlasts the connection timeouts of several database hosts.
const readTimeout = 20 * time.Second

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

// CheckEmbedded returns an error if cluster selects an embedded database that lacks a part of the history of outbox.
func CheckEmbedded(ctx context.Context, cluster *config.Cluster, outbox *events.Outbox) error {
	path, _, err := database.IsMissing(cluster)
	if err != nil || path == "" {
		return err
	}
	attachment, err := outbox.ReadAttachment(ctx)
	if err != nil || attachment.DatabaseID == "" {
		return err
	}
	storeID, idErr := outbox.ReadStoreID(ctx)
	deleted, deletedErr := outbox.ReadDeleted(ctx)
	content, err := readContent(ctx, cluster)
	if err = cmp.Or(idErr, deletedErr, err); err != nil {
		return err
	}
	if attachment.IsMoved {
		return errors.New("the cluster's history is in PostgreSQL; set history.database_url_file in this cluster file")
	}
	if content.DatabaseID != attachment.DatabaseID || !content.Positions[storeID].ContainsAll(deleted.Position) {
		return fmt.Errorf("%s is missing, or is not the gateways' history database; run the backup where their file is visible, or pass --skip-history", path)
	}
	return nil
}

// WriteSnapshot copies the embedded database to outputPath, if it passes CheckEmbedded. It writes nothing if cluster uses PostgreSQL or no gateway has run yet.
func WriteSnapshot(ctx context.Context, cluster *config.Cluster, outbox *events.Outbox, outputPath string) error {
	if err := CheckEmbedded(ctx, cluster, outbox); err != nil || cluster.History.DatabaseURLFile != "" {
		return err
	}
	return useDatabase(cluster, func(opened *database.Database) error { return opened.WriteSnapshot(ctx, outputPath) })
}
