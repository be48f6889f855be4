package historybackup

import (
	"context"
	"log/slog"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

// ReadSummary is eventdb.Tables.ReadSummary for the PostgreSQL database of cluster. The result is empty for an embedded one, which has no standby,
// and for one with another ID than databaseID, unless that is empty. It only logs a failure, because a restore must be possible without the database.
func ReadSummary(ctx context.Context, logger *slog.Logger, cluster *config.Cluster, databaseID string) (summary events.DatabaseSummary) {
	if cluster.History.DatabaseURLFile == "" {
		return summary
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	err := useDatabase(cluster, func(opened *database.Database) error {
		tables := eventdb.New(opened)
		content, err := tables.ReadContent(ctx)
		if err == nil && (databaseID == "" || content.DatabaseID == databaseID) {
			summary, err = tables.ReadSummary(ctx)
		}
		return err
	})
	if err != nil {
		logger.Warn("the history database cannot be read, so its failover before a gateway has used it can lose events without a history_gap", "error", err)
		return events.DatabaseSummary{}
	}
	return summary
}

// FindLastUnixMs is eventdb.Content.GetLastUnixMs for the database of cluster. It only logs a failure, because a bootstrap must be possible without the database.
func FindLastUnixMs(ctx context.Context, logger *slog.Logger, cluster *config.Cluster) int64 {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	content, err := readContent(ctx, cluster)
	if err != nil {
		logger.Warn("the history database cannot be read, so its records expire by the present clocks of the global controllers", "error", err)
	}
	return content.GetLastUnixMs()
}
