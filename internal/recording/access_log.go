package recording

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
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

// WritePublication adds publication to the access log of its lesson.
func WritePublication(ctx context.Context, objects storage.Storage, publication Publication) error {
	content, _ := json.Marshal(publication) // It has only strings, integers and booleans.
	return objects.CreateObject(ctx, GetPublicationLogName(publication.MeetingID, publication.LessonID), fmt.Sprintf("%016x", publication.StoreVersion), content)
}

// AccessLog is the result of ReadAccessLog.
type AccessLog struct {
	DeletedIDs   []string
	Publications []Publication
	// LastWriteTime is that of the storage's clock.
	LastWriteTime time.Time
}

// ReadAccessLog returns the readable entries also with an error. A log that does not exist is empty.
func ReadAccessLog(ctx context.Context, objects storage.Storage, logName string) (log AccessLog, _ error) {
	listed, err := objects.ListObjects(ctx, logName)
	for _, object := range listed {
		if object.CreationTime.After(log.LastWriteTime) {
			log.LastWriteTime = object.CreationTime
		}
		if strings.HasPrefix(logName, deletionLogPrefix) {
			log.DeletedIDs = append(log.DeletedIDs, object.Name)
			continue
		}
		var publication Publication
		content, readErr := objects.ReadObject(ctx, logName, object.Name)
		if readErr = errors.Join(readErr, json.Unmarshal(content, &publication)); readErr != nil {
			err = cmp.Or(err, fmt.Errorf("read %s/%s: %w", logName, object.Name, readErr))
		} else {
			log.Publications = append(log.Publications, publication)
		}
	}
	return log, err
}
