package roster_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rostertest"
)

// faultModel drives a roster through retries, lost commits, commits that apply late, and takeovers.
type faultModel struct {
	*writer
	requests []*roster.Request
	// delayed has attempts that timed out and may still reach the store.
	delayed []func()
	// versions has the acknowledged version of each request, and replicas the content of each visible version.
	versions map[*roster.Request]uint64
	replicas map[uint64]rostertest.Replica
}

func (m *faultModel) submitNewRequest(t *rapid.T) {
	participantID := rapid.SampledFrom([]string{"teacher", "a", "b"}).Draw(t, "participant")
	request := m.makeJoin(participantID, map[bool]signaling.Role{true: signaling.RoleTeacher, false: signaling.RoleStudent}[participantID == "teacher"])
	request.SessionID = fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "session"))
	switch rapid.IntRange(0, 4).Draw(t, "kind") {
	case 0:
		request.Join, request.Leave = nil, true
	case 1:
		request.Join, request.Change = nil, &signaling.Change{Microphone: new(rapid.Bool().Draw(t, "microphone")), Hand: new(rapid.Bool().Draw(t, "hand"))}
	case 2:
		request.Join, request.Moderate = nil, rapid.SampledFrom([]*signaling.Moderate{
			{Action: signaling.ActionMuteAll}, {Action: signaling.ActionUnmuteAll}, {Action: signaling.ActionEnd},
			{Action: signaling.ActionRemove, ParticipantID: "a"}, {Action: signaling.ActionAllowToSpeak, ParticipantID: "b"},
		}).Draw(t, "action")
	}
	m.requests = append(m.requests, request)
	require.Nil(t, m.Submit(m.now, request))
}

// replaceOwner gives each join a new index, as the new owner does for a retry: a reserved index is not durable.
func (m *faultModel) replaceOwner(*rapid.T) {
	m.takeOver()
	for _, request := range m.requests {
		if request.Join != nil {
			request.Join.Member.Index = m.ReserveIndex()
		}
	}
}

func (m *faultModel) attemptCommit(t *rapid.T) {
	commit, ownerEpoch := m.BeginCommit(time.Unix(0, 0)), m.ownerEpoch
	if commit == nil {
		return
	}
	status, version := rapid.SampledFrom([]roster.CommitStatus{roster.StatusApplied, roster.StatusUnknown, roster.StatusNotSubmitted}).Draw(t, "status"), uint64(0)
	switch status {
	case roster.StatusApplied:
		status, version = m.store.Apply(ownerEpoch, commit)
		require.Equal(t, roster.StatusApplied, status)
	case roster.StatusUnknown:
		m.delayed = append(m.delayed, func() { m.store.Apply(ownerEpoch, commit) })
	}
	for _, outcome := range m.FinishCommit(m.now, status, version).Outcomes {
		if earlier := m.versions[outcome.Request]; outcome.Err == nil {
			require.Contains(t, []uint64{0, outcome.Version}, earlier, "a request has one version")
			m.versions[outcome.Request] = outcome.Version
		}
	}
}

func (m *faultModel) checkInvariants(t *rapid.T) {
	current := m.getReplica()
	if state, _ := m.store.ReadState(); m.IsIdle() {
		require.Equal(t, rostertest.NewReplica(roster.New(state, roster.Options{}, 0).GetSnapshot()), current, "the visible roster is the stored one")
	}
	for version, earlier := range m.replicas {
		for _, hasCompactHands := range []bool{false, true} {
			if replica := earlier; version != 0 {
				replica.Members = maps.Clone(earlier.Members)
				require.NoError(t, replica.ApplyDelta(m.GetDelta(version, hasCompactHands)))
				require.Equal(t, current, replica, "the delta from version %d", version)
			}
		}
	}
	m.replicas[current.Version] = current
	for _, member := range current.Members {
		require.True(t, !member.Microphone || member.CanSpeak(current.Settings))
	}
}

func TestRosterMatchesStoreAndDeltasUnderFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &faultModel{writer: newWriter(t, roster.Options{}), versions: map[*roster.Request]uint64{}, replicas: map[uint64]rostertest.Replica{}}
		m.submitNewRequest(t)
		t.Repeat(map[string]func(*rapid.T){
			"":       m.checkInvariants,
			"submit": m.submitNewRequest,
			"commit": m.attemptCommit,
			"submit and commit": func(t *rapid.T) {
				m.submitNewRequest(t)
				m.attemptCommit(t)
			},
			"retry":     func(t *rapid.T) { require.Nil(t, m.Submit(m.now, rapid.SampledFrom(m.requests).Draw(t, "request"))) },
			"take over": m.replaceOwner,
			"apply late": func(t *rapid.T) {
				if len(m.delayed) > 0 {
					m.delayed[rapid.IntRange(0, len(m.delayed)-1).Draw(t, "attempt")]()
				}
			},
			"advance time": func(*rapid.T) {
				m.now += roster.DefaultMemberTimeout / 2
				m.Tick(m.now, 0)
			},
		})
	})
}
