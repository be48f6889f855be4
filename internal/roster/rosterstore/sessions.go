package rosterstore

import (
	"context"
	"fmt"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// ListSessions returns a join event for each member but the recorder of every roster at one version, and that version.
func ListSessions(ctx context.Context, client *store.Client) ([]events.StoredEvent, uint64, error) {
	snapshot, err := client.Read(ctx, store.RosterPrefix)
	if err != nil {
		return nil, 0, err
	}
	var joins []events.StoredEvent
	lessonIDs := map[string]int64{}
	// A roster's head sorts before its participants.
	for _, entry := range snapshot.Entries {
		rosterKey, participant, err := DecodeEntry(entry)
		if entry.Key == store.GetRosterPrefix(rosterKey)+headSuffix {
			head := &clusterpb.RosterHeadRecord{}
			err = store.DecodeRecord(entry.Value, head)
			lessonIDs[rosterKey] = head.LessonId
		}
		if err != nil {
			return nil, 0, fmt.Errorf("roster record of version %d: %w", entry.Version, err)
		}
		if participant.IsListed() {
			joinUnixMs := participant.Session.JoinUnixMs
			joins = append(joins, events.StoredEvent{RosterKey: rosterKey, RosterVersion: entry.Version, Event: roster.Event{
				Kind: roster.EventJoined, UnixMs: joinUnixMs, JoinUnixMs: joinUnixMs, LessonID: lessonIDs[rosterKey],
				ParticipantID: participant.ID, Name: participant.Name, Role: participant.Role,
			}})
		}
	}
	return joins, snapshot.Version, nil
}
