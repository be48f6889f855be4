package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
)

// firstVersion and secondVersion are those of the first two calls of commitRoster.
const firstVersion, secondVersion = 160, 170

var (
	microphoneOn = history.Attempt{Operation: history.OperationMicrophone, IsOn: true}
	handRaise    = history.Attempt{Operation: history.OperationHand, IsOn: true}
)

func makeModeration(action signaling.Action) history.Attempt {
	return history.Attempt{Operation: history.OperationModerate, Action: action, TargetID: "p5"}
}

// addRequest records an attempt from 19 s to 21 s, of the host for a moderation and otherwise of the viewer.
// It is acknowledged at version, or unanswered if that is 0.
func addRequest(f *fixture, attempt history.Attempt, version uint64) *history.Attempt {
	session := f.GetSession(viewer)
	if attempt.Operation == history.OperationModerate {
		session = f.GetSession(0)
	}
	attempt.RequestID, attempt.Start, attempt.End, attempt.RosterVersion = uint64(100+len(session.Attempts)), 19*time.Second, 21*time.Second, version
	if version != 0 {
		attempt.Outcome = history.OutcomeAcknowledged
	}
	session.Attempts = append(session.Attempts, attempt)
	return &session.Attempts[len(session.Attempts)-1]
}

func refuseAttempt(attempt *history.Attempt) {
	attempt.Outcome, attempt.Code = history.OutcomeRefused, signaling.CodeOverloaded
}

// commitViewer commits entry with the viewer's ID and index.
func commitViewer(f *fixture, entry signaling.Member) {
	entry.ID, entry.Index = "p5", viewer+1
	commitRoster(f, nil, entry)
}

func TestViolationsOfMicrophonesHandsAndModerationAreReported(t *testing.T) {
	speaking, muted := signaling.Member{MemberState: signaling.MemberState{Microphone: true}}, signaling.Member{Permission: signaling.PermissionMuted}
	runInjections(t, []injection{
		{name: "acknowledged microphone is absent", check: CheckAcknowledgement, message: "the microphone change was acknowledged", edit: func(f *fixture) {
			addRequest(f, microphoneOn, 150)
		}},
		{name: "acknowledged hand is absent", check: CheckAcknowledgement, message: "the hand change was acknowledged", edit: func(f *fixture) {
			addRequest(f, handRaise, 150)
		}},
		{name: "acknowledged mute is absent", check: CheckAcknowledgement, message: "the moderation was acknowledged", edit: func(f *fixture) {
			addRequest(f, makeModeration(signaling.ActionMute), 150)
		}},
		{name: "acknowledged mute is beyond the log", check: CheckDurability, message: "the moderation was acknowledged", edit: func(f *fixture) {
			addRequest(f, makeModeration(signaling.ActionMute), firstVersion)
		}},
		{name: "refused mute is applied", check: CheckAcknowledgement, message: "that was refused", edit: func(f *fixture) {
			refuseAttempt(addRequest(f, makeModeration(signaling.ActionMute), 0))
			commitViewer(f, muted)
		}},
		{name: "mute is applied to another member", check: CheckAcknowledgement, message: "no pending request", edit: func(f *fixture) {
			addRequest(f, makeModeration(signaling.ActionMute), 0).TargetID = "p4"
			commitViewer(f, muted)
		}},
		{name: "mute is lost", check: CheckAcknowledgement, message: "no pending request", edit: func(f *fixture) {
			addRequest(f, makeModeration(signaling.ActionMute), firstVersion)
			commitViewer(f, muted)
			commitViewer(f, signaling.Member{})
		}},
		{name: "muted member turns its microphone on", check: CheckAcknowledgement, message: "microphone of the muted member", edit: func(f *fixture) {
			addRequest(f, makeModeration(signaling.ActionMute), firstVersion)
			addRequest(f, microphoneOn, secondVersion)
			commitViewer(f, muted)
			commitViewer(f, signaling.Member{MemberState: speaking.MemberState, Permission: signaling.PermissionMuted})
		}},
		{name: "hand change also switches the microphone", check: CheckAcknowledgement, message: "no pending request", edit: func(f *fixture) {
			addRequest(f, handRaise, firstVersion)
			commitViewer(f, signaling.Member{MemberState: speaking.MemberState, HandOrder: 1})
		}},
		{name: "retry raises a lowered hand", check: CheckAcknowledgement, message: "a second time", edit: func(f *fixture) {
			addRequest(f, handRaise, 0)
			addRequest(f, makeModeration(signaling.ActionLowerHand), secondVersion)
			commitViewer(f, signaling.Member{HandOrder: 1})
			commitViewer(f, signaling.Member{})
			commitViewer(f, signaling.Member{HandOrder: 2})
		}},
		{name: "moderation takes effect before it is sent", check: CheckAcknowledgement, message: "not linearizable: the moderation", edit: func(f *fixture) {
			addRequest(f, makeModeration(signaling.ActionMute), firstVersion)
			commitViewer(f, muted)
			views := f.GetSession(1).RosterViews
			views[len(views)-1].At = 18 * time.Second
		}},
		{name: "mute follows an unmute in one commit", edit: func(f *fixture) {
			addRequest(f, microphoneOn, firstVersion)
			addRequest(f, makeModeration(signaling.ActionMute), firstVersion)
			commitViewer(f, muted)
		}},
		{name: "hand follows a permission in one commit", edit: func(f *fixture) {
			addRequest(f, handRaise, firstVersion)
			addRequest(f, makeModeration(signaling.ActionAllowToSpeak), firstVersion)
			commitViewer(f, signaling.Member{Permission: signaling.PermissionSpeak, HandOrder: 1})
		}},
		{name: "hand is raised and lowered in one commit", edit: func(f *fixture) {
			addRequest(f, handRaise, firstVersion)
			addRequest(f, makeModeration(signaling.ActionLowerHand), firstVersion)
			commitViewer(f, signaling.Member{})
		}},
	})
}

// addChat records three messages of the viewer, with the digests 1 to 3, which every member receives.
func addChat(f *fixture) {
	meeting := f.Meetings[0]
	for digest := uint64(1); digest <= 3; digest++ {
		commitRoster(f, nil)
		stored := meeting.Rosters[len(meeting.Rosters)-1]
		addRequest(f, history.Attempt{Operation: history.OperationChat, ChatDigest: digest}, stored.Version)
		meeting.Chat = append(meeting.Chat, history.StoredChat{At: stored.At, Version: stored.Version, Digests: []uint64{digest}})
		for _, session := range meeting.Sessions {
			session.ChatViews = append(session.ChatViews, history.ChatView{At: stored.At, Digest: digest})
		}
	}
}

// setChatViews replaces the messages that session 1 has received. The digest 0 is a gap.
func setChatViews(f *fixture, digests ...uint64) {
	session := f.GetSession(1)
	session.ChatViews = nil
	for _, digest := range digests {
		session.ChatViews = append(session.ChatViews, history.ChatView{At: 21 * time.Second, Digest: digest})
	}
}

func removeStoreLog(f *fixture) {
	f.Manifest.IsExternalCluster, f.Meetings[0].Rosters, f.Meetings[0].Chat = true, nil, nil
}

func TestChatViolationsAreReported(t *testing.T) {
	injections := []injection{
		{name: "every member receives every message", edit: func(*fixture) {}},
		{name: "the same without the store's log", edit: removeStoreLog},
		{name: "gap replaces a message", edit: func(f *fixture) { setChatViews(f, 1, 0, 3) }},
		{name: "final read repeats the messages", edit: func(f *fixture) { f.Meetings[0].Chat = append(f.Meetings[0].Chat, f.Meetings[0].Chat...) }},
		{name: "acknowledged message is absent", check: CheckDurability, message: "does not have it", edit: func(f *fixture) { f.Meetings[0].Chat = f.Meetings[0].Chat[:2] }},
		{name: "member sees an uncommitted message", check: CheckAcknowledgement, message: "never committed", edit: func(f *fixture) { f.Meetings[0].Chat = f.Meetings[0].Chat[:2] }},
		{name: "final read differs", check: CheckDurability, message: "differ from the committed", edit: func(f *fixture) {
			f.Meetings[0].Chat = append(f.Meetings[0].Chat, history.StoredChat{At: 40 * time.Second, Version: firstVersion})
		}},
		{name: "text is altered", check: CheckAcknowledgement, message: "no member sent", edit: func(f *fixture) { f.Meetings[0].Chat[1].Digests[0] = 9 }},
		{name: "refused message is stored", check: CheckAcknowledgement, message: "was refused", edit: func(f *fixture) { refuseAttempt(&f.GetSession(viewer).Attempts[1]) }},
		{name: "retry is stored again", check: CheckAcknowledgement, message: "a second time", edit: func(f *fixture) { f.Meetings[0].Chat[2].Digests = []uint64{2, 3} }},
		{name: "message is delivered twice", check: CheckRosterAgreement, message: "twice", edit: func(f *fixture) { setChatViews(f, 1, 2, 2, 3) }},
		{name: "message is skipped", check: CheckRosterAgreement, message: "skips or reorders", edit: func(f *fixture) { setChatViews(f, 1, 3) }},
		{name: "last message comes first", check: CheckRosterAgreement, message: "skips or reorders", edit: func(f *fixture) { setChatViews(f, 3, 1, 2) }},
		{name: "members of an external cluster disagree", check: CheckRosterAgreement, message: "skips or reorders", edit: func(f *fixture) {
			removeStoreLog(f)
			setChatViews(f, 1, 3, 2)
		}},
		{name: "last message never arrives", check: CheckRosterAgreement, message: "lacked the chat message", edit: func(f *fixture) { setChatViews(f, 1, 2) }},
	}
	for index, current := range injections {
		injections[index].edit = func(f *fixture) {
			addChat(f)
			current.edit(f)
		}
	}
	runInjections(t, injections)
}

func TestSurgeMetricsShowCollapseAndUnansweredRequest(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+"churn: {surge_s: [10, 30], surge_ramp_s: 15, surge_factor: 3}\n")
	addChat(f)
	addRequest(f, handRaise, 0)
	_, summary := runChecks(f)
	for name, expected := range map[string]float64{
		"roster_change_count": 3, "roster_changes_per_s": 0.6, "roster_commits_per_s": 1.2, "surge_commit_rate_share": 0,
		"chat_acknowledgement_ms": 2000, "post_surge_acknowledgement_p50_ms": 21000,
	} {
		require.Contains(t, summary.Metrics, name)
		require.InDelta(t, expected, summary.Metrics[name], 1e-9, name)
	}
}

func TestSurgeMetricsCompareFullLoadWithBestPeriodOfRamp(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+"churn: {surge_s: [20, 35], surge_ramp_s: 10, surge_factor: 3}\n")
	meeting, session := f.Meetings[0], f.Meetings[0].Sessions[0]
	// The second after the surge has the backlog of a store that is no longer throttled.
	for second, commitCount := range map[int]int{22: 40, 26: 60, 30: 30, 34: 45, 35: 900} {
		for range commitCount {
			meeting.Rosters = append(meeting.Rosters, history.StoredRoster{At: time.Duration(second) * time.Second, Version: meeting.Rosters[len(meeting.Rosters)-1].Version + 1})
		}
	}
	for _, code := range []signaling.ErrorCode{signaling.CodeOverloaded, signaling.CodeRateLimited} {
		for range 300 {
			session.Attempts = append(session.Attempts, history.Attempt{
				Operation: history.OperationHand, RequestID: 90, Start: 31 * time.Second, End: 31 * time.Second, Outcome: history.OutcomeRefused, Code: code,
			})
		}
	}
	_, summary := runChecks(f)
	for name, expected := range map[string]float64{"surge_commits_per_s": 15, "surge_commit_rate_share": 0.75, "surge_load_factor": 3} {
		require.InDelta(t, expected, summary.Metrics[name], 1e-9, name)
	}
}

func TestLowestSurgeRateShowsAPauseThatTheMeanHides(t *testing.T) {
	f := historytest.Synthesize(t, historytest.Class+"churn: {surge_s: [15, 35], surge_ramp_s: 5, surge_factor: 3}\n")
	meeting := f.Meetings[0]
	for second := 15; second < 35; second++ {
		for index := 0; index < 10 && second != 22; index++ {
			meeting.Rosters = append(meeting.Rosters, history.StoredRoster{At: time.Duration(second) * time.Second, Version: meeting.Rosters[len(meeting.Rosters)-1].Version + 1})
		}
	}
	_, summary := runChecks(f)
	require.InDelta(t, 1, summary.Metrics["surge_commit_rate_share"], 1e-9)
	require.InDelta(t, 0.8, summary.Metrics["surge_lowest_commit_rate_share"], 1e-9)
}
