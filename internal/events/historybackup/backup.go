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
	deleted, deletedErr := outbox.ReadDeleted(ctx)
	content, err := readContent(ctx, cluster)
	if err = cmp.Or(idErr, deletedErr, err); err != nil {
		return nil, err
	}
	if attachment.IsMoved {
		return nil, errors.New("the cluster's history is in PostgreSQL; set history.database_url_file in this cluster file")
	}
	if content.DatabaseID != attachment.DatabaseID || !content.Positions[storeID].ContainsAll(deleted.Position) {
		return nil, fmt.Errorf("%s is missing, or is not the gateways' history database; run the backup where their file is visible, or pass --skip-history", path)
	}
	return cluster, nil
}

// WriteSnapshot copies the embedded database to outputPath, if it passes CheckEmbedded. It writes nothing if the history is in PostgreSQL or no gateway has run yet.
func WriteSnapshot(ctx context.Context, cluster *config.Cluster, outbox *events.Outbox, outputPath string) error {
	embedded, err := selectEmbedded(ctx, cluster, outbox)
	if err != nil || embedded == nil {
		return err
	}
	return useDatabase(embedded, func(opened *database.Database) error { return opened.WriteSnapshot(ctx, outputPath) })
}
