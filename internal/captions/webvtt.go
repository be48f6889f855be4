package captions

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	// ContentType is that of the result of EncodeWebVTT.
	ContentType = "text/vtt; charset=utf-8"
	// A cue lasts at least the time that a student needs to read it.
	minCueDurationMs, readingMsPerCharacter = 2000, 60
)

var markupEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

// Cue is a caption on the timeline of a lesson or of a recording.
type Cue struct {
	// ID is signaling.CaptionMessage.ID, in a recording of a later version than b5090c41.
	ID         string `json:"id,omitempty"`
	StartMs    int64  `json:"start_ms"`
	DurationMs int64  `json:"duration_ms"`
	Speaker    string `json:"speaker,omitempty"`
	Text       string `json:"text"`
	// SpeakerID tells speakers with equal names apart. No export contains it, and a recording of b5090c41 lacks it.
	SpeakerID string `json:"speaker_id,omitempty"`
}

// arrangeCues returns a copy of cues in the order of their starts, in which speakers with equal names are numbered.
func arrangeCues(cues []Cue) []Cue {
	cues = slices.SortedStableFunc(slices.Values(cues), func(a, b Cue) int { return cmp.Compare(a.StartMs, b.StartMs) })
	idsByName := map[string][]string{}
	for _, cue := range cues {
		if cue.SpeakerID != "" && !slices.Contains(idsByName[cue.Speaker], cue.SpeakerID) {
			idsByName[cue.Speaker] = append(idsByName[cue.Speaker], cue.SpeakerID)
		}
	}
	for index, cue := range cues {
		if ids := idsByName[cue.Speaker]; len(ids) > 1 && cue.SpeakerID != "" {
			cues[index].Speaker = fmt.Sprintf("%s (%d)", cue.Speaker, slices.Index(ids, cue.SpeakerID)+1)
		}
	}
	return cues
}

func (c *Cue) getDisplayTimes() (startMs, endMs int64) {
	startMs = max(c.StartMs, 0)
	return startMs, startMs + max(c.DurationMs, minCueDurationMs, readingMsPerCharacter*int64(utf8.RuneCountInString(c.Text)))
}

// EncodeWebVTT returns cues as a WebVTT file, in the order of their starts.
func EncodeWebVTT(cues []Cue) []byte {
	content := []byte("WEBVTT\n")
	for _, cue := range arrangeCues(cues) {
		startMs, endMs := cue.getDisplayTimes()
		text := escapeText(cue.Text)
		if speaker := escapeText(cue.Speaker); speaker != "" {
			text = "<v " + speaker + ">" + text
		}
		content = fmt.Appendf(content, "\n%s --> %s\n%s\n", formatTimestamp(startMs), formatTimestamp(endMs), text)
	}
	return content
}

func formatTimestamp(timeMs int64) string {
	return fmt.Sprintf("%02d:%02d:%02d.%03d", timeMs/3_600_000, timeMs/60_000%60, timeMs/1000%60, timeMs%1000)
}

// escapeText keeps text from ending its cue or starting a tag.
func escapeText(text string) string { return markupEscaper.Replace(joinLines(text)) }

// joinLines replaces each run of white space and control characters with one space, and trims text.
func joinLines(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(character rune) bool { return unicode.IsSpace(character) || unicode.IsControl(character) }), " ")
}
