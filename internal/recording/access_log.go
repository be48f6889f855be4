package recording

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

// The storage has an access log: one directory per day, with an object for each deletion and each change of a publication.
// It outlives a restore of the history database, which would otherwise list a deleted recording or play an unpublished one.

const (
	accessLogPrefix = "access-"
	// tombstoneSuffix follows a recording ID. The object is empty.
	tombstoneSuffix   = ".deleted"
	publicationSuffix = ".publication"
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

func formatAccessLogName(now time.Time) string {
	return accessLogPrefix + now.UTC().Format(time.DateOnly)
}

// ParseAccessLogName returns the end of the day that a result of Storage.IterateRecordingIDs covers, if it names a part of the access log.
func ParseAccessLogName(name string) (endTime time.Time, isAccessLog bool) {
	startTime, err := time.Parse(accessLogPrefix+time.DateOnly, name)
	return startTime.AddDate(0, 0, 1), err == nil
}

// WriteTombstone adds a deletion to the access log.
func WriteTombstone(ctx context.Context, objects storage.Storage, recordingID string, now time.Time) error {
	return objects.CreateObject(ctx, formatAccessLogName(now), recordingID+tombstoneSuffix, nil)
}

// WritePublication adds publication to the access log.
func WritePublication(ctx context.Context, objects storage.Storage, publication Publication, now time.Time) error {
	content, _ := json.Marshal(publication) // It has only strings, integers and booleans.
	return objects.CreateObject(ctx, formatAccessLogName(now), fmt.Sprintf("%.16x%s", sha256.Sum256(content), publicationSuffix), content)
}

// ReadAccessLog returns the entries of the day with logName. With an error, it still returns the readable ones.
func ReadAccessLog(ctx context.Context, objects storage.Storage, logName string) (deletedIDs []string, publications []Publication, _ error) {
	listed, err := objects.ListObjects(ctx, logName)
	for _, object := range listed {
		if recordingID, isTombstone := strings.CutSuffix(object.Name, tombstoneSuffix); isTombstone && ValidateID(recordingID) == nil {
			deletedIDs = append(deletedIDs, recordingID)
		} else if strings.HasSuffix(object.Name, publicationSuffix) {
			var publication Publication
			content, readErr := objects.ReadObject(ctx, logName, object.Name)
			if readErr = errors.Join(readErr, json.Unmarshal(content, &publication)); readErr == nil {
				publications = append(publications, publication)
			} else if err == nil {
				err = fmt.Errorf("read %s/%s: %w", logName, object.Name, readErr)
			}
		}
	}
	return deletedIDs, publications, err
}
