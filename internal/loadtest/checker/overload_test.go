package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
)

// addLaterRequest is addRequest for an attempt from 22 s to 23 s, after every member has seen the commits.
func addLaterRequest(f *fixture, attempt history.Attempt, version uint64) {
	added := addRequest(f, attempt, version)
	added.Start, added.End = 22*time.Second, 23*time.Second
}

func TestLostChangesAreReported(t *testing.T) {
	runInjections(t, []injection{
		{name: "unanswered moderation explains one absent hand", edit: func(f *fixture) {
			addRequest(f, makeModeration(signaling.ActionLowerHand), 0)
			addRequest(f, handRaise, firstVersion)
			commitViewer(f, signaling.Member{})
		}},
		{name: "unanswered moderation cannot explain two absent hands", check: CheckAcknowledgement, message: "the hand change was acknowledged at roster version 170", edit: func(f *fixture) {
			addRequest(f, makeModeration(signaling.ActionLowerHand), 0)
			addRequest(f, handRaise, firstVersion)
			addRequest(f, handRaise, secondVersion)
			commitViewer(f, signaling.Member{})
			commitViewer(f, signaling.Member{})
		}},
		{name: "unanswered moderation has already applied", check: CheckAcknowledgement, message: "the hand change was acknowledged at roster version 180", edit: func(f *fixture) {
			addRequest(f, handRaise, firstVersion)
			addRequest(f, makeModeration(signaling.ActionLowerHand), 0)
			addRequest(f, handRaise, 180)
			commitViewer(f, signaling.Member{HandOrder: 1})
			commitViewer(f, signaling.Member{})
			commitViewer(f, signaling.Member{})
		}},
		{name: "lost change is acknowledged at the version of an equal earlier one", check: CheckAcknowledgement, message: "version 170 was seen before it was sent", edit: func(f *fixture) {
			addRequest(f, handRaise, firstVersion)
			addRequest(f, makeModeration(signaling.ActionLowerHand), secondVersion)
			commitViewer(f, signaling.Member{HandOrder: 1})
			commitViewer(f, signaling.Member{})
			addLaterRequest(f, handRaise, firstVersion)
		}},
		{name: "change without effect is acknowledged at the current version", edit: func(f *fixture) {
			addRequest(f, handRaise, firstVersion)
			commitViewer(f, signaling.Member{HandOrder: 1})
			addLaterRequest(f, handRaise, firstVersion)
		}},
	})
}

func TestAcknowledgementInGapOfStoreLogInvalidatesRun(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class)
	addRequest(f, handRaise, firstVersion)
	appendSnapshot(f, secondVersion, len(f.Meetings[0].Rosters))
	checks, summary := runChecks(f)
	require.Equal(t, []string{"1 requests were acknowledged at roster versions in a gap of the store's log"}, checks.ListInvalidities(summary))
}

// addRenewedJoin makes the viewer's first join unanswered and its entry expire. A second join is acknowledged
// with memberIndex at 17 s, but the store's watch reports every commit only at 20 s.
func addRenewedJoin(f *fixture, memberIndex uint32) {
	session := f.GetSession(viewer)
	commitRoster(f, []string{"p5"})
	commitRoster(f, nil, signaling.Member{ID: "p5", Index: memberIndex})
	for index := range f.Meetings[0].Rosters {
		f.Meetings[0].Rosters[index].At = 20 * time.Second
	}
	renewed := session.Attempts[0]
	renewed.RequestID, renewed.MemberIndex, renewed.RosterVersion = 2, memberIndex, secondVersion
	renewed.Start, renewed.End = 16*time.Second, 17*time.Second
	session.Attempts[0].Outcome, session.Attempts[0].Code = history.OutcomeRefused, signaling.CodeOutcomeUnknown
	session.Attempts, session.Connections = append(session.Attempts, renewed), []history.Connection{{At: renewed.End, IsOpen: true}}
}

func TestLateRecordsAreOrderedByVersion(t *testing.T) {
	runInjections(t, []injection{
		{name: "expiry of an unacknowledged entry is recorded after the next admission", edit: func(f *fixture) { addRenewedJoin(f, 77) }},
		{name: "recreated meeting reuses the member index", edit: func(f *fixture) { addRenewedJoin(f, viewer+1) }},
		{name: "acknowledged entry is removed too", check: CheckDurability, message: "roster version 180 removes the member", edit: func(f *fixture) {
			addRenewedJoin(f, 77)
			commitRoster(f, []string{"p5"})
		}},
	})
}
