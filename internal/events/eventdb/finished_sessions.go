package eventdb

import (
	"context"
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

	selectFinishedSessions = "SELECT * FROM input WHERE CASE WHEN (SELECT 1 FROM open_sessions" + matchesInput + ") IS NULL THEN coalesce(" +
		"(SELECT true FROM ended_sessions" + matchesInput + "), " +
		"(SELECT true FROM erasures WHERE participant_id = input.participant_id AND erased_ms >= input.joined_ms)) END"
)

// findFinishedSessions takes the values of sessionKeyColumns for each session.
func findFinishedSessions(ctx context.Context, transaction *database.Transaction, keys [][]any) (isFinished map[sessionKey]bool, _ error) {
	finishedKeys, err := database.QueryForRows(ctx, transaction, sessionKeyColumns, keys, func(key *sessionKey) []any {
		return []any{&key.meetingID, &key.joinedMs, &key.participantID, &key.lessonID}
	}, selectFinishedSessions)
	isFinished = map[sessionKey]bool{}
	for _, key := range finishedKeys {
		isFinished[key] = true
	}
	return isFinished, err
}

// omitRepeatedLeaves returns batch without the leaves of finished sessions. A real leave replaces an end with EndReasonUnknown.
func omitRepeatedLeaves(ctx context.Context, transaction *database.Transaction, batch []events.StoredEvent) ([]events.StoredEvent, error) {
	var keys [][]any
	isOpenedByBatch := map[sessionKey]bool{}
	for index := range batch {
		if event := &batch[index]; event.Kind == roster.EventJoined {
			isOpenedByBatch[getSessionKey(event)] = true
		} else if key := getSessionKey(event); isCommittedLeave(event) && !isOpenedByBatch[key] {
			keys = append(keys, key.listValues())
		}
	}
	isFinished, err := findFinishedSessions(ctx, transaction, keys)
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
		isFinished, err = findFinishedSessions(ctx, transaction, keys)
	}
	return slices.DeleteFunc(slices.Clone(batch), func(event events.StoredEvent) bool {
		return isCommittedLeave(&event) && isFinished[getSessionKey(&event)]
	}), err
}

// isCommittedLeave excludes imported leaves, which reach the sessions and the webhook separately.
func isCommittedLeave(event *events.StoredEvent) bool {
	return event.Kind == roster.EventLeft && event.Origin == clusterpb.EventOrigin_EVENT_ORIGIN_COMMIT
}
