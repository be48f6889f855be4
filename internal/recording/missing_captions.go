package recording

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/captions"
)

// addMissingCaptions adds each of recorded that no recorder has stored to the segment in which its speech began, or to the
// one before that gap. A recorder lacks the captions that were committed without a connection, or after its session.
func addMissingCaptions(segments []*SegmentHeader, changes Changes, recorded []signaling.CaptionMessage) {
	isStored, joinUnixMs := map[string]bool{}, make([]int64, len(segments))
	for index, segment := range segments {
		for _, cue := range segment.Captions {
			isStored[cue.ID] = true
		}
		// A change is on the same clock as a caption.
		if joinUnixMs[index] = segment.SessionStartUnixMs; changes.findSession(segment.Session) >= 0 {
			joinUnixMs[index] = changes[changes.findSession(segment.Session)].UnixMs
		}
	}
	for _, caption := range recorded {
		for index, segment := range slices.Backward(segments) {
			startMs := caption.StartUnixMs - joinUnixMs[index]
			if !isStored[caption.ID] && (startMs >= segment.StartMs || index == 0) {
				isStored[caption.ID] = true
				segment.Captions = append(segment.Captions, MakeCue(&caption, min(startMs, segment.EndMs)))
				if caption.SpeakerID != "" {
					segment.ParticipantIDs = append(segment.ParticipantIDs, caption.SpeakerID)
				}
			}
			if isStored[caption.ID] {
				break
			}
		}
	}
}

// MakeCue returns an element of SegmentHeader.Captions.
func MakeCue(caption *signaling.CaptionMessage, startMs int64) captions.Cue {
	return captions.Cue{ID: caption.ID, StartMs: startMs, DurationMs: caption.DurationMs, Speaker: cmp.Or(caption.Name, caption.SpeakerID), SpeakerID: caption.SpeakerID, Text: caption.Text}
}
