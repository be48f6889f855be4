package eventdb

import (
	"cmp"
	"context"
	"hash/crc32"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// EndReasonUnknown ends a session whose own end is lost. Its time is that of the lesson's last known join or leave.
const EndReasonUnknown = "unknown"

// maxQueriedSessionCount bounds a transaction, which holds the write lock in SQLite.
const maxQueriedSessionCount = 5000

type openSession struct {
	events.StoredEvent
	outboxID string
}

// ListCorrections returns the events that make the open sessions agree with members, the joins of all who
// were present at version. The database must have the outbox's records up to version.
//
// It opens the session of a member again that an earlier call has ended.
// The two differ after a migration, after a restore of the store and after a gap. Only the meetings that match isOfOutbox are compared.
func (t *Tables) ListCorrections(ctx context.Context, cursor *Cursor, members []events.StoredEvent, version uint64, isOfOutbox func(rosterKey string) bool) ([]events.StoredEvent, error) {
	openSessions, err := database.QueryRows(ctx, t.database, func(event *openSession) []any {
		return []any{&event.RosterKey, &event.JoinUnixMs, &event.ParticipantID, &event.LessonID, &event.Name, &event.Role, &event.RosterVersion, &event.UnixMs, &event.outboxID}
	}, "SELECT "+sessionKeyColumns+", name, role, roster_version, last_ms, outbox_id FROM open_sessions JOIN lessons USING (meeting_id, lesson_id)")
	if err != nil {
		return nil, err
	}
	missingMembers := map[sessionKey]events.StoredEvent{}
	for _, member := range members {
		if isOfOutbox(member.RosterKey) {
			missingMembers[getSessionKey(&member)] = member
		}
	}
	var corrections []events.StoredEvent
	for _, session := range openSessions {
		key, isOfReplacedStore := getSessionKey(&session.StoredEvent), events.GetStoreID(session.outboxID) != events.GetStoreID(cursor.OutboxID)
		if _, isMember := missingMembers[key]; !isMember && isOfOutbox(session.RosterKey) && (isOfReplacedStore || session.RosterVersion <= version) {
			// ReconciledGeneration is 0 after a gap or a migration, before which the webhook may have got the real leave.
			corrections = append(corrections, buildUnknownEnd(session.StoredEvent, isOfReplacedStore || cursor.ReconciledGeneration != 0))
		}
		delete(missingMembers, key)
	}
	if err := t.omitKnownSessions(ctx, cursor, missingMembers); err != nil {
		return nil, err
	}
	for _, member := range missingMembers {
		member.Origin = clusterpb.EventOrigin_EVENT_ORIGIN_LOG_IMPORT
		corrections = append(corrections, member)
	}
	return corrections, nil
}

// buildUnknownEnd returns the leave for the join of an open session.
func buildUnknownEnd(join events.StoredEvent, isForWebhook bool) events.StoredEvent {
	// The leave has the version of its join. Its index is reproducible, and above those of any commit.
	const minIndex = 1 << 30
	leave := join
	leave.Kind, leave.Detail, leave.Index = roster.EventLeft, EndReasonUnknown, minIndex+int(crc32.ChecksumIEEE([]byte(join.ParticipantID))%minIndex)
	if !isForWebhook {
		leave.Origin = clusterpb.EventOrigin_EVENT_ORIGIN_LOG_IMPORT
	}
	return leave
}

// omitKnownSessions deletes the finished sessions from members, and those that reopenSessions opens.
func (t *Tables) omitKnownSessions(ctx context.Context, cursor *Cursor, members map[sessionKey]events.StoredEvent) error {
	var keys [][]any
	for key := range members {
		keys = append(keys, key.listValues())
	}
	for chunk := range slices.Chunk(keys, maxQueriedSessionCount) {
		// An erasure must not run between the read of an ended row and the insertion of its open one.
		err := t.runExclusively(ctx, func(transaction *database.Transaction) error {
			isFinished, err := findFinishedSessions(ctx, transaction, chunk, cursor.mayLackJoins())
			var finishedRows [][]any
			for key := range isFinished {
				finishedRows = append(finishedRows, key.listValues(int64(members[key].RosterVersion), cursor.OutboxID))
				delete(members, key)
			}
			if err != nil {
				return err
			}
			return reopenSessions(ctx, transaction, finishedRows)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// reopenSessions opens those of rows that have only ended with EndReasonUnknown: the store that lacked them has been replaced by one that has them.
// Each row has the values of sessionKeyColumns, the roster's version and the outbox's ID.
func reopenSessions(ctx context.Context, transaction *database.Transaction, rows [][]any) error {
	const (
		columns   = sessionKeyColumns + ", roster_version, outbox_id"
		isUnknown = "end_reason = '" + EndReasonUnknown + "'"
	)
	return cmp.Or(
		transaction.ExecuteForRows(ctx, columns, rows, "INSERT INTO open_sessions ("+columns+", name, role, join_version) SELECT "+columns+
			", name, role, join_version FROM input JOIN ended_sessions USING ("+sessionKeyColumns+") WHERE "+isUnknown+
			" AND NOT EXISTS (SELECT 1 FROM ended_sessions AS known WHERE NOT known."+isUnknown+" AND (known.meeting_id, known.joined_ms, known.participant_id, known.lesson_id) = "+
			"(input.meeting_id, input.joined_ms, input.participant_id, input.lesson_id)) ON CONFLICT DO NOTHING"),
		transaction.ExecuteForRows(ctx, columns, rows, "DELETE FROM ended_sessions WHERE "+isUnknown+" AND ("+sessionKeyColumns+") IN (SELECT "+sessionKeyColumns+" FROM input)"))
}
