package recording

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

const maxConcurrentReadCount = 16

// StoredIndex is the result of WriteIndex.
type StoredIndex struct {
	*Index
	// Name is empty if the recording has no media.
	Name string
	// ByteCount is the size of all segments.
	ByteCount int64
	// ParticipantIDs has everybody whom a segment names, in order.
	ParticipantIDs []string
}

// WriteIndex stores an index of the segments that a recording has now. A call after further uploads stores another.
// recorded has the captions that the index must have, whether or not a segment does.
func WriteIndex(ctx context.Context, objects storage.Storage, recordingID string, changes Changes, recorded ...signaling.CaptionMessage) (stored StoredIndex, _ error) {
	listed, err := objects.ListObjects(ctx, recordingID)
	if err != nil {
		return stored, err
	}
	headersByName := readSummaries(ctx, objects, recordingID, listed)
	segments := slices.DeleteFunc(listed, func(object storage.Object) bool { return !strings.HasSuffix(object.Name, SegmentSuffix) })
	headers := make([]*SegmentHeader, len(segments))
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentReadCount)
	for index, segment := range segments {
		stored.ByteCount += segment.ByteCount
		if headers[index] = headersByName[segment.Name]; headers[index] == nil {
			reads.Go(func() (err error) {
				if headers[index], err = readSegmentHeader(readContext, objects, recordingID, segment); errors.Is(err, errCorruptSegment) {
					return nil // It becomes a gap.
				}
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil {
		return stored, err
	}
	headers = slices.DeleteFunc(headers, func(header *SegmentHeader) bool { return header == nil })
	addMissingCaptions(headers, changes, recorded)
	for _, header := range headers {
		stored.ParticipantIDs = append(stored.ParticipantIDs, header.ParticipantIDs...)
	}
	slices.Sort(stored.ParticipantIDs)
	stored.Index, stored.ParticipantIDs = buildIndex(headers, changes), slices.Compact(stored.ParticipantIDs)
	content, err := json.Marshal(stored.Index)
	if err != nil || len(stored.Tracks) == 0 {
		return stored, err
	}
	stored.Name = computeIndexName(content)
	return stored, objects.CreateObject(ctx, recordingID, stored.Name, content)
}

// readSummaries omits the headers that it cannot read, because each segment has its own.
func readSummaries(ctx context.Context, objects storage.Storage, recordingID string, listed []storage.Object) map[string]*SegmentHeader {
	headersByName := map[string]*SegmentHeader{}
	for _, object := range listed {
		if !strings.HasSuffix(object.Name, summarySuffix) {
			continue
		}
		content, err := objects.ReadObject(ctx, recordingID, object.Name)
		if err != nil {
			continue
		}
		// The summary of a crashed recorder may be truncated.
		decoder := json.NewDecoder(bytes.NewReader(content))
		for header := new(SegmentHeader); decoder.Decode(header) == nil; header = new(SegmentHeader) {
			headersByName[header.GetName()] = header
		}
	}
	return headersByName
}
