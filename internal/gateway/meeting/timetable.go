package meeting

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

const (
	// minRedirectAge paces the redirects of a client that names no lesson, while the clocks of this gateway and of the global leader disagree.
	minRedirectAge = 2 * time.Second
	// cancellationTimeout is how long the lobby of a deleted lesson waits for a replacement to be stored.
	cancellationTimeout = time.Minute
)

var (
	// ErrNoSuchLesson refuses a join for a lesson that is neither stored nor running.
	ErrNoSuchLesson = &signaling.Error{Code: signaling.CodeMeetingEnded, Message: "the lesson is over or was deleted"}

	errRedirected = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "another lesson of the meeting takes the newcomers now; reconnect and repeat the join", SameGateway: true}
)

// timetableState follows the meeting's scheduled lessons.
type timetableState struct {
	// announced is what the clients were last told.
	announced signaling.Timetable
	// storedTime is the last tick at which the own lesson was not deleted.
	storedTime time.Duration
}

// findOpenLesson returns the lesson to which a token without one leads now, or nil for the unscheduled one.
// It is safe for concurrent use.
func (m *Meeting) findOpenLesson() *lesson.Lesson {
	lessons, unixMs := *m.lessons.Load(), m.services.System.ReadWallClock().UnixMilli()
	if m.scheduledID == 0 && m.hasMembers.Load() && lesson.KeepsUnscheduled(lessons, unixMs) {
		return nil
	}
	return lesson.Find(lessons, lesson.Resolve(lessons, unixMs))
}

// isOpen reports whether findOpenLesson is this roster's lesson.
func (m *Meeting) isOpen() bool { return describeLesson(m.findOpenLesson()).ID == m.scheduledID }

// applySchedule gives the roster its policy. A deleted lesson has the default one, which lifts nothing.
func (m *Meeting) applySchedule() {
	var policy signaling.LessonPolicy
	if own := lesson.Find(*m.lessons.Load(), m.scheduledID); own != nil {
		policy = own.Policy
	}
	m.roster.SetSchedule(m.scheduledID, policy)
	m.announceTimetable()
}

func describeLesson(scheduled *lesson.Lesson) signaling.Lesson {
	if scheduled == nil {
		return signaling.Lesson{}
	}
	return signaling.Lesson{ID: scheduled.ID, Title: scheduled.Title, StartUnixMs: scheduled.StartUnixMs, EndUnixMs: scheduled.EndUnixMs}
}

func (m *Meeting) buildTimetable() signaling.Timetable {
	lessons := *m.lessons.Load()
	timetable := signaling.Timetable{Lesson: signaling.Lesson{ID: m.scheduledID}}
	if index := slices.IndexFunc(lessons, func(candidate lesson.Lesson) bool { return candidate.ID == m.scheduledID }); index >= 0 {
		timetable.Lesson, timetable.Next = describeLesson(&lessons[index]), describeLesson(lesson.FindNext(lessons, lessons[index].StartUnixMs))
		if index > 0 {
			timetable.Previous = describeLesson(&lessons[index-1])
		}
	}
	if open := m.findOpenLesson(); open != nil && open.StartUnixMs > timetable.Lesson.StartUnixMs {
		timetable.Next, timetable.NextIsOpen = describeLesson(open), true
	}
	return timetable
}

// getTimetable returns the part of the announced timetable that client may see.
func (m *Meeting) getTimetable(client *Client) *signaling.Timetable {
	if client.claims.LessonID != 0 {
		return &signaling.Timetable{Lesson: m.timetable.announced.Lesson}
	}
	return &m.timetable.announced
}

// findFirstTimetable is getTimetable for the answer to a join. It returns nil for a meeting without scheduled lessons.
func (m *Meeting) findFirstTimetable(client *Client) *signaling.Timetable {
	if m.timetable.announced == (signaling.Timetable{}) {
		return nil
	}
	return m.getTimetable(client)
}

func (m *Meeting) announceTimetable() {
	timetable := m.buildTimetable()
	if timetable == m.timetable.announced {
		return
	}
	m.timetable.announced = timetable
	for client := range m.clients {
		if client.isJoined || client.hasWaited {
			client.send(&signaling.ServerMessage{Timetable: m.getTimetable(client)})
		}
	}
}

// redirectLobby sends those who wait without a teacher to the lesson that has opened, and refuses the others if theirs was deleted.
func (m *Meeting) redirectLobby() {
	if m.scheduledID == 0 || lesson.Find(*m.lessons.Load(), m.scheduledID) != nil {
		m.timetable.storedTime = m.now
	}
	if len(m.lobby.sessions) == 0 || m.roster.HasTeacher() || m.isOpen() {
		return
	}
	open := m.findOpenLesson()
	for _, s := range slices.Clone(m.lobby.sessions) {
		switch client := s.client; {
		case m.now-client.source.OpenTime < minRedirectAge:
		case open != nil && client.claims.LessonID == 0:
			m.submitDeparture(client)
			client.send(&signaling.ServerMessage{Timetable: &signaling.Timetable{Lesson: describeLesson(open)}})
			m.closeClient(client, errRedirected)
		case m.now-m.timetable.storedTime >= cancellationTimeout:
			m.refuseJoin(client, ErrNoSuchLesson)
		}
	}
}
