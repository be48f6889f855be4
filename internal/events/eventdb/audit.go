package eventdb

import (
	"cmp"
	"context"

	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
)

// AuditPosition continues an audit log after one event.
type AuditPosition struct {
	CommitOrder int64
	RosterKey   string
	Index       int64
}

// AuditEntry is a moderation or a change.
type AuditEntry struct {
	events.StoredEvent
	commitOrder int64
}

// GetPosition returns the position of e in its log.
func (e *AuditEntry) GetPosition() AuditPosition {
	return AuditPosition{e.commitOrder, e.RosterKey, int64(e.Index)}
}

// ListAudit returns up to limit entries of a meeting, or of events.FleetID, in commit order. after is nil for the first.
func (t *Tables) ListAudit(ctx context.Context, meetingID string, after *AuditPosition, limit int) ([]AuditEntry, error) {
	after = cmp.Or(after, &AuditPosition{})
	return database.QueryRows(ctx, t.database, func(e *AuditEntry) []any {
		return []any{&e.commitOrder, &e.RosterKey, &e.Index, &e.RosterVersion, &e.LessonID, &e.UnixMs, &e.Kind, &e.Detail, &e.ParticipantID, &e.Name, &e.Role, &e.ActorID, &e.TokenID}
	}, `SELECT commit_order, roster_key, event_index, roster_version, lesson_id, event_ms, kind, action, participant_id, name, role, actor_id, token_id
		FROM audit_events WHERE meeting_id = $1 AND (commit_order, roster_key, event_index) > ($2, $3, $4) ORDER BY commit_order, roster_key, event_index LIMIT $5`,
		meetingID, after.CommitOrder, after.RosterKey, after.Index, limit)
}

// ListFleetActions returns the actions in the fleet's audit log that start with prefix.
func (t *Tables) ListFleetActions(ctx context.Context, prefix string) ([]string, error) {
	return database.QueryRows(ctx, t.database, func(action *string) []any { return []any{action} },
		"SELECT action FROM audit_events WHERE meeting_id = $1 AND substr(action, 1, length($2)) = $2", events.FleetID, prefix)
}
