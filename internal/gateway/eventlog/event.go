// Package eventlog publishes the attendance and audit events that roster commits store:
// it delivers them to a webhook at least once, archives them, and deletes them after the retention time.
package eventlog

import (
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/eventstore"
	"github.com/galewood-learning/galemeet/internal/store"
)

// Event is the public form of a stored event.
type Event struct {
	// ID is the same in every delivery of the event, in the audit log, and after a restore.
	ID            string           `json:"id"`
	Kind          roster.EventKind `json:"kind"`
	Time          time.Time        `json:"time"`
	MeetingID     string           `json:"meeting_id,omitempty"`
	LessonID      int64            `json:"lesson_id,omitempty"`
	RosterVersion uint64           `json:"roster_version,omitempty"`
	ParticipantID string           `json:"participant_id,omitempty"`
	Name          string           `json:"name,omitempty"`
	Role          signaling.Role   `json:"role,omitempty"`
	JoinedAt      time.Time        `json:"joined_at,omitzero"`
	EndReason     string           `json:"end_reason,omitempty"`
	Action        string           `json:"action,omitempty"`
	ActorID       string           `json:"actor_id,omitempty"`
	TokenID       string           `json:"token_id,omitempty"`
	// Revision orders the events of all kinds.
	Revision int64 `json:"-"`
}

// DescribeEvents returns the public form of stored, which is never nil.
func DescribeEvents(stored []eventstore.Event) []Event {
	events := make([]Event, len(stored))
	for index, source := range stored {
		event := Event{
			ID:            fmt.Sprintf("%s/%d/%d", source.MeetingID, source.RosterVersion, source.Index),
			Kind:          source.Kind,
			Time:          time.UnixMilli(source.UnixMs).UTC(),
			MeetingID:     source.MeetingID,
			RosterVersion: source.RosterVersion,
			ParticipantID: source.ParticipantID,
			Name:          source.Name,
			Role:          source.Role,
			ActorID:       source.ActorID,
			LessonID:      source.LessonID,
			TokenID:       source.TokenID,
			Revision:      store.GetRevision(source.RosterVersion),
		}
		switch source.Kind {
		case eventstore.KindChanged:
			event.Action, event.RosterVersion = source.Detail, 0
		case roster.EventModerated:
			event.Action = source.Detail
		default:
			event.JoinedAt, event.EndReason = time.UnixMilli(source.JoinUnixMs).UTC(), source.Detail
		}
		if source.MeetingID == eventstore.FleetID {
			event.MeetingID = ""
		}
		events[index] = event
	}
	return events
}
