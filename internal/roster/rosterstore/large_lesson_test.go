package rosterstore

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

// largeLesson is a meeting at the documented limits, with attendance and a webhook.
type largeLesson struct {
	*roster.Roster
	t          *testing.T
	store      testStore
	ownerEpoch uint64
	wallTime   time.Time
	ids        []string
	joinCount  int
}

var longText = strings.Repeat("m", 128)

func startLargeLesson(t *testing.T) *largeLesson {
	t.Parallel()
	l := &largeLesson{t: t, store: startStore(t), wallTime: time.Now()}
	for index := range signaling.MaxMeetingSize {
		l.ids = append(l.ids, fmt.Sprintf("%0128d", index))
	}
	l.changeOwner()
	return l
}

func (l *largeLesson) changeOwner() {
	l.ownerEpoch = storetest.SetOwner(l.t, l.store.client, longText, "owner")
	result := make(chan error, 1)
	l.store.Load(longText, l.ownerEpoch, func(state roster.State, err error) {
		l.Roster = roster.New(state, roster.Options{}, 0)
		result <- err
	})
	require.NoError(l.t, <-result)
}

func (l *largeLesson) commitOnce() (update roster.Update, hasCommitted bool) {
	commit, statuses := l.BeginCommit(l.wallTime), make(chan roster.CommitStatus, 1)
	if commit == nil {
		return update, false
	}
	l.store.Commit(longText, l.ownerEpoch, commit, func(status roster.CommitStatus, version uint64) {
		update = l.FinishCommit(0, status, version)
		statuses <- status
	})
	require.Equal(l.t, roster.StatusApplied, <-statuses)
	return update, true
}

// commitAll returns once every request has its acknowledgement.
func (l *largeLesson) commitAll(requests ...*roster.Request) {
	for _, request := range requests {
		require.Nil(l.t, l.Submit(0, request))
	}
	for remainingCount := len(requests); remainingCount > 0; {
		update, hasCommitted := l.commitOnce()
		require.True(l.t, hasCommitted)
		for _, outcome := range update.Outcomes {
			require.Nil(l.t, outcome.Err)
			remainingCount--
		}
	}
}

func (l *largeLesson) joinAll(teacherCount int) {
	var requests []*roster.Request
	l.joinCount++
	for index, participantID := range l.ids {
		request := makeJoin(l.Roster, participantID, fmt.Sprintf("%064d", l.joinCount), signaling.RoleStudent)
		if request.Join.Member.Name = longText; index < teacherCount {
			request.Join.Member.Role = signaling.RoleTeacher
		}
		requests = append(requests, request)
	}
	l.commitAll(requests...)
}

func TestEveryActionOnLargestLessonCommits(t *testing.T) {
	l := startLargeLesson(t)
	for range 5 {
		l.joinAll(1)
	}
	l.commitAll(makeModeration(signaling.ActionMuteAll, ""))
	for _, participantID := range l.ids[1:] {
		require.False(t, l.FindParticipant(participantID).Microphone)
	}
	l.commitAll(makeModeration(signaling.ActionEnd, ""))
	require.Zero(t, l.GetMemberCount())
	require.Zero(t, l.GetLesson().ID)

	for _, participantID := range l.ids {
		require.Nil(t, l.Submit(0, makeJoin(l.Roster, participantID, "waiting", signaling.RoleStudent)))
	}
	for !l.IsIdle() {
		l.commitOnce()
	}
	admitAll := makeModeration(signaling.ActionAdmitAll, "")
	admitAll.LobbyVersion = l.GetVersion()
	require.Nil(t, l.Submit(0, admitAll))
	update, _ := l.commitOnce()
	require.Empty(t, update.Outcomes, "the admissions exceed one commit")
	l.changeOwner()
	l.commitAll(&roster.Request{OperatorID: "reader"})
	for _, participantID := range l.ids {
		require.True(t, l.FindParticipant(participantID).IsAdmitted)
	}
}

func TestNewOwnerFinishesEndOfLargestLesson(t *testing.T) {
	l := startLargeLesson(t)
	l.joinAll(1)
	require.Nil(t, l.Submit(0, makeModeration(signaling.ActionEnd, "")))
	update, _ := l.commitOnce()
	require.Empty(t, update.Outcomes)
	l.changeOwner()
	l.commitAll(&roster.Request{OperatorID: "reader"})
	require.Zero(t, l.GetMemberCount())
	require.Zero(t, l.GetLesson().ID)
}
