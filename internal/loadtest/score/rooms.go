package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// addBreakoutTurn replaces the speech that the viewer is due during the breakout by that of its room.
// Frames that are in flight when their speaker changes rooms are not due.
func (v *viewer) addBreakoutTurn(turns map[*scenario.Participant]intervals, horizon time.Duration) {
	breakout := v.meeting.records.Breakout
	if breakout.RoomCount == 0 {
		return
	}
	for speaker, speech := range turns {
		turns[speaker] = speech.Subtract(intervals{makeInterval(breakout.Start-audioDeadline, breakout.End+scenario.RoomAudioDeadline)})
	}
	if speaker := v.Participant.GetBreakoutSpeaker(); speaker != v.Participant {
		turn := makeInterval(breakout.Start+scenario.RoomAudioDeadline, min(breakout.End-audioDeadline, horizon))
		turns[speaker] = scenario.MergeIntervals(append(turns[speaker], turn)...)
	}
}

// addRoomChange measures the time from the host's scheduled request until the viewer receives what its room's speaker has captured since.
func (t *Tally) addRoomChange(v *viewer) {
	breakout := v.meeting.records.Breakout
	session := v.Participant.GetBreakoutSpeaker().FindSession(breakout.Start)
	if breakout.RoomCount == 0 || session == nil || session.ID == v.ID {
		return
	}
	speaker := v.meeting.findViewer(session.ID)
	for _, member := range []*viewer{v, speaker} {
		if !member.isAdmitted || member.getConnectionTime() > breakout.Start || member.GetActualEnd() < breakout.Start+JoinDeadline {
			return
		}
	}
	// What was captured before the commit may still belong to the main room.
	commitTime, audioDelay, frameDelay := v.meeting.findRoomOpeningTime(), Never, Never
	frames := v.Audio[speaker.ID]
	if index := slices.IndexFunc(frames, func(frame history.AudioFrame) bool { return frame.CapturedAt >= commitTime }); index >= 0 {
		audioDelay = frames[index].ArrivedAt - breakout.Start
	}
	pictures := v.pictures[speaker.ID]
	if index := slices.IndexFunc(pictures, func(current picture) bool { return current.isRendered && current.capturedAt >= commitTime }); index >= 0 {
		frameDelay = pictures[index].completedAt - breakout.Start
	}
	if t.addDuration("room_to_first_frame", frameDelay); v.meeting.audioKbps != 0 {
		t.addDuration("room_to_first_audio", audioDelay)
	}
}

// findRoomOpeningTime returns when the host's request was acknowledged, or Never.
func (m *meeting) findRoomOpeningTime() time.Duration {
	for _, attempt := range m.findViewer(m.records.Members[0].FindSession(m.records.Breakout.Start).ID).Attempts {
		if attempt.Action == signaling.ActionOpenRooms && attempt.RosterVersion != 0 {
			return attempt.End
		}
	}
	return Never
}
