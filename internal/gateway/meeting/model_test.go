package meeting

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

var modelSeedCount = flag.Uint64("model.seeds", 60, "number of seeds that TestLessonsMatchModelUnderFaults runs")

var modelFirstSeed = flag.Uint64("model.first-seed", 0, "first seed that TestLessonsMatchModelUnderFaults runs")

const modelStepCount = 120

var (
	targetedActions = []signaling.Action{
		signaling.ActionMute, signaling.ActionAllowToSpeak, signaling.ActionAllowToSpeak, signaling.ActionResetPermission, signaling.ActionStopVideo,
		signaling.ActionAdmit, signaling.ActionAdmit, signaling.ActionRemove, signaling.ActionRemove, signaling.ActionBan, signaling.ActionUnban,
	}
	untargetedActions = []signaling.Action{
		signaling.ActionMuteAll, signaling.ActionUnmuteAll, signaling.ActionDisableCameras, signaling.ActionEnableCameras,
		signaling.ActionDisableScreens, signaling.ActionEnableScreens, signaling.ActionDisableChat, signaling.ActionEnableChat,
		signaling.ActionEnableLobby, signaling.ActionEnableLobby, signaling.ActionDisableLobby, signaling.ActionLock, signaling.ActionUnlock,
		signaling.ActionAdmitAll, signaling.ActionSetTeacherAbsence, signaling.ActionSetTeacherAbsence, signaling.ActionEnd,
	}
)

// modelRun applies each random operation to a meeting and to its model, and compares them.
type modelRun struct {
	modelDriver
	model meetingModel
	// previous is the schedule before model.nearest, until the start time of model.nearest.
	previous     *modelSchedule
	sessionCount int
	lastLessonID int64
	// isAnnouncingPeriod is set in the step in which the start of model.nearest can become imminent.
	isAnnouncingPeriod bool
}

func TestLessonsMatchModelUnderFaults(t *testing.T) {
	for seed := *modelFirstSeed; seed < *modelFirstSeed+*modelSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runMeeting(t, func(t *testing.T, c *fakeCluster) {
				r := newModelRun(c, seed)
				defer func() {
					if t.Failed() {
						t.Log("\n" + strings.Join(r.trace, "\n"))
						c.owner.Stop()
						c.advance(time.Minute)
					}
				}()
				for range modelStepCount {
					r.runStep(r.runRandomOperation)
					r.expireEmptyLesson()
				}
			})
		})
	}
}

func newModelRun(c *fakeCluster, seed uint64) *modelRun {
	r := &modelRun{
		modelDriver: modelDriver{fakeCluster: c, random: rand.New(rand.NewPCG(seed, 0))},
		model:       meetingModel{members: map[string]*signaling.Member{}, statuses: map[string]sessionStatus{}},
	}
	r.model.resetLesson()
	r.handleDeletion = r.checkDeletion
	// checkJoins relies on this order: the join of a teacher admits those who wait.
	for index, role := range []signaling.Role{signaling.RoleTeacher, signaling.RoleTeacher, signaling.RoleStudent, signaling.RoleStudent, signaling.RoleStudent, signaling.RoleViewer} {
		id := fmt.Sprint(role, "-", index)
		r.clients, r.model.statuses[id] = append(r.clients, &modelClient{participant: c.newParticipant(id, role), status: statusAbsent}), statusAbsent
	}
	if r.chooseBoolean(0.5) {
		r.model.nearest = &modelSchedule{time.Now(), r.choosePolicy()}
		r.assignSchedules(nil, r.model.nearest, nil)
	}
	return r
}

func (r *modelRun) choosePolicy() signaling.LessonPolicy {
	policy := signaling.LessonPolicy{OpenWithoutTeacher: r.chooseBoolean(0.5), Settings: signaling.Settings{
		MuteAll: r.chooseBoolean(0.2), Locked: r.chooseBoolean(0.1), Lobby: r.chooseBoolean(0.3), ChatDisabled: r.chooseBoolean(0.2),
		CamerasDisabled: r.chooseBoolean(0.2), ScreensDisabled: r.chooseBoolean(0.2), TeacherAbsence: chooseElement(r.random, absencePoliciesByStrictness),
	}}
	if r.chooseBoolean(0.3) {
		policy.BannedIDs = []string{chooseElement(r.random, r.clients[2:]).claims.ParticipantID}
	}
	return policy
}

func (r *modelRun) chooseState() signaling.MemberState {
	return signaling.MemberState{Microphone: r.chooseBoolean(0.6), Camera: r.chooseBoolean(0.6), Screen: r.chooseBoolean(0.4)}
}

func (r *modelRun) runRandomOperation() {
	client, percentile := chooseElement(r.random, r.clients), r.random.IntN(100)
	// No step may cross the start of the next period, or that of the 15 minutes before it.
	minRemaining := 18 * time.Minute
	if r.model.isNearestImminent {
		minRemaining = 3 * time.Minute
	}
	switch {
	case r.previous != nil && (percentile < 5 || time.Until(r.model.nearest.startTime) < minRemaining):
		r.startNextPeriod()
	case r.model.isNextImminent() && client.status == statusJoined && client.claims.Role != signaling.RoleTeacher:
		r.endStudentSession(client)
	case r.previous == nil && r.model.nearest != nil && len(r.model.chat) > 0 && percentile < 20:
		r.announceNextPeriod()
	case percentile < 2:
		r.advanceIdle(11 * time.Minute)
	case percentile < 4 && r.model.nearest != nil:
		r.announceNextPeriod()
	case percentile < 5 && r.model.nearest != nil:
		r.moveSchedule()
	case percentile < 12 && r.model.nearest != nil:
		r.editSchedule()
	case percentile < 20 && r.model.isRunning:
		moderate, _ := r.chooseModeration(nil)
		r.moderateAsOperator(moderate)
	case percentile < 45 && r.clients[percentile%2].status == statusJoined:
		r.moderateAsMember(r.clients[percentile%2])
	case percentile < 50 || client.status != statusJoined:
		r.startSession(client)
	case percentile < 55:
		r.moderateAsMember(client)
	case percentile < 68:
		r.changeSources(client)
	case percentile < 78:
		r.sendChatMessage(client)
	default:
		r.endSession(client)
	}
}

func (r *modelRun) startSession(client *modelClient) {
	replaced, id := *client, client.claims.ParticipantID
	*client = modelClient{participant: r.newParticipant(id, client.claims.Role), status: statusPending, answers: map[uint64]*signaling.ServerMessage{}}
	r.sessionCount++
	client.join.SessionID, client.join.State, client.join.ChatPosition = fmt.Sprint("session-", r.sessionCount), r.chooseState(), &signaling.ChatPosition{}
	lifetime := chooseElement(r.random, []time.Duration{30 * time.Second, 5 * time.Minute, 24 * time.Hour})
	client.claims.Lobby, client.claims.ExpiresAt = r.chooseBoolean(0.2), time.Now().Add(lifetime)
	r.appendTrace("%s joins: %+v lobby=%t lifetime=%v", id, client.join.State, client.claims.Lobby, lifetime)
	if r.model.statuses[id] != statusWaiting {
		r.model.statuses[id] = statusPending
	}
	r.runWithFault(func() { client.connect(r.owner) })
	if replaced.isActive() {
		replaced.upstream.Detach()
	}
}

func (r *modelRun) endSession(client *modelClient) {
	if r.chooseBoolean(0.7) {
		require.Empty(r.t, r.sendRequest(client, signaling.ClientMessage{Leave: &signaling.Empty{}}))
		client.upstream.Detach()
	} else {
		r.appendTrace("%s times out", client.claims.ParticipantID)
		client.upstream.Detach()
		r.advance(17 * time.Second)
	}
	client.status = statusAbsent
	r.model.endSession(client.claims.ParticipantID, statusAbsent)
}

// endStudentSession has equal probabilities for a departure, a removal and a ban.
func (r *modelRun) endStudentSession(client *modelClient) {
	if action := chooseElement(r.random, []signaling.Action{"", signaling.ActionRemove, signaling.ActionBan}); action == "" {
		r.endSession(client)
	} else {
		r.moderateAsOperator(signaling.Moderate{Action: action, ParticipantID: client.claims.ParticipantID})
	}
}

// checkRequest sends message, and expects an acknowledgement if isAllowed is set, or else forbidden.
func (r *modelRun) checkRequest(client *modelClient, message signaling.ClientMessage, isAllowed bool) {
	if code := r.sendRequest(client, message); isAllowed {
		require.Empty(r.t, code)
	} else {
		require.Equal(r.t, signaling.CodeForbidden, code)
	}
}

func (r *modelRun) changeSources(client *modelClient) {
	state, member := r.chooseState(), r.model.members[client.claims.ParticipantID]
	isAllowed := r.model.restrictSources(member, state) == state
	r.checkRequest(client, signaling.ClientMessage{Change: &signaling.Change{Microphone: &state.Microphone, Camera: &state.Camera, Screen: &state.Screen}}, isAllowed)
	if isAllowed {
		member.MemberState = state
	}
}

// disconnectOtherClient may close the connection of a client other than sender, until the end of the step.
func (r *modelRun) disconnectOtherClient(sender *modelClient) {
	if client := chooseElement(r.random, r.clients); client != sender && client.isActive() {
		r.appendTrace("%s is offline", client.claims.ParticipantID)
		client.upstream.Detach()
		client.offlineUntil = time.Now().Add(time.Second)
	}
}

func (r *modelRun) sendChatMessage(client *modelClient) {
	text, isAllowed := fmt.Sprint("text-", len(r.trace)), client.claims.Role == signaling.RoleTeacher || !r.model.settings.ChatDisabled
	r.disconnectOtherClient(client)
	r.model.prepareDecision(signaling.Moderate{})
	if r.checkRequest(client, signaling.ClientMessage{Chat: &signaling.Chat{Text: text}}, isAllowed); isAllowed {
		r.model.chat = append(r.model.chat, text)
	}
}

// chooseModeration returns an action, and whether its target is a teacher. The target is never sender.
func (r *modelRun) chooseModeration(sender *modelClient) (moderate signaling.Moderate, targetsTeacher bool) {
	if target := chooseElement(r.random, r.clients[1:]); target != sender && r.chooseBoolean(0.5) {
		moderate = signaling.Moderate{Action: chooseElement(r.random, targetedActions), ParticipantID: target.claims.ParticipantID}
		targetsTeacher = target.claims.Role == signaling.RoleTeacher
	} else if moderate.Action = chooseElement(r.random, untargetedActions); moderate.Action == signaling.ActionSetTeacherAbsence {
		moderate.Policy = cmp.Or(chooseElement(r.random, absencePoliciesByStrictness), signaling.AbsenceContinue)
	}
	// The documents do not specify whether admit_all includes a disconnected join.
	if moderate.Action != signaling.ActionAdmitAll {
		r.disconnectOtherClient(sender)
	}
	return moderate, targetsTeacher
}

func (r *modelRun) moderateAsMember(client *modelClient) {
	moderate, targetsTeacher := r.chooseModeration(client)
	if targetsTeacher && r.model.members[moderate.ParticipantID] == nil {
		// The answer depends on whether the roster still has the role of the absent teacher.
		return
	}
	isAllowed := client.claims.Role == signaling.RoleTeacher && !targetsTeacher
	if isAllowed {
		r.model.prepareDecision(moderate)
	}
	if r.checkRequest(client, signaling.ClientMessage{Moderate: &moderate}, isAllowed); isAllowed {
		r.model.applyModeration(moderate)
	}
}

func (r *modelRun) moderateAsOperator(moderate signaling.Moderate) {
	r.model.prepareDecision(moderate)
	r.appendTrace("operator sends %+v", moderate)
	require.Nil(r.t, r.owner.RunCall(&Call{CallerID: "operator", Moderate: &moderate}).Error)
	r.model.applyModeration(moderate)
}

func (r *modelRun) editSchedule() {
	schedule := chooseElement(r.random, []*modelSchedule{cmp.Or(r.previous, r.model.nearest), r.model.nearest})
	previousPolicy := schedule.policy
	schedule.policy = r.choosePolicy()
	if r.assignSchedules(r.previous, r.model.nearest, nil); schedule == r.model.schedule {
		r.model.applyPolicyEdit(previousPolicy)
	}
}

// moveSchedule adds a start one minute later and then deletes the old start, which must have no effect.
func (r *modelRun) moveSchedule() {
	moved, old := r.model.nearest, *r.model.nearest
	r.model.hasReachedStart = r.model.hasReachedStart || r.model.schedule == moved && !time.Now().Before(old.startTime)
	if moved.startTime = old.startTime.Add(time.Minute); time.Since(old.startTime) < 30*time.Second {
		r.assignSchedules(nil, &old, moved)
	} else {
		r.assignSchedules(&old, moved, nil)
	}
	r.assignSchedules(nil, moved, nil)
}

// announceNextPeriod adds a schedule, and advances to 14 or 20 minutes before its start, when it is the nearest.
func (r *modelRun) announceNextPeriod() {
	delay := max(time.Until(r.model.nearest.startTime.Add(20*time.Minute)), 11*time.Minute)
	remaining := chooseElement(r.random, []time.Duration{14 * time.Minute, 20 * time.Minute})
	next := &modelSchedule{time.Now().Add(delay + remaining), r.choosePolicy()}
	r.assignSchedules(nil, r.model.nearest, next)
	r.runStep(func() { r.advanceIdle(delay) })
	r.previous, r.model.nearest, r.model.isNearestImminent = r.model.nearest, next, remaining < 15*time.Minute
	r.assignSchedules(r.previous, next, nil)
	r.isAnnouncingPeriod = true
}

func (r *modelRun) startNextPeriod() {
	r.advanceIdle(time.Until(r.model.nearest.startTime) + time.Second)
	r.previous = nil
	r.model.startNextPeriod()
}

// advanceIdle sends nothing for duration, which must exceed the remaining timeout of an empty lesson.
func (r *modelRun) advanceIdle(duration time.Duration) {
	r.appendTrace("idle for %v", duration)
	if r.advance(duration); len(r.model.members) == 0 {
		hasWaitingClient := slices.ContainsFunc(r.clients, func(c *modelClient) bool { return c.status == statusWaiting })
		r.model.hasExpiredLobby = r.model.hasExpiredLobby || (r.model.settings.Lobby && hasWaitingClient)
		if !r.model.hasDecisionsOfEarlyStart() {
			r.model.resetLesson()
		}
	}
	if duration > 10*time.Minute && !slices.ContainsFunc(r.clients, func(c *modelClient) bool {
		return c.status == statusWaiting && time.Since(c.claims.ExpiresAt) < 10*time.Minute
	}) {
		r.model.wasEnded = false
	}
}

// expireEmptyLesson advances past the timeout of an empty lesson if it could expire during the next step.
func (r *modelRun) expireEmptyLesson() {
	if len(r.model.members) > 0 {
		r.model.emptySince = time.Now()
	} else if r.model.isRunning && time.Since(r.model.emptySince)+time.Minute > r.model.getEmptyTimeout() {
		r.runStep(func() { r.advanceIdle(min(r.model.getEmptyTimeout()+2*time.Second, 2*time.Minute)) })
	}
}

func (r *modelRun) runStep(runOperation func()) {
	startTime := time.Now()
	runOperation()
	for _, client := range r.clients {
		r.advance(time.Until(client.offlineUntil))
	}
	r.waitUntilConnected()
	r.waitUntilConnected()
	r.checkJoins(startTime)
	r.checkRoster()
	r.isAnnouncingPeriod = false
}

// checkDeletion fails if the meeting forgets the previous lesson's teachers before an imminent start whose lesson has not been ended.
func (r *modelRun) checkDeletion() {
	m := &r.model
	if m.isNearestImminent && !r.isAnnouncingPeriod && m.endedSchedule != m.nearest {
		require.Empty(r.t, m.previousTeacherIDs, "the meeting is deleted before an imminent start")
	}
	m.previousTeacherIDs, m.hasClosedLesson = nil, false
}

// prepareJoins lets the pending and waiting joins start the next lesson early.
func (r *modelRun) prepareJoins(stepStartTime time.Time) {
	// The joins of one step have no order. The evicted student's return to the running lesson can precede a newcomer.
	if slices.ContainsFunc(r.clients, func(c *modelClient) bool {
		hasEntered := r.model.statuses[c.claims.ParticipantID] == statusWaiting && c.status == statusJoined && c.lessonID == r.model.id
		return hasEntered && c.claims.ParticipantID == r.model.evictedID
	}) {
		return
	}
	state, _ := r.store.ReadState()
	storedLessonID := state.Head.Lesson.ID
	for _, client := range r.clients {
		status, expiresAt := r.model.statuses[client.claims.ParticipantID], client.claims.ExpiresAt
		// A join whose token expired during the step may have started a lesson before that. A lesson's ID is its start.
		wasValidAtStart := expiresAt.After(stepStartTime) && storedLessonID != r.model.id && storedLessonID < expiresAt.UnixMilli()
		if (status == statusPending || status == statusWaiting) && (client.status != signaling.CodeTokenExpired || wasValidAtStart) {
			r.model.prepareJoin(client.claims)
		}
	}
}

// checkJoins compares each client's status with the model, and applies the outcomes of joins to it.
func (r *modelRun) checkJoins(stepStartTime time.Time) {
	if len(r.model.members) == 0 {
		r.model.replaceFinishedLesson()
	}
	r.prepareJoins(stepStartTime)
	for _, client := range r.clients {
		id := client.claims.ParticipantID
		status := r.model.statuses[id]
		expected := []sessionStatus{status}
		if status == statusPending || status == statusWaiting {
			if expected = r.model.listJoinOutcomes(client.claims); client.claims.ExpiresAt.Before(stepStartTime) {
				expected = slices.DeleteFunc(expected, func(s sessionStatus) bool { return s == statusJoined })
			}
			if time.Since(client.claims.ExpiresAt) > 2*time.Second {
				expected = slices.DeleteFunc(expected, func(s sessionStatus) bool { return s == statusWaiting })
			}
		}
		// A join that has several causes of refusal may get any of them.
		if client.lessonID == 0 && slices.Contains(r.model.listJoinOutcomes(client.claims), signaling.CodeBanned) {
			expected = append(expected, signaling.CodeBanned)
		}
		if client.lessonID == 0 && time.Since(client.claims.ExpiresAt) >= 0 {
			expected = append(expected, signaling.CodeTokenExpired)
		}
		require.Contains(r.t, expected, client.status, "status of %s", id)
		if client.status == status {
			continue
		}
		r.appendTrace("  %s is %s", id, client.status)
		if r.model.statuses[id] = client.status; client.status == statusJoined {
			if r.model.addMember(client.claims, client.join.State); r.model.id == 0 {
				require.Greater(r.t, client.lessonID, r.lastLessonID, "%s must start a new lesson", id)
				r.model.id, r.lastLessonID = client.lessonID, client.lessonID
			}
			require.Equal(r.t, r.model.id, client.lessonID, "%s must join the running lesson", id)
			// Beside a teacher who has returned to the running lesson, a waiting newcomer can start the next one.
			r.prepareJoins(stepStartTime)
		}
	}
}

// checkRoster compares the store, the forwarder, and each member's replica and chat with the model.
func (r *modelRun) checkRoster() {
	stored := r.readStoredRoster()
	expectedMembers, expectedSources, sources := map[string]signaling.Member{}, map[uint32]signaling.MemberState{}, map[uint32]signaling.MemberState{}
	for id, member := range r.model.members {
		member.Index, member.Permission, member.MemberState = stored.Members[id].Index, r.model.permissions[id], r.model.restrictSources(member, member.MemberState)
		if expectedMembers[id] = *member; member.MemberState != (signaling.MemberState{}) {
			expectedSources[member.Index] = member.MemberState
		}
	}
	require.Equal(r.t, expectedMembers, stored.Members)
	for _, p := range r.forwarders[1].publishers {
		sources[p.Transport.MemberIndex] = signaling.MemberState{Microphone: p.Microphone, Camera: p.Camera, Screen: p.Screen}
	}
	require.Equal(r.t, expectedSources, sources, "forwarded sources")
	if r.model.isRunning {
		require.Equal(r.t, r.model.settings, stored.Settings)
	}
	for _, client := range r.clients {
		if client.status != statusJoined {
			continue
		}
		id, chat := client.claims.ParticipantID, client.chat
		require.Equal(r.t, stored.Settings, client.replica.Settings, "replica of %s", id)
		require.Equal(r.t, stored.Members, client.replica.Members, "replica of %s", id)
		if client.lessonID != r.model.id {
			// A teacher who stays for the next period keeps the earlier chat.
			chat = chat[max(0, len(chat)-len(r.model.chat)):]
		}
		require.Equal(r.t, strings.Join(r.model.chat, " "), strings.Join(chat, " "), "chat of %s", id)
	}
}
