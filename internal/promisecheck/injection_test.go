package promisecheck

import (
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

// exampleRecord has a teacher that joined at version 1 and a student that joined at version 2.
type exampleRecord struct {
	*meeting
	teacher, student *session
	transportID      uint16
	lessonID         int64
}

func newExampleRecord() *exampleRecord {
	e := &exampleRecord{meeting: newMeeting(0), lessonID: 1}
	e.teacher, e.student = e.joinSession(teacherID, signaling.RoleTeacher, 1), e.joinSession(steadyID, signaling.RoleStudent, 2)
	e.showAssignment(1, 7)
	return e
}

func (e *exampleRecord) joinSession(id string, role signaling.Role, version uint64) *session {
	s := e.addSession(id, role)
	s.recordRequest(&signaling.ClientMessage{RequestID: 1, Join: &signaling.Join{}})
	s.recordMessage(&signaling.ServerMessage{RequestID: 1, Joined: &signaling.Joined{RosterVersion: version, MemberIndex: s.number + 1, LessonID: e.lessonID}})
	return s
}

func (e *exampleRecord) acknowledgeRequest(s *session, message signaling.ClientMessage, version uint64) {
	message.RequestID = 100 + version
	s.recordRequest(&message)
	s.recordMessage(&signaling.ServerMessage{RequestID: message.RequestID, Acknowledgement: &signaling.Acknowledgement{RosterVersion: version}})
}

func (e *exampleRecord) acknowledgeAction(action signaling.Action, participantID string) {
	e.acknowledgeRequest(e.teacher, signaling.ClientMessage{Moderate: &signaling.Moderate{Action: action, ParticipantID: participantID}}, 3)
}

func (e *exampleRecord) showRoster(version uint64, members ...*session) {
	snapshot := &signaling.RosterSnapshot{Version: version}
	for _, s := range members {
		snapshot.Members = append(snapshot.Members, signaling.Member{ID: s.participantID, Index: s.number + 1, Role: s.role, MemberState: signaling.MemberState{Camera: true}})
	}
	e.teacher.recordMessage(&signaling.ServerMessage{Roster: snapshot})
}

func (e *exampleRecord) showAssignment(epoch, forwarder uint64) {
	e.teacher.recordAssignment(&signaling.Assignment{Epoch: epoch, Forwarders: []signaling.Forwarder{{Incarnation: forwarder}}})
}

// receivePicture gives the teacher a packet from forwarder 7 with the student's source ID.
func (e *exampleRecord) receivePicture(frame stamp) {
	frame.Kind, frame.CaptureTime = signaling.SourceCamera, readClock()+time.Minute
	packet := &client.Packet{Data: frame.encodeFrame(), Forwarder: 7, TransportID: e.transportID, SourceID: signaling.MakeSourceID(2, frame.Kind), EndOfPicture: true}
	e.teacher.ObserveArrival(0, packet)
	e.teacher.DeliverPacket(0, packet)
}

// receiveDatagram gives the teacher an SRTP datagram with sequence number 0, from an adopting forwarder's port.
func (e *exampleRecord) receiveDatagram(port uint16, ssrc uint32, content byte) {
	remote, datagram := netip.AddrPortFrom(netip.IPv6Loopback(), port), []byte{0: 0x80, 39: content}
	binary.BigEndian.PutUint32(datagram[8:], ssrc)
	e.teacher.nonces.handshakeCounts[remote] = 0
	e.teacher.recordDatagram(remote, datagram)
}

// endLesson ends the first lesson, so that later sessions join the second.
func (e *exampleRecord) endLesson() {
	e.acknowledgeAction(signaling.ActionEnd, "")
	e.lessonID++
}

func TestReportInjectedViolations(t *testing.T) {
	picture := stamp{SessionNumber: 1, Number: 1}
	for expected, inject := range map[string]func(*exampleRecord){
		"version decreased":            func(e *exampleRecord) { e.showRoster(2, e.teacher, e.student); e.showRoster(1, e.teacher) },
		"rosters differ":               func(e *exampleRecord) { e.showRoster(2, e.teacher, e.student); e.showRoster(2, e.teacher) },
		"lost member":                  func(e *exampleRecord) { e.showRoster(3, e.teacher) },
		"unexpected member":            func(e *exampleRecord) { e.showRoster(1, e.teacher, e.student) },
		"not linearizable":             func(e *exampleRecord) { e.joinSession(guestID, signaling.RoleStudent, 2) },
		"no convergence":               func(e *exampleRecord) { e.showRoster(2, e.teacher, e.student); e.checkConvergence(2, readClock()) },
		"preview without the receiver": func(e *exampleRecord) { e.showRoster(0, e.student) },
		"member without a join": func(e *exampleRecord) {
			e.showRoster(3, e.teacher, e.student, e.addSession(guestID, signaling.RoleStudent))
		},
		"wrong camera": func(e *exampleRecord) {
			e.acknowledgeRequest(e.student, signaling.ClientMessage{Change: &signaling.Change{Camera: new(false)}}, 3)
			e.showRoster(3, e.teacher, e.student)
		},
		"wrong hand": func(e *exampleRecord) {
			e.acknowledgeRequest(e.student, signaling.ClientMessage{Change: &signaling.Change{Hand: new(true)}}, 3)
			e.showRoster(3, e.teacher, e.student)
		},
		"hand of an unknown member": func(e *exampleRecord) {
			e.teacher.recordMessage(&signaling.ServerMessage{Delta: &signaling.RosterDelta{Version: 1, Hands: [][2]uint32{{9, 1}}}})
		},
		"wrong permission": func(e *exampleRecord) {
			e.acknowledgeAction(signaling.ActionMute, steadyID)
			e.showRoster(3, e.teacher, e.student)
		},
		"wrong lock": func(e *exampleRecord) {
			e.acknowledgeAction(signaling.ActionLock, "")
			e.showRoster(3, e.teacher, e.student)
		},
		"lock not enforced": func(e *exampleRecord) {
			e.acknowledgeAction(signaling.ActionLock, "")
			e.joinSession(guestID, signaling.RoleStudent, 4)
		},
		"ban not enforced": func(e *exampleRecord) {
			e.acknowledgeAction(signaling.ActionBan, guestID)
			e.joinSession(guestID, signaling.RoleStudent, 4)
		},
		"eviction":         func(e *exampleRecord) { e.student.endCause = &signaling.Error{Code: signaling.CodeSessionEnded} },
		"two assignments":  func(e *exampleRecord) { e.showAssignment(1, 8) },
		"epoch decreased":  func(e *exampleRecord) { e.showAssignment(2, 7); e.showAssignment(1, 7) },
		"stale forwarder":  func(e *exampleRecord) { e.showAssignment(2, 8); e.receivePicture(picture) },
		"out of order":     func(e *exampleRecord) { e.receivePicture(picture); e.receivePicture(picture) },
		"foreign packet":   func(e *exampleRecord) { e.receivePicture(stamp{MeetingNumber: 1}) },
		"wrong source":     func(e *exampleRecord) { e.receivePicture(stamp{SessionNumber: 0}) },
		"forbidden source": func(e *exampleRecord) { e.student.role = signaling.RoleViewer; e.receivePicture(picture) },
		"replay after re-homing": func(e *exampleRecord) {
			e.receivePicture(stamp{SessionNumber: 1, Number: 2})
			e.teacher.transportCount, e.transportID = 1, 2
			e.receivePicture(picture)
		},
		"switch without a keyframe": func(e *exampleRecord) {
			e.receivePicture(picture)
			e.receivePicture(stamp{SessionNumber: 1, Number: 2, Layer: 1})
		},
		"nonce reuse":              func(e *exampleRecord) { e.receiveDatagram(1, 2<<16, 1); e.receiveDatagram(2, 2<<16, 2) },
		"shared SSRC":              func(e *exampleRecord) { e.receiveDatagram(1, 1, 1) },
		"lesson changed":           func(e *exampleRecord) { e.lessonID++; e.joinSession(guestID, signaling.RoleStudent, 3) },
		"lesson without a teacher": func(e *exampleRecord) { e.endLesson(); e.joinSession(guestID, signaling.RoleStudent, 4) },
		"packet of another lesson": func(e *exampleRecord) { e.student.lessonID++; e.receivePicture(picture) },
		"join of an ended lesson": func(e *exampleRecord) {
			e.acknowledgeAction(signaling.ActionEnd, "")
			e.joinSession(guestID, signaling.RoleStudent, 4)
		},
		"inherited setting": func(e *exampleRecord) {
			e.endLesson()
			e.joinSession(teacherID, signaling.RoleTeacher, 4).recordMessage(&signaling.ServerMessage{Roster: &signaling.RosterSnapshot{Version: 4, Settings: signaling.Settings{Locked: true}}})
		},
		"freeze during an outage": func(e *exampleRecord) {
			e.receivePicture(picture)
			w := workload{meeting: e.meeting, current: map[string]*session{teacherID: e.teacher, steadyID: e.student}}
			w.checkFreezes(readClock() + time.Hour)
		},
		"moderation not enforced": func(e *exampleRecord) {
			e.acknowledgeAction(signaling.ActionRemove, steadyID)
			e.receivePicture(picture)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			e := newExampleRecord()
			e.checkRosters()
			e.checkLessons()
			require.Empty(t, e.violations)
			inject(e)
			e.checkRosters()
			e.checkLessons()
			e.checkExposure(new(run).getFaultFreeDuration)
			require.Contains(t, slices.Collect(maps.Keys(e.violations)), expected)
		})
	}
}

func TestTeacherInTheRosterStartsALessonOnlyBeforeItsAcknowledgement(t *testing.T) {
	for _, hasUnacknowledgedJoin := range []bool{false, true} {
		e := newExampleRecord()
		e.endLesson()
		var renewed *session
		if hasUnacknowledgedJoin {
			renewed = e.addSession(teacherID, signaling.RoleTeacher)
			renewed.recordRequest(&signaling.ClientMessage{RequestID: 1, Join: &signaling.Join{}})
		}
		members := []signaling.Member{{ID: teacherID, Role: signaling.RoleTeacher}}
		e.joinSession(guestID, signaling.RoleStudent, 5).recordMessage(&signaling.ServerMessage{Roster: &signaling.RosterSnapshot{Version: 5, Members: members}})
		if hasUnacknowledgedJoin {
			renewed.recordMessage(&signaling.ServerMessage{RequestID: 1, Joined: &signaling.Joined{RosterVersion: 6, MemberIndex: 9, LessonID: e.lessonID}})
		}
		e.checkLessons()
		require.Equal(t, hasUnacknowledgedJoin, e.violations["lesson without a teacher"] == "")
	}
}

func TestOnlyAnAnsweredTransportMayUseTheSSRCsOfAHandshake(t *testing.T) {
	for _, isAnswered := range []bool{false, true} {
		e, remote := newExampleRecord(), netip.AddrPortFrom(netip.IPv6Loopback(), 1)
		e.teacher.recordMessage(&signaling.ServerMessage{Adopt: &signaling.Adopt{TransportID: 2}})
		if isAnswered {
			e.teacher.recordMessage(&signaling.ServerMessage{Answer: &signaling.Answer{TransportID: 2}})
		}
		e.teacher.recordTransport(2, remote)
		e.teacher.recordDatagram(remote, []byte{0: 0x80, 39: 0})
		require.Equal(t, isAnswered, e.violations["shared SSRC"] == "")
	}
}
