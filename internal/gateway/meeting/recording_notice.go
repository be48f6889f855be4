package meeting

import (
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// A recorder stores nothing of a member whose client has not seen that the recording runs. A later member needs
// no signaling.RecordingNotice, because the answer to its join has the settings and precedes its media.

// Announcement is what a participant must know about a lesson's recording before the join.
type Announcement struct {
	// Scope and IsPaused are signaling.Lesson.Record and RecordPaused.
	Scope    signaling.RecordingScope `json:"scope,omitempty"`
	IsPaused bool                     `json:"paused,omitempty"`
	// IsOtherLesson means that a join with Call.LessonID would not enter this roster.
	IsOtherLesson bool `json:"other_lesson,omitempty"`
}

type noticeState struct {
	// sentID is the last notice that the joined clients were sent.
	sentID uint64
	// confirmed has the sessions that have confirmed a notice since the last flushNotices.
	confirmed []*session
}

func (m *Meeting) buildAnnouncement(lessonID int64) *Announcement {
	announcement := &Announcement{IsOtherLesson: lessonID == 0 && !m.isOpen() || lessonID != 0 && lessonID != m.getScheduledID() && lessonID != m.roster.GetLesson().ID}
	announcement.Scope, announcement.IsPaused = m.getAnnouncedRecording()
	return announcement
}

// getNoticeID returns zero without a recorder.
func (m *Meeting) getNoticeID() uint64 {
	if recorder := m.roster.FindRecorder(); recorder != nil {
		return recorder.Session.JoinVersion
	}
	return 0
}

func (m *Meeting) needsNotice(participant *roster.Participant) bool {
	noticeID := m.getNoticeID()
	return participant.IsListed() && participant.Session.JoinVersion < noticeID && m.roster.GetSettings().Recording.Scope.IncludesRole(participant.Role) &&
		m.sessions.byKey[getSessionKey(participant)].confirmedNoticeID != noticeID
}

// findSpeakerNoticeID returns roster.Request.SpeakerNoticeID.
func (m *Meeting) findSpeakerNoticeID(request *roster.Request) *uint64 {
	if request.Caption == nil || request.Caption.SpeakerID == request.ParticipantID {
		return nil
	}
	if speaker := m.roster.FindParticipant(request.Caption.SpeakerID); speaker.IsListed() {
		return new(m.sessions.byKey[getSessionKey(speaker)].confirmedNoticeID)
	}
	return nil
}

// addJoinNotice completes the answer to the join of participant.
func (m *Meeting) addJoinNotice(client *Client, participant *roster.Participant, answer *signaling.ServerMessage) {
	if m.needsNotice(participant) {
		answer.RecordingNotice = &signaling.RecordingNotice{ID: m.getNoticeID()}
		m.confirmImplicitly(client)
	}
	if participant.Role != signaling.RoleRecorder {
		return
	}
	answer.NoticeProgress = &signaling.NoticeProgress{}
	for member := range m.roster.ListMembers() {
		if m.needsNotice(member) {
			answer.NoticeProgress.Pending = append(answer.NoticeProgress.Pending, member.Index)
		}
	}
}

// confirmImplicitly follows the notice to a client that does not answer one.
func (m *Meeting) confirmImplicitly(client *Client) {
	if !client.confirmsRecording {
		m.confirmNotice(client, m.getNoticeID())
	}
}

func (m *Meeting) confirmNotice(client *Client, noticeID uint64) {
	if member := m.roster.FindParticipant(client.origin.ParticipantID); noticeID == m.getNoticeID() && m.needsNotice(member) {
		m.roster.ConfirmNotice(member, noticeID)
		client.session.confirmedNoticeID = noticeID
		m.notices.confirmed = append(m.notices.confirmed, client.session)
	}
}

// flushNotices sends the notice of a new recorder to the members, and their confirmations to the recorder.
func (m *Meeting) flushNotices() {
	noticeID := m.getNoticeID()
	if noticeID != m.notices.sentID {
		m.notices.sentID = noticeID
		m.broadcast.sendToSelected(&signaling.ServerMessage{RecordingNotice: &signaling.RecordingNotice{ID: noticeID}}, m.needsNotice)
		for client := range sortClients(m.clients) {
			if client.isJoined {
				m.confirmImplicitly(client)
			}
		}
	}
	var indexes []uint32
	for _, s := range m.notices.confirmed {
		if s.confirmedNoticeID == noticeID {
			indexes = append(indexes, s.index)
		}
	}
	if m.notices.confirmed = nil; len(indexes) == 0 {
		return
	}
	// A recorder without a connection gets the pending members with its next Joined.
	if client := m.findRecorderClient(); client != nil {
		client.send(&signaling.ServerMessage{NoticeProgress: &signaling.NoticeProgress{Confirmed: indexes}})
	}
}
