package eventdb

import (
	"context"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// EndReasonUnknown ends a session whose own end is lost. Its time is that of the lesson's last known join or leave.
const EndReasonUnknown = "unknown"

// ListCorrections returns the events that make the open sessions agree with members, the joins of all who
// were present at version. The database must have the outbox's records up to version.
//
// The two differ after a migration, after a restore of the store and after a gap.
func (t *Tables) ListCorrections(ctx context.Context, outboxID string, members []events.StoredEvent, version uint64) ([]events.StoredEvent, error) {
	openSessions, err := database.QueryRows(ctx, t.database, func(event *events.StoredEvent) []any {
		return []any{&event.RosterKey, &event.JoinUnixMs, &event.ParticipantID, &event.LessonID, &event.Name, &event.Role, &event.RosterVersion, &event.UnixMs}
	}, "SELECT "+sessionKeyColumns+", name, role, roster_version, last_ms FROM open_sessions JOIN lessons USING (meeting_id, lesson_id) WHERE outbox_id = $1", outboxID)
	if err != nil {
		return nil, err
	}
	missingMembers := map[sessionKey]events.StoredEvent{}
	for _, member := range members {
		missingMembers[getSessionKey(&member)] = member
	}
	var corrections []events.StoredEvent
	for _, session := range openSessions {
		key := getSessionKey(&session)
		if _, isMember := missingMembers[key]; !isMember && session.RosterVersion <= version {
			session.Kind, session.Detail = roster.EventLeft, EndReasonUnknown
			corrections = append(corrections, session)
		}
		delete(missingMembers, key)
	}
	if err := t.omitEndedSessions(ctx, missingMembers); err != nil {
		return nil, err
	}
	for _, member := range missingMembers {
		corrections = append(corrections, member)
	}
	for index := range corrections {
		corrections[index].Origin = clusterpb.EventOrigin_EVENT_ORIGIN_LOG_IMPORT
	}
	return corrections, nil
}

func (t *Tables) omitEndedSessions(ctx context.Context, members map[sessionKey]events.StoredEvent) error {
	lessons := map[lessonKey]bool{}
	for key := range members {
		lessons[key.lessonKey] = true
	}
	for lesson := range lessons {
		endedKeys, err := database.QueryRows(ctx, t.database, func(key *sessionKey) []any {
			return []any{&key.meetingID, &key.joinedMs, &key.participantID, &key.lessonID}
		},
			"SELECT "+sessionKeyColumns+" FROM ended_sessions WHERE meeting_id = $1 AND lesson_id = $2 AND discriminator = 0", lesson.meetingID, lesson.lessonID)
		if err != nil {
			return err
		}
		for _, key := range endedKeys {
			delete(members, key)
		}
	}
	return nil
}
