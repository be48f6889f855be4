package recording

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

const descriptionSuffix = ".description"

// Description lets a cluster list a recording again after its database has lost it. A recorder writes one without Changes, and the finisher one with them.
type Description struct {
	MeetingID   string `json:"meeting_id"`
	LessonID    int64  `json:"lesson_id"`
	StartUnixMs int64  `json:"start_unix_ms"`
	// OwnerIDs identifies the cluster's database and its store. Either may be replaced later.
	OwnerIDs []string `json:"owner_ids"`
	Changes  Changes  `json:"changes"`
}

// WriteDescription stores description beside the recording's segments.
func WriteDescription(ctx context.Context, objects storage.Storage, recordingID string, description *Description) error {
	content, err := json.Marshal(description)
	if err != nil {
		return err
	}
	return objects.CreateObject(ctx, recordingID, fmt.Sprintf("%.8x%s", sha256.Sum256(content), descriptionSuffix), content)
}

// FindDescription returns the description with the most changes among those with one of ownerIDs, or nil.
func FindDescription(ctx context.Context, objects storage.Storage, recordingID string, ownerIDs []string) (found *Description, _ error) {
	listed, err := objects.ListObjects(ctx, recordingID)
	for _, object := range listed {
		if !strings.HasSuffix(object.Name, descriptionSuffix) {
			continue
		}
		content, err := objects.ReadObject(ctx, recordingID, object.Name)
		if err != nil {
			return nil, err
		}
		var description Description
		isValid := json.Unmarshal(content, &description) == nil && MakeID(description.MeetingID, description.LessonID, description.StartUnixMs) == recordingID
		isOwned := slices.ContainsFunc(description.OwnerIDs, func(ownerID string) bool { return slices.Contains(ownerIDs, ownerID) })
		if isValid && isOwned && (found == nil || len(description.Changes) > len(found.Changes)) {
			found = &description
		}
	}
	return found, err
}
