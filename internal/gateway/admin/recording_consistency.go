package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/store"
)

// maxCurrentScopeCount bounds Client.currentScopes. An evicted scope costs another barrier.
const maxCurrentScopeCount = 1 << 16

// currentScope names a run of the database's server that has had all events of a meeting, or of all meetings if meetingID is empty.
// A command on a recording is acknowledged only once the database has it, so only another server can lack one.
type currentScope struct{ serverID, meetingID string }

// readRecordings is callDatabase for a read that must see every acknowledged command. read returns the meeting of its result, or an
// empty string. The first read of a meeting from a server is repeated after a barrier, because a standby may lack the last commands.
func (c *Client) readRecordings(ctx context.Context, read func(context.Context, *eventdb.Tables) (meetingID string, _ error)) error {
	var scope currentScope
	readScope := func(ctx context.Context, tables *eventdb.Tables) (err error) {
		if scope.meetingID, err = read(ctx, tables); err == nil {
			scope.serverID, err = tables.ReadServerID(ctx)
		}
		return err
	}
	err := c.callDatabase(ctx, readScope)
	// SQLite has no server, and no standby.
	if err != nil || scope.serverID == "" || c.currentScopes.Contains(currentScope{serverID: scope.serverID}) || c.currentScopes.Contains(scope) {
		return err
	}
	meetingID := scope.meetingID
	if err = c.callMeetingHistory(ctx, meetingID, readScope); err == nil {
		c.currentScopes.Add(currentScope{scope.serverID, meetingID}, struct{}{})
	}
	return err
}

// GetPlayableRecording is GetRecording that also applies the deletions and publications which a restored database lacks. It needs the storage.
func (c *Client) GetPlayableRecording(ctx context.Context, recordingID string) (*eventdb.Recording, error) {
	found, err := c.GetRecording(ctx, recordingID)
	if err != nil || !found.IsPublished || found.IndexName == "" {
		return found, err
	}
	objects, err := c.openRecordingStorage()
	if err != nil {
		return nil, err
	}
	log, err := recording.ReadAccessLog(ctx, objects, recording.GetPublicationLogName(found.MeetingID, found.LessonID))
	if slices.Contains(log.DeletedIDs, recordingID) {
		return nil, ErrNoSuchRecording
	}
	if err != nil || len(log.Publications)+len(log.UnreadableVersions) == 0 {
		return found, err
	}
	var wasStale bool
	err = c.callWithTables(ctx, func(ctx context.Context, tables *eventdb.Tables) (err error) {
		if err := checkUnreadablePublications(ctx, tables, log, found); err != nil {
			return err
		}
		wasStale, err = tables.RestorePublications(ctx, log.Publications, func(ctx context.Context, _ ...string) error {
			return c.waitForEvents(ctx, tables, found.MeetingID)
		})
		return err
	})
	if err != nil || !wasStale {
		return found, err
	}
	return c.GetRecording(ctx, recordingID)
}

// checkUnreadablePublications returns an error if an entry that only log has, and that cannot be read, may have unpublished target.
func checkUnreadablePublications(ctx context.Context, tables *eventdb.Tables, log recording.AccessLog, target *eventdb.Recording) error {
	for _, version := range log.ListUnsupersededVersions(target.ID) {
		isKnown, err := tables.HasPublication(ctx, recording.Publication{MeetingID: target.MeetingID, LessonID: target.LessonID, StoreVersion: version})
		if err != nil || !isKnown {
			return cmp.Or(err, fmt.Errorf("the history database lacks a change of recording %s that the storage cannot return; set published again: %w", target.ID, log.EntryErr))
		}
	}
	return nil
}

// logDeletion precedes the command that deletes target, because a client cannot repeat that one. It skips a directory, which
// may be full, and whose media applyCommandToStorage deletes.
func (c *Client) logDeletion(ctx context.Context, target *eventdb.Recording) error {
	if c.environment.Config.Recording.Directory != "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	objects, err := c.openRecordingStorage()
	if err == nil {
		err = recording.WriteLessonDeletion(ctx, objects, target.MeetingID, target.LessonID, target.ID)
	}
	if err != nil && !errors.Is(err, config.ErrRecordingDisabled) {
		return &signaling.Error{Code: signaling.CodeUnavailable, Message: fmt.Sprintf("the storage has not confirmed the deletion; repeat it: %v", err)}
	}
	return nil
}

// applyCommandToStorage follows the commit of command with storeVersion to the outbox, and precedes the wait for the database.
// For a change of published, it returns the highest generation in the lesson's access log.
func (c *Client) applyCommandToStorage(ctx context.Context, command eventdb.RecordingCommand, target *eventdb.Recording, storeVersion uint64) (loggedGeneration uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	switch {
	case command.IsDeletion && c.environment.Config.Recording.Directory != "":
		// If the media has filled the disk of the database, that can apply the command only afterwards.
		if objects, err := c.openRecordingStorage(); err == nil {
			_ = objects.DeleteObjects(ctx, target.ID) // The finisher repeats it.
		}
	case command.Update != nil && command.Update.IsPublished != nil:
		publication := recording.Publication{MeetingID: target.MeetingID, LessonID: target.LessonID, StoreVersion: storeVersion, IsPublished: *command.Update.IsPublished}
		if !command.CoversLesson {
			publication.RecordingID = target.ID
		}
		objects, err := c.openRecordingStorage()
		if err == nil {
			err = recording.WritePublication(ctx, objects, publication)
		}
		var log recording.AccessLog
		if err == nil {
			log, err = recording.ReadAccessLog(ctx, objects, recording.GetPublicationLogName(target.MeetingID, target.LessonID))
		}
		if err != nil && !errors.Is(err, config.ErrRecordingDisabled) {
			return 0, &signaling.Error{Code: signaling.CodeUnavailable, Message: fmt.Sprintf("the change of published applies, but the storage lacks it; repeat it: %v", err)}
		}
		loggedGeneration = store.GetGeneration(log.LastVersion)
	}
	return loggedGeneration, nil
}
