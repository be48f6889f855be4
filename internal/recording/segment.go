// Package recording defines the stored form of a recorded lesson.
//
// Each session of a recorder writes immutable segments, whose times start at zero. An index joins the sessions into one
// timeline, and describes one WebM file per track as ranges of the segments. No media is copied to finish a recording.
package recording

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
	"github.com/galewood-learning/galemeet/internal/recording/webm"
)

const (
	idBytes = 12
	// SegmentSuffix ends the name of a segment: clusters, a SegmentHeader in JSON, and that header's length in lengthBytes.
	SegmentSuffix = storage.SegmentSuffix
	lengthBytes   = 4
	// summarySuffix ends the name of an object that repeats the headers of one session, to save a request for each.
	summarySuffix = ".summary"
	// usualHeaderBytes lets one request read almost every header.
	usualHeaderBytes = 4 << 10
)

var (
	idPattern         = regexp.MustCompile(fmt.Sprintf("^[0-9a-f]{%d}$", 2*idBytes))
	errCorruptSegment = errors.New("the segment has no valid header")
)

// MakeID returns the ID of the recording with a lesson's signaling.Recording.StartUnixMs.
func MakeID(meetingID string, lessonID, startUnixMs int64) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d/%d", meetingID, lessonID, startUnixMs))
	return hex.EncodeToString(digest[:idBytes])
}

// ValidateID checks that recordingID has the form that MakeID returns.
func ValidateID(recordingID string) error {
	if !idPattern.MatchString(recordingID) {
		return fmt.Errorf("recording ID is %.40q; expected %d lowercase hexadecimal digits", recordingID, 2*idBytes)
	}
	return nil
}

// TrackName names a track. A track has one source at a time.
type TrackName string

// The tracks. Every segment fills all audio tracks, with silence if necessary.
const (
	TrackScreen       TrackName = "screen"
	TrackFirstCamera  TrackName = "camera-1"
	TrackSecondCamera TrackName = "camera-2"
	TrackFirstAudio   TrackName = "audio-1"
	TrackSecondAudio  TrackName = "audio-2"
	TrackThirdAudio   TrackName = "audio-3"
)

// IsAudio reports whether the track has Opus instead of VP9.
func (n TrackName) IsAudio() bool { return strings.HasPrefix(string(n), "audio") }

// Span is an interval of a timeline.
type Span struct {
	StartMs int64 `json:"start_ms"`
	EndMs   int64 `json:"end_ms"`
}

// SegmentHeader describes a segment. Its times count from the start of its session.
type SegmentHeader struct {
	// Session is the roster version of the recorder's join. No other recorder has it, and a successor has a higher one.
	Session uint64 `json:"session"`
	// SessionStartUnixMs only serves to estimate the duration of a gap.
	SessionStartUnixMs int64 `json:"session_start_unix_ms"`
	Span
	// IsFinal means that the session has ended here by a pause or a stop, and not by a failure.
	IsFinal bool        `json:"final,omitempty"`
	Tracks  []TrackPart `json:"tracks"`
	// Freezes has the intervals in which media did not arrive.
	Freezes []Span `json:"freezes,omitempty"`
	// Captions arrive after their speech, so they can start in an earlier segment.
	Captions []captions.Cue `json:"captions,omitempty"`
	// ParticipantIDs has those whose media the session has first got since its previous segment.
	ParticipantIDs []string `json:"participant_ids,omitempty"`
}

// TrackPart is one track's part of a segment.
type TrackPart struct {
	Track
	// Clusters are stored in this order, after those of the previous part.
	Clusters    []Cluster `json:"clusters,omitempty"`
	LastFrameMs int64     `json:"last_frame_ms"`
	// Frames is the input of EncodeSegment.
	Frames []webm.Frame `json:"-"`
}

// Track describes a track of a segment or of a whole recording.
type Track struct {
	Name TrackName `json:"name"`
	// Width and Height are those of the largest picture.
	Width  int `json:"width,omitempty"`
	Height int `json:"height,omitempty"`
	// Spans has the intervals in which the track has a source.
	Spans []Span `json:"spans,omitempty"`
}

// IncludeSize updates Width and Height for a further picture.
func (t *Track) IncludeSize(width, height int) {
	if width*height > t.Width*t.Height {
		t.Width, t.Height = width, height
	}
}

// Cluster describes a WebM cluster.
type Cluster struct {
	TimeMs     int64 `json:"time_ms"`
	ByteCount  int64 `json:"bytes"`
	IsKeyframe bool  `json:"keyframe,omitempty"`
	// Checksum is the CRC-32 of the stored bytes. It is zero in the recordings of b5090c41.
	Checksum uint32 `json:"crc,omitempty"`
}

func (c Cluster) matchesContent(encoded []byte) bool {
	return int64(len(encoded)) == c.ByteCount && webm.HasClusterID(encoded) && (c.Checksum == 0 || c.Checksum == crc32.ChecksumIEEE(encoded))
}

// GetName returns the name of the segment's object. Names sort in the order of playback.
func (h *SegmentHeader) GetName() string {
	return fmt.Sprintf("%016x-%010d%s", h.Session, h.StartMs, SegmentSuffix)
}

// GetSummaryName returns the name for a concatenation of a session's encoded headers.
func GetSummaryName(session uint64) string { return fmt.Sprintf("%016x%s", session, summarySuffix) }

// EncodeSegment sets the Clusters of header, and returns the segment and the part of it that encodes header.
func EncodeSegment(header *SegmentHeader) (segment, encodedHeader []byte, err error) {
	output := bytes.NewBuffer(make([]byte, 0, header.estimateSegmentBytes()))
	for index := range header.Tracks {
		if err := header.Tracks[index].writeClusters(output); err != nil {
			return nil, nil, err
		}
	}
	encodedHeader, err = json.Marshal(header)
	return binary.BigEndian.AppendUint32(append(output.Bytes(), encodedHeader...), uint32(len(encodedHeader))), encodedHeader, err
}

func (h *SegmentHeader) estimateSegmentBytes() int {
	const blockOverheadBytes = 8
	byteCount := usualHeaderBytes
	for _, part := range h.Tracks {
		for _, frame := range part.Frames {
			byteCount += blockOverheadBytes + len(frame.Data)
		}
	}
	return byteCount
}

// writeClusters starts a cluster at each video keyframe, because a player seeks to clusters.
func (p *TrackPart) writeClusters(output *bytes.Buffer) error {
	for frames := p.Frames; len(frames) > 0; {
		frameCount, offset := len(frames), output.Len()
		if index := slices.IndexFunc(frames[1:], func(frame webm.Frame) bool { return frame.IsKeyframe }); index >= 0 && !p.Name.IsAudio() {
			frameCount = index + 1
		}
		if err := webm.WriteCluster(output, frames[:frameCount]); err != nil {
			return err
		}
		p.Clusters = append(p.Clusters, Cluster{frames[0].TimeMs, int64(output.Len() - offset), frames[0].IsKeyframe, crc32.ChecksumIEEE(output.Bytes()[offset:])})
		p.LastFrameMs, frames = frames[frameCount-1].TimeMs, frames[frameCount:]
	}
	return nil
}

func readSegmentHeader(ctx context.Context, objects storage.Storage, recordingID string, segment storage.Object) (*SegmentHeader, error) {
	for byteCount := min(segment.ByteCount, usualHeaderBytes); lengthBytes < byteCount && byteCount <= segment.ByteCount; {
		suffix, err := objects.ReadRange(ctx, recordingID, segment.Name, segment.ByteCount-byteCount, byteCount)
		if err != nil {
			return nil, err
		}
		requiredBytes := lengthBytes + int64(binary.BigEndian.Uint32(suffix[byteCount-lengthBytes:]))
		if requiredBytes > byteCount {
			byteCount = requiredBytes
			continue
		}
		header := &SegmentHeader{}
		if json.Unmarshal(suffix[byteCount-requiredBytes:byteCount-lengthBytes], header) != nil || header.GetName() != segment.Name {
			break
		}
		return header, nil
	}
	return nil, errCorruptSegment
}
