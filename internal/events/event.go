// Package events defines the attendance and audit events, and their outbox in the store.
//
// A roster commit writes its events as one record of the outbox. Package ingest copies the records
// to the SQL tables of package eventdb, and then deletes them. Package webhook posts the events from there.
package events

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
)

const (
	// KindChanged is a request of the HTTP API or of a command that is not a roster change. Detail is the action.
	KindChanged roster.EventKind = "changed"
	// FleetID takes the place of the meeting ID for the changes that concern no meeting. It is not a valid meeting ID.
	FleetID = "-"
)

// StoredEvent is an event with its identity.
type StoredEvent struct {
	roster.Event
	// RosterKey is a result of lesson.FormatKey, or FleetID.
	RosterKey string
	// RosterVersion and Index, the position within the commit, order and identify a roster's events.
	// Both stay the same after a restore. For KindChanged, RosterVersion is only a store version.
	RosterVersion uint64
	Index         int
	// TokenID names the API token of a KindChanged event.
	TokenID string
	Origin  clusterpb.EventOrigin
	// DeliveredCount is positive for an imported event that the webhook has delivered. It counts that event and the later delivered ones.
	DeliveredCount int64
	// Erasure is set for an erasure, unless an earlier release has written it.
	Erasure *ErasureScope
}

// ErasureScope selects the events of a participant that precede an erasure.
type ErasureScope struct {
	// Versions has, by shard number, the last version of each outbox. It decides for an event that is inserted afterwards.
	Versions []uint64
	// UntilUnixMs is at least the time of each of those events. It decides for the stored rows, most of which have no version.
	UntilUnixMs int64
}

// GetMeetingID returns the event's meeting ID, or FleetID.
func (e *StoredEvent) GetMeetingID() string {
	meetingID, _ := lesson.ParseKey(e.RosterKey)
	return meetingID
}

// Event is the form of an event in the HTTP API and the webhook.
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
	RecordingID   string           `json:"recording_id,omitempty"`
	// Poll is a signaling.Poll, and Vote a signaling.Vote.
	Poll json.RawMessage `json:"poll,omitempty"`
	Vote json.RawMessage `json:"vote,omitempty"`
}

// ParseEventVersion returns the StoredEvent.RosterVersion in an Event.ID, or 0 for any other string.
func ParseEventVersion(eventID string) (rosterVersion uint64) {
	if parts := strings.Split(eventID, "/"); len(parts) >= 3 {
		rosterVersion, _ = strconv.ParseUint(parts[len(parts)-2], 10, 64)
	}
	return rosterVersion
}

// DescribeEvent returns the public form of stored.
func DescribeEvent(stored *StoredEvent) Event {
	event := Event{
		ID:            fmt.Sprintf("%s/%d/%d", stored.RosterKey, stored.RosterVersion, stored.Index),
		Kind:          stored.Kind,
		Time:          time.UnixMilli(stored.UnixMs).UTC(),
		MeetingID:     stored.GetMeetingID(),
		RosterVersion: stored.RosterVersion,
		ParticipantID: stored.ParticipantID,
		Name:          stored.Name,
		Role:          stored.Role,
		ActorID:       stored.ActorID,
		LessonID:      stored.LessonID,
		TokenID:       stored.TokenID,
	}
	switch stored.Kind {
	case KindChanged:
		event.Action, event.RosterVersion = stored.Detail, 0
	case roster.EventModerated:
		event.Action = stored.Detail
	case roster.EventPoll:
		event.Poll = json.RawMessage(stored.Detail)
	case roster.EventVoted:
		event.Vote = json.RawMessage(stored.Detail)
	default:
		event.JoinedAt, event.EndReason = time.UnixMilli(stored.JoinUnixMs).UTC(), stored.Detail
	}
	if stored.RosterKey == FleetID {
		event.MeetingID = ""
	}
	return event
}
