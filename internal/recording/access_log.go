package recording

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

// The storage has access logs, with an object for each deletion and each change of a publication. They outlive a restore
// of the history database, which would otherwise list a deleted recording or play an unpublished one.

const (
	// deletionLogPrefix precedes a date, so that a search lists few logs. Each object is empty, and named by a recording ID.
	deletionLogPrefix = "deletions-"
	// publicationLogPrefix precedes the digest of a lesson, so that a playback lists only its own log.
	publicationLogPrefix = "publications-"
	// deletionEntryPrefix precedes a recording ID in the name of an empty object of a lesson's log.
	deletionEntryPrefix = "deleted-"
)

// Publication is a command that has published or unpublished recordings.
type Publication struct {
	MeetingID string `json:"meeting_id"`
	LessonID  int64  `json:"lesson_id"`
	// StoreVersion orders the commands of a lesson.
	StoreVersion uint64 `json:"store_version"`
	// RecordingID is empty for all recordings of the lesson.
	RecordingID string `json:"recording_id"`
	IsPublished bool   `json:"published"`
}

// IsAccessLog reports whether a result of Storage.IterateRecordingIDs names an access log.
func IsAccessLog(name string) bool {
	return strings.HasPrefix(name, deletionLogPrefix) || strings.HasPrefix(name, publicationLogPrefix)
}

// GetPublicationLogName returns the name of the access log with a lesson's publications.
func GetPublicationLogName(meetingID string, lessonID int64) string {
	return publicationLogPrefix + MakeID(meetingID, lessonID, 0)
}

// WriteDeletion adds a deletion to the access log of the current day.
func WriteDeletion(ctx context.Context, objects storage.Storage, recordingID string) error {
	return objects.CreateObject(ctx, deletionLogPrefix+time.Now().UTC().Format(time.DateOnly), recordingID, nil)
}

// WriteLessonDeletion adds a deletion to the access log of its lesson, where a playback finds it while the media still exists.
func WriteLessonDeletion(ctx context.Context, objects storage.Storage, meetingID string, lessonID int64, recordingID string) error {
	return objects.CreateObject(ctx, GetPublicationLogName(meetingID, lessonID), deletionEntryPrefix+recordingID, nil)
}

// WritePublication adds publication to the access log of its lesson.
func WritePublication(ctx context.Context, objects storage.Storage, publication Publication) error {
	content, _ := json.Marshal(publication) // It has only strings, integers and booleans.
	return objects.CreateObject(ctx, GetPublicationLogName(publication.MeetingID, publication.LessonID), fmt.Sprintf("%016x", publication.StoreVersion), content)
}

// ErrCorruptEntry means that no later read of an access log's entry will succeed.
var ErrCorruptEntry = errors.New("the entry is corrupt")

// SelectEntryError is cmp.Or, except that it prefers an error after which a repetition may succeed to ErrCorruptEntry.
func SelectEntryError(first, second error) error {
	if errors.Is(first, ErrCorruptEntry) {
		return cmp.Or(second, first)
	}
	return cmp.Or(first, second)
}

// AccessLog is the result of ReadAccessLog.
type AccessLog struct {
	DeletedIDs   []string
	Publications []Publication
	// UnreadableVersions has the StoreVersion of each publication that is missing from Publications. EntryErr is a cause, as selected by SelectEntryError.
	UnreadableVersions []uint64
	EntryErr           error
	// LastVersion is the highest StoreVersion, also of an unreadable publication.
	LastVersion uint64
	// LastWriteTime is that of the storage's clock.
	LastWriteTime time.Time
}

// ReadAccessLog fails only if the log cannot be listed. A log that does not exist is empty.
func ReadAccessLog(ctx context.Context, objects storage.Storage, logName string) (log AccessLog, _ error) {
	listed, err := objects.ListObjects(ctx, logName)
	for _, object := range listed {
		if object.CreationTime.After(log.LastWriteTime) {
			log.LastWriteTime = object.CreationTime
		}
		if recordingID, isDeletion := strings.CutPrefix(object.Name, deletionEntryPrefix); isDeletion || strings.HasPrefix(logName, deletionLogPrefix) {
			log.DeletedIDs = append(log.DeletedIDs, recordingID)
			continue
		}
		version, parseErr := strconv.ParseUint(object.Name, 16, 64)
		if parseErr != nil {
			continue // This service has not written it.
		}
		log.LastVersion = max(log.LastVersion, version)
		if publication, readErr := readPublication(ctx, objects, logName, object.Name, version); readErr != nil {
			log.UnreadableVersions, log.EntryErr = append(log.UnreadableVersions, version), SelectEntryError(log.EntryErr, fmt.Errorf("read %s/%s: %w", logName, object.Name, readErr))
		} else {
			log.Publications = append(log.Publications, publication)
		}
	}
	return log, err
}

func readPublication(ctx context.Context, objects storage.Storage, logName, objectName string, version uint64) (publication Publication, _ error) {
	content, err := objects.ReadObject(ctx, logName, objectName)
	if err != nil {
		return publication, err
	}
	if err := json.Unmarshal(content, &publication); err != nil {
		return publication, fmt.Errorf("%w: %w", err, ErrCorruptEntry)
	}
	if publication.StoreVersion != version || GetPublicationLogName(publication.MeetingID, publication.LessonID) != logName {
		return publication, fmt.Errorf("its store_version, meeting_id or lesson_id differs from its path: %w", ErrCorruptEntry)
	}
	return publication, nil
}

// ListUnsupersededVersions returns the UnreadableVersions that no readable publication of recordingID follows.
func (l AccessLog) ListUnsupersededVersions(recordingID string) []uint64 {
	return slices.DeleteFunc(slices.Clone(l.UnreadableVersions), func(version uint64) bool {
		return slices.ContainsFunc(l.Publications, func(p Publication) bool {
			return p.StoreVersion > version && (p.RecordingID == "" || p.RecordingID == recordingID)
		})
	})
}
