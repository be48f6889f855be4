package meeting

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rostertest"
)

const maxModelAttemptCount = 50

// modelClient is a participant that reconnects and retries as docs/protocol.md requires.
type modelClient struct {
	*participant
	status sessionStatus
	// offlineUntil is when a disconnected client reconnects, or zero.
	offlineUntil time.Time
	lessonID     int64
	chat         []string
	answers      map[uint64]*signaling.ServerMessage
}

// modelDriver runs clients against a fakeCluster, and injects faults.
type modelDriver struct {
	*fakeCluster
	random  *rand.Rand
	clients []*modelClient
	trace   []string
	// handleDeletion follows each deletion of the meeting.
	handleDeletion func()
}

func chooseElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (d *modelDriver) chooseBoolean(probability float64) bool {
	return d.random.Float64() < probability
}

func (d *modelDriver) appendTrace(format string, arguments ...any) {
	d.trace = append(d.trace, time.Now().Format("15:04:05.000 ")+fmt.Sprintf(format, arguments...))
}

func isRetryableError(err *signaling.Error) bool {
	return err != nil && slices.Contains([]signaling.ErrorCode{signaling.CodeOverloaded, signaling.CodeRateLimited, signaling.CodeUnavailable, signaling.CodeOutcomeUnknown}, err.Code)
}

func (c *modelClient) isActive() bool {
	return c.status == statusPending || c.status == statusWaiting || c.status == statusJoined
}

// processMessages consumes the received messages, and reports whether the client must reconnect.
func (c *modelClient) processMessages() (mustReconnect bool) {
	for _, message := range c.receive().messages {
		require.False(c.cluster.t, message.ChatGap, "%s got a gap mark", c.claims.ParticipantID)
		isSessionError := message.Error != nil && (message.RequestID == 0 || c.status != statusJoined)
		switch {
		case isSessionError && isRetryableError(message.Error):
			mustReconnect = true
		case isSessionError:
			c.status = message.Error.Code
		case message.Joined != nil:
			c.status, c.lessonID = statusJoined, cmp.Or(c.lessonID, message.Joined.LessonID)
		case message.Waiting != nil:
			c.status = statusWaiting
		case message.RequestID != 0:
			c.answers[message.RequestID] = message
		}
		if c.lessonID == 0 {
			require.True(c.cluster.t, message.Roster == nil && message.Delta == nil && message.Chat == nil, "%s got lesson data before joined", c.claims.ParticipantID)
		}
	}
	c.chat, c.messages = append(c.chat, c.listChat()...), nil
	c.connection.mutex.Lock()
	defer c.connection.mutex.Unlock()
	return c.isActive() && (mustReconnect || c.connection.isClosed)
}

func (c *modelClient) reconnectSession() {
	c.upstream.Detach()
	if c.status = statusPending; c.lessonID != 0 {
		c.prepareResume()
	} else {
		c.lastRequestID--
	}
	c.connect(c.cluster.owner)
}

// recreateDeletedMeeting starts a meeting with an empty roster if the owner has called EndMeeting.
func (d *modelDriver) recreateDeletedMeeting() {
	if _, ownerEpoch := d.store.ReadState(); ownerEpoch == d.assignment.OwnerEpoch {
		return
	}
	d.appendTrace("  meeting deleted")
	d.handleDeletion()
	d.owner.Stop()
	store := rostertest.NewStore()
	store.SetVersion(d.store.AdvanceEpoch(false))
	d.update(func() { d.store, d.owner = store, nil })
	d.startOwner()
}

// waitUntilConnected returns when each online client is a member, is in the lobby or has a final error.
func (d *modelDriver) waitUntilConnected() {
	for range maxModelAttemptCount {
		d.advance(stepDuration)
		d.recreateDeletedMeeting()
		isPending := false
		for _, client := range d.clients {
			if client.isActive() && time.Since(client.offlineUntil) >= 0 {
				if client.processMessages() || !client.offlineUntil.IsZero() {
					client.offlineUntil = time.Time{}
					client.reconnectSession()
				} else if !client.isActive() {
					client.upstream.Detach()
				}
				isPending = isPending || client.status == statusPending
			}
		}
		if !isPending {
			return
		}
	}
	require.Fail(d.t, "a join has no answer")
}

// runWithFault calls send before or during a random fault, which has ended when it returns.
func (d *modelDriver) runWithFault(send func()) {
	isStoreDown, dropsResults, changesOwner := d.chooseBoolean(0.1), d.chooseBoolean(0.1), d.chooseBoolean(0.15)
	maxDuration := 3 * commitLatency
	if isStoreDown || dropsResults {
		maxDuration = 2 * roster.DefaultRequestTimeout
	}
	// The added nanosecond keeps the end of the fault from coinciding with a timer of the owner.
	duration := time.Duration(d.random.Int64N(maxDuration.Milliseconds()))*time.Millisecond + time.Nanosecond
	if isStoreDown || dropsResults || changesOwner {
		d.appendTrace("  isStoreDown=%t dropsResults=%t changesOwner=%t duration=%v", isStoreDown, dropsResults, changesOwner, duration)
	}
	d.update(func() { d.isStoreDown, d.dropsCommitResults = isStoreDown, dropsResults })
	send()
	d.advance(duration)
	d.update(func() { d.isStoreDown, d.dropsCommitResults = false, false })
	if changesOwner {
		d.recreateDeletedMeeting()
		d.replaceOwner()
	}
	if d.waitUntilConnected(); isStoreDown || dropsResults {
		d.advance(2 * time.Second)
	}
	d.waitUntilConnected()
}

// sendRequest repeats message until it has a final answer, and returns its error code.
// That is empty for an acknowledgement, and if the session has ended instead.
func (d *modelDriver) sendRequest(client *modelClient, message signaling.ClientMessage) signaling.ErrorCode {
	client.lastRequestID++
	message.RequestID = client.lastRequestID
	d.appendTrace("%s sends %s", client.claims.ParticipantID, encodeRequest(message))
	d.runWithFault(func() { client.notify(message) })
	code := d.retryUntilAnswered(client, message)
	if client.status == statusJoined && d.chooseBoolean(0.2) {
		if d.chooseBoolean(0.5) {
			message = signaling.ClientMessage{RequestID: message.RequestID, Moderate: &signaling.Moderate{Action: signaling.ActionEnd}}
		}
		d.appendTrace("  repeats %s", encodeRequest(message))
		delete(client.answers, message.RequestID)
		d.runWithFault(func() { client.notify(message) })
		require.Equal(d.t, code, d.retryUntilAnswered(client, message), "a repeated request_id must get the original answer")
	}
	return code
}

func (d *modelDriver) retryUntilAnswered(client *modelClient, message signaling.ClientMessage) signaling.ErrorCode {
	for range maxModelAttemptCount {
		switch answer := client.answers[message.RequestID]; {
		case client.status != statusJoined || (answer != nil && answer.Acknowledgement != nil):
			return ""
		case answer != nil && !isRetryableError(answer.Error):
			return answer.Error.Code
		}
		client.notify(message)
		d.waitUntilConnected()
	}
	require.Fail(d.t, "a request has no answer")
	return ""
}

func (s *modelSchedule) buildMessage() *clusterpb.ScheduledLesson {
	p := s.policy
	return &clusterpb.ScheduledLesson{StartUnixMs: s.startTime.UnixMilli(), Policy: &clusterpb.LessonPolicy{
		MuteAll: p.MuteAll, Locked: p.Locked, Lobby: p.Lobby, ChatDisabled: p.ChatDisabled, CamerasDisabled: p.CamerasDisabled,
		ScreensDisabled: p.ScreensDisabled, TeacherAbsence: string(p.TeacherAbsence), BannedIds: p.BannedIDs, OpenWithoutTeacher: p.OpenWithoutTeacher,
	}}
}

// assignSchedules writes the assignment as the global leader does. previous and next may be nil.
func (d *modelDriver) assignSchedules(previous, nearest, next *modelSchedule) {
	message := nearest.buildMessage()
	if previous != nil {
		message.Previous, message.PreviousStartUnixMs = previous.buildMessage(), previous.startTime.UnixMilli()
	}
	if next != nil {
		message.Next = next.buildMessage()
	}
	d.appendTrace("schedules %v", message)
	d.setSchedule(message)
}
