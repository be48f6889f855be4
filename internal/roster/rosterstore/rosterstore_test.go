package rosterstore

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

const meetingID = "math"

type testStore struct {
	*Store
	client *store.Client
}

func startStore(t *testing.T) testStore {
	client := storetest.StartMember(t).GetClient()
	committer := store.NewCommitter(client, store.CommitterOptions{})
	t.Cleanup(committer.Close)
	return testStore{New(committer), client}
}

func loadState(s testStore, ownerEpoch uint64) (state roster.State, err error) {
	done := make(chan struct{})
	s.Load(meetingID, ownerEpoch, func(loaded roster.State, loadErr error) { state, err = loaded, loadErr; close(done) })
	<-done
	return state, err
}

func attemptCommit(s testStore, ownerEpoch uint64, commit *roster.Commit) (status roster.CommitStatus, version uint64) {
	done := make(chan struct{})
	s.Commit(meetingID, ownerEpoch, commit, func(newStatus roster.CommitStatus, newVersion uint64) {
		status, version = newStatus, newVersion
		close(done)
	})
	<-done
	return status, version
}

func makeJoin(r *roster.Roster, participantID, sessionID string, role signaling.Role) *roster.Request {
	member := signaling.Member{Index: r.ReserveIndex(), Name: "Name", Role: role, MemberState: signaling.MemberState{Microphone: true, Camera: true, Screen: true}}
	return &roster.Request{Origin: roster.Origin{ParticipantID: participantID, SessionID: sessionID, ConnectionSequence: 3}, ID: 1,
		Join: &roster.Join{Member: member, SlotLayers: []uint32{2, 0}, HasMedia: true}}
}

func makeModeration(action signaling.Action, participantID string) *roster.Request {
	return &roster.Request{OperatorID: "test", Moderate: &signaling.Moderate{Action: action, ParticipantID: participantID, Policy: signaling.AbsenceMute}}
}

// commitEach gives each request its own commit at wallTime.
func commitEach(t *testing.T, s testStore, r *roster.Roster, ownerEpoch uint64, wallTime time.Time, requests ...*roster.Request) {
	for _, request := range requests {
		require.Nil(t, r.Submit(0, request))
		status, version := attemptCommit(s, ownerEpoch, r.BeginCommit(wallTime))
		require.Nil(t, r.FinishCommit(0, status, version).Outcomes[0].Err)
	}
}

func TestNewOwnerLoadsEveryFieldAndFencesOldOwner(t *testing.T) {
	s := startStore(t)
	oldEpoch := storetest.SetOwner(t, s.client, meetingID, "old")
	r := roster.New(roster.State{}, roster.Options{}, 0)
	commitEach(t, s, r, oldEpoch, time.Now(),
		makeJoin(r, "teacher", "1", signaling.RoleTeacher), makeJoin(r, "a", "1", signaling.RoleStudent), makeJoin(r, "a", "2", signaling.RoleStudent),
		makeJoin(r, "b", "1", signaling.RoleStudent), makeModeration(signaling.ActionBan, "b"), makeModeration(signaling.ActionMuteAll, ""),
		makeModeration(signaling.ActionAllowToSpeak, "a"), makeModeration(signaling.ActionLock, ""), makeModeration(signaling.ActionEnableLobby, ""),
		makeModeration(signaling.ActionDisableChat, ""), makeModeration(signaling.ActionDisableCameras, ""), makeModeration(signaling.ActionDisableScreens, ""),
		makeModeration(signaling.ActionSetTeacherAbsence, ""),
		&roster.Request{Origin: roster.Origin{ParticipantID: "a", SessionID: "2", ConnectionSequence: 4}, ID: 2, Change: &signaling.Change{Hand: new(true)}})

	newEpoch := storetest.SetOwner(t, s.client, meetingID, "new")
	state, err := loadState(s, newEpoch)
	require.NoError(t, err)
	require.Equal(t, []*roster.Participant{r.FindParticipant("a"), r.FindParticipant("b"), r.FindParticipant("teacher")}, state.Participants)
	require.Equal(t, r.GetSnapshot(), roster.New(state, roster.Options{}, 0).GetSnapshot())
	stops := state.Head.Stops
	require.IsIncreasing(t, []uint64{r.FindParticipant("b").Version, stops.Microphone, stops.Camera, stops.Screen, r.GetVersion()})
	require.Equal(t, roster.Head{Settings: r.GetSettings(), Stops: stops, Lesson: r.GetLesson(), IndexLimit: 65, LastHandOrder: 1, HasUnenforcedRestriction: true, Version: r.GetVersion()}, state.Head)

	_, err = loadState(s, oldEpoch)
	require.ErrorIs(t, err, ErrOwnerChanged)
	for _, commit := range []*roster.Commit{{ExpectedVersion: state.Version}, {ExpectedVersion: state.Version, IsRetry: true, Head: &roster.Head{}}} {
		status, _ := attemptCommit(s, oldEpoch, commit)
		require.Equal(t, roster.StatusOwnerChanged, status)
	}
}

func TestRetryFindsVersionOfAppliedAttempt(t *testing.T) {
	s := startStore(t)
	ownerEpoch := storetest.SetOwner(t, s.client, meetingID, "owner")
	commit := &roster.Commit{Head: &roster.Head{IndexLimit: 1}}
	_, firstVersion := attemptCommit(s, ownerEpoch, commit)
	storetest.SetOwner(t, s.client, "another-meeting", "owner")
	commit.IsRetry = true
	status, version := attemptCommit(s, ownerEpoch, commit)
	require.Equal(t, roster.StatusApplied, status)
	require.Equal(t, firstVersion, version)
}

func TestDelayedAttemptCannotOverwriteLaterCommit(t *testing.T) {
	for _, isResolvedByLoad := range []bool{false, true} {
		s := startStore(t)
		ownerEpoch := storetest.SetOwner(t, s.client, meetingID, "owner")
		_, version := attemptCommit(s, ownerEpoch, &roster.Commit{Head: &roster.Head{IndexLimit: 1}})
		delayed := roster.Commit{ExpectedVersion: version, Head: &roster.Head{IndexLimit: 2}}
		if isResolvedByLoad {
			_, err := loadState(s, ownerEpoch)
			require.NoError(t, err)
		} else {
			retry := delayed
			retry.IsRetry = true
			_, version = attemptCommit(s, ownerEpoch, &retry)
		}
		status, _ := attemptCommit(s, ownerEpoch, &roster.Commit{ExpectedVersion: version, Head: &roster.Head{IndexLimit: 3}})
		require.Equal(t, roster.StatusApplied, status)

		attemptCommit(s, ownerEpoch, &delayed)
		state, err := loadState(s, ownerEpoch)
		require.NoError(t, err)
		require.EqualValues(t, 3, state.Head.IndexLimit)
	}
}

func TestCommitWritesItsEvents(t *testing.T) {
	s, now := startStore(t), time.Now()
	ownerEpoch := storetest.SetOwner(t, s.client, meetingID, "owner")
	r := roster.New(roster.State{}, roster.Options{}, 0)
	commitEach(t, s, r, ownerEpoch, now.Add(-5*time.Hour), makeJoin(r, "a", "1", signaling.RoleStudent))
	commitEach(t, s, r, ownerEpoch, now.Add(-time.Hour), makeModeration(signaling.ActionRemove, "a"))

	records, err := events.NewOutbox(s.client).ReadPage(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, records, 2)
	logged, err := records[1].DecodeEvents()
	require.NoError(t, err)
	require.Equal(t, events.StoredEvent{RosterKey: meetingID, RosterVersion: r.GetVersion(), Index: 1, Event: roster.Event{
		Kind: roster.EventLeft, UnixMs: now.Add(-time.Hour).UnixMilli(), JoinUnixMs: now.Add(-5 * time.Hour).UnixMilli(),
		ParticipantID: "a", Name: "Name", Role: signaling.RoleStudent, Detail: "removed", LessonID: now.Add(-5 * time.Hour).UnixMilli(),
	}}, logged[1])
}

func TestChatIsLoadedTrimmedMarkedAfterRestoreAndDeleted(t *testing.T) {
	s := startStore(t)
	ownerEpoch := storetest.SetOwner(t, s.client, meetingID, "owner")
	r := roster.New(roster.State{}, roster.Options{}, 0)
	join := makeJoin(r, "a", "1", signaling.RoleStudent)
	commitEach(t, s, r, ownerEpoch, time.Now(), join)
	for requestID := range uint64(5) {
		chat := &signaling.Chat{Text: strings.Repeat("x", roster.MaxChatHistoryBytes/4)}
		commitEach(t, s, r, ownerEpoch, time.Now(), &roster.Request{Origin: join.Origin, ID: 2 + requestID, Chat: chat})
	}
	state, err := loadState(s, ownerEpoch)
	require.NoError(t, err)
	expected, hasGap := r.ListChat(0)
	require.Len(t, expected, 3)
	require.True(t, hasGap)
	require.Equal(t, expected, state.Chat)
	require.False(t, state.MayLackChat)

	require.NoError(t, s.client.Retry(t.Context(), func(ctx context.Context, member *clientv3.Client) error {
		_, err := member.Put(ctx, store.GenerationKey, store.FormatGeneration(store.FirstGeneration+1))
		return err
	}))
	ownerEpoch = storetest.SetOwner(t, s.client, meetingID, "restored")
	state, err = loadState(s, ownerEpoch)
	require.NoError(t, err)
	r = roster.New(state, roster.Options{}, 0)
	status, version := attemptCommit(s, ownerEpoch, r.BeginCommit(time.Now()))
	r.FinishCommit(0, status, version)
	state, err = loadState(s, ownerEpoch)
	require.NoError(t, err)
	require.True(t, state.Chat[3].FollowsGap)
	require.False(t, state.MayLackChat)

	commitEach(t, s, r, ownerEpoch, time.Now(), makeModeration(signaling.ActionEnd, ""))
	state, err = loadState(s, ownerEpoch)
	require.NoError(t, err)
	require.Empty(t, state.Chat)
}
