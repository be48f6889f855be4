package meeting

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

const (
	// minRedirectAge paces the redirects of a client that names no lesson, while the clocks of this gateway and of the global leader disagree.
	minRedirectAge = 2 * time.Second
	// maxLeaderTimeLag is how far the own clock may be ahead of Services.ReadLeaderUnixMs, which lags by a message's delay.
	maxLeaderTimeLag = time.Second
)

var (
	// ErrNoSuchLesson refuses a join for a lesson that is neither stored nor running.
	ErrNoSuchLesson = &signaling.Error{Code: signaling.CodeMeetingEnded, Message: "the lesson is over or was deleted"}

	errAwaitingImport = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the lesson was deleted, and has not been imported again yet"}
	errRedirected     = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "another lesson of the meeting takes the newcomers now; reconnect and repeat the join", SameGateway: true}
)

// timetableState follows the meeting's scheduled lessons.
type timetableState struct {
	// announced is what the clients were last told.
	announced signaling.Timetable
	// storedTime is the last tick at which the own lesson was not deleted.
	storedTime time.Duration
}

// assignedLessons has the scheduled lessons of an assignment. It is immutable.
type assignedLessons struct {
	// epoch is the assignment's. After a read of the store, it can exceed that of Meeting.assignment.
	epoch uint64
	all   []lesson.Lesson
	// ownID is zero for the unscheduled use of the meeting ID. all lacks that lesson after its deletion.
	ownID int64
	// hasUnscheduledMembers describes another assignment.
	hasUnscheduledMembers bool
	// unscheduledUntilUnixMs describes that assignment, or else this one.
	unscheduledUntilUnixMs int64
	awaitsImport           bool
	openLessonAwaitsImport bool
}

func decodeLessons(assignment *clusterpb.Assignment) *assignedLessons {
	lessons := &assignedLessons{epoch: assignment.Epoch, all: lesson.DecodeAll(assignment.Lessons), ownID: assignment.UnscheduledLessonId, hasUnscheduledMembers: assignment.HasUnscheduledMembers}
	lessons.unscheduledUntilUnixMs, lessons.awaitsImport = assignment.UnscheduledUntilUnixMs, assignment.AwaitsImport
	lessons.openLessonAwaitsImport = assignment.OpenLessonAwaitsImport
	if lesson.Find(lessons.all, lessons.ownID) == nil && (lessons.ownID == 0 || !lessons.awaitsImport) {
		_, lessons.ownID = lesson.ParseKey(assignment.MeetingId)
	}
	return lessons
}

// findOwnLesson returns the zero value for the unscheduled use, and the default policy for a lesson that the assignment lacks.
func (l *assignedLessons) findOwnLesson() lesson.Lesson {
	if own := lesson.Find(l.all, l.ownID); own != nil {
		return *own
	}
	return lesson.Lesson{ID: l.ownID, Status: lesson.Status{IsDeleted: l.ownID != 0, IsRemoved: l.ownID != 0}}
}

// getScheduledID returns assignedLessons.ownID. It is safe for concurrent use.
func (m *Meeting) getScheduledID() int64 { return m.lessons.Load().ownID }

// readTimetableUnixMs returns the time that selects the open lesson. It follows the global leader's clock, which routes the other joins.
func (m *Meeting) readTimetableUnixMs() int64 {
	unixMs := m.services.System.ReadWallClock().UnixMilli()
	if m.services.ReadLeaderUnixMs == nil {
		return unixMs
	}
	leaderUnixMs := cmp.Or(m.services.ReadLeaderUnixMs(), unixMs)
	return min(max(unixMs, leaderUnixMs), leaderUnixMs+maxLeaderTimeLag.Milliseconds())
}

// findOpenLesson returns the lesson to which a token without one leads now, or nil for the unscheduled one.
// It is safe for concurrent use.
func (m *Meeting) findOpenLesson() *lesson.Lesson {
	lessons, unixMs := m.lessons.Load(), m.readTimetableUnixMs()
	if (lessons.hasUnscheduledMembers || lessons.ownID == 0 && m.hasMembers.Load()) && unixMs < lessons.unscheduledUntilUnixMs {
		return nil
	}
	return lesson.Find(lessons.all, lesson.Resolve(lessons.all, unixMs))
}

// isOpen reports whether findOpenLesson is this roster's lesson, and does not merely replace one that awaits its import.
func (m *Meeting) isOpen() bool {
	return !m.lessons.Load().openLessonAwaitsImport && describeLesson(m.findOpenLesson()).ID == m.getScheduledID()
}

// applySchedule gives the roster its policy. A removed lesson has the default one, which lifts nothing.
func (m *Meeting) applySchedule() {
	own := m.lessons.Load().findOwnLesson()
	m.roster.SetSchedule(own.ID, own.Policy, own.Status)
	m.roster.SetTitle(own.Title)
	m.announceTimetable()
}

func describeLesson(scheduled *lesson.Lesson) signaling.Lesson {
	if scheduled == nil {
		return signaling.Lesson{}
	}
	return signaling.Lesson{ID: scheduled.ID, Title: scheduled.Title, StartUnixMs: scheduled.StartUnixMs, EndUnixMs: scheduled.EndUnixMs}
}

func (m *Meeting) buildTimetable() signaling.Timetable {
	lessons := m.lessons.Load().all
	timetable := signaling.Timetable{Lesson: signaling.Lesson{ID: m.getScheduledID()}}
	if timetable.Lesson.ID == 0 && (len(lessons) > 0 || m.lessons.Load().openLessonAwaitsImport) {
		// A waiting client that reconnects after another lesson has opened must name this one.
		timetable.Lesson.ID = m.roster.GetLesson().ID
	}
	if index := slices.IndexFunc(lessons, func(candidate lesson.Lesson) bool { return candidate.ID == m.getScheduledID() }); index >= 0 {
		timetable.Lesson, timetable.Next = describeLesson(&lessons[index]), describeLesson(lesson.FindNext(lessons, lessons[index].StartUnixMs))
		if index > 0 {
			timetable.Previous = describeLesson(&lessons[index-1])
		}
	}
	if open := m.findOpenLesson(); open != nil && open.StartUnixMs > timetable.Lesson.StartUnixMs {
		timetable.Next, timetable.NextIsOpen = describeLesson(open), true
	} else if open != nil && open.StartUnixMs < timetable.Lesson.StartUnixMs {
		timetable.Previous, timetable.PreviousIsOpen = describeLesson(open), true
	}
	timetable.Lesson.Record, timetable.Lesson.RecordPaused = m.getAnnouncedRecording()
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

// redirectLobby sends those who wait without a teacher to the lesson that has opened, unless they would be the first in an
// unscheduled one. It refuses an automatic rejoin instead, and those whose token names a lesson that is over.
func (m *Meeting) redirectLobby() {
	lessons := m.lessons.Load()
	if !m.roster.IsCancelled() {
		m.timetable.storedTime = m.now
	}
	// During an import, another class's lesson can be the open one.
	mayBeImported := lessons.openLessonAwaitsImport || m.isAwaitingImport()
	if len(m.lobby.sessions) == 0 || m.roster.HasTeacher() || m.isAwaitingRemoval() || mayBeImported {
		return
	}
	hasDestination := !m.isOpen() && (m.findOpenLesson() != nil || lessons.hasUnscheduledMembers)
	for _, s := range slices.Clone(m.lobby.sessions) {
		switch client := s.client; {
		case m.now-client.source.OpenTime < minRedirectAge:
		case hasDestination && client.claims.LessonID == 0 && client.join.Join.LessonID != 0:
			m.refuseJoin(client, ErrNoSuchLesson)
		case hasDestination && client.claims.LessonID == 0:
			m.redirectClient(client)
		case client.claims.LessonID != 0 && m.now-m.timetable.storedTime >= lesson.CancellationTimeout:
			m.refuseJoin(client, ErrNoSuchLesson)
		}
	}
}

// isAwaitingImport reports whether an import may restore this lesson within lesson.CancellationTimeout of its removal.
func (m *Meeting) isAwaitingImport() bool {
	return m.lessons.Load().awaitsImport && m.now-m.timetable.storedTime < lesson.CancellationTimeout
}

// isAwaitingRemoval reports whether the global leader is about to remove this lesson from the timetable, which can open another one.
func (m *Meeting) isAwaitingRemoval() bool {
	lessons := m.lessons.Load()
	status := lessons.findOwnLesson().Status
	return status.IsDeleted && !status.IsRemoved && m.roster.GetMemberCount() == 0 &&
		slices.ContainsFunc(lessons.all, func(other lesson.Lesson) bool { return !other.Status.IsDeleted })
}

// redirectClient makes client repeat its join in the open lesson. If that is this one or awaits its import, the global leader selects another.
func (m *Meeting) redirectClient(client *Client) {
	m.submitDeparture(client)
	timetable := &signaling.Timetable{}
	if !m.isOpen() && !m.lessons.Load().openLessonAwaitsImport {
		timetable.Lesson = describeLesson(m.findOpenLesson())
	}
	client.send(&signaling.ServerMessage{Timetable: timetable})
	m.closeClient(client, errRedirected)
}

// isMisrouted reports whether client has requested a lesson that is gone, and another one is open, or is a teacher who needs another
// lesson because this one is over. The global leader sends every unknown ID to the meeting's unscheduled use.
func (m *Meeting) isMisrouted(client *Client) bool {
	join := client.join.Join
	if participant := m.roster.FindParticipant(client.origin.ParticipantID); participant != nil && participant.LobbyEntry.SessionID == join.SessionID {
		// The join has waited here, and must learn of a removal or an end.
		return false
	}
	return client.claims.LessonID == 0 && join.LessonID == 0 && (client.claims.Role == signaling.RoleTeacher && m.roster.IsOver() ||
		m.getScheduledID() == 0 && !slices.Contains([]int64{0, m.roster.GetLesson().ID}, join.RequestedLessonID) && !m.isOpen())
}
