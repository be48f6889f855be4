package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/web"
)

const (
	// DefaultPlaybackLifetime lets an absent student watch within the week.
	DefaultPlaybackLifetime = 7 * 24 * time.Hour
	// MaxPlaybackLifetime covers a school year.
	MaxPlaybackLifetime = 366 * 24 * time.Hour
	maxMetadataBytes    = 16 << 10
)

// ErrNoSuchRecording also stands for a deleted recording.
var ErrNoSuchRecording = &signaling.Error{Code: CodeNotFound, Message: "no recording has this ID; it may have been deleted"}

// ListRecordings returns recordings by meeting ID and start. filter.ParticipantID selects those with that participant's media.
func (c *Client) ListRecordings(ctx context.Context, filter eventdb.Filter, request PageRequest) (page Page[eventdb.Recording], err error) {
	err = c.readRecordings(ctx, func(ctx context.Context, tables *eventdb.Tables) (_ string, err error) {
		page, err = readHistoryPage(ctx, request, func(after *eventdb.RecordingPosition, limit int) ([]eventdb.Recording, error) {
			return tables.ListRecordings(ctx, filter, after, limit)
		}, func(row *eventdb.Recording) (eventdb.Recording, eventdb.RecordingPosition) {
			return *row, row.GetPosition()
		})
		return filter.MeetingID, err
	})
	return page, err
}

// GetRecording returns the argument for the other calls on a recording. They leave the authorization of its MeetingID to the caller.
func (c *Client) GetRecording(ctx context.Context, recordingID string) (found *eventdb.Recording, err error) {
	if err := recording.ValidateID(recordingID); err != nil {
		return nil, RejectInput(err)
	}
	err = c.readRecordings(ctx, func(ctx context.Context, tables *eventdb.Tables) (_ string, err error) {
		if found, err = tables.FindRecording(ctx, recordingID); found == nil {
			return "", err
		}
		return found.MeetingID, err
	})
	if err == nil && found == nil {
		return nil, ErrNoSuchRecording
	}
	return found, err
}

// CheckMetadataSize refuses an update that would give target too much metadata.
func CheckMetadataSize(target eventdb.Recording, update eventdb.RecordingUpdate) error {
	target.Metadata = maps.Clone(target.Metadata)
	update.ApplyTo(&target)
	byteCount := 0
	for key, value := range target.Metadata {
		byteCount += len(key) + len(value)
	}
	if byteCount > maxMetadataBytes {
		return RejectInput(fmt.Errorf("metadata would have %d bytes; the limit is %d", byteCount, maxMetadataBytes))
	}
	return nil
}

func describeRecordingChange(action string, target *eventdb.Recording) Change {
	return Change{MeetingID: target.MeetingID, Action: action + ":" + target.ID}
}

// commitRecordingCommand stores command in the outbox, and calls readResult once the database has applied it. target is nil for an erasure.
func (c *Client) commitRecordingCommand(ctx context.Context, command eventdb.RecordingCommand, target *eventdb.Recording, readResult func(context.Context, *eventdb.Tables) error) error {
	changes := []events.StoredEvent{command.BuildEvent(target, time.Now())}
	if err := callStore(ctx, func(ctx context.Context) error { return c.outbox.AddChanges(ctx, changes) }); err != nil {
		return err
	}
	version := command.GetUpdateVersion(changes[0].RosterVersion)
	loggedGeneration, err := c.applyCommandToStorage(ctx, command, target, version)
	if err != nil {
		return err
	}
	// A restore on an empty host can lower the generation, and the publications of a higher one would override this one. Its revision is above theirs.
	if loggedGeneration > store.GetGeneration(version) {
		command.MinGeneration, command.Update = loggedGeneration, &eventdb.RecordingUpdate{IsPublished: command.Update.IsPublished}
		return c.commitRecordingCommand(ctx, command, target, readResult)
	}
	return c.callMeetingHistory(ctx, changes[0].RosterKey, readResult)
}

func readNoResult(context.Context, *eventdb.Tables) error { return nil }

// UpdateRecording returns target after update.
func (c *Client) UpdateRecording(ctx context.Context, caller *auth.Caller, target *eventdb.Recording, update eventdb.RecordingUpdate) (*eventdb.Recording, error) {
	return c.commitRecordingUpdate(ctx, caller, target, eventdb.RecordingCommand{Update: &update})
}

// UpdateLessonRecordings applies update to all recordings of the lesson of target, including unfinished and later ones.
func (c *Client) UpdateLessonRecordings(ctx context.Context, caller *auth.Caller, target *eventdb.Recording, update eventdb.RecordingUpdate) error {
	_, err := c.commitRecordingUpdate(ctx, caller, target, eventdb.RecordingCommand{Update: &update, CoversLesson: true})
	return err
}

func (c *Client) commitRecordingUpdate(ctx context.Context, caller *auth.Caller, target *eventdb.Recording, command eventdb.RecordingCommand) (updated *eventdb.Recording, err error) {
	if err := CheckMetadataSize(*target, *command.Update); err != nil {
		return nil, err
	}
	err = c.applyAudited(ctx, caller, func() error {
		return c.commitRecordingCommand(ctx, command, target, func(ctx context.Context, tables *eventdb.Tables) (err error) {
			if updated, err = tables.FindRecording(ctx, target.ID); updated == nil && err == nil {
				return ErrNoSuchRecording
			}
			return err
		})
	}, describeRecordingChange("update_recording", target))
	return updated, err
}

// ListUnfinishedRecordings returns the recordings that may have media of a participant, although ListRecordings does not know that yet.
func (c *Client) ListUnfinishedRecordings(ctx context.Context, participantID string) (recordings []eventdb.Recording, err error) {
	if err := auth.ValidateID("participant ID", participantID); err != nil {
		return nil, RejectInput(err)
	}
	err = c.callHistory(ctx, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		recordings, err = tables.ListUnfinishedRecordings(ctx, participantID)
		return err
	})
	return recordings, err
}

// EraseRecordings deletes each recording that has started by now, once it is finished with media of the participant.
func (c *Client) EraseRecordings(ctx context.Context, participantID string) error {
	if err := auth.ValidateID("participant ID", participantID); err != nil {
		return RejectInput(err)
	}
	var erasure Change
	err := c.callHistory(ctx, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		erasure, err = c.describeErasure(ctx, tables, participantID)
		return err
	})
	if err != nil {
		return err
	}
	command := eventdb.RecordingCommand{ErasedParticipantID: participantID, ErasedUntilUnixMs: max(erasure.UnixMs, erasure.Erasure.UntilUnixMs), ErasedVersions: erasure.Erasure.Versions}
	return c.commitRecordingCommand(ctx, command, nil, readNoResult)
}

// CheckRecordingStopped refuses the deletion of a recording that is running or paused. A stopped one never runs again.
func (c *Client) CheckRecordingStopped(ctx context.Context, target *eventdb.Recording) error {
	if target.IsFinished() {
		return nil
	}
	isOpen, err := c.IsRecordingOpen(ctx, target.MeetingID, target.LessonID, target.StartTime.UnixMilli())
	if isOpen {
		return RejectInput(fmt.Errorf("recording %s is running or paused; apply stop_recording to its meeting first", target.ID))
	}
	return err
}

// DeleteRecording ends all playback at once. A gateway then deletes the remaining objects. It refuses a recording that has not been stopped.
func (c *Client) DeleteRecording(ctx context.Context, caller *auth.Caller, target *eventdb.Recording) error {
	if err := c.CheckRecordingStopped(ctx, target); err != nil {
		return err
	}
	return c.applyAudited(ctx, caller, func() error {
		if err := c.logDeletion(ctx, target); err != nil {
			return err
		}
		return c.commitRecordingCommand(ctx, eventdb.RecordingCommand{IsDeletion: true}, target, readNoResult)
	}, describeRecordingChange("delete_recording", target))
}

// IsRecordingOpen reports whether a lesson's roster still has the recording with startUnixMs.
func (c *Client) IsRecordingOpen(ctx context.Context, meetingID string, lessonID, startUnixMs int64) (bool, error) {
	description, err := c.DescribeMeeting(ctx, string(signaling.RoleRecorder), meetingID, lessonID)
	if HasErrorCode(err, CodeNotFound) {
		return false, nil
	}
	return err == nil && description.Roster.Settings.Recording.StartUnixMs == startUnixMs, err
}

// PlaybackLink lets anybody who has it play one recording.
type PlaybackLink struct {
	Link      string    `json:"link"`
	TokenID   string    `json:"token_id"`
	ExpiresAt time.Time `json:"expires_at"`
}

// IssuePlaybackLink returns a link at the gateway with gatewayURL. It plays while target is ready and published, and caller is not revoked.
func IssuePlaybackLink(caller *auth.Caller, keyring *auth.Keyring, gatewayURL string, target *eventdb.Recording, lifetime time.Duration) (PlaybackLink, error) {
	if lifetime < time.Second || lifetime > MaxPlaybackLifetime {
		return PlaybackLink{}, RejectInput(fmt.Errorf("the lifetime is %.0f s; expected 1 to %.0f", lifetime.Seconds(), MaxPlaybackLifetime.Seconds()))
	}
	expiresAt := time.Now().Add(lifetime).UTC().Truncate(time.Second)
	token, err := keyring.IssuePlaybackToken(target.ID, target.MeetingID, caller.TokenID, expiresAt)
	return PlaybackLink{web.GetPlaybackLink(gatewayURL, token), auth.GetTokenID(token), expiresAt}, err
}

// ShareRecording is IssuePlaybackLink with an audit record.
func (c *Client) ShareRecording(ctx context.Context, caller *auth.Caller, keyring *auth.Keyring, gatewayURL string, target *eventdb.Recording, lifetime time.Duration) (PlaybackLink, error) {
	link, err := IssuePlaybackLink(caller, keyring, gatewayURL, target, lifetime)
	if err != nil {
		return link, err
	}
	return link, c.RecordChanges(ctx, caller, describeRecordingChange("share_recording", target))
}

// OpenRecording returns the tracks of a recording that is ready.
func (c *Client) OpenRecording(ctx context.Context, target *eventdb.Recording) (*recording.Media, error) {
	if target.IndexName == "" {
		return nil, &signaling.Error{Code: CodeNotFound, Message: fmt.Sprintf("the recording's state is %s; expected ready", target.State)}
	}
	objects, err := c.openRecordingStorage()
	media := &recording.Media{RecordingID: target.ID, Objects: objects}
	if err == nil {
		media.Index, err = recording.ReadIndex(ctx, objects, target.ID, target.IndexName)
	}
	requestIndex := func() error {
		return c.callDatabase(ctx, func(ctx context.Context, tables *eventdb.Tables) error {
			return tables.PostponeRecording(ctx, target.ID, 0)
		})
	}
	if err == nil && recording.HasUnindexedSegments(ctx, objects, target.ID, target.ByteCount) {
		_ = requestIndex() // The present index still plays, and the next call repeats the request.
	}
	if errors.Is(err, recording.ErrCorruptIndex) || err != nil && objects != nil && recording.LacksOnlyIndex(ctx, objects, target.ID, target.IndexName, target.ByteCount) {
		err = cmp.Or(requestIndex(), fmt.Errorf("%w; a gateway now rebuilds it, so retry in a minute", err))
	}
	if err != nil {
		return nil, &signaling.Error{Code: signaling.CodeUnavailable, Message: err.Error()}
	}
	return media, nil
}
