package eventdb

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// KindRecordingCommand belongs to neither log. Its Detail is a RecordingCommand as JSON.
const KindRecordingCommand roster.EventKind = "recording_command"

// changeDelay lets a recorder that has just joined register its upload before the recording is due.
const changeDelay = time.Second

const (
	recordingKeyColumns    = "recording_id, meeting_id, lesson_id, start_ms"
	recordingChangeColumns = "recording_id, roster_version, change_ms, status"
)

// RecordingCommand changes recordings through the outbox, so that a replay repeats it. It has an Update, IsDeletion or an ErasedParticipantID.
type RecordingCommand struct {
	// StartUnixMs selects a recording of the event's meeting and lesson.
	StartUnixMs int64            `json:"start_unix_ms,omitempty"`
	Update      *RecordingUpdate `json:"update,omitempty"`
	// CoversLesson applies Update to all recordings of the lesson, including later ones.
	CoversLesson bool `json:"covers_lesson,omitempty"`
	// IsDefault orders Update before all commands of the lesson that lack it.
	IsDefault bool `json:"is_default,omitempty"`
	// MinGeneration raises the generation in the version that orders Update.
	MinGeneration uint64 `json:"min_generation,omitempty"`
	IsDeletion    bool   `json:"is_deletion,omitempty"`
	// ErasedParticipantID deletes each recording that has started by ErasedVersions, or else ErasedUntilUnixMs, or else the event's time, once it is finished with that participant's media.
	ErasedParticipantID string `json:"erased_participant_id,omitempty"`
	ErasedUntilUnixMs   int64  `json:"erased_until_unix_ms,omitempty"`
	// ErasedVersions is events.ErasureScope.Versions.
	ErasedVersions []uint64 `json:"erased_versions,omitempty"`
}

// BuildEvent returns the outbox's event for a command on target, which is nil for an erasure.
func (c RecordingCommand) BuildEvent(target *Recording, now time.Time) events.StoredEvent {
	event := events.StoredEvent{RosterKey: events.FleetID, Event: roster.Event{Kind: KindRecordingCommand, UnixMs: now.UnixMilli()}}
	if target != nil {
		event.RosterKey, event.LessonID, c.StartUnixMs = target.MeetingID, target.LessonID, target.StartTime.UnixMilli()
	}
	detail, _ := json.Marshal(c) // It has only strings, integers and booleans.
	event.Detail = string(detail)
	return event
}

// GetUpdateVersion returns the version that orders Update, for a command that the outbox has with storeVersion.
func (c RecordingCommand) GetUpdateVersion(storeVersion uint64) uint64 {
	return store.NewVersion(max(store.GetGeneration(storeVersion), c.MinGeneration), store.GetRevision(storeVersion))
}

// titleUpdateVersion orders a schedule's title before every command. A RecordingCommand with IsDefault adds its own version to it, and so precedes the others.
const titleUpdateVersion = -1 << 62

// recordingBatch has the events of a Batch that concern recordings. Their effect does not depend on their order.
type recordingBatch struct {
	// keysByID has the values of recordingKeyColumns.
	keysByID                                                map[string][]any
	changeRows, updateRows, erasureRows, erasureVersionRows [][]any
	// firstUpdateVersions has the lowest version of each lesson's updates.
	firstUpdateVersions map[lessonKey]int64
	deletedIDs          []string
	// captionRows has the values of recordedCaptionColumns.
	captionRows [][]any
}

// addRecording returns the ID of the recording with startUnixMs in the lesson of event.
func (b *recordingBatch) addRecording(event *events.StoredEvent, startUnixMs int64) string {
	if b.keysByID == nil {
		b.keysByID = map[string][]any{}
	}
	recordingID := recording.MakeID(event.GetMeetingID(), event.LessonID, startUnixMs)
	b.keysByID[recordingID] = []any{recordingID, event.GetMeetingID(), event.LessonID, startUnixMs}
	return recordingID
}

func (b *recordingBatch) addChange(event *events.StoredEvent) error {
	var state signaling.Recording
	if err := json.Unmarshal([]byte(event.Detail), &state); err != nil {
		return fmt.Errorf("decode the event of a recording: %w", err)
	}
	b.changeRows = append(b.changeRows, []any{b.addRecording(event, state.StartUnixMs), int64(event.RosterVersion), event.UnixMs, string(state.Status)})
	if event.Name == "" {
		return nil
	}
	return b.addUpdate(event, titleUpdateVersion, "", &RecordingUpdate{Metadata: map[string]string{"title": event.Name}})
}

func (b *recordingBatch) addCommand(event *events.StoredEvent) error {
	var command RecordingCommand
	if err := json.Unmarshal([]byte(event.Detail), &command); err != nil {
		return fmt.Errorf("decode a command on a recording: %w", err)
	}
	if command.ErasedParticipantID != "" {
		untilMs := cmp.Or(command.ErasedUntilUnixMs, event.UnixMs)
		versionsJSON, _ := json.Marshal(command.ErasedVersions) // It has only integers.
		b.erasureRows = append(b.erasureRows, []any{command.ErasedParticipantID, untilMs})
		b.erasureVersionRows = append(b.erasureVersionRows, []any{command.ErasedParticipantID, untilMs, string(versionsJSON)})
		return nil
	}
	var recordingID string
	if !command.CoversLesson {
		recordingID = b.addRecording(event, command.StartUnixMs)
	}
	if command.IsDeletion {
		b.deletedIDs = append(b.deletedIDs, recordingID)
		return nil
	}
	if command.IsDefault {
		return b.addUpdate(event, titleUpdateVersion+int64(event.RosterVersion), recordingID, command.Update)
	}
	return b.addUpdate(event, int64(command.GetUpdateVersion(event.RosterVersion)), recordingID, command.Update)
}

// addUpdate takes an empty recordingID for all recordings of the lesson of event.
func (b *recordingBatch) addUpdate(event *events.StoredEvent, version int64, recordingID string, update *RecordingUpdate) error {
	if b.firstUpdateVersions == nil {
		b.firstUpdateVersions = map[lessonKey]int64{}
	}
	lesson := lessonKey{event.GetMeetingID(), event.LessonID}
	b.firstUpdateVersions[lesson] = min(version, cmp.Or(b.firstUpdateVersions[lesson], version))
	updateJSON, err := json.Marshal(update)
	b.updateRows = append(b.updateRows, []any{lesson.meetingID, lesson.lessonID, version, recordingID, string(updateJSON)})
	return err
}

func (b *recordingBatch) writeRows(ctx context.Context, transaction *database.Transaction) error {
	var dueRows [][]any
	changedIDs := map[any]bool{}
	for _, row := range b.changeRows {
		if recordingID := row[0]; !changedIDs[recordingID] {
			changedIDs[recordingID], dueRows = true, append(dueRows, []any{recordingID, changeDelay.Milliseconds()})
		}
	}
	// The first error causes the later ones.
	err := cmp.Or(
		insertRecordings(ctx, transaction, slices.Collect(maps.Values(b.keysByID))),
		transaction.InsertRows(ctx, "recording_changes", recordingChangeColumns, b.changeRows),
		setDueTimes(ctx, transaction, dueRows),
		scheduleLateCaptions(ctx, transaction, b.captionRows),
		transaction.InsertRows(ctx, "recording_updates", "meeting_id, lesson_id, store_version, recording_id, update_json", b.updateRows),
		transaction.InsertRows(ctx, "recording_erasures", "participant_id, erased_ms", b.erasureRows),
		transaction.InsertRows(ctx, "recording_erasure_versions", "participant_id, erased_ms, versions_json", b.erasureVersionRows),
	)
	for lesson, firstVersion := range b.firstUpdateVersions {
		err = cmp.Or(err, applyRecordingUpdates(ctx, transaction, lesson, firstVersion))
	}
	for _, recordingID := range b.deletedIDs {
		err = cmp.Or(err, markRecordingDeleted(ctx, transaction, recordingID))
	}
	for _, row := range b.erasureRows {
		_, deleteErr := deleteErasedRecordings(ctx, transaction, "state <> 'pending' AND participant_id = $1", row[0])
		err = cmp.Or(err, deleteErr)
	}
	return err
}

// HasPublication reports whether the database has the command of p, or has deleted its recording.
func (t *Tables) HasPublication(ctx context.Context, p recording.Publication) (bool, error) {
	return database.QueryValue[bool](ctx, t.database, `SELECT EXISTS (SELECT 1 FROM recording_updates WHERE meeting_id = $1 AND lesson_id = $2 AND store_version = $3)
		OR EXISTS (SELECT 1 FROM recordings WHERE recording_id = $4 AND state = 'deleted')`, p.MeetingID, p.LessonID, int64(p.StoreVersion), p.RecordingID)
}

// RestorePublications inserts the commands that the database has lost, and reports whether it lacked any. Later commands keep their effect.
// waitUntilCurrent is that of ingest.Ingester. The outbox may still have a command, which can also change the metadata.
func (t *Tables) RestorePublications(ctx context.Context, publications []recording.Publication, waitUntilCurrent func(context.Context, ...string) error) (wasStale bool, _ error) {
	var batch recordingBatch
	var meetingIDs []string
	for _, p := range publications {
		isKnown, err := t.HasPublication(ctx, p)
		if err == nil && !isKnown {
			event := &events.StoredEvent{RosterKey: p.MeetingID, Event: roster.Event{LessonID: p.LessonID}}
			meetingIDs, err = append(meetingIDs, p.MeetingID), batch.addUpdate(event, int64(p.StoreVersion), p.RecordingID, &RecordingUpdate{IsPublished: &p.IsPublished})
		}
		if err != nil {
			return false, err
		}
	}
	if len(meetingIDs) == 0 {
		return false, nil
	}
	if err := waitUntilCurrent(ctx, meetingIDs...); err != nil {
		return true, err
	}
	return true, t.runExclusively(ctx, func(transaction *database.Transaction) error { return batch.writeRows(ctx, transaction) })
}

// applyRecordingUpdates applies a lesson's updates from firstVersion on. Those that its recordings have already change nothing.
func applyRecordingUpdates(ctx context.Context, transaction *database.Transaction, lesson lessonKey, firstVersion int64) error {
	type updateRow struct {
		recordingID string
		updateJSON  []byte
	}
	updates, err := database.QueryRows(ctx, transaction, func(r *updateRow) []any { return []any{&r.recordingID, &r.updateJSON} },
		"SELECT recording_id, update_json FROM recording_updates WHERE meeting_id = $1 AND lesson_id = $2 AND store_version >= $3 ORDER BY store_version",
		lesson.meetingID, lesson.lessonID, firstVersion)
	if err != nil || len(updates) == 0 {
		return err
	}
	recordings, err := queryRecordings(ctx, transaction, "meeting_id = $1 AND lesson_id = $2", lesson.meetingID, lesson.lessonID)
	for _, target := range recordings {
		for _, row := range updates {
			var update RecordingUpdate
			if err = cmp.Or(err, json.Unmarshal(row.updateJSON, &update)); row.recordingID == "" || row.recordingID == target.ID {
				update.ApplyTo(&target)
			}
		}
		metadataJSON, _ := json.Marshal(target.Metadata) // It has only strings.
		_, updateErr := transaction.ExecContext(ctx, "UPDATE recordings SET is_published = $2, metadata_json = $3 WHERE recording_id = $1 AND state <> 'deleted'",
			target.ID, convertFlag(target.IsPublished), string(metadataJSON))
		err = cmp.Or(err, updateErr)
	}
	return err
}

// deleteErasedRecordings deletes the recordings that match condition, and that have media of a participant whose erasure covers them.
func deleteErasedRecordings(ctx context.Context, transaction *database.Transaction, condition string, argument any) (hasDeleted bool, _ error) {
	type candidate struct {
		recordingID, meetingID string
		startMs, startVersion  int64
		scope                  events.ErasureScope
		versionsJSON           []byte
	}
	candidates, err := database.QueryRows(ctx, transaction, func(c *candidate) []any {
		return []any{&c.recordingID, &c.meetingID, &c.startMs, &c.startVersion, &c.scope.UntilUnixMs, &c.versionsJSON}
	}, `SELECT recording_id, meeting_id, start_ms, coalesce((SELECT min(roster_version) FROM recording_changes WHERE recording_id = recordings.recording_id), 0),
		erased_ms, coalesce(versions_json, '[]') FROM recording_erasures LEFT JOIN recording_erasure_versions USING (participant_id, erased_ms)
		JOIN recording_participants USING (participant_id) JOIN recordings USING (recording_id) WHERE `+condition, argument)
	for _, c := range candidates {
		if err = cmp.Or(err, json.Unmarshal(c.versionsJSON, &c.scope.Versions)); err == nil && isRecordingCovered(c.scope, c.meetingID, uint64(c.startVersion), c.startMs) {
			hasDeleted, err = true, markRecordingDeleted(ctx, transaction, c.recordingID)
		}
	}
	return hasDeleted, err
}

// DeleteRecordingErasures forgets the erasures before horizon, which precedes every unexpired recording, and the updates
// of earlier lessons that have no recording left.
func (t *Tables) DeleteRecordingErasures(ctx context.Context, horizon time.Time) error {
	_, err := t.database.ExecuteStatement(ctx, "DELETE FROM recording_erasures WHERE erased_ms < $1", horizon.UnixMilli())
	_, versionsErr := t.database.ExecuteStatement(ctx, "DELETE FROM recording_erasure_versions WHERE erased_ms < $1", horizon.UnixMilli())
	_, updatesErr := t.database.ExecuteStatement(ctx, `DELETE FROM recording_updates WHERE lesson_id < $1 AND NOT EXISTS (SELECT 1 FROM recordings
		WHERE meeting_id = recording_updates.meeting_id AND lesson_id = recording_updates.lesson_id AND state <> 'deleted')`, horizon.UnixMilli())
	return cmp.Or(err, versionsErr, updatesErr)
}

// ListRecordingChanges returns what the lesson's roster has committed about a recording.
func (t *Tables) ListRecordingChanges(ctx context.Context, recordingID string) (recording.Changes, error) {
	return database.QueryRows(ctx, t.database, func(c *recording.Change) []any { return []any{&c.RosterVersion, &c.UnixMs, &c.Status} },
		"SELECT roster_version, change_ms, status FROM recording_changes WHERE recording_id = $1 ORDER BY roster_version", recordingID)
}
