package eventdb

import (
	"context"
	"fmt"
	"strings"

	"github.com/galewood-learning/galemeet/internal/database"
)

// constantColumns has the values that never change while their row keeps its key. An erasure changes participant_id or actor_id, so
// those are a part of the key. Each column of a key is in an index, with which database.Database.CheckIntegrity compares it.
var constantColumns = []struct{ table, keyColumns, valueColumns, condition string }{
	{"open_sessions", sessionKeyColumns, "name, role", "true"},
	// Of two databases that were filled separately, only one may have got the real end.
	{"ended_sessions", sessionKeyColumns + ", discriminator", "name, role, left_ms, end_reason", "'" + EndReasonUnknown + "' NOT IN (own.end_reason, saved.end_reason)"},
	{"audit_events", auditKeyColumns + ", participant_id, actor_id", "roster_version, lesson_id, event_ms, kind, action, name, role, token_id", "participant_id <> '" + ErasedID + "'"},
	{"captions", "lesson_id, meeting_id, roster_version, event_index, participant_id, actor_id", "caption_json", "true"},
	{"webhook_events", "roster_version, event_id", "event_ms, participant_id, actor_id, event_json", "true"},
	{"rejected_events", "event_id", "participant_id, actor_id, event_json", "true"},
}

// CompareWithSnapshot returns an error if the embedded database and its earlier copy at snapshotPath differ in a value that never changes.
// SQLite has no checksums, so nothing else detects such corruption. Both must have the same schema.
func (t *Tables) CompareWithSnapshot(ctx context.Context, snapshotPath string) error {
	qualifyColumns := func(alias, columns string) string {
		return "(" + alias + "." + strings.ReplaceAll(columns, ", ", ", "+alias+".") + ")"
	}
	return t.database.UseWithSnapshot(ctx, snapshotPath, func(querier database.Querier) error {
		for _, constant := range constantColumns {
			rowCount, err := database.QueryValue[int64](ctx, querier, fmt.Sprintf("SELECT count(*) FROM snapshot.%[1]s AS saved JOIN main.%[1]s AS own USING (%s) WHERE %s <> %s AND %s",
				constant.table, constant.keyColumns, qualifyColumns("saved", constant.valueColumns), qualifyColumns("own", constant.valueColumns), constant.condition))
			if err != nil {
				return err
			} else if rowCount > 0 {
				return fmt.Errorf("the file is corrupt: its table %s differs from the backup's in %d rows", constant.table, rowCount)
			}
		}
		return nil
	})
}
