package checker

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// roomChangeMargin covers a command's way to the forwarders after the opening's acknowledgement, and a packet's way to them before the close.
const roomChangeMargin = 500 * time.Millisecond

func findPlannedRoom(meeting *scenario.Meeting, participantID string) uint8 {
	index := slices.IndexFunc(meeting.Members, func(member *scenario.Participant) bool { return member.GetIdentity() == participantID })
	return uint8(meeting.Members[index].GetBreakoutRoom())
}

// findIsolatedPeriod returns the capture times of the media that belongs to the breakout rooms, by the host's requests.
func (c *Checker) findIsolatedPeriod(meeting *history.Meeting) scenario.Interval {
	period := scenario.Interval{Start: score.Never, End: score.Never}
	for _, r := range listRequests(meeting.FindSession(meeting.Members[0].FindSession(meeting.Breakout.Start).ID)) {
		if r.Action == signaling.ActionOpenRooms && r.acknowledgement != nil {
			period.Start = r.acknowledgement.End + roomChangeMargin + c.tolerance
		} else if r.Action == signaling.ActionCloseRooms {
			period.End = r.Start - roomChangeMargin - c.tolerance
		}
	}
	return period
}

// checkRooms runs check 13. It counts every packet that arrived, also one that the client discarded.
func (c *Checker) checkRooms(meeting *history.Meeting) {
	if meeting.Breakout.RoomCount == 0 {
		return
	}
	period := c.findIsolatedPeriod(meeting)
	for _, session := range meeting.Sessions {
		checkCapture := func(stream history.Stream, capturedAt time.Duration) {
			source := meeting.FindSession(stream.Source)
			if source == nil || !period.Contains(capturedAt) {
				return
			}
			c.countObservations(CheckRooms, 1)
			if room, sourceRoom := session.Participant.GetBreakoutRoom(), source.Participant.GetBreakoutRoom(); room != sourceRoom {
				c.reportViolation(CheckRooms, capturedAt, describeSession(session.ID), "the member of room %d received %s from room %d", room, describeStream(stream), sourceRoom)
			}
		}
		for _, run := range session.WireRuns {
			checkCapture(run.Stream, run.LatestCapture)
		}
		// A run's latest packet does not show a replay at its start.
		for sourceID, frames := range session.Audio {
			for _, frame := range frames {
				checkCapture(history.Stream{Source: sourceID, IsAudio: true}, frame.CapturedAt)
			}
		}
		for _, source := range meeting.Sessions {
			for _, picture := range session.Pictures[source.ID] {
				if index, isSent := source.FindSentPicture(picture.Number); isSent {
					checkCapture(history.Stream{Source: source.ID}, source.SentPictures[index].CapturedAt)
				}
			}
		}
	}
}
