package promisecheck

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

// visit is the only session of a participant who enters through the lobby. Its operation is the join.
type visit struct {
	*operation
	member    *client.Client
	joinError error
	// endReason is empty unless the visit's end was acknowledged.
	endReason string
	joins     sync.WaitGroup
}

type attendance struct {
	Sessions []attendedSession
}

type attendedSession struct {
	ParticipantID string `json:"participant_id"`
	EndReason     string `json:"end_reason"`
	LessonID      int64  `json:"lesson_id"`
}

func (c *course) startVisit(id string) *visit {
	v := &visit{}
	v.joins.Go(func() {
		c.recordOperation("visit", id, func(started *operation) { v.operation, c.visits = started, append(c.visits, v) }, func() outcome {
			v.member, v.joinError = c.joinMeeting(client.Config{Token: c.issueToken(id, id), DisableMedia: true})
			return classifyClientError(v.joinError)
		})
	})
	return v
}

// waitUntilListed also returns if the join of v has ended.
func (c *course) waitUntilListed(id string, v *visit) bool {
	return c.waitUntilLocked("the teacher of "+c.meetingID+" sees "+id, func() bool {
		return slices.Contains(c.lobbyIDs, id) || v.operation != nil && v.endTime != never
	})
}

// runVisit admits one visitor with admit_all, and removes another who has arrived during that request.
func (c *course) runVisit(iteration int) {
	listedID, lateID := fmt.Sprint("listed-", iteration), fmt.Sprint("late-", iteration)
	listed := c.startVisit(listedID)
	if !c.waitUntilListed(listedID, listed) {
		return
	}
	var admissions sync.WaitGroup
	var admitTime time.Duration
	admissions.Go(func() {
		admitTime = readClock()
		c.moderate(signaling.Moderate{Action: signaling.ActionAdmitAll})
	})
	time.Sleep(200 * time.Millisecond)
	late := c.startVisit(lateID)
	admissions.Wait()
	listed.joins.Wait()
	c.require(listed.joinError == nil && listed.endTime > admitTime, "admit_all admits the listed", "%s of %s got %v at %v, after admit_all at %v", listedID, c.meetingID, listed.joinError, listed.endTime, admitTime)
	c.waitUntilListed(lateID, late)
	c.moderate(signaling.Moderate{Action: signaling.ActionRemove, ParticipantID: lateID})
	late.joins.Wait()
	if c.require(hasErrorCode(late.joinError, signaling.CodeRemoved), "admit_all omits the late", "%s of %s got %v, after admit_all at %v", lateID, c.meetingID, late.joinError, admitTime); late.joinError == nil {
		late.member.Close()
	}
	if listed.joinError != nil {
		return
	}
	defer listed.member.Close()
	c.checkAttendanceRead(listed)
	if iteration%2 == 0 && listed.member.Leave(c.sessionContext) == nil {
		listed.endReason = "left"
	} else if iteration%2 == 1 && c.moderate(signaling.Moderate{Action: signaling.ActionRemove, ParticipantID: listedID}) == outcomeApplied {
		listed.endReason = "removed"
	}
	c.checkAttendanceRead(listed)
}

// checkAttendanceRead requires that one read has everything that was acknowledged for v, or fails.
func (c *course) checkAttendanceRead(v *visit) {
	var stored attendance
	if statusCode, content := c.callAPI(http.MethodGet, "/v1/attendance?meeting_id="+c.meetingID+"&participant_id="+v.value, nil); statusCode == http.StatusOK {
		isCurrent := json.Unmarshal(content, &stored) == nil && slices.Equal(stored.Sessions, []attendedSession{{v.value, v.endReason, c.lessonID}})
		c.require(isCurrent, "attendance read", "%s of %s with endReason %q has %s", v.value, c.meetingID, v.endReason, content)
	}
}

func (c *course) checkAttendance() {
	var stored attendance
	c.callUntilSuccess(http.MethodGet, c.formatPath("attendance"), nil, &stored)
	for _, v := range c.visits {
		sessions := slices.DeleteFunc(slices.Clone(stored.Sessions), func(s attendedSession) bool { return s.ParticipantID != v.value })
		isCorrect := v.permitsCount(len(sessions)) && (v.endReason == "" || sessions[0].EndReason == v.endReason)
		c.require(isCorrect, "stored attendance", "%s: %+v with endReason %q has %+v", c.meetingID, *v.operation, v.endReason, sessions)
	}
	for id := range c.members {
		c.require(countMatches(stored.Sessions, func(s attendedSession) bool { return s.ParticipantID == id }) == 1, "stored attendance", "%s of %s has not one session", id, c.meetingID)
	}
	stored.Sessions = slices.DeleteFunc(stored.Sessions, func(s attendedSession) bool {
		isKnown := c.members[s.ParticipantID] != nil || slices.ContainsFunc(c.visits, func(v *visit) bool { return v.value == s.ParticipantID })
		c.require(isKnown, "attendance has only members", "%s has %+v", c.meetingID, s)
		return !isKnown
	})
	var events []webhookEvent
	countEvents := func(kind string, s attendedSession) int {
		return countMatches(events, func(event webhookEvent) bool {
			return event.Kind == kind && event.MeetingID == c.meetingID && event.ParticipantID == s.ParticipantID && (kind == "joined" || event.EndReason == s.EndReason)
		})
	}
	c.waitUntilLocked("the webhook has the attendance of "+c.meetingID, func() bool {
		events = slices.Collect(maps.Values(c.webhookEvents))
		return !slices.ContainsFunc(stored.Sessions, func(s attendedSession) bool {
			return countEvents("joined", s) == 0 || s.EndReason != "" && countEvents("left", s) == 0
		})
	})
	for _, s := range stored.Sessions {
		c.require(countEvents("joined", s) == 1 && countEvents("left", s) <= 1, "webhook attendance", "%s: %+v has %d joins and %d leaves", c.meetingID, s, countEvents("joined", s), countEvents("left", s))
	}
}
