package eventdb

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
)

// recentErasurePeriod precedes the last insertion. It is twice the lag of a standby that the outbox can refill.
const recentErasurePeriod = 10 * time.Minute

// ReadSummary returns the positions of all outboxes, and the erasures that a standby may lack.
func (t *Tables) ReadSummary(ctx context.Context) (events.DatabaseSummary, error) {
	// The cursors are read first, so that no erasure within their positions is missing.
	cursors, err := t.ReadCursors(ctx)
	summary := events.DatabaseSummary{Watermarks: map[string]events.Watermark{}}
	var lastUnixMs int64
	for outboxID, cursor := range cursors {
		summary.Watermarks[outboxID], lastUnixMs = cursor.Inserted, max(lastUnixMs, cursor.Inserted.UnixMs)
	}
	if err != nil || len(cursors) == 0 {
		return summary, err
	}
	type row struct {
		events.StoredEvent
		versionsJSON []byte
	}
	rows, err := database.QueryRows(ctx, t.database, func(r *row) []any {
		r.Erasure = &events.ErasureScope{}
		return []any{&r.RosterKey, &r.RosterVersion, &r.Index, &r.UnixMs, &r.Kind, &r.Detail, &r.ParticipantID, &r.ActorID, &r.TokenID, &r.Erasure.UntilUnixMs, &r.versionsJSON}
	}, `SELECT roster_key, roster_version, event_index, event_ms, kind, action, participant_id, actor_id, token_id, erased_ms, coalesce(versions_json, '[]')
		FROM audit_events JOIN erasures USING (participant_id) LEFT JOIN erasure_versions USING (participant_id, erased_ms)
		WHERE meeting_id = $1 AND action = $2 AND recorded_ms >= $3 AND commit_order = roster_version AND event_ms <= erased_ms`,
		events.FleetID, ActionErase, lastUnixMs-recentErasurePeriod.Milliseconds())
	for _, r := range rows {
		err = cmp.Or(err, json.Unmarshal(r.versionsJSON, &r.Erasure.Versions))
		summary.Erasures = append(summary.Erasures, r.StoredEvent)
	}
	return summary, err
}
