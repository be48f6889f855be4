package simulator

import (
	"strconv"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// memberChanges is the part of a member that sends its plan's changes, moderations and chat, as the load generator does.
type memberChanges struct {
	// state and hasHand are what the member last requested.
	state   signaling.MemberState
	hasHand bool
	// pendingChange and pendingChat are nil unless a request has no final answer.
	pendingChange, pendingChat *pendingRequest
	lastRequestID              uint64
}

type pendingRequest struct {
	signaling.ClientMessage
	startTime time.Duration
}

func (m *member) scheduleRosterAction() {
	if action, hasAction := m.session.actions.DrawAction(); hasAction {
		m.run.Schedule(action.At-m.run.GetTime(), func() {
			m.submitRequest(m.buildRequest(action))
			m.scheduleRosterAction()
		})
	}
}

func (m *member) scheduleCameraToggle(times []time.Duration) {
	if len(times) > 0 {
		m.run.Schedule(times[0]-m.run.GetTime(), func() {
			m.state.Camera = !m.state.Camera
			m.submitRequest(signaling.ClientMessage{Change: &signaling.Change{Camera: new(m.state.Camera)}})
			m.scheduleCameraToggle(times[1:])
		})
	}
}

func (m *member) buildRequest(action scenario.RosterAction) (request signaling.ClientMessage) {
	switch action.Kind {
	case scenario.ToggleMicrophone:
		m.state.Microphone = !m.state.Microphone
		request.Change = &signaling.Change{Microphone: new(m.state.Microphone)}
	case scenario.ToggleHand:
		m.hasHand = !m.hasHand
		request.Change = &signaling.Change{Hand: new(m.hasHand)}
	case scenario.SendChat:
		request.Chat = &signaling.Chat{Text: action.FormatChatText()}
	case scenario.ModerateMember:
		// Participant IDs are in the order of arrival, and the host has 0.
		if action.TargetIndex < m.session.meeting.sessionCount {
			request.Moderate = &signaling.Moderate{Action: action.Moderation, ParticipantID: strconv.Itoa(action.TargetIndex)}
		}
	}
	return request
}

func (c *memberChanges) selectSlot(isChat bool) **pendingRequest {
	if isChat {
		return &c.pendingChat
	}
	return &c.pendingChange
}

// submitRequest omits an empty request, and one whose predecessor is pending.
func (m *member) submitRequest(request signaling.ClientMessage) {
	if slot := m.selectSlot(request.Chat != nil); *slot == nil && m.isJoined && request != (signaling.ClientMessage{}) {
		m.lastRequestID++
		request.RequestID = m.lastRequestID
		*slot = &pendingRequest{request, m.run.GetTime()}
		m.sendIfPending(*slot)
	}
}

// sendIfPending makes an attempt of request, which may be nil. Each resume calls it again.
func (m *member) sendIfPending(request *pendingRequest) {
	if request != nil && request == *m.selectSlot(request.Chat != nil) && m.isConnectionJoined && !m.isLeaving {
		m.sendMessage(&request.ClientMessage)
	}
}

// handleAnswer takes the answer to a change, a moderation or a chat message. Exactly one of acknowledgement and refusal is set.
func (m *member) handleAnswer(requestID uint64, acknowledgement *signaling.Acknowledgement, refusal *signaling.Error) {
	slot := m.selectSlot(m.pendingChat != nil && m.pendingChat.RequestID == requestID)
	r, request, meetingID := m.run, *slot, m.session.meeting.id
	switch {
	case request == nil || request.RequestID != requestID || m.isLeaving:
		return
	case acknowledgement != nil:
		if r.changeCount++; !r.store.hasRequest(meetingID, m.id, &request.ClientMessage, acknowledgement.RosterVersion) {
			r.addViolation("the store lacks request %d of member %s of %s, which was acknowledged at version %d", requestID, m.id, meetingID, acknowledgement.RosterVersion)
		}
	case refusal.RetryAfterMs > 0:
		r.Schedule(time.Duration(refusal.RetryAfterMs)*time.Millisecond, func() { m.sendIfPending(request) })
		return
	case refusal.Code != signaling.CodeForbidden || !m.mayBeForbidden(request):
		r.addViolation("a member of %s got the final error %v", meetingID, refusal)
	}
	r.recordLatency(request)
	*slot = nil
}

// mayBeForbidden reports whether a mute can explain the refusal of request. Only the host moderates, one request at a time.
func (m *member) mayBeForbidden(request *pendingRequest) bool {
	if stored := m.run.store.rosters[m.session.meeting.id]; stored != nil && request.Moderate != nil && request.Moderate.Action == signaling.ActionAllowToSpeak {
		target := stored.FindParticipant(request.Moderate.ParticipantID)
		return target != nil && target.Permission == signaling.PermissionMuted
	}
	return request.Change != nil && request.Change.Microphone != nil
}

// recordLatency adds the age of request, which may be nil, to the distribution of its kind.
func (r *flowRun) recordLatency(request *pendingRequest) {
	switch {
	case request == nil:
	case request.Chat != nil:
		r.addLatency("chat", r.GetTime()-request.startTime)
	case request.Moderate != nil:
		r.addLatency("moderation", r.GetTime()-request.startTime)
	default:
		r.addLatency("change", r.GetTime()-request.startTime)
	}
}

// addLatency adds a sample to the distribution NAME_acknowledgement.
func (r *flowRun) addLatency(name string, latency time.Duration) {
	if r.latencies[name] == nil {
		r.latencies[name] = &history.Histogram{}
	}
	r.latencies[name].Add(latency)
}

// recordUnansweredRequests counts the time for which the pending requests have waited, at the end of the session or the run.
func (m *member) recordUnansweredRequests() {
	m.run.recordLatency(m.pendingChange)
	m.run.recordLatency(m.pendingChat)
}
