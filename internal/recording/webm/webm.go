// Package webm builds a WebM file with one track from clusters that were encoded before their position in it was known.
// All times are in milliseconds.
package webm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"
)

const (
	trackNumber                    = 1
	trackTypeVideo, trackTypeAudio = 1, 2
	nanosecondsPerTick             = 1_000_000
	// A cluster starts with its ID and size, and the ID, size and value of its timecode.
	clusterIDBytes, timecodePrefixBytes, timecodeBytes = 4, 2, 8
	// An unknown size has the longest encoding of a size (RFC 8794, section 4).
	longSizeBytes, longSizeMarker = 8, 1 << 56
	// opusHeader describes a mono stream of 48 kHz without pre-skip (RFC 7845, section 5.1).
	opusHeader = "OpusHead\x01\x01\x00\x00\x80\xbb\x00\x00\x00\x00\x00"
)

// Frame is a VP9 superframe or an Opus packet.
type Frame struct {
	TimeMs     int64
	IsKeyframe bool
	Data       []byte
}

// Cue locates a cluster that starts with a keyframe. Offset counts from the first cluster.
type Cue struct{ TimeMs, Offset int64 }

// Header describes a file. Width and Height are zero for audio.
type Header struct {
	Width, Height int
	DurationMs    int64
	Cues          []Cue
}

// The fixed sizes let a value change without moving the bytes that follow it.
type (
	unsizedCluster struct {
		Cluster cluster `ebml:"Cluster,size=unknown"`
	}
	cluster struct {
		Timecode    uint64 `ebml:"Timecode,size=8"`
		SimpleBlock []ebml.Block
	}
	cuePoint struct {
		CueTime           uint64
		CueTrackPositions cuePosition
	}
	cuePosition struct {
		CueTrack           uint64
		CueClusterPosition uint64 `ebml:"CueClusterPosition,size=8"`
	}
)

// WriteCluster appends one cluster to output. frames is not empty, and spans less than 32 s.
func WriteCluster(output *bytes.Buffer, frames []Frame) error {
	content := cluster{Timecode: uint64(frames[0].TimeMs), SimpleBlock: make([]ebml.Block, len(frames))}
	for index, frame := range frames {
		content.SimpleBlock[index] = ebml.Block{TrackNumber: trackNumber, Timecode: int16(frame.TimeMs - frames[0].TimeMs), Keyframe: frame.IsKeyframe, Data: [][]byte{frame.Data}}
	}
	// The library would copy an element of known size through a growing buffer, so the size is set afterwards.
	sizeOffset := output.Len() + clusterIDBytes
	if err := ebml.Marshal(&unsizedCluster{content}, output); err != nil {
		return err
	}
	binary.BigEndian.PutUint64(output.Bytes()[sizeOffset:], longSizeMarker|uint64(output.Len()-sizeOffset-longSizeBytes))
	return nil
}

// HasClusterID reports whether encoded starts like the output of WriteCluster.
func HasClusterID(encoded []byte) bool { return bytes.HasPrefix(encoded, ebml.ElementCluster.Bytes()) }

// CopyPadded overwrites all of buffer with elements and a Void element, which players skip. It changes nothing and returns false if they do not fit.
func CopyPadded(buffer, elements []byte) bool {
	const minVoidBytes = 2
	paddingBytes := len(buffer) - len(elements)
	if paddingBytes != 0 && paddingBytes < minVoidBytes {
		return false
	}
	if copy(buffer, elements); paddingBytes > 0 {
		writeVoid(buffer[len(elements):])
	}
	return true
}

func writeVoid(buffer []byte) {
	const shortSizeMarker = 1 << 7
	clear(buffer)
	size := buffer[copy(buffer, ebml.ElementVoid.Bytes()):]
	if len(size) < longSizeBytes {
		size[0] = shortSizeMarker | byte(len(size)-1)
	} else {
		binary.BigEndian.PutUint64(size, longSizeMarker|uint64(len(size)-longSizeBytes))
	}
}

// SetClusterTime moves the output of WriteCluster at the start of encoded to timeMs.
func SetClusterTime(encoded []byte, timeMs int64) error {
	if len(encoded) > clusterIDBytes {
		sizeBytes := bits.LeadingZeros8(encoded[clusterIDBytes]) + 1
		if offset := clusterIDBytes + sizeBytes + timecodePrefixBytes; offset+timecodeBytes <= len(encoded) {
			binary.BigEndian.PutUint64(encoded[offset:], uint64(timeMs))
			return nil
		}
	}
	return errors.New("webm: the cluster is truncated")
}

// Encode returns the bytes that precede the first cluster.
func (h *Header) Encode() ([]byte, error) {
	provisional, err := h.encodeWithLength(0)
	if err != nil {
		return nil, err
	}
	return h.encodeWithLength(int64(len(provisional)))
}

func (h *Header) encodeWithLength(headerBytes int64) ([]byte, error) {
	var start struct {
		EBML    *webm.EBMLHeader
		Segment struct{} `ebml:"Segment,size=unknown"`
	}
	start.EBML = webm.DefaultEBMLHeader
	var output bytes.Buffer
	if err := ebml.Marshal(&start, &output); err != nil {
		return nil, err
	}
	var content struct {
		Info   webm.Info
		Tracks webm.Tracks
		Cues   struct{ CuePoint []cuePoint }
	}
	content.Info = webm.Info{TimecodeScale: nanosecondsPerTick, MuxingApp: "ebml-go", WritingApp: "galemeet", Duration: float64(h.DurationMs)}
	content.Tracks.TrackEntry = []webm.TrackEntry{h.describeTrack()}
	for _, cue := range h.Cues {
		// A position counts from the start of the segment's content.
		position := cuePosition{trackNumber, uint64(headerBytes - int64(output.Len()) + cue.Offset)}
		content.Cues.CuePoint = append(content.Cues.CuePoint, cuePoint{uint64(cue.TimeMs), position})
	}
	err := ebml.Marshal(&content, &output)
	return output.Bytes(), err
}

func (h *Header) describeTrack() webm.TrackEntry {
	entry := webm.TrackEntry{TrackNumber: trackNumber, TrackUID: trackNumber}
	if h.Width == 0 {
		entry.TrackType, entry.CodecID, entry.CodecPrivate = trackTypeAudio, "A_OPUS", []byte(opusHeader)
		entry.Audio = &webm.Audio{SamplingFrequency: 48000, Channels: 1}
	} else {
		entry.TrackType, entry.CodecID = trackTypeVideo, "V_VP9"
		entry.Video = &webm.Video{PixelWidth: uint64(h.Width), PixelHeight: uint64(h.Height)}
	}
	return entry
}
