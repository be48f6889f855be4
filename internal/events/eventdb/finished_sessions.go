package eventdb

import (
	"context"
	"fmt"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// A session is finished if it is not open, and either has ended or began before an erasure of its participant. A roster
// can still have its member, after a restore or an erasure. Unlike EXISTS, a scalar subquery is never planned as a join.
const (
	matchesInput = " WHERE (" + sessionKeyColumns + ") = (input.meeting_id, input.joined_ms, input.participant_id, input.lesson_id) LIMIT 1"

	// selectFinishedSessions has a format verb for the condition under which a tombstone covers a session.
	selectFinishedSessions = "SELECT * FROM input WHERE CASE WHEN (SELECT 1 FROM open_sessions" + matchesInput + ") IS NULL THEN coalesce(" +
		"(SELECT true FROM ended_sessions" + matchesInput + "), " +
		"(SELECT true FROM erasures WHERE participant_id = input.participant_id AND (%s))) END"

	reachesJoinTime = "erased_ms >= input.joined_ms"
	// The tombstone of an erasure by b5090c41 has only the command's time, which can precede the join time from a fast clock.
	// It has no row in erasure_versions, or an empty one once this build has inserted its record again.
	isLegacyErasure = "coalesce((SELECT versions_json FROM erasure_versions AS known " +
		"WHERE (known.participant_id, known.erased_ms) = (erasures.participant_id, erasures.erased_ms)), '[]') IN ('[]', 'null')"
)

// mayLackJoins is true for a new cursor, and from a gap until the rosters have corrected the open sessions.
func (c *Cursor) mayLackJoins() bool { return c.ReconciledGeneration == 0 }

// findFinishedSessions takes the values of sessionKeyColumns for each session. Unless mayLackJoins is set, only an erasure can have removed a session's row.
func findFinishedSessions(ctx context.Context, transaction *database.Transaction, keys [][]any, mayLackJoins bool) (isFinished map[sessionKey]bool, _ error) {
	erasureCondition := reachesJoinTime
	if !mayLackJoins {
		erasureCondition += " OR " + isLegacyErasure
	}
	finishedKeys, err := database.QueryForRows(ctx, transaction, sessionKeyColumns, keys, func(key *sessionKey) []any {
		return []any{&key.meetingID, &key.joinedMs, &key.participantID, &key.lessonID}
	}, fmt.Sprintf(selectFinishedSessions, erasureCondition))
	isFinished = map[sessionKey]bool{}
	for _, key := range finishedKeys {
		isFinished[key] = true
	}
	return isFinished, err
}

// omitRepeatedLeaves returns batch without the leaves of finished sessions. A real leave replaces an end with EndReasonUnknown.
func omitRepeatedLeaves(ctx context.Context, transaction *database.Transaction, batch []events.StoredEvent, mayLackJoins bool) ([]events.StoredEvent, error) {
	var keys [][]any
	isOpenedByBatch := map[sessionKey]bool{}
	for index := range batch {
		if event := &batch[index]; event.Kind == roster.EventJoined {
			isOpenedByBatch[getSessionKey(event)] = true
		} else if key := getSessionKey(event); isCommittedLeave(event) && !isOpenedByBatch[key] {
			keys = append(keys, key.listValues())
		}
	}
	isFinished, err := findFinishedSessions(ctx, transaction, keys, mayLackJoins)
	if err != nil || len(isFinished) == 0 {
		return batch, err
	}
	var reopenedRows [][]any
	for index := range batch {
		if event := &batch[index]; isCommittedLeave(event) && event.Detail != EndReasonUnknown && isFinished[getSessionKey(event)] {
			// The same transaction closes the row again, so its outbox ID is never read.
			reopenedRows = append(reopenedRows, getSessionKey(event).listValues(int64(event.RosterVersion), ""))
		}
	}
	if err = reopenSessions(ctx, transaction, reopenedRows); err == nil {
		isFinished, err = findFinishedSessions(ctx, transaction, keys, mayLackJoins)
	}
	return slices.DeleteFunc(slices.Clone(batch), func(event events.StoredEvent) bool {
		return isCommittedLeave(&event) && isFinished[getSessionKey(&event)]
	}), err
}

// isCommittedLeave excludes imported leaves, which reach the sessions and the webhook separately.
func isCommittedLeave(event *events.StoredEvent) bool {
	return event.Kind == roster.EventLeft && event.Origin == clusterpb.EventOrigin_EVENT_ORIGIN_COMMIT
}
