package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
)

// modelOperationTimeout exceeds the effect of every combination of virtualFaults.
const modelOperationTimeout = 9 * time.Second

// startSession joins with the fields of join. With s.hasLessonClaim the token names the lesson named, which is otherwise optional.
func (r *modelRun) startSession(s modelSession, named *modelLesson, join signaling.Join) *pairedSession {
	claims := auth.Claims{MeetingID: virtualMeetingID, ParticipantID: s.participantID, Role: signaling.RoleStudent, Lobby: s.hasLobbyClaim, ExpiresAt: time.Now().Add(20 * time.Hour)}
	if s.isTeacher {
		claims.Role = signaling.RoleTeacher
	}
	if s.hasLessonClaim {
		claims.LessonID = r.lessonIDs[named]
	} else if join.LessonID == 0 {
		join.RequestedLessonID = r.lessonIDs[named]
	}
	token, err := r.cluster.keyring.IssueToken(claims)
	require.NoError(r.t, err)
	join.Token, join.SessionID, join.State.Microphone, join.ChatPosition = token, fmt.Sprint("session-", len(r.cluster.clients)), true, &signaling.ChatPosition{}
	paired := &pairedSession{modelSession: &s, client: &virtualClient{t: r.t, cluster: r.cluster, join: join, omitsLessonID: r.drawPercent(30)}}
	r.sessions = append(r.sessions, paired)
	r.model.joinLesson(&s, named)
	r.logOperation("join", s.participantID, s.lesson.label, s.status, "named:", named != nil, "lesson claim:", s.hasLessonClaim, "lobby claim:", s.hasLobbyClaim)
	r.cluster.update(func() {
		r.cluster.clients = append(r.cluster.clients, paired.client)
		paired.client.openConnection()
	})
	return paired
}

// sendRequest requires an acknowledgement if isAllowed, and otherwise signaling.CodeForbidden.
func (r *modelRun) sendRequest(s *pairedSession, message signaling.ClientMessage, isAllowed bool) {
	r.cluster.update(func() { s.client.startRequest(message) })
	var expectedCode, actualCode signaling.ErrorCode
	for isPending, deadline := true, time.Now().Add(modelOperationTimeout); isPending; {
		require.True(r.t, time.Now().Before(deadline), "the request has no answer")
		time.Sleep(5 * virtualStoreLatency)
		r.cluster.update(func() { isPending, actualCode = s.client.request != nil, s.client.requestCode })
	}
	if !isAllowed {
		expectedCode = signaling.CodeForbidden
	}
	require.Equal(r.t, expectedCode, actualCode)
}

func (r *modelRun) leaveLesson(s *pairedSession) {
	r.logOperation("leave", s.participantID, s.lesson.label)
	r.model.endSession(s.modelSession, "left")
	r.sendRequest(s, signaling.ClientMessage{Leave: &signaling.Empty{}}, true)
}

func (r *modelRun) sendChat(s *pairedSession) {
	r.logOperation("chat", s.participantID, s.lesson.label)
	text, isAllowed := time.Now().Format(time.TimeOnly), s.isTeacher || !s.lesson.ChatDisabled
	if isAllowed {
		s.lesson.chat = append(s.lesson.chat, text)
	}
	r.sendRequest(s, signaling.ClientMessage{Chat: &signaling.Chat{Text: text}}, isAllowed)
}

func (r *modelRun) startMicrophone(s *pairedSession) {
	r.logOperation("microphone", s.participantID, s.lesson.label)
	s.hasMicrophone = s.canSpeak()
	r.sendRequest(s, signaling.ClientMessage{Change: &signaling.Change{Microphone: new(true)}}, s.hasMicrophone)
}

// readLobby selects the list to which the teacher's next admit_all refers.
func (r *modelRun) readLobby(teacher *pairedSession) {
	r.logOperation("read lobby", teacher.participantID, teacher.lesson.label)
	for _, s := range r.sessions {
		if s.lesson == teacher.lesson {
			s.lobbyVersion = 0
		}
	}
	teacher.lesson.listedIDs = map[string]bool{}
	for participantID := range teacher.lesson.lobby {
		teacher.lesson.listedIDs[participantID] = true
	}
	r.cluster.update(func() { teacher.lobbyVersion = teacher.client.lobby.Version })
}

func (r *modelRun) sendAction(teacher *pairedSession, action, participantID string) {
	message := signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.Action(action), ParticipantID: participantID}}
	if action == "admit_all" {
		if teacher.lobbyVersion == 0 {
			r.readLobby(teacher)
		}
		message.LobbyVersion, teacher.lobbyVersion = teacher.lobbyVersion, 0
	}
	r.logOperation(action, participantID, teacher.lesson.label)
	r.model.applyAction(teacher.lesson, action, participantID)
	r.sendRequest(teacher, message, true)
}

// sendScheduleRequest repeats request like a portal after status 503, and returns the stored schedules.
func (r *modelRun) sendScheduleRequest(request *clusterpb.SetScheduleRequest) []*clusterpb.Schedule {
	request.Schedule.MeetingId = virtualMeetingID
	for deadline := time.Now().Add(modelOperationTimeout); ; {
		attempt := proto.CloneOf(request)
		if err := r.cluster.setSchedule(attempt); !errors.Is(err, errVirtualLeaderLost) || time.Now().After(deadline) {
			require.NoError(r.t, err)
			return attempt.Schedules
		}
	}
}

// storeSchedule replaces the schedule of l, or adds one if l is nil. It returns the schedule's lesson.
func (r *modelRun) storeSchedule(l *modelLesson, s modelSchedule) *modelLesson {
	record := &clusterpb.Schedule{LessonId: r.lessonIDs[l], StartUnixMs: s.start.UnixMilli(), EndUnixMs: max(0, s.end.UnixMilli()), DeclaredSize: 5, OriginZone: virtualZone}
	record.Policy = &clusterpb.LessonPolicy{
		Lobby: s.Lobby, Locked: s.Locked, MuteAll: s.MuteAll, ChatDisabled: s.ChatDisabled, OpenWithoutTeacher: s.isOpenWithoutTeacher, BannedIds: s.bannedIDs,
	}
	if l == nil {
		l = r.model.addSchedule(s)
	} else {
		r.model.editSchedule(l, s)
	}
	r.logOperation("schedule", l.label, s.start.Format(time.TimeOnly), s.end.Format(time.TimeOnly), record.Policy)
	r.lessonIDs[l] = r.sendScheduleRequest(&clusterpb.SetScheduleRequest{Schedule: record})[0].LessonId
	require.Equal(r.t, l.label, r.findLessonLabel(r.lessonIDs[l]), "lesson_id of the schedule")
	return l
}

func (r *modelRun) deleteSchedule(l *modelLesson) {
	r.logOperation("delete", l.label)
	l.isDeleted, l.hadStarted = true, l.isRunning || l.isEnded
	r.sendScheduleRequest(&clusterpb.SetScheduleRequest{Schedule: &clusterpb.Schedule{LessonId: r.lessonIDs[l]}, Remove: true})
}

var (
	modelStudentIDs         = []string{"s1", "s2", "s3", "s4"}
	modelParticipantActions = []string{"admit", "remove", "ban", "unban", "mute", "reset_permission"}
	modelLessonActions      = []string{
		"admit_all", "admit_all", "admit_all", "enable_lobby", "enable_lobby", "disable_lobby", "lock", "unlock", "mute_all", "unmute_all", "disable_chat", "enable_chat", "end", "end",
	}
)

// drawElement returns the zero value if candidates is empty.
func drawElement[T any](r *modelRun, candidates []T) (element T) {
	if len(candidates) > 0 {
		element = candidates[r.random.IntN(len(candidates))]
	}
	return element
}

func drawMatch[T any](r *modelRun, candidates []T, isMatch func(T) bool) T {
	return drawElement(r, slices.DeleteFunc(slices.Clone(candidates), func(candidate T) bool { return !isMatch(candidate) }))
}

func (r *modelRun) runRandomOperation() {
	member := drawMatch(r, r.sessions, func(s *pairedSession) bool { return s.status == "joined" })
	teacher := drawMatch(r, r.sessions, func(s *pairedSession) bool { return s.isTeacher })
	switch {
	case len(r.plannedOperations) > 0:
		r.plannedOperations[0]()
		r.plannedOperations = r.plannedOperations[1:]
	case teacher != nil && r.drawPercent(4):
		r.planDelayedAdmitAll(teacher)
	case r.drawPercent(r.schedulePercent):
		r.changeRandomSchedule()
	case teacher != nil && r.drawPercent(20):
		r.sendAction(teacher, drawElement(r, modelLessonActions), "")
	case teacher != nil && r.drawPercent(20):
		r.sendAction(teacher, drawElement(r, modelParticipantActions), drawElement(r, modelStudentIDs))
	case teacher != nil && r.drawPercent(10):
		r.readLobby(teacher)
	case member != nil && r.drawPercent(12):
		drawElement(r, []func(*pairedSession){r.sendChat, r.startMicrophone})(member)
	case r.drawPercent(min(60, 15*len(r.sessions))):
		r.leaveLesson(drawElement(r, r.sessions))
	default:
		r.startRandomSession()
	}
}

// planDelayedAdmitAll changes the lobby between its reading and admit_all, which independent operations rarely do.
func (r *modelRun) planDelayedAdmitAll(teacher *pairedSession) {
	guardOperation := func(operation func()) func() {
		return func() {
			if teacher.isActive() {
				operation()
			}
		}
	}
	leaveLobby := func() {
		if s := drawMatch(r, r.sessions, func(s *pairedSession) bool { return s.status == "waiting" && s.lesson == teacher.lesson }); s != nil {
			r.leaveLesson(s)
		}
	}
	r.plannedOperations = []func(){
		guardOperation(func() { r.sendAction(teacher, "enable_lobby", "") }), r.startRandomSession, r.startRandomSession,
		guardOperation(func() { r.readLobby(teacher) }), leaveLobby, r.startRandomSession,
		guardOperation(func() { r.sendAction(teacher, "admit_all", "") }), r.startRandomSession,
	}
}

// mayBeRemembered reports whether l is deleted and was used within 10 minutes. The documents leave open when it is forgotten.
func mayBeRemembered(l *modelLesson) bool {
	return l.isRemoved && (time.Since(l.lastUseTime) < modelEmptyTimeout+time.Minute || time.Since(l.deletionTime) < time.Minute)
}

func (r *modelRun) startRandomSession() {
	if !r.model.hasStoredSchedule() && slices.ContainsFunc(r.model.lessons, func(l *modelLesson) bool { return l.hadStarted && mayBeRemembered(l) }) {
		return
	}
	s := modelSession{participantID: drawElement(r, modelStudentIDs), hasLobbyClaim: r.drawPercent(15)}
	if r.drawPercent(30) {
		s = modelSession{participantID: drawElement(r, []string{"t1", "t2"}), isTeacher: true}
	}
	var named *modelLesson
	if r.drawPercent(40) {
		named = drawMatch(r, r.model.lessons, func(l *modelLesson) bool { return l.schedule != nil && !mayBeRemembered(l) })
		s.hasLessonClaim = named != nil && r.drawPercent(60)
	}
	for _, other := range r.sessions {
		// Of two waiting sessions that reconnect or move together, that with the later connection wins.
		if other.participantID == s.participantID && other.status == "waiting" && (r.hasFault || other.lesson != cmp.Or(named, r.model.findOpenLesson())) {
			return
		}
	}
	r.startSession(s, named, signaling.Join{})
}

// expireRandomSession cuts a client off for longer than the member timeout. A member then may rejoin on its own.
func (r *modelRun) expireRandomSession() {
	s := drawElement(r, r.sessions)
	if s == nil {
		return
	}
	r.logOperation("expire", s.participantID, s.lesson.label)
	wasMember := s.status == "joined"
	r.cluster.update(func() { s.client.closeConnection(s.status) })
	r.advanceAndCompare(modelMemberTimeout - time.Second)
	r.model.advanceTo(time.Now().Add(time.Second))
	r.model.endSession(s.modelSession, "expired")
	s.client.status = s.status
	r.advanceAndCompare(6 * time.Second)
	if r.drawPercent(30) {
		// A lesson without members or decisions ends meanwhile.
		r.advanceAndCompare(modelShortEmptyTimeout)
	}
	if s.rejoinLabel = s.lessonLabel; wasMember && r.drawPercent(60) {
		r.startSession(*s.modelSession, s.lesson, signaling.Join{LessonID: s.client.lessonID, RosterVersion: s.client.replica.Version})
	}
}

func (r *modelRun) changeRandomSchedule() {
	l := drawMatch(r, r.model.listScheduled(), func(l *modelLesson) bool { return !l.isDeleted })
	schedule := modelSchedule{
		modelSettings: modelSettings{r.drawPercent(20), r.drawPercent(8), r.drawPercent(15), r.drawPercent(10)},
		start:         r.drawUnusedStart(), isOpenWithoutTeacher: r.drawPercent(40),
	}
	if r.drawPercent(50) {
		schedule.end = schedule.start.Add(time.Duration(1+r.random.IntN(30)) * modelStepDuration)
	}
	if r.drawPercent(20) {
		schedule.bannedIDs = []string{drawElement(r, modelStudentIDs)}
	}
	switch {
	case r.hasFault && l == nil && len(r.model.unscheduled.lobby) > 0:
		// Without a timetable, a waiting client names no lesson when it reconnects.
	case l == nil || r.drawPercent(40):
		r.storeSchedule(nil, schedule)
	case r.drawPercent(35) && (l.beginTime.IsZero() || !l.hasEverEnded):
		r.deleteSchedule(l)
	case r.drawPercent(50):
		moved := *l.schedule
		moved.start, moved.end = schedule.start, schedule.end
		r.storeSchedule(l, moved)
	default:
		schedule.start, schedule.end = l.schedule.start, l.schedule.end
		r.storeSchedule(l, schedule)
	}
}

// drawUnusedStart returns starts that are an even number of steps apart, so that their midpoints have modelScheduleOffset too.
func (r *modelRun) drawUnusedStart() time.Time {
	start := r.stepTime.Add(time.Duration(r.random.IntN(80)-20) * time.Minute).Truncate(2 * modelStepDuration).Add(modelScheduleOffset)
	for slices.ContainsFunc(r.model.lessons, func(l *modelLesson) bool {
		return l.schedule != nil && (l.schedule.start.Equal(start) || r.lessonIDs[l] == start.UnixMilli())
	}) {
		start = start.Add(2 * modelStepDuration)
	}
	return start
}
