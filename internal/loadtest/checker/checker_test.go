package checker

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

type fixture = historytest.Fixture

var makePeriod = historytest.MakePeriod

// viewer is a session of historytest.Class that publishes nothing. Its main tile shows session 0.
const viewer = 5

// injection edits a flawless history. If check is 0, the result must be legitimate.
type injection struct {
	name string
	// sections are appended to historytest.Class.
	sections string
	edit     func(f *fixture)
	check    Check
	message  string
}

func runChecks(f *fixture) (*Checker, *score.Summary) {
	scorer := score.NewScorer(f.Manifest, f.Plan, f.Run)
	tally, worker, checks := scorer.NewTally(), New(scorer), New(scorer)
	for _, meeting := range f.Meetings {
		tally.AddMeeting(meeting)
		worker.CheckMeeting(meeting, tally)
	}
	summary := scorer.Summarize(tally)
	checks.Merge(worker)
	checks.CheckRun(summary)
	return checks, summary
}

func runInjections(t *testing.T, injections []injection) {
	t.Helper()
	for _, current := range injections {
		t.Run(current.name, func(t *testing.T) {
			f := historytest.Synthesize(t, historytest.Class+current.sections)
			current.edit(f)
			checks, summary := runChecks(f)
			if current.check == 0 {
				require.Zero(t, summary.Metrics["promise_violation_count"], "%+v", checks.Results)
				return
			}
			require.True(t, slices.ContainsFunc(checks.getResult(current.check).Examples, func(violation Violation) bool {
				return strings.Contains(violation.Message, current.message)
			}), "expected %q in check %d: %+v", current.message, current.check, checks.Results)
			require.Positive(t, summary.Metrics["promise_violation_count"])
			require.Equal(t, current.check <= CheckBaseLayer || current.check == CheckRooms, summary.Metrics["safety_violation_count"] > 0)
		})
	}
}

func TestFlawlessRunWithChurnBreaksNoPromise(t *testing.T) {
	f := historytest.Synthesize(t, strings.Replace(historytest.Class, "meeting_count: 1", "meeting_count: 6", 1)+`
churn: {rejoins_per_participant_minute: 1, rejoin_delay_s: [1, 5], camera_toggles_per_participant_minute: 1, mean_speaker_change_interval_s: 8}
link_changes: [{type: random_steps, start_s: 5, end_s: 30, downlink_kbps: [120, 2500], hold_s: [4, 8], restore_hold_s: [4, 8]}]
`)
	checks, summary := runChecks(f)
	for _, result := range checks.Results[:CheckLayerFit] {
		require.Empty(t, result.Examples, "check %d", result.Check)
		require.Positive(t, result.ObservationCount, "check %d", result.Check)
	}
	require.Empty(t, checks.ListInvalidities(summary))
}

// commitRoster appends a stored version at 20 s, which every member of the fixture sees.
func commitRoster(f *fixture, removed []string, updated ...signaling.Member) {
	meeting := f.Meetings[0]
	stored := history.StoredRoster{At: 20 * time.Second, Version: meeting.Rosters[len(meeting.Rosters)-1].Version + 10, Removed: removed, Updated: updated}
	meeting.Rosters = append(meeting.Rosters, stored)
	log := New(score.NewScorer(f.Manifest, f.Plan, f.Run)).replayRosters(meeting)
	for _, session := range meeting.Sessions {
		session.RosterViews = append(session.RosterViews, history.RosterView{At: stored.At, Version: stored.Version, Digest: log.digest})
	}
}

func makeViewerEntry(hasCamera bool) signaling.Member {
	return signaling.Member{ID: "p5", Index: viewer + 1, MemberState: signaling.MemberState{Camera: hasCamera}}
}

// addChange records an attempt of the viewer to turn its camera on.
func addChange(f *fixture, start time.Duration, outcome history.Outcome, code signaling.ErrorCode, version uint64) {
	session := f.GetSession(viewer)
	session.Attempts = append(session.Attempts, history.Attempt{
		Operation: history.OperationChange, RequestID: 99, Start: start, End: start + 50*time.Millisecond,
		Outcome: outcome, Code: code, RosterVersion: version, State: signaling.MemberState{Camera: true},
	})
}

func TestAcknowledgementViolationsAreReported(t *testing.T) {
	runInjections(t, []injection{
		{name: "acknowledged change is absent", check: CheckAcknowledgement, message: "the change was acknowledged at roster version 150", edit: func(f *fixture) {
			addChange(f, 19*time.Second, history.OutcomeAcknowledged, "", 150)
		}},
		{name: "refused change is applied", check: CheckAcknowledgement, message: "that was refused", edit: func(f *fixture) {
			addChange(f, 19*time.Second, history.OutcomeRefused, signaling.CodeUnavailable, 0)
			commitRoster(f, nil, makeViewerEntry(true))
		}},
		{name: "refused join is applied", check: CheckAcknowledgement, message: "that was refused", edit: func(f *fixture) {
			attempt := &f.GetSession(viewer).Attempts[0]
			attempt.Outcome, attempt.Code = history.OutcomeRefused, signaling.CodeMeetingFull
		}},
		{name: "change with an unknown outcome is applied once", edit: func(f *fixture) {
			addChange(f, 19*time.Second, history.OutcomeRefused, signaling.CodeOutcomeUnknown, 0)
			commitRoster(f, nil, makeViewerEntry(true))
		}},
		{name: "timed-out change is not applied", edit: func(f *fixture) { addChange(f, 19*time.Second, history.OutcomeUnanswered, "", 0) }},
		{name: "timed-out join is applied twice", check: CheckAcknowledgement, message: "a second time", edit: func(f *fixture) {
			f.GetSession(viewer).Attempts[0].Outcome = history.OutcomeDropped
			commitRoster(f, nil, signaling.Member{ID: "p5", Index: 77})
		}},
		{name: "change is applied before it was sent", check: CheckAcknowledgement, message: "no pending request", edit: func(f *fixture) {
			addChange(f, 30*time.Second, history.OutcomeUnanswered, "", 0)
			commitRoster(f, nil, makeViewerEntry(true))
		}},
		{name: "version order contradicts real time", check: CheckAcknowledgement, message: "not linearizable", edit: func(f *fixture) {
			addChange(f, 19*time.Second, history.OutcomeAcknowledged, "", 160)
			commitRoster(f, nil, makeViewerEntry(true))
			views := f.GetSession(1).RosterViews
			views[len(views)-1].At = 18 * time.Second
		}},
		{name: "member sees an uncommitted change", check: CheckAcknowledgement, message: "never committed", edit: func(f *fixture) {
			session := f.GetSession(0)
			session.RosterViews = slices.Insert(session.RosterViews, 1, history.RosterView{At: session.RosterViews[0].At, Version: 105, Digest: 1})
		}},
		{name: "unknown member is stored", check: CheckAcknowledgement, message: "never asked to join", edit: func(f *fixture) {
			commitRoster(f, nil, signaling.Member{ID: "stranger", Index: 50})
		}},
		{name: "external cluster acknowledges an old version", check: CheckAcknowledgement, message: "not linearizable", edit: func(f *fixture) {
			f.Manifest.IsExternalCluster, f.Meetings[0].Rosters = true, nil
			for _, session := range f.Meetings[0].Sessions {
				session.Attempts[0].RosterVersion = 100
			}
		}},
		{name: "external cluster has no store log", edit: func(f *fixture) {
			f.Manifest.IsExternalCluster, f.Meetings[0].Rosters, f.Meetings[0].Assignments = true, nil, nil
		}},
	})
}

// appendSnapshot appends a final read of the store that has the first memberCount members.
func appendSnapshot(f *fixture, version uint64, memberCount int) {
	meeting := f.Meetings[0]
	snapshot := history.StoredRoster{At: 41 * time.Second, Version: version, IsSnapshot: true}
	for _, stored := range meeting.Rosters[:memberCount] {
		snapshot.Updated = append(snapshot.Updated, stored.Updated...)
	}
	meeting.Rosters = append(meeting.Rosters, snapshot)
}

func TestDurabilityViolationsAreReported(t *testing.T) {
	runInjections(t, []injection{
		{name: "final read matches the log", edit: func(f *fixture) { appendSnapshot(f, 150, 6) }},
		{name: "final read fills a gap of the log", edit: func(f *fixture) {
			appendSnapshot(f, 150, 6)
			f.Meetings[0].Rosters = slices.Delete(f.Meetings[0].Rosters, 3, 6)
		}},
		{name: "acknowledged join is lost", check: CheckDurability, message: "the store's last version is 140", edit: func(f *fixture) {
			f.Meetings[0].Rosters = f.Meetings[0].Rosters[:5]
		}},
		{name: "store rolls back", check: CheckDurability, message: "although version 150 was committed", edit: func(f *fixture) { appendSnapshot(f, 130, 4) }},
		{name: "store loses a member", check: CheckDurability, message: "differ from the 6 committed", edit: func(f *fixture) { appendSnapshot(f, 150, 5) }},
		{name: "store reuses a version", check: CheckDurability, message: "version 140 after version 150", edit: func(f *fixture) {
			f.Meetings[0].Rosters = append(f.Meetings[0].Rosters, history.StoredRoster{At: 20 * time.Second, Version: 140})
		}},
		{name: "connected member is removed", check: CheckDurability, message: "was connected and had not left", edit: func(f *fixture) { commitRoster(f, []string{"p5"}) }},
		{name: "member is removed while its acknowledgement is in flight", check: CheckDurability, message: "was connected and had not left", edit: func(f *fixture) {
			f.GetSession(viewer).Connections, f.GetSession(viewer).Attempts[0].End = nil, 21*time.Second
			commitRoster(f, []string{"p5"})
		}},
		{name: "unacknowledged entry expires before a later join", edit: func(f *fixture) {
			session := f.GetSession(viewer)
			commitRoster(f, []string{"p5"})
			commitRoster(f, nil, signaling.Member{ID: "p5", Index: 77})
			renewed := session.Attempts[0]
			renewed.RequestID, renewed.MemberIndex, renewed.RosterVersion = 2, 77, f.Meetings[0].Rosters[len(f.Meetings[0].Rosters)-1].Version
			renewed.Start, renewed.End = 19*time.Second, 20*time.Second
			session.Attempts[0].Outcome, session.Attempts[0].Code = history.OutcomeRefused, signaling.CodeOutcomeUnknown
			session.Attempts, session.Connections = append(session.Attempts, renewed), []history.Connection{{At: renewed.End, IsOpen: true}}
		}},
		{name: "disconnected member expires", edit: func(f *fixture) {
			session := f.GetSession(viewer)
			session.Connections = append(session.Connections, history.Connection{At: 5 * time.Second})
			commitRoster(f, []string{"p5"})
		}},
	})
}

func TestRosterDisagreementIsReported(t *testing.T) {
	delayLastView := func(f *fixture) {
		views := f.GetSession(0).RosterViews
		views[len(views)-1].At += 6 * time.Second
	}
	runInjections(t, []injection{
		{name: "equal versions differ", check: CheckRosterAgreement, message: "differs from another record", edit: func(f *fixture) { f.GetSession(0).RosterViews[2].Digest++ }},
		{name: "version decreases", check: CheckRosterAgreement, message: "decreased", edit: func(f *fixture) {
			session := f.GetSession(0)
			session.RosterViews = append(session.RosterViews, session.RosterViews[0])
		}},
		{name: "member converges late", check: CheckRosterAgreement, message: "outdated for 6.0 s", edit: delayLastView},
		{name: "member never converges", check: CheckRosterAgreement, message: "stayed outdated", edit: func(f *fixture) {
			f.GetSession(0).RosterViews = f.GetSession(0).RosterViews[:5]
		}},
		{name: "member converges soon after a gateway recovers", sections: "faults: [{at_s: 1, type: pause, target: gateway_with_most_meetings, duration_s: 4}]", edit: func(f *fixture) {
			f.InjectFault(0, "north-gateway-1")
			delayLastView(f)
		}},
	})
}

var secondAssignment = []history.Forwarder{historytest.SecondForwarder}

func TestAssignmentViolationsAreReported(t *testing.T) {
	addView := func(f *fixture, epoch uint64) {
		session := f.GetSession(viewer)
		session.AssignmentViews = append(session.AssignmentViews, history.AssignmentView{At: 41 * time.Second, Epoch: epoch, Forwarders: secondAssignment})
	}
	runInjections(t, []injection{
		{name: "one epoch names two sets", check: CheckAssignment, message: "in another record", edit: func(f *fixture) { addView(f, historytest.Epoch) }},
		{name: "client's epoch decreases", check: CheckAssignment, message: "the epoch decreased", edit: func(f *fixture) { addView(f, historytest.Epoch-1) }},
		{name: "epoch was never committed", check: CheckAssignment, message: "never committed", edit: func(f *fixture) { addView(f, historytest.Epoch+1) }},
		{name: "stored epoch decreases", check: CheckAssignment, message: "stored epoch decreased", edit: func(f *fixture) {
			f.Meetings[0].Assignments = append(f.Meetings[0].Assignments, history.StoredAssignment{At: time.Second, Epoch: 3})
		}},
		{name: "transport leads to an unassigned forwarder", check: CheckAssignment, message: "which no assignment names", edit: func(f *fixture) {
			f.GetSession(viewer).OpenedTransports[0].Forwarder = 999
		}},
	})
}

// failOver moves the meeting to the second forwarder at 20 s. The clients learn it 100 ms later.
func failOver(f *fixture) {
	const committedAt, learnedAt = 20*time.Second - time.Millisecond, 20100 * time.Millisecond
	meeting := f.Meetings[0]
	meeting.Assignments = append(meeting.Assignments, history.StoredAssignment{At: committedAt, Epoch: 11, Forwarders: secondAssignment})
	for _, session := range meeting.Sessions {
		session.AssignmentViews = append(session.AssignmentViews, history.AssignmentView{At: learnedAt, Epoch: 11, Forwarders: secondAssignment})
		session.OpenedTransports = append(session.OpenedTransports, history.TransportOpened{At: learnedAt, TransportID: 2, Forwarder: historytest.SecondForwarder.Incarnation})
		for index, run := range session.WireRuns {
			if run.LatestCapture > committedAt {
				session.WireRuns[index].TransportID = 2
			}
		}
	}
}

func TestStaleDeliveryIsReported(t *testing.T) {
	addStalePacket := func(capturedAt, acceptedAt time.Duration) func(*fixture) {
		return func(f *fixture) {
			failOver(f)
			session := f.GetSession(viewer)
			session.WireRuns = append(session.WireRuns, history.WireRun{TransportID: 1, At: 20050 * time.Millisecond, LatestCapture: capturedAt, LastAcceptedAt: acceptedAt})
		}
	}
	runInjections(t, []injection{
		{name: "old packet arrives and is filtered", edit: addStalePacket(19900*time.Millisecond, 0)},
		{name: "old packet is accepted before the client learns", edit: addStalePacket(19900*time.Millisecond, 20050*time.Millisecond)},
		{name: "packet captured after the commit is sent", check: CheckStaleForwarder, message: "sent a packet captured at 20.010 s", edit: addStalePacket(20010*time.Millisecond, 0)},
		{name: "packet is accepted after the client learns", check: CheckStaleForwarder, message: "after it had learned", edit: addStalePacket(19900*time.Millisecond, 20200*time.Millisecond)},
		{name: "later readmission does not excuse the packet", check: CheckStaleForwarder, message: "sent a packet captured", edit: func(f *fixture) {
			addStalePacket(20010*time.Millisecond, 0)(f)
			f.Meetings[0].Assignments = append(f.Meetings[0].Assignments, history.StoredAssignment{
				At: 30 * time.Second, Epoch: 12, Forwarders: []history.Forwarder{historytest.FirstForwarder, historytest.SecondForwarder},
			})
		}},
	})
}

func TestReorderingAndDuplicatesAreReported(t *testing.T) {
	addUplinkRepair := func(f *fixture, share float64) {
		for _, session := range f.Meetings[0].Sessions {
			session.SentBytes.RepairBytes = int64(float64(session.SentBytes.MediaBytes) * share / (1 - share))
		}
	}
	addRepair := func(f *fixture, share float64) {
		for _, session := range f.Meetings[0].Sessions {
			session.ReceivedBytes.RepairBytes = int64(float64(session.ReceivedBytes.MediaBytes) * share / (1 - share))
		}
	}
	runInjections(t, []injection{
		{name: "client delivers a duplicate", check: CheckOrder, message: "the client delivered", edit: func(f *fixture) {
			session := f.GetSession(viewer)
			duplicate := session.DeliveredRuns[len(session.DeliveredRuns)-1]
			duplicate.FirstSequence = duplicate.LastSequence
			session.DeliveredRuns = append(session.DeliveredRuns, duplicate)
		}},
		{name: "forwarder sends out of order", check: CheckOrder, message: "outside RTX", edit: func(f *fixture) {
			session := f.GetSession(viewer)
			session.WireRuns = append(session.WireRuns, session.WireRuns[10])
		}},
		{name: "replay filter discards a packet", check: CheckOrder, message: "twice; SRTP's replay filter", edit: func(f *fixture) {
			f.GetSession(viewer).Duplicates = []history.Duplicates{{ReplayCount: 1}}
		}},
		{name: "two transports carry one packet", check: CheckOrder, message: "another transport", edit: func(f *fixture) {
			f.GetSession(viewer).Duplicates = []history.Duplicates{{OverlapCount: 1}}
		}},
		{name: "repair is 0.9% on clean links", edit: func(f *fixture) { addRepair(f, 0.009) }},
		{name: "repair is 1.1% on clean links", check: CheckOrder, message: "1.1 percent", edit: func(f *fixture) { addRepair(f, 0.011) }},
		{name: "repair is 0.9% on a clean uplink", edit: func(f *fixture) { addUplinkRepair(f, 0.009) }},
		{name: "repair is 1.1% on a clean uplink", check: CheckOrder, message: "1.1 percent of the sent", edit: func(f *fixture) { addUplinkRepair(f, 0.011) }},
		{name: "repair is 20% on a lossy link", edit: func(f *fixture) {
			session := f.GetSession(viewer)
			session.ReceivedBytes.RepairBytes = session.ReceivedBytes.MediaBytes / 4
			session.LinkSamples = []history.LinkSample{{Downlink: history.LinkCounters{LostPacketCount: 1}}}
		}},
		{name: "picture is delivered twice", check: CheckOrder, message: "was delivered after picture", edit: func(f *fixture) {
			pictures := f.GetSession(viewer).Pictures
			pictures[0] = slices.Insert(pictures[0], 100, pictures[0][100])
		}},
	})
}

// dropInQueue lets the viewer's downlink drop the pictures of source.
func dropInQueue(f *fixture, source history.SessionID, period scenario.Interval) {
	f.DropPictures(viewer, source, period)
	f.GetSession(viewer).LinkSamples = []history.LinkSample{{Interval: period, Downlink: history.LinkCounters{DroppedPacketCount: 1}}}
}

func TestSwitchWithoutKeyframeIsReported(t *testing.T) {
	runInjections(t, []injection{
		{name: "both switches are at keyframes", edit: func(f *fixture) { f.SetLayer(viewer, 0, makePeriod(10, 20), 1) }},
		{name: "keyframe of the switch is lost", edit: func(f *fixture) {
			f.SetLayer(viewer, 0, makePeriod(10, 20), 1)
			dropInQueue(f, 0, makePeriod(10, 10.1))
		}},
		{name: "downshift", check: CheckKeyframeSwitch, message: "from layer 2 to 1", edit: func(f *fixture) { f.SetLayer(viewer, 0, makePeriod(10.2, 20), 1) }},
		{name: "upshift", check: CheckKeyframeSwitch, message: "from layer 0 to 2", edit: func(f *fixture) { f.SetLayer(viewer, 0, makePeriod(10, 20.2), 0) }},
		{name: "picture was never sent", check: CheckKeyframeSwitch, message: "not in the record of any sender", edit: func(f *fixture) {
			f.GetSession(viewer).Pictures[4] = []history.ReceivedPicture{{Number: 1}}
		}},
	})
}

func TestChangeOfFrameRateWithoutKeyframeIsReported(t *testing.T) {
	reduceFrameRate := func(period scenario.Interval) func(*fixture) {
		return func(f *fixture) {
			sent, patternIndex := f.GetSession(0).SentPictures, 0
			for index := range sent {
				sent[index].IsKeyframe = sent[index].IsKeyframe && sent[index].CapturedAt.Round(100*time.Millisecond)%(5*time.Second) == 0
				if patternIndex++; sent[index].IsKeyframe {
					patternIndex = 0
				}
				sent[index].ReferenceDistance = []uint8{4, 1, 2, 1}[patternIndex%scenario.TemporalPeriod]
			}
			pictures := f.GetSession(viewer).Pictures
			pictures[0] = slices.DeleteFunc(pictures[0], func(picture history.ReceivedPicture) bool {
				return period.Contains(sent[picture.Number].CapturedAt) && sent[picture.Number].ReferenceDistance != scenario.TemporalPeriod
			})
		}
	}
	runInjections(t, []injection{
		{name: "both changes are at keyframes, but the base layer fits", check: CheckBaseLayer, edit: reduceFrameRate(makePeriod(10, 20))},
		{name: "reduction", check: CheckKeyframeSwitch, message: "changed its frame rate", edit: reduceFrameRate(makePeriod(10.2, 20))},
		{name: "restoration", check: CheckKeyframeSwitch, message: "changed its frame rate", edit: reduceFrameRate(makePeriod(10, 20.7))},
	})
	f := historytest.Synthesize(t, historytest.Class)
	reduceFrameRate(makePeriod(10, 20))(f)
	checks, _ := runChecks(f)
	require.Empty(t, checks.getResult(CheckKeyframeSwitch).Examples)
}

func TestEvictionIsReported(t *testing.T) {
	const outage = "link_changes: [{type: step, at_s: 10, hold_s: 20, downlink_kbps: 0}]"
	evict := func(code signaling.ErrorCode) func(*fixture) {
		return func(f *fixture) {
			f.GetSession(viewer).Evictions = []history.Eviction{{At: 31 * time.Second, Code: code}}
		}
	}
	runInjections(t, []injection{
		{name: "expiry on a working link", check: CheckDurability, message: "was evicted", edit: evict(signaling.CodeSessionEnded)},
		{name: "expiry after an outage", sections: outage, edit: evict(signaling.CodeSessionEnded)},
		{name: "replacement without a newer session", sections: outage, check: CheckDurability, message: "session_replaced", edit: evict(signaling.CodeSessionReplaced)},
	})
}

func TestMissingAnswerIsReported(t *testing.T) {
	prependAttempt := func(attempt history.Attempt) func(*fixture) {
		return func(f *fixture) {
			session := f.GetSession(viewer)
			attempt.RequestID = session.Attempts[0].RequestID
			session.Attempts = slices.Insert(session.Attempts, 0, attempt)
		}
	}
	timeOut := func(f *fixture) {
		attempt := &f.GetSession(viewer).Attempts[0]
		attempt.Outcome, attempt.End = history.OutcomeUnanswered, attempt.Start+6*time.Second
	}
	refuseRehoming := prependAttempt(history.Attempt{Operation: history.OperationRehome, Start: 20 * time.Second, End: 20 * time.Second, Outcome: history.OutcomeRefused, Code: signaling.CodeOverloaded})
	refuseAtHalfLoad := func(f *fixture) {
		refuseRehoming(f)
		for _, forwarder := range []history.Forwarder{historytest.FirstForwarder, historytest.SecondForwarder} {
			f.Run.EgressSamples = append(f.Run.EgressSamples, history.EgressSample{Second: 20, Forwarder: forwarder.Name, OfferedBytes: 6_300_000})
		}
	}
	const killAt19s = "faults: [{at_s: 19, type: kill, target: forwarder_with_most_viewers}]"
	const throttleAndKill = `faults:
- {at_s: 10, type: cpu_throttle, target: forwarder_with_most_viewers, fraction_of_recent_usage: 0.5, duration_s: %d}
- {at_s: 19, type: kill, target: forwarder_with_most_viewers}`
	refuseAfterThrottle := func(f *fixture) {
		refuseRehoming(f)
		f.InjectFault(0, historytest.FirstForwarder.Name)
		f.InjectFault(1, historytest.SecondForwarder.Name)
	}
	refuseWithLayouts := func(f *fixture, thumbnailCount int) {
		refuseRehoming(f)
		f.InjectFault(0, historytest.SecondForwarder.Name)
		for _, session := range f.Meetings[0].Sessions {
			session.Participant.Layout.ThumbnailCount = thumbnailCount
		}
	}
	refuseAtCPUTime := func(f *fixture, cpuTime time.Duration, thumbnailCount int) {
		refuseWithLayouts(f, thumbnailCount)
		f.Manifest.ForwarderCoreCount, f.Plan.Scenario.Cluster.CoresPerForwarder = 2, 1
		name := historytest.FirstForwarder.Name
		f.Run.NodeSamples = append(f.Run.NodeSamples, history.NodeSample{Interval: makePeriod(20, 21), Name: name, CPUTime: cpuTime})
		f.Run.EgressSamples = append(f.Run.EgressSamples, history.EgressSample{Second: 20, Forwarder: name, OfferedBytes: 1_000_000})
	}
	runInjections(t, []injection{
		{name: "join times out", check: CheckExplicitAnswer, message: "neither an acceptance nor an error code", edit: timeOut},
		{name: "join times out at a paused gateway", sections: "faults: [{at_s: 0, type: pause, target: gateway_with_most_meetings, duration_s: 4}]", edit: func(f *fixture) {
			f.InjectFault(0, "north-gateway-1")
			timeOut(f)
		}},
		{name: "join times out after the gateway has resumed", sections: "faults: [{at_s: 0, type: pause, target: gateway_with_most_meetings, duration_s: 0.001}]",
			check: CheckExplicitAnswer, message: "neither an acceptance nor an error code", edit: func(f *fixture) {
				f.InjectFault(0, "north-gateway-1")
				timeOut(f)
			}},
		{name: "retry is answered in time", edit: prependAttempt(history.Attempt{})},
		{name: "refusal has no code", check: CheckExplicitAnswer, message: "without an error code", edit: prependAttempt(history.Attempt{Outcome: history.OutcomeRefused})},
		{name: "fourth redirect", check: CheckExplicitAnswer, message: "redirected 4 times", edit: func(f *fixture) { f.GetSession(viewer).Attempts[0].RedirectCount = 4 }},
		{name: "re-homing is refused with reserve", check: CheckExplicitAnswer, message: "had reserve", edit: refuseRehoming},
		{name: "re-homing is refused while both forwarders are half full", check: CheckExplicitAnswer, message: "had reserve", edit: refuseAtHalfLoad},
		{name: "re-homing is refused while enhancement layers fill half of the only survivor", sections: killAt19s, check: CheckExplicitAnswer, message: "had reserve", edit: func(f *fixture) {
			refuseAtHalfLoad(f)
			f.InjectFault(0, historytest.SecondForwarder.Name)
		}},
		{name: "re-homing is refused while cameras that are off hold the only survivor's egress", sections: killAt19s, check: CheckExplicitAnswer, message: "had reserve",
			edit: func(f *fixture) { refuseWithLayouts(f, 80) }},
		{name: "re-homing is refused while every camera would fill 60% of the only survivor's egress", sections: killAt19s, check: CheckExplicitAnswer, message: "had reserve",
			edit: func(f *fixture) { refuseWithLayouts(f, 60) }},
		{name: "re-homing is refused while cameras that are off hold the only survivor's CPU", sections: killAt19s, check: CheckExplicitAnswer, message: "had reserve",
			edit: func(f *fixture) { refuseAtCPUTime(f, time.Second/4, 24) }},
		{name: "re-homing is refused while the only survivor has CPU for every camera", sections: killAt19s, check: CheckExplicitAnswer, message: "had reserve",
			edit: func(f *fixture) { refuseAtCPUTime(f, time.Second/4, 8) }},
		{name: "re-homing is refused while the only survivor is nearly idle", sections: killAt19s, check: CheckExplicitAnswer, message: "had reserve", edit: func(f *fixture) {
			for index := range f.Run.NodeSamples {
				f.Run.NodeSamples[index].CPUTime = time.Second / 20
			}
			refuseAtCPUTime(f, 0, 24)
			f.Run.EgressSamples = []history.EgressSample{{Second: 20, Forwarder: historytest.FirstForwarder.Name, OfferedBytes: 175_000}}
		}},
		{name: "re-homing is refused before a throttle's end can be reported", sections: fmt.Sprintf(throttleAndKill, 8), edit: refuseAfterThrottle},
		{name: "re-homing is refused after a throttle's end was reported", sections: fmt.Sprintf(throttleAndKill, 6), check: CheckExplicitAnswer, message: "had reserve", edit: refuseAfterThrottle},
		{name: "re-homing is refused at half load after a forwarder has recovered", sections: "faults: [{at_s: 1, type: pause, target: forwarder_with_most_viewers, duration_s: 1}]",
			check: CheckExplicitAnswer, message: "had reserve", edit: func(f *fixture) {
				refuseAtHalfLoad(f)
				f.InjectFault(0, historytest.SecondForwarder.Name)
			}},
		{name: "re-homing is refused after one of three loaded forwarders fails", sections: "faults: [{at_s: 19, type: kill, target: forwarder_with_most_viewers}]",
			check: CheckExplicitAnswer, message: "at most one of 3", edit: func(f *fixture) {
				refuseRehoming(f)
				f.Run.Nodes = append(f.Run.Nodes, history.Node{Name: "third", Role: history.RoleForwarder})
				f.Run.NodeSamples = append(f.Run.NodeSamples, history.NodeSample{Interval: makePeriod(0, 19), Name: "third"})
				f.InjectFault(0, "third")
				loadForwarder(f, historytest.FirstForwarder, 20)
				loadForwarder(f, historytest.SecondForwarder, 20)
			}},
		{name: "re-homing is refused without reserve", edit: func(f *fixture) {
			refuseRehoming(f)
			loadForwarder(f, historytest.FirstForwarder, 20)
			loadForwarder(f, historytest.SecondForwarder, 20)
		}},
	})
}

// loadForwarder raises a forwarder's egress to above 90% of its limit for one second.
func loadForwarder(f *fixture, forwarder history.Forwarder, second int) {
	f.Run.EgressSamples = append(f.Run.EgressSamples, history.EgressSample{Second: second, Forwarder: forwarder.Name, OfferedBytes: 11_400_000})
}

func TestFreezeOfFaultedSourceIsReportedButNotAsUnaffected(t *testing.T) {
	for _, isSourceFaulted := range []bool{false, true} {
		f := historytest.Synthesize(t, historytest.Class+"faults: [{at_s: 0, type: kill, target: forwarder_with_most_viewers}]")
		if source := f.GetSession(1); isSourceFaulted {
			source.AssignmentViews[0].Forwarders = []history.Forwarder{historytest.FirstForwarder, historytest.SecondForwarder}
			// The transport closes before the viewer's tile of source is scored.
			source.OpenedTransports = append(source.OpenedTransports, history.TransportOpened{TransportID: 2, Forwarder: historytest.SecondForwarder.Incarnation})
			source.ClosedTransports = append(source.ClosedTransports, history.TransportClosed{TransportID: 2, At: time.Millisecond})
		}
		f.InjectFault(0, historytest.SecondForwarder.Name)
		f.DropPictures(viewer, 1, makePeriod(20, 21))
		_, summary := runChecks(f)
		require.False(t, summary.Sessions[viewer].IsFaulted)
		require.Equal(t, 1.0, summary.Metrics["overload_base_layer_freeze_count"])
		require.Equal(t, isSourceFaulted, summary.Metrics["unaffected_base_layer_freeze_count"] == 0)
	}
}

func TestRosterIsRequiredUnlessAdmissionFollowsDeparture(t *testing.T) {
	const invalidity = "1 sessions recorded no roster although they were admitted"
	f := historytest.Synthesize(t, historytest.Class)
	session := f.GetSession(viewer)
	session.RosterViews = nil
	checks, summary := runChecks(f)
	require.Contains(t, checks.ListInvalidities(summary), invalidity)

	session.Attempts[0].End = session.End + 100*time.Millisecond
	checks, summary = runChecks(f)
	require.NotContains(t, checks.ListInvalidities(summary), invalidity)
}

func TestBaseLayerLossUnderLoadIsReported(t *testing.T) {
	const kill = "faults: [{at_s: 16, type: kill, target: forwarder_with_most_viewers}]"
	freeze := func(f *fixture) { f.DropPictures(viewer, 1, makePeriod(20, 21)) }
	freezeBeforeKill := func(f *fixture, startSeconds float64, killed history.Forwarder) {
		f.InjectFault(0, killed.Name)
		loadForwarder(f, historytest.FirstForwarder, 15)
		f.DropPictures(viewer, 1, makePeriod(startSeconds, 16))
	}
	const gatewayPause = "faults: [{at_s: %d, type: pause, target: gateway_with_most_meetings, duration_s: 22}]"
	freezeWithoutGateway := func(f *fixture) {
		f.InjectFault(0, "north-gateway-1")
		freeze(f)
	}
	freezeAfterQueueDrop := func(f *fixture, endSeconds float64) {
		dropInQueue(f, 1, makePeriod(20, 21))
		f.DropPictures(viewer, 1, makePeriod(21, endSeconds))
	}
	const narrowLink = "link_changes: [{type: step, at_s: 0, downlink_kbps: 3000}]"
	freezeAtKeyframe := func(transferMilliseconds uint32) func(*fixture) {
		return func(f *fixture) {
			freeze(f)
			for index := range f.GetSession(1).SentPictures {
				if sent := &f.GetSession(1).SentPictures[index]; sent.CapturedAt == 20*time.Second {
					sent.BaseBytes = 3000 * transferMilliseconds / 8
				}
			}
		}
	}
	runInjections(t, []injection{
		{name: "egress is at its limit", check: CheckBaseLayer, message: "was loaded", edit: func(f *fixture) {
			freeze(f)
			loadForwarder(f, historytest.FirstForwarder, 20)
		}},
		{name: "cores are saturated", check: CheckBaseLayer, message: "was loaded", edit: func(f *fixture) {
			freeze(f)
			f.Manifest.ForwarderCoreCount, f.Run.NodeSamples[20].CPUTime = 1, time.Second
		}},
		{name: "no load is measured", check: CheckBaseLayer, message: "froze for 1033 ms on unimpaired links, with no fault or move", edit: freeze},
		{name: "violation counts the pictures", check: CheckBaseLayer, message: "0 of 30 pictures arrived", edit: freeze},
		{name: "violation names the load and the overruled cause", sections: "link_changes: [{type: step, at_s: 20.3, downlink_kbps: 3000}]",
			check: CheckBaseLayer, message: "at 1.00 cores, possible cause: link change in flight", edit: func(f *fixture) {
				freeze(f)
				f.Manifest.ForwarderCoreCount, f.Run.NodeSamples[19].CPUTime = 1, time.Second
			}},
		{name: "reference tile is suspended", check: CheckBaseLayer, message: "was suspended", edit: func(f *fixture) {
			freeze(f)
			session := f.GetSession(viewer)
			session.Suspensions = append(session.Suspensions, history.Suspension{At: 20 * time.Second, Sources: []history.SessionID{1}})
		}},
		{name: "freeze outlasts the exclusion of a kill", sections: kill, edit: func(f *fixture) {
			f.InjectFault(0, historytest.FirstForwarder.Name)
			f.DropPictures(viewer, 1, makePeriod(16, 21))
		}},
		{name: "freeze outlasts the exclusion of a kill under load", sections: kill, check: CheckBaseLayer, message: "was loaded", edit: func(f *fixture) {
			f.InjectFault(0, historytest.FirstForwarder.Name)
			f.DropPictures(viewer, 1, makePeriod(16, 21))
			loadForwarder(f, historytest.FirstForwarder, 19)
		}},
		{name: "a loaded forwarder is killed before the pictures' deadline", sections: kill, edit: func(f *fixture) { freezeBeforeKill(f, 15.7, historytest.FirstForwarder) }},
		{name: "a loaded forwarder is killed after the first picture's deadline", sections: kill, check: CheckBaseLayer, message: "was loaded",
			edit: func(f *fixture) { freezeBeforeKill(f, 15.5, historytest.FirstForwarder) }},
		{name: "another forwarder is killed before the pictures' deadline", sections: kill, check: CheckBaseLayer, message: "was loaded",
			edit: func(f *fixture) { freezeBeforeKill(f, 15.7, historytest.SecondForwarder) }},
		{name: "another forwarder is killed", sections: kill, check: CheckBaseLayer, message: "no fault or move", edit: func(f *fixture) {
			f.InjectFault(0, historytest.SecondForwarder.Name)
			freeze(f)
		}},
		{name: "tile resumes 6 s after an outage", sections: "link_changes: [{type: step, at_s: 10, hold_s: 5, downlink_kbps: 0}]", edit: func(f *fixture) {
			dropInQueue(f, 1, makePeriod(10, 15))
			f.DropPictures(viewer, 1, makePeriod(15, 21))
		}},
		{name: "capacity falls while the pictures are in flight", sections: "link_changes: [{type: step, at_s: 20.3, downlink_kbps: 3000}]", edit: freeze},
		{name: "capacity falls after the pictures' deadline", sections: "link_changes: [{type: step, at_s: 20.6, downlink_kbps: 3000}]", check: CheckBaseLayer, message: "no fault or move", edit: freeze},
		{name: "link cannot carry the base layer of a keyframe", sections: narrowLink, edit: freezeAtKeyframe(410)},
		{name: "link can carry the base layer of a keyframe", sections: narrowLink, check: CheckBaseLayer, message: "no fault or move", edit: freezeAtKeyframe(380)},
		{name: "freeze outlasts the exclusion of a fall in flight", sections: "link_changes: [{type: step, at_s: 20.3, downlink_kbps: 3000}]", check: CheckBaseLayer, message: "no fault or move",
			edit: func(f *fixture) { f.DropPictures(viewer, 1, makePeriod(20, 24)) }},
		{name: "freeze starts long before an oversized keyframe", sections: narrowLink, check: CheckBaseLayer, message: "no fault or move", edit: func(f *fixture) {
			freezeAtKeyframe(410)(f)
			f.DropPictures(viewer, 1, makePeriod(19.5, 20))
		}},
		{name: "freeze lasts long after an oversized keyframe", sections: narrowLink, check: CheckBaseLayer, message: "no fault or move", edit: func(f *fixture) {
			freezeAtKeyframe(410)(f)
			f.DropPictures(viewer, 1, makePeriod(21, 23))
		}},
		{name: "generator stalls", edit: func(f *fixture) {
			freeze(f)
			stall := history.GeneratorSample{At: 21 * time.Second}
			stall.SchedulingDelays.Add(300 * time.Millisecond)
			f.Run.GeneratorSamples = append(f.Run.GeneratorSamples, stall)
		}},
		{name: "generator loop of other sessions stalls", check: CheckBaseLayer, message: "no fault or move", edit: func(f *fixture) {
			freeze(f)
			stall := history.GeneratorSample{At: 21 * time.Second}
			f.Run.GeneratorFileNames = map[int]string{len(f.Run.GeneratorSamples): "other-loop"}
			stall.SchedulingDelays.Add(300 * time.Millisecond)
			f.Run.GeneratorSamples = append(f.Run.GeneratorSamples, stall)
		}},
		{name: "unchanged tile freezes while a gateway is paused", sections: fmt.Sprintf(gatewayPause, 16), check: CheckBaseLayer, message: "no fault or move", edit: freezeWithoutGateway},
		{name: "tile was subscribed just before a gateway paused", sections: fmt.Sprintf(gatewayPause, 1), edit: freezeWithoutGateway},
		{name: "freeze ends within 2 s of a queue drop", edit: func(f *fixture) { freezeAfterQueueDrop(f, 22.5) }},
		{name: "freeze lasts over 2 s after a queue drop", check: CheckBaseLayer, message: "no fault or move", edit: func(f *fixture) { freezeAfterQueueDrop(f, 23.5) }},
		{name: "access link lost packets", edit: func(f *fixture) {
			freeze(f)
			loadForwarder(f, historytest.FirstForwarder, 20)
			f.GetSession(viewer).LinkSamples = []history.LinkSample{{Interval: makePeriod(20, 21), Downlink: history.LinkCounters{LostPacketCount: 3}}}
		}},
		{name: "access link lost packets only before the freeze", check: CheckBaseLayer, message: "was loaded", edit: func(f *fixture) {
			freeze(f)
			loadForwarder(f, historytest.FirstForwarder, 20)
			f.GetSession(viewer).LinkSamples = []history.LinkSample{{Interval: makePeriod(18, 19), Downlink: history.LinkCounters{LostPacketCount: 3}}}
		}},
		{name: "freeze is too long for random loss", check: CheckBaseLayer, message: "was loaded", edit: func(f *fixture) {
			f.DropPictures(viewer, 1, makePeriod(20, 23))
			loadForwarder(f, historytest.FirstForwarder, 20)
			f.GetSession(viewer).LinkSamples = []history.LinkSample{{Interval: makePeriod(0, 40), Downlink: history.LinkCounters{LostPacketCount: 3}}}
		}},
		{name: "viewer is not admitted yet", edit: func(f *fixture) {
			session := f.GetSession(viewer)
			refusal := history.Attempt{RequestID: session.Attempts[0].RequestID, End: time.Second, Outcome: history.OutcomeRefused, Code: signaling.CodeOverloaded}
			session.Attempts[0].End = 20 * time.Second
			session.Attempts = slices.Insert(session.Attempts, 0, refusal)
			session.Attempts[1].Start = 19 * time.Second
			f.DropPictures(viewer, 0, makePeriod(0, 21))
			f.Manifest.ForwarderCoreCount = 1
			for index := range f.Run.NodeSamples {
				f.Run.NodeSamples[index].CPUTime = time.Second
			}
		}},
		{name: "only enhancement is shed", edit: func(f *fixture) {
			f.SetLayer(viewer, 0, makePeriod(20, 25), 0)
			loadForwarder(f, historytest.FirstForwarder, 20)
		}},
	})
}

func TestSlowDownshiftIsReported(t *testing.T) {
	const (
		reduction     = "link_changes: [{type: step, at_s: 10, hold_s: 10, downlink_kbps: 800}]"
		belowBaseRate = "link_changes: [{type: step, at_s: 10, hold_s: 10, downlink_kbps: 150}]"
		sharedLink    = "link_changes: [{type: shared_capacity_curve, target: 'provider:only', kbps_per_active_member: [[10, 3000], [10, 800]]}]"
	)
	runInjections(t, []injection{
		{name: "layers fit after 1.5 s", sections: reduction, edit: func(f *fixture) { f.SetLayer(viewer, 0, makePeriod(10, 11.5), 2) }},
		{name: "layers fit after 2.5 s", sections: reduction, check: CheckLayerFit, message: "2550 ms", edit: func(f *fixture) { f.SetLayer(viewer, 0, makePeriod(10, 12.5), 2) }},
		{name: "pausing is not fitting", sections: reduction, check: CheckLayerFit, message: "from 10000 to 800 kbps", edit: func(f *fixture) { dropInQueue(f, 0, makePeriod(10, 13)) }},
		{name: "reference thumbnail does not render", sections: reduction, check: CheckLayerFit, message: "never", edit: func(f *fixture) { dropInQueue(f, 1, makePeriod(10, 20)) }},
		{name: "tiles are suspended explicitly", sections: belowBaseRate, edit: func(*fixture) {}},
		{name: "tiles stop without a suspension", sections: belowBaseRate, check: CheckLayerFit, message: "never", edit: func(f *fixture) { f.GetSession(viewer).Suspensions = nil }},
		{name: "change is inside a fault exclusion", sections: reduction + "\nfaults: [{at_s: 9, type: kill, target: forwarder_with_most_viewers}]", edit: func(f *fixture) {
			f.InjectFault(0, historytest.FirstForwarder.Name)
			f.SetLayer(viewer, 0, makePeriod(10, 13), 2)
		}},
		{name: "change precedes a fault", sections: reduction + "\nfaults: [{at_s: 11, type: kill, target: forwarder_with_most_viewers}]", check: CheckLayerFit, message: "3050 ms", edit: func(f *fixture) {
			f.InjectFault(0, historytest.FirstForwarder.Name)
			f.SetLayer(viewer, 0, makePeriod(10, 13), 2)
		}},
		{name: "one viewer exceeds its share but the group fits", sections: sharedLink, edit: func(f *fixture) { f.SetLayer(viewer, 0, makePeriod(10, 20), 2) }},
		{name: "group exceeds the shared link", sections: sharedLink, check: CheckLayerFit, message: "3116 ms", edit: func(f *fixture) {
			f.SetLayer(4, 0, makePeriod(10, 13), 2)
			f.SetLayer(viewer, 0, makePeriod(10, 13), 2)
		}},
	})
}

func TestLateOverflowIsReported(t *testing.T) {
	activate := func(requestedAt, renderedAt time.Duration) func(*fixture) {
		return func(f *fixture) {
			f.Run.OverflowEvents = []history.OverflowEvent{{At: requestedAt, Zone: "spare"}, {At: renderedAt, Zone: "spare", Step: history.OverflowProbeRendered}}
			f.Run.Nodes = append(f.Run.Nodes, history.Node{At: 35 * time.Second, Name: "spare-gateway-1", Zone: "spare"})
		}
	}
	runInjections(t, []injection{
		{name: "probe renders after 55 s", edit: activate(10*time.Second, 65*time.Second)},
		{name: "probe renders after 61 s", check: CheckOverflow, message: "61000 ms", edit: activate(10*time.Second, 71*time.Second)},
		{name: "zone runs beforehand", check: CheckOverflow, message: "ran before any start request", edit: activate(36*time.Second, 37*time.Second)},
		{name: "first refusal starts the clock", check: CheckOverflow, message: "65000 ms", edit: func(f *fixture) {
			activate(10*time.Second, 65*time.Second)(f)
			session := f.GetSession(viewer)
			session.Attempts = slices.Insert(session.Attempts, 0, history.Attempt{RequestID: session.Attempts[0].RequestID, Outcome: history.OutcomeRefused, Code: signaling.CodeOverloaded})
		}},
	})
}

func TestUnreliableHarnessInvalidatesTheRun(t *testing.T) {
	for expected, edit := range map[string]func(*fixture){
		"scheduling delay is 11.0 ms":           func(f *fixture) { f.Run.GeneratorSamples[0].SchedulingDelays.Add(11 * time.Millisecond) },
		"sockets dropped 2 packets":             func(f *fixture) { f.Run.GeneratorSamples[0].SocketDropCount = 2 },
		"recorded no scheduling delays":         func(f *fixture) { f.Run.GeneratorSamples = nil },
		"1 sessions recorded no wire arrival":   func(f *fixture) { f.GetSession(viewer).WireRuns = nil },
		"1 sessions recorded no join attempt":   func(f *fixture) { f.GetSession(viewer).Attempts = nil },
		"faults[0] (kill of control_nodes) was": func(f *fixture) { f.Run.Faults = nil },
		"the harness failed at 0.0 s: no disk":  func(f *fixture) { f.Run.HarnessErrors = []history.HarnessError{{Message: "no disk"}} },
	} {
		f := historytest.Synthesize(t, historytest.Class+"faults: [{at_s: 30, type: kill, target: control_nodes}]")
		f.InjectFault(0, "north-gateway-1")
		edit(f)
		checks, summary := runChecks(f)
		causes := checks.ListInvalidities(summary)
		require.Len(t, causes, 1, expected)
		require.Contains(t, causes[0], expected)
	}
}
