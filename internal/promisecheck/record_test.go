package promisecheck

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

var processStartTime = time.Now()

func readClock() time.Duration { return time.Since(processStartTime) }

// meeting is the record of one meeting. Its mutex is the event loop of all its sessions.
type meeting struct {
	mutex    sync.Mutex
	id       string
	number   uint32
	sessions []*session
	requests []*request
	// rosters and assignments have the first sighting of each version and epoch.
	rosters        map[uint64]*roster
	assignments    map[uint64]*assignment
	highestVersion uint64
	loss           dataLoss
	// trace has one line for each signaling message and client event.
	trace []byte
	// violations has the first description of each kind.
	violations                                    map[string]string
	packetCount, relayedPacketCount, previewCount int
	// repeatedDatagramCount counts the datagrams that equal an earlier one, which audio repairs do.
	adoptionCount, repeatedDatagramCount int
}

// request is a join, leave, change or moderation, with all its attempts.
type request struct {
	session *session
	message *signaling.ClientMessage
	// priorVersion is the highest version that any member had seen before the first attempt.
	priorVersion uint64
	// version is zero until the acknowledgement.
	version            uint64
	startTime, endTime time.Duration
	// uncertainCount is the number of attempts without a refusal that rules out an effect.
	uncertainCount int
}

// isUncertain includes a request that was acknowledged after a restore, because it may also have applied before.
func (r *request) isUncertain() bool {
	return r.version == 0 && r.uncertainCount > 0 || r.session.meeting.loss.isRestored(r.version)
}

func (r *request) mayApply() bool { return r.version != 0 || r.uncertainCount > 0 }

func (r *request) isAction(participantID string, actions ...signaling.Action) bool {
	moderate := r.message.Moderate
	return moderate != nil && moderate.ParticipantID == participantID && slices.Contains(actions, moderate.Action)
}

type roster struct {
	version  uint64
	seenTime time.Duration
	members  map[string]signaling.Member
	settings signaling.Settings
}

func (r *roster) setHandOrder(memberIndex, handOrder uint32) (isFound bool) {
	for id, member := range r.members {
		if member.Index == memberIndex {
			member.HandOrder = handOrder
			r.members[id] = member
			return true
		}
	}
	return false
}

type assignment struct {
	seenTime   time.Duration
	forwarders []uint64
}

func newMeeting(number uint32) *meeting {
	return &meeting{
		id: fmt.Sprintf("class-%d", number), number: number,
		rosters: map[uint64]*roster{}, assignments: map[uint64]*assignment{}, violations: map[string]string{},
	}
}

func (m *meeting) runLocked(task func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	task()
}

func (m *meeting) reportViolation(kind, format string, arguments ...any) {
	if m.violations[kind] == "" {
		m.violations[kind] = fmt.Sprintf(format, arguments...)
	}
}

// omittedValues matches the long values that a trace leaves out.
var omittedValues = regexp.MustCompile(`"(sdp|token)":"[^"]*"`)

func (s *session) traceValue(label string, value any) {
	encoded, _ := json.Marshal(value) // Messages and events are encodable.
	s.meeting.trace = fmt.Appendf(s.meeting.trace, "%.3f %s#%d %s %s\n", readClock().Seconds(), s.participantID, s.number, label, omittedValues.ReplaceAll(encoded, nil))
}

func (s *session) recordRequest(message *signaling.ClientMessage) {
	s.traceValue("sent", message)
	if message.Leave == nil && message.Change == nil && message.Moderate == nil && (message.Join == nil || message.Join.Resume) {
		return
	}
	if s.requests[message.RequestID] == nil {
		added := &request{session: s, message: message, priorVersion: s.meeting.highestVersion, startTime: readClock()}
		s.requests[message.RequestID], s.meeting.requests = added, append(s.meeting.requests, added)
	}
	s.requests[message.RequestID].uncertainCount++
}

func (s *session) recordMessage(message *signaling.ServerMessage) {
	s.traceValue("received", message)
	if message.Assignment != nil {
		s.recordAssignment(message.Assignment)
	}
	if message.Answer != nil {
		s.nonces.answeredTransportID = message.Answer.TransportID
	}
	if joined := message.Joined; joined != nil {
		if s.lessonID != 0 && joined.LessonID != s.lessonID {
			s.meeting.reportViolation("lesson changed", "%v resumed in lesson %d, expected %d", s, joined.LessonID, s.lessonID)
		}
		s.lessonID = joined.LessonID
	}
	if message.Roster != nil && message.Roster.Version == 0 {
		s.recordPreview(message)
	} else if message.Roster != nil || message.Delta != nil {
		s.recordRoster(message)
	}
	if message.Error != nil && message.Error.Code == "" {
		s.meeting.reportViolation("refusal without a code", "%v got %+v", s, message.Error)
	}
	answered := s.requests[message.RequestID]
	switch {
	case answered == nil:
	case message.Joined != nil:
		s.memberIndex, s.join = message.Joined.MemberIndex, answered
		s.recordAcknowledgement(answered, message.Joined.RosterVersion)
	case message.Acknowledgement != nil:
		s.recordAcknowledgement(answered, message.Acknowledgement.RosterVersion)
	case message.Error != nil && message.Error.Code != signaling.CodeOutcomeUnknown:
		answered.uncertainCount--
	}
}

func (s *session) recordAcknowledgement(answered *request, version uint64) {
	if answered.version != 0 && answered.version != version && !s.meeting.loss.isRestored(version) {
		s.meeting.reportViolation("applied twice", "%v: request %d has versions %d and %d", s, answered.message.RequestID, answered.version, version)
	}
	if version <= answered.priorVersion {
		s.meeting.reportViolation("not linearizable", "%v: request %d has version %d, but started after version %d", s, answered.message.RequestID, version, answered.priorVersion)
	}
	answered.version, answered.endTime = version, readClock()
	s.meeting.highestVersion = max(s.meeting.highestVersion, version)
}

func (s *session) recordRoster(message *signaling.ServerMessage) {
	m, next := s.meeting, &roster{seenTime: readClock(), members: map[string]signaling.Member{}}
	var updated []signaling.Member
	if snapshot, delta := message.Roster, message.Delta; snapshot != nil {
		next.version, next.settings, updated = snapshot.Version, snapshot.Settings, snapshot.Students.AppendMembers(slices.Clone(snapshot.Members))
	} else if delta.FromVersion == s.roster.version {
		next.version, next.settings, next.members = delta.Version, s.roster.settings, maps.Clone(s.roster.members)
		updated = delta.Students.AppendMembers(slices.Clone(delta.Updated))
		maps.DeleteFunc(next.members, func(id string, _ signaling.Member) bool { return slices.Contains(delta.Removed, id) })
		if delta.Settings != nil {
			next.settings = *delta.Settings
		}
		for _, hand := range delta.Hands {
			if !next.setHandOrder(hand[0], hand[1]) {
				m.reportViolation("hand of an unknown member", "%v got the hand of index %d in version %d", s, hand[0], delta.Version)
			}
		}
	} else {
		m.reportViolation("gap between deltas", "%v has version %d and got a delta from %d", s, s.roster.version, delta.FromVersion)
		return
	}
	for _, member := range updated {
		next.members[member.ID] = member
	}
	if next.version < s.roster.version {
		m.reportViolation("version decreased", "%v got version %d after %d", s, next.version, s.roster.version)
	}
	if known := m.rosters[next.version]; known == nil {
		m.rosters[next.version] = next
	} else if known.settings != next.settings || !maps.Equal(known.members, next.members) {
		m.reportViolation("rosters differ", "%v has %+v, another member had %+v", s, next, known)
	}
	if s.roster.version == 0 {
		s.firstRoster = *next
	}
	s.roster, m.highestVersion = next, max(m.highestVersion, next.version)
}

func (s *session) recordAssignment(announced *signaling.Assignment) {
	m, current := s.meeting, &assignment{seenTime: readClock()}
	for _, forwarder := range announced.Forwarders {
		current.forwarders = append(current.forwarders, forwarder.Incarnation)
	}
	slices.Sort(current.forwarders)
	if known := m.assignments[announced.Epoch]; known == nil {
		m.assignments[announced.Epoch] = current
	} else if !slices.Equal(known.forwarders, current.forwarders) {
		m.reportViolation("two assignments", "epoch %d names %v and %v", announced.Epoch, known.forwarders, current.forwarders)
	}
	if announced.Epoch < s.epoch {
		m.reportViolation("epoch decreased", "%v got epoch %d after %d at %v", s, announced.Epoch, s.epoch, current.seenTime)
	}
	s.epoch = max(s.epoch, announced.Epoch)
}

// isStale reports whether the newest assignment omits forwarder, and every assignment since
// one that was seen before captureTime does too.
func (m *meeting) isStale(forwarder uint64, captureTime time.Duration) bool {
	var lastInclusion, lastEarlierEpoch uint64
	for epoch, known := range m.assignments {
		if slices.Contains(known.forwarders, forwarder) {
			lastInclusion = max(lastInclusion, epoch)
		}
		if known.seenTime < captureTime {
			lastEarlierEpoch = max(lastEarlierEpoch, epoch)
		}
	}
	return lastInclusion < lastEarlierEpoch
}
