// Package eventlog publishes the attendance and audit events that roster commits store:
// it delivers them to a webhook at least once, and deletes them after the retention time.
package eventlog

import (
	"fmt"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
)

// Event is the public form of a stored event.
type Event struct {
	// ID is the same in every delivery of the event.
	ID            string           `json:"id"`
	Kind          roster.EventKind `json:"kind"`
	Time          time.Time        `json:"time"`
	MeetingID     string           `json:"meeting_id"`
	RosterVersion uint64           `json:"roster_version"`
	ParticipantID string           `json:"participant_id,omitempty"`
	Name          string           `json:"name,omitempty"`
	Role          signaling.Role   `json:"role,omitempty"`
	JoinedAt      time.Time        `json:"joined_at,omitzero"`
	EndReason     string           `json:"end_reason,omitempty"`
	Action        string           `json:"action,omitempty"`
	ActorID       string           `json:"actor_id,omitempty"`
}

// DescribeEvents returns the public form of stored, which is never nil.
func DescribeEvents(stored []rosterstore.StoredEvent) []Event {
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
		}
		if source.Kind == roster.EventModerated {
			event.Action = source.Detail
		} else {
			event.JoinedAt, event.EndReason = time.UnixMilli(source.JoinUnixMs).UTC(), source.Detail
		}
		events[index] = event
	}
	return events
}
