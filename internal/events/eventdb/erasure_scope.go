package eventdb

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// ReadErasureScope returns the scope that has every inserted event of a participant, whichever clock has given its time.
func (t *Tables) ReadErasureScope(ctx context.Context, participantID, storeID string, shardCount int) (scope events.ErasureScope, _ error) {
	// The cursors are read first, so that the time covers all of their events.
	cursors, err := t.ReadCursors(ctx)
	for shardNumber := range shardCount + 1 {
		scope.Versions = append(scope.Versions, cursors[events.FormatOutboxID(storeID, shardNumber)].Inserted.Position.GetLastVersion())
	}
	// Only a later time replaces a tombstone.
	lastMs, timeErr := database.QueryValue[int64](ctx, t.database, `SELECT coalesce(max(unix_ms), 0) FROM (
		SELECT erased_ms + 1 AS unix_ms FROM erasures WHERE participant_id = $1
		UNION ALL SELECT joined_ms FROM open_sessions WHERE participant_id = $1
		UNION ALL SELECT joined_ms FROM ended_sessions WHERE participant_id = $1
		UNION ALL SELECT created_ms FROM quality_summaries WHERE participant_id = $1
		UNION ALL SELECT event_ms FROM audit_events WHERE `+matchesParticipant+`) AS times`, participantID)
	captions, captionErr := database.QueryRows(ctx, t.database, func(encoded *[]byte) []any { return []any{encoded} },
		"SELECT caption_json FROM captions WHERE "+matchesParticipant, participantID)
	scope.UntilUnixMs = lastMs
	for _, encoded := range captions {
		scope.UntilUnixMs = max(scope.UntilUnixMs, parseErasureTime(encoded))
	}
	return scope, cmp.Or(err, timeErr, captionErr)
}

// parseErasureTime is getErasureTime for the JSON of an events.Event or of a caption. It returns 0 if that has no readable time.
func parseErasureTime(encoded []byte) int64 {
	var times struct {
		Time        time.Time `json:"time"`
		JoinedAt    time.Time `json:"joined_at"`
		StartUnixMs int64     `json:"start_unix_ms"`
	}
	if json.Unmarshal(encoded, &times) != nil {
		return 0
	}
	return cmp.Or(times.StartUnixMs, cmp.Or(times.JoinedAt, times.Time).UnixMilli())
}

// isCovered reports whether event precedes the erasure with scope. unixMs is its time, which decides only if the versions cannot.
// A meeting that moves to a new shard continues above the versions of its source.
func isCovered(scope events.ErasureScope, event *events.StoredEvent, unixMs int64) bool {
	lastVersion := getLastErasedVersion(scope, event.RosterKey)
	if lastVersion == 0 || event.Origin != clusterpb.EventOrigin_EVENT_ORIGIN_COMMIT {
		return unixMs <= scope.UntilUnixMs
	}
	// A restore on an empty host can lower the generation, but raises the revision.
	return event.RosterVersion <= lastVersion && store.GetRevision(event.RosterVersion) <= store.GetRevision(lastVersion)
}

// isRecordingCovered is isCovered for a recording's start. startVersion is 0 if it is unknown, as for a recording of b5090c41.
func isRecordingCovered(scope events.ErasureScope, meetingID string, startVersion uint64, startUnixMs int64) bool {
	lastVersion := getLastErasedVersion(scope, meetingID)
	isEarlier := startVersion <= lastVersion
	// A recording outlives a restore, which can lower the generation. Its version and its revision then disagree.
	if startVersion == 0 || lastVersion == 0 || isEarlier != (store.GetRevision(startVersion) <= store.GetRevision(lastVersion)) {
		return startUnixMs <= scope.UntilUnixMs
	}
	return isEarlier
}

// followsErasure reports whether version proves that a stored row of rosterKey is later than the erasure with scope.
// After a restore that has lowered the generation, only one of an earlier row's version and revision is higher.
func followsErasure(scope events.ErasureScope, rosterKey string, version uint64) bool {
	lastVersion := getLastErasedVersion(scope, rosterKey)
	return lastVersion != 0 && version > lastVersion && store.GetRevision(version) > store.GetRevision(lastVersion)
}

// matchLaterEvents returns followsErasure for the JSON of an events.Event. A leave also needs its session, which the erasure has deleted if its join is earlier.
func matchLaterEvents(ctx context.Context, transaction *database.Transaction, scope events.ErasureScope) func(encoded []byte, _ []any) (bool, error) {
	return func(encoded []byte, _ []any) (bool, error) {
		var event events.Event
		isLater := json.Unmarshal(encoded, &event) == nil && followsErasure(scope, event.MeetingID, event.RosterVersion)
		if !isLater || event.Kind != roster.EventLeft {
			return isLater, nil
		}
		return database.QueryValue[bool](ctx, transaction, "SELECT EXISTS (SELECT 1 FROM ended_sessions WHERE ("+sessionKeyColumns+") = ($1, $2, $3, $4))",
			event.MeetingID, event.JoinedAt.UnixMilli(), event.ParticipantID, event.LessonID)
	}
}

// getLastErasedVersion returns 0 if scope has no version for the outbox of rosterKey.
func getLastErasedVersion(scope events.ErasureScope, rosterKey string) uint64 {
	if len(scope.Versions) == 0 {
		return 0
	}
	return scope.Versions[events.SelectShard(rosterKey, len(scope.Versions)-1)]
}
