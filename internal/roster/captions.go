package roster

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// captionReplayMs covers a reconnection. A member who is absent for longer has expired.
	captionReplayMs = 20_000
	// maxRecentCaptionCount bounds the stored captions, except those of the latest commit.
	maxRecentCaptionCount = 1000
	// captionOverheadBytes bounds what the store adds to the texts of a caption.
	captionOverheadBytes = 100
)

// CaptionOutcome is the final answer to a caption. The numbers are part of the store's format.
type CaptionOutcome uint32

const (
	captionAccepted CaptionOutcome = iota
	captionNeedsCaptioner
	captionNeedsAutomaticCaptions
	captionOfOtherRoom
	captionOfAbsentSpeaker
	captionUntranscribed
	captionAfterMute
)

// captionErrors lacks captionAccepted.
var captionErrors = map[CaptionOutcome]*signaling.Error{
	captionNeedsCaptioner:         {Code: signaling.CodeForbidden, Message: "only a teacher, or a member after allow_captions, may send caption.text"},
	captionNeedsAutomaticCaptions: {Code: signaling.CodeForbidden, Message: "caption.audio needs enable_automatic_captions and the permission to speak"},
	captionOfOtherRoom:            {Code: signaling.CodeForbidden, Message: "the sender is no longer in caption.room"},
	captionOfAbsentSpeaker:        {Code: signaling.CodeForbidden, Message: "caption.speaker_id is no member of the caption's room"},
	captionUntranscribed:          {Code: signaling.CodeTranscriptionFailed, Message: "the speech-to-text server did not transcribe caption.audio"},
	captionAfterMute:              {Code: signaling.CodeForbidden, Message: "a teacher turned the microphone off after caption.roster_version"},
}

// Caption is a committed caption. The history keeps it as an EventCaption.
type Caption struct {
	signaling.CaptionMessage
	// Version is its commit's ExpectedVersion, which decides its audience, and UnixMs that commit's time.
	Version uint64
	UnixMs  int64
	// IsRecorded is set if its speech is within a RecordedPeriod of its speaker.
	IsRecorded bool
	// ClockLag is that of the owner that committed it, so that later owners compute the same audience.
	ClockLag ClockLag
	// SeenVersion is its signaling.Caption.RosterVersion.
	SeenVersion uint64
}

// LoggedCaption is the Event.Detail of an EventCaption.
type LoggedCaption struct {
	signaling.CaptionMessage
	// IsRecorded is that of Caption.
	IsRecorded bool `json:"recorded,omitempty"`
}

// CanReadCaption reports whether the session of reader was in the room of caption from the start of its speech until its commit.
// A recorder also needs Caption.IsRecorded. Its recording gets the other recorded captions from the history.
func (r *Roster) CanReadCaption(reader *Participant, caption *Caption) bool {
	if !reader.IsMember() || reader.Role == signaling.RoleRecorder && !caption.IsRecorded {
		return false
	}
	move, joinUnixMs := reader.findMoveAt(caption.Version), caption.ClockLag.getJoinTime(&reader.Session)
	// The join precedes the caption's commit, so a later joinUnixMs is from another clock, unless a negative LagMs has delayed it.
	isAfterJoin := (caption.StartUnixMs >= joinUnixMs || caption.UnixMs < joinUnixMs && caption.ClockLag.LagMs >= 0) &&
		!caption.ClockLag.isUnseenAcrossTakeover(reader.Session.JoinVersion, caption.SeenVersion)
	return caption.Version >= reader.Session.JoinVersion && caption.Room == move.Room &&
		(reader.ID == caption.SpeakerID || isAfterJoin && caption.ClockLag.isAfterMove(caption.StartUnixMs, caption.SeenVersion, move))
}

// ListRecentCaptions returns the captions that a resuming client may have missed, in the order of their commits.
// The caller neither modifies nor keeps them.
func (r *Roster) ListRecentCaptions(wallTime time.Time) []Caption {
	recent := r.captions
	for len(recent) > 0 && recent[0].UnixMs < wallTime.UnixMilli()-captionReplayMs {
		recent = recent[1:]
	}
	return recent
}

// addCaptionWrites sets Commit.Captions and Commit.FirstCaptionVersion. Expired captions wait for a commit that writes anyway.
func (d *draft) addCaptionWrites(commit *Commit) {
	commit.Captions = d.captions
	kept := d.roster.ListRecentCaptions(time.UnixMilli(d.unixMs))
	switch excessCount := len(kept) + len(d.captions) - maxRecentCaptionCount; {
	case commit.IsReadOnly():
	case excessCount >= len(kept) || len(kept) == 0 || d.head.LessonNumber != d.roster.head.LessonNumber:
		if len(d.roster.captions) > 0 {
			commit.FirstCaptionVersion = commit.ExpectedVersion
		}
	case excessCount > 0:
		commit.FirstCaptionVersion = kept[excessCount-1].Version + 1
	case len(kept) < len(d.roster.captions):
		commit.FirstCaptionVersion = kept[0].Version
	}
}

// ApplyCaptions returns a roster's stored captions after the commit. It may modify the slice.
func (c *Commit) ApplyCaptions(captions []Caption) []Caption {
	if c.FirstCaptionVersion != 0 {
		captions = slices.DeleteFunc(captions, func(caption Caption) bool { return caption.Version < c.FirstCaptionVersion })
	}
	return append(captions, c.Captions...)
}

// NeedsTranscription reports whether the commit of request, whose caption has audio, would add a caption now.
// Otherwise its audio must not leave the gateway.
func (r *Roster) NeedsTranscription(wallTime time.Time, request *Request) bool {
	sender := r.FindParticipant(request.ParticipantID)
	return sender.HasSession(request.SessionID) && request.ID > sender.Session.LastCaptionRequestID &&
		(&draft{roster: r, head: r.head, unixMs: wallTime.UnixMilli()}).checkCaption(sender, request.Caption) == captionAccepted
}

func (d *draft) checkCaption(sender *Participant, caption *signaling.Caption) CaptionOutcome {
	isAutomatic := caption.AudioFormat != ""
	seenVersion := cmp.Or(caption.RosterVersion, sender.Session.LastRequestVersion, d.roster.version)
	switch move := sender.findMoveAt(d.roster.version); {
	case isAutomatic && (!d.head.Settings.AutomaticCaptions || !sender.CanSpeak(d.head.Settings)):
		return captionNeedsAutomaticCaptions
	case !isAutomatic && !sender.isTeacher() && !sender.Captioner:
		return captionNeedsCaptioner
	case caption.Room != nil && *caption.Room != move.Room,
		caption.Room == nil && isAutomatic && !d.selectClockLag(caption).isAfterMove(d.getSpeechStart(caption), caption.RosterVersion, move):
		return captionOfOtherRoom
	case isAutomatic && d.head.getStops(sender, sender.Role).Microphone > seenVersion:
		return captionAfterMute
	}
	return captionAccepted
}

// getSpeechStart returns signaling.CaptionMessage.StartUnixMs.
func (d *draft) getSpeechStart(caption *signaling.Caption) int64 {
	return min(cmp.Or(caption.StartUnixMs, d.unixMs), d.unixMs-caption.DurationMs)
}

func (d *draft) selectClockLag(caption *signaling.Caption) ClockLag {
	return d.roster.captionClock.selectLag(d.getSpeechStart(caption), caption.RosterVersion)
}

// applyCaption stores a refusal too, because another attempt of request may be in transcription or follow.
func (d *draft) applyCaption(sender *Participant, request *Request) *signaling.Error {
	switch lastID := sender.Session.LastCaptionRequestID; {
	case request.ID == lastID:
		return captionErrors[sender.Session.CaptionOutcome]
	case request.ID < lastID:
		return errOlderRequest
	}
	outcome := d.checkCaption(sender, request.Caption)
	switch {
	case outcome != captionAccepted:
	case request.IsUntranscribed:
		outcome = captionUntranscribed
	case request.Caption.Text != "":
		outcome = d.addMemberCaption(sender, request)
	}
	session := &d.editRecord(sender.ID).Session
	session.LastCaptionRequestID, session.LastCaptionVersion, session.CaptionOutcome = request.ID, 0, outcome
	return captionErrors[outcome]
}

func (d *draft) addMemberCaption(sender *Participant, request *Request) CaptionOutcome {
	caption := *request.Caption
	caption.SpeakerID = cmp.Or(caption.SpeakerID, sender.ID)
	return d.addCaption(formatRequestKey(sender.Index, request.ID), sender.ID, &caption, sender.findRoomAt(d.roster.version), request.SpeakerNoticeID)
}

func (d *draft) applyOperatorCaption(request *Request) *signaling.Error {
	room := uint8(signaling.MainRoom)
	if speaker := d.findRecord(request.Caption.SpeakerID); request.Caption.Room != nil {
		room = *request.Caption.Room
	} else if speaker != nil {
		room = speaker.findRoomAt(d.roster.version)
	}
	switch {
	case d.head.Lesson.ID == 0:
		return rejectRequest("a caption requires a running lesson")
	case room > d.roster.head.Rooms.Count:
		return rejectRequest("room is %d; expected 0 to %d", room, d.roster.head.Rooms.Count)
	}
	return captionErrors[d.addCaption(fmt.Sprintf("api.%d.%d", d.roster.version, len(d.captions)), "api/"+request.OperatorID, request.Caption, room, request.SpeakerNoticeID)]
}

func (d *draft) addCaption(captionID, authorID string, caption *signaling.Caption, room uint8, speakerNoticeID *uint64) CaptionOutcome {
	added := Caption{Version: d.roster.version, UnixMs: d.unixMs, ClockLag: d.selectClockLag(caption), SeenVersion: caption.RosterVersion, CaptionMessage: signaling.CaptionMessage{
		ID: captionID, SpeakerID: caption.SpeakerID, Text: caption.Text, Automatic: caption.AudioFormat != "", Room: room,
		StartUnixMs: d.getSpeechStart(caption), DurationMs: caption.DurationMs,
	}}
	var role signaling.Role
	noticeRevision := uint64(math.MaxUint64)
	if speaker := d.findRecord(caption.SpeakerID); speaker.IsListed() && speaker.findRoomAt(d.roster.version) == room {
		added.Name, role = speaker.Name, speaker.Role
		// A speaker who joins in this draft has JoinVersion 0.
		if speakerNoticeID != nil && speaker.Session.JoinVersion != 0 {
			// A restore can move JoinVersion to the next generation, but keeps its revision.
			noticeRevision = max(getRevision(*speakerNoticeID), getRevision(speaker.Session.JoinVersion), getRevision(d.roster.recordingLog.NoticeIDs[speaker.Index]))
		}
	} else if caption.SpeakerID != "" {
		return captionOfAbsentSpeaker
	}
	added.IsRecorded = room == signaling.MainRoom && d.isSpeechRecorded(role, caption, noticeRevision)
	// The message type has no field that JSON cannot represent.
	encoded, _ := json.Marshal(LoggedCaption{added.CaptionMessage, added.IsRecorded})
	d.events = append(d.events, Event{Kind: EventCaption, UnixMs: d.unixMs, LessonID: d.head.Lesson.ID, ParticipantID: added.SpeakerID, ActorID: authorID, Detail: string(encoded)})
	d.captions = append(d.captions, added)
	d.byteCount += eventOverheadBytes + len(encoded) + added.estimateBytes()
	return captionAccepted
}

func (c *Caption) estimateBytes() int {
	return captionOverheadBytes + len(c.SpeakerID) + len(c.Name) + len(c.Text)
}
