package captions

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
)

// timedTextTimescale counts milliseconds, so that a sample's 32-bit duration covers any silence.
const timedTextTimescale = 1000

// textSample is what a player shows until the next sample.
type textSample struct {
	durationMs int64
	text       string
}

// listTextSamples splits the timeline at each start and end of a cue, because a timed text track shows one sample at a time.
// Simultaneous cues get one line each, which starts with the speaker.
func listTextSamples(cues []Cue) (samples []textSample) {
	cues = arrangeCues(cues)
	timesMs := []int64{0}
	for _, cue := range cues {
		startMs, endMs := cue.getDisplayTimes()
		timesMs = append(timesMs, startMs, endMs)
	}
	slices.Sort(timesMs)
	timesMs = slices.Compact(timesMs)
	var shown []Cue
	for index, timeMs := range timesMs[:len(timesMs)-1] {
		for ; len(cues) > 0 && cues[0].StartMs <= timeMs; cues = cues[1:] {
			shown = append(shown, cues[0])
		}
		shown = slices.DeleteFunc(shown, func(cue Cue) bool {
			_, endMs := cue.getDisplayTimes()
			return endMs <= timeMs
		})
		samples = append(samples, textSample{timesMs[index+1] - timeMs, formatLines(shown)})
	}
	return samples
}

// formatLines omits the earliest cues, which previous samples have shown, beyond the 16-bit length of a sample's text.
func formatLines(cues []Cue) string {
	var lines []string
	byteCount := 0
	for _, cue := range slices.Backward(cues) {
		line := joinLines(cue.Text)
		if speaker := joinLines(cue.Speaker); speaker != "" {
			line = speaker + ": " + line
		}
		if byteCount += len(line) + 1; byteCount > math.MaxUint16 {
			break
		}
		lines = append(lines, line)
	}
	slices.Reverse(lines)
	return strings.Join(lines, "\n")
}

func encodeWords(words ...uint32) (encoded []byte) {
	for _, word := range words {
		encoded = binary.BigEndian.AppendUint32(encoded, word)
	}
	return encoded
}

// encodeBox returns a box of the ISO base media file format.
func encodeBox(boxType string, parts ...[]byte) []byte {
	content := slices.Concat(parts...)
	return slices.Concat(encodeWords(uint32(8+len(content))), []byte(boxType), content)
}

// encodeSampleEntry describes white text on black, centered at the bottom.
func encodeSampleEntry() []byte {
	const dataReferenceIndex, fontID, fontSize, fontName = 1, 1, 16, "Sans-Serif"
	justification, black, white, textBox := []byte{1, 0xff}, encodeWords(0xff), encodeWords(math.MaxUint32), make([]byte, 8)
	style := slices.Concat(encodeWords(0, fontID<<16|fontSize), white)
	fonts := encodeBox("ftab", encodeWords(1<<16|fontID), []byte{byte(len(fontName))}, []byte(fontName))
	return encodeBox("tx3g", encodeWords(0, dataReferenceIndex, 0), justification, black, textBox, style, fonts)
}

// EncodeTimedText returns cues as an MP4 file with one 3GPP timed text track, for a muxer that copies it.
// ffmpeg's own encoder interprets braces and backslashes as markup, and overflows after 35 minutes without a cue.
func EncodeTimedText(cues []Cue) []byte {
	const identityScale, perspectiveScale, trackID, enabledFlags, undeterminedLanguage, selfContainedFlag = 1 << 16, 1 << 30, 1, 3, 0x55c4, 1
	var data, durations, sizes []byte
	var durationMs uint32
	samples := listTextSamples(cues)
	for _, sample := range samples {
		data = append(binary.BigEndian.AppendUint16(data, uint16(len(sample.text))), sample.text...)
		durations, sizes = append(durations, encodeWords(1, uint32(sample.durationMs))...), append(sizes, encodeWords(uint32(2+len(sample.text)))...)
		durationMs += uint32(sample.durationMs)
	}
	sampleCount, matrix := uint32(len(samples)), encodeWords(identityScale, 0, 0, 0, identityScale, 0, 0, 0, perspectiveScale)
	media := slices.Concat(encodeBox("ftyp", []byte("isom"), encodeWords(0)), encodeBox("mdat", data))
	// Each box with fields starts with a word for its version and flags. All samples are in one chunk.
	sampleTable := encodeBox("stbl",
		encodeBox("stsd", encodeWords(0, 1), encodeSampleEntry()),
		encodeBox("stts", encodeWords(0, sampleCount), durations),
		encodeBox("stsc", encodeWords(0, 1, 1, sampleCount, 1)),
		encodeBox("stsz", encodeWords(0, 0, sampleCount), sizes),
		encodeBox("stco", encodeWords(0, 1, uint32(len(media)-len(data)))))
	dataInformation := encodeBox("dinf", encodeBox("dref", encodeWords(0, 1), encodeBox("url ", encodeWords(selfContainedFlag))))
	track := encodeBox("trak",
		encodeBox("tkhd", encodeWords(enabledFlags, 0, 0, trackID, 0, durationMs, 0, 0, 0, 0), matrix, encodeWords(0, 0)),
		encodeBox("mdia",
			encodeBox("mdhd", encodeWords(0, 0, 0, timedTextTimescale, durationMs, undeterminedLanguage<<16)),
			encodeBox("hdlr", encodeWords(0, 0), []byte("sbtl"), make([]byte, 13)),
			encodeBox("minf", encodeBox("nmhd", encodeWords(0)), dataInformation, sampleTable)))
	header := encodeBox("mvhd", encodeWords(0, 0, 0, timedTextTimescale, durationMs, identityScale, 1<<24, 0, 0), matrix, make([]byte, 24), encodeWords(trackID+1))
	return append(media, encodeBox("moov", header, track)...)
}
