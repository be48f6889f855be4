package roster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rostertest"
)

// writer is a roster with its store. Each participant's session has the participant's ID.
type writer struct {
	*roster.Roster
	t             require.TestingT
	store         *rostertest.Store
	options       roster.Options
	ownerEpoch    uint64
	now           time.Duration
	lastRequestID uint64
	// wallTime is that of the commits.
	wallTime time.Time
	// policy, unless it is nil, is that of the scheduled lesson, which each new owner gets.
	policy *signaling.LessonPolicy
}

func newWriter(t require.TestingT, options roster.Options) *writer {
	w := &writer{t: t, store: rostertest.NewStore(), options: options, wallTime: time.Unix(1000, 0)}
	w.takeOver()
	return w
}

func (w *writer) takeOver() {
	w.ownerEpoch = w.store.AdvanceEpoch(true)
	state, _ := w.store.ReadState()
	w.Roster = roster.New(state, w.options, w.now)
	if w.policy != nil {
		w.SetSchedule(scheduledLessonID, *w.policy, lesson.Status{})
	}
}

func makeOrigin(participantID string) roster.Origin {
	return roster.Origin{ParticipantID: participantID, SessionID: participantID, ConnectionSequence: 1}
}

func (w *writer) makeRequest(participantID string, request roster.Request) *roster.Request {
	w.lastRequestID++
	request.Origin, request.ID = makeOrigin(participantID), w.lastRequestID
	return &request
}

func (w *writer) makeJoin(participantID string, role signaling.Role) *roster.Request {
	member := signaling.Member{Index: w.ReserveIndex(), Role: role, MemberState: signaling.MemberState{Microphone: true, Camera: true}}
	return w.makeRequest(participantID, roster.Request{Join: &roster.Join{Member: member}})
}

func (w *writer) commitPending() (outcomes []roster.Outcome) {
	for commit := w.BeginCommit(w.wallTime); commit != nil; commit = w.BeginCommit(w.wallTime) {
		status, version := w.store.Apply(w.ownerEpoch, commit)
		outcomes = append(outcomes, w.FinishCommit(w.now, status, version).Outcomes...)
	}
	return outcomes
}

func (w *writer) runRequest(request *roster.Request) roster.Outcome {
	require.Nil(w.t, w.Submit(w.now, request))
	outcomes := w.commitPending()
	require.Len(w.t, outcomes, 1)
	return outcomes[0]
}

// requireCode runs request. An expectedCode of "" is a success.
func (w *writer) requireCode(expectedCode signaling.ErrorCode, request *roster.Request) {
	var code signaling.ErrorCode
	if err := w.runRequest(request).Err; err != nil {
		code = err.Code
	}
	require.Equal(w.t, expectedCode, code)
}

func (w *writer) addMembers(role signaling.Role, participantIDs ...string) {
	for _, participantID := range participantIDs {
		w.requireCode("", w.makeJoin(participantID, role))
	}
}

func (w *writer) getReplica() rostertest.Replica { return rostertest.NewReplica(w.GetSnapshot()) }

func TestBatchIsInvisibleUntilItsCommitApplies(t *testing.T) {
	w := newWriter(t, roster.Options{})
	for _, participantID := range []string{"a", "b", "c"} {
		require.Nil(t, w.Submit(0, w.makeJoin(participantID, signaling.RoleStudent)))
	}
	commit := w.BeginCommit(time.Time{})
	require.Len(t, commit.Participants, 3)
	require.Nil(t, w.Submit(0, w.makeJoin("d", signaling.RoleStudent)))
	require.Nil(t, w.BeginCommit(time.Time{}), "only one commit may be in flight")
	require.Empty(t, w.GetSnapshot().Members)

	status, version := w.store.Apply(w.ownerEpoch, commit)
	outcomes := w.FinishCommit(0, status, version).Outcomes
	require.Len(t, outcomes, 3)
	require.Equal(t, version, outcomes[2].Version)
	require.Len(t, w.GetSnapshot().Members, 3)
}

func TestRetryReturnsOriginalVersionUnderNewOwner(t *testing.T) {
	w := newWriter(t, roster.Options{})
	for _, request := range []*roster.Request{
		w.makeJoin("a", signaling.RoleStudent),
		w.makeRequest("a", roster.Request{Change: &signaling.Change{Camera: new(false)}}),
		w.makeRequest("a", roster.Request{Leave: true}),
	} {
		first := w.runRequest(request)
		w.addMembers(signaling.RoleStudent, fmt.Sprint("other-", request.ID))
		w.takeOver()
		versionBeforeRetry := w.GetVersion()
		require.Equal(t, first, w.runRequest(request))
		require.Equal(t, versionBeforeRetry, w.GetVersion())
	}
}

func TestDelayedRequestsCannotUndoNewerOnes(t *testing.T) {
	w := newWriter(t, roster.Options{})
	join := w.makeJoin("a", signaling.RoleStudent)
	cameraOff := w.makeRequest("a", roster.Request{Change: &signaling.Change{Camera: new(false)}})
	w.requireCode("", join)
	w.requireCode("", w.makeRequest("a", roster.Request{Change: &signaling.Change{Camera: new(true)}}))
	w.requireCode(signaling.CodeOutcomeUnknown, cameraOff)
	require.True(t, w.FindParticipant("a").Camera)

	require.Nil(t, w.Connect(roster.Origin{ParticipantID: "a", SessionID: "a", ConnectionSequence: 2}))
	require.NotNil(t, w.Connect(makeOrigin("a")))
	w.requireCode(signaling.CodeSessionReplaced, w.makeRequest("a", roster.Request{Leave: true}))

	secondSession := w.makeJoin("a", signaling.RoleStudent)
	secondSession.SessionID = "second"
	w.requireCode("", secondSession)
	w.takeOver()
	w.requireCode(signaling.CodeSessionReplaced, join)
	require.True(t, w.FindParticipant("a").HasSession("second"))
	require.Greater(t, w.ReserveIndex(), secondSession.Join.Member.Index)
}

func TestAbandonedJoinCannotReplaceRenewedSession(t *testing.T) {
	w := newWriter(t, roster.Options{})
	abandoned, renewed := w.makeJoin("a", signaling.RoleStudent), w.makeJoin("a", signaling.RoleStudent)
	renewed.SessionID = signaling.RenewSessionID(signaling.RenewSessionID(abandoned.SessionID))
	w.requireCode("", renewed)
	w.takeOver()
	w.requireCode(signaling.CodeSessionReplaced, abandoned)

	w.requireCode("", &roster.Request{Origin: renewed.Origin, ID: renewed.ID + 1, Leave: true})
	w.requireCode(signaling.CodeSessionReplaced, abandoned)
	renewed.SessionID = signaling.RenewSessionID(renewed.SessionID)
	w.requireCode("", renewed)
}

func TestRequestQueuedBeforeARenewedJoinIsApplied(t *testing.T) {
	w := newWriter(t, roster.Options{})
	leave := w.makeRequest("a", roster.Request{Leave: true})
	join := w.makeJoin("a", signaling.RoleStudent)
	require.Less(t, leave.ID, join.ID)
	w.requireCode("", join)
	w.requireCode("", leave)
	require.Empty(t, w.GetSnapshot().Members)
}

func TestTimedOutCommitIsResolvedByGuardedRetry(t *testing.T) {
	for _, isFirstAttemptApplied := range []bool{false, true} {
		w := newWriter(t, roster.Options{})
		require.Nil(t, w.Submit(0, w.makeJoin("a", signaling.RoleStudent)))
		firstAttempt := w.BeginCommit(time.Time{})
		if isFirstAttemptApplied {
			w.store.Apply(w.ownerEpoch, firstAttempt)
		}
		require.Empty(t, w.FinishCommit(0, roster.StatusUnknown, 0).Outcomes)
		require.NotNil(t, w.BeginCommit(time.Time{}))
		require.Empty(t, w.FinishCommit(0, roster.StatusNotSubmitted, 0).Outcomes, "the first attempt may still apply")
		require.Nil(t, w.Submit(0, w.makeJoin("b", signaling.RoleStudent)))

		outcomes := w.Tick(roster.DefaultRequestTimeout, 0)
		require.Equal(t, signaling.CodeOutcomeUnknown, outcomes[0].Err.Code)
		require.Equal(t, signaling.CodeUnavailable, outcomes[1].Err.Code)
		require.False(t, w.IsIdle())

		require.Empty(t, w.commitPending())
		w.store.Apply(w.ownerEpoch, firstAttempt)
		require.Len(t, w.store.ListEvents(), 1, "the join applies exactly once")
		require.Equal(t, 1, w.GetMemberCount())
	}
}

func TestRefusalNeedsCurrentOwnerEpoch(t *testing.T) {
	w := newWriter(t, roster.Options{})
	require.Nil(t, w.Submit(0, w.makeRequest("absent", roster.Request{})))
	commit := w.BeginCommit(time.Time{})
	require.True(t, commit.IsReadOnly())
	w.store.AdvanceEpoch(true)
	status, version := w.store.Apply(w.ownerEpoch, commit)
	require.Equal(t, signaling.CodeOutcomeUnknown, w.FinishCommit(0, status, version).Outcomes[0].Err.Code)
}

func TestMemberExpiresOnlyAfterFullTimeoutOfAvailability(t *testing.T) {
	const timeout = roster.DefaultMemberTimeout
	w := newWriter(t, roster.Options{})
	w.addMembers(signaling.RoleStudent, "connected", "late", "vanished")
	require.Nil(t, w.Connect(makeOrigin("connected")))
	w.Disconnect(0, roster.Origin{ParticipantID: "connected", SessionID: "connected"})

	w.Tick(2*timeout-1, timeout)
	require.Nil(t, w.BeginCommit(time.Time{}))
	w.Tick(2*timeout, timeout)
	require.Nil(t, w.Connect(makeOrigin("late")))
	w.commitPending()
	require.Equal(t, 2, w.GetMemberCount())
	require.Equal(t, roster.ReasonExpired, w.FindParticipant("vanished").FindEndedSession("vanished").EndReason)

	w.now = 10 * timeout
	w.takeOver()
	w.Tick(11*timeout-1, 0)
	require.Nil(t, w.BeginCommit(time.Time{}), "a takeover restarts the timeouts")
}

func TestRestoredRosterDoesNotReuseIndexesOfLostMembers(t *testing.T) {
	w := newWriter(t, roster.Options{})
	w.addMembers(signaling.RoleStudent, "a")
	backup, _ := w.store.ReadState()
	var lostIndex uint32
	for range signaling.MaxMeetingSize {
		lostIndex = w.ReserveIndex()
	}
	backup.Version += 1 << 40
	require.Greater(t, roster.New(backup, roster.Options{}, 0).ReserveIndex(), lostIndex)
}

func TestRefuseJoinBeyondSizeLimit(t *testing.T) {
	w := newWriter(t, roster.Options{MaxMemberCount: 2})
	for _, participantID := range []string{"a", "b", "c"} {
		require.Nil(t, w.Submit(0, w.makeJoin(participantID, signaling.RoleStudent)))
	}
	require.Equal(t, signaling.CodeMeetingFull, w.commitPending()[2].Err.Code)
	rejoin := w.makeJoin("a", signaling.RoleStudent)
	rejoin.SessionID = "second"
	w.requireCode("", rejoin)
}

func TestPrunedOrRestoredHistoryRequiresSnapshot(t *testing.T) {
	w := newWriter(t, roster.Options{})
	w.addMembers(signaling.RoleTeacher, "teacher")
	oldVersion := w.GetVersion()
	require.Nil(t, w.GetDelta(oldVersion-1<<40, false), "a version of an earlier generation")
	require.Nil(t, w.GetDelta(oldVersion+1, false))
	w.addFormerMembers("visitor-", signaling.MaxMeetingSize+10)
	w.moderateAsOperator(signaling.ActionEnd, "")
	w.rejoinTeacher("second")
	recentVersion := w.GetVersion()
	w.takeOver()
	require.Nil(t, w.FindParticipant("visitor-0"))
	require.Nil(t, w.GetDelta(oldVersion, false))
	require.NotNil(t, w.GetDelta(recentVersion, false))
}
