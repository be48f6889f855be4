// Package historytest synthesizes the history of a flawless run, into which a test injects a defect.
package historytest

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	// RequestDuration is the time from a roster request to its acknowledgement.
	RequestDuration = 40 * time.Millisecond
	// PictureDelay is the time from the capture of a picture to its completion at every viewer.
	PictureDelay = 50 * time.Millisecond
	// KeyframeInterval is the number of pictures from one keyframe to the next.
	KeyframeInterval = 15
	// Epoch is the epoch of every meeting's only assignment, which names FirstForwarder.
	Epoch = 10
)

// The forwarders of every fixture. SecondForwarder is idle.
var (
	FirstForwarder  = history.Forwarder{Incarnation: 101, Name: "north-forwarder-1", Zone: "north"}
	SecondForwarder = history.Forwarder{Incarnation: 102, Name: "north-forwarder-2", Zone: "north"}
)

// Class is a scenario of one meeting on clean links. The sessions 0 to 2 publish, and all 6
// arrive within the first second. A test appends sections to it.
const Class = `name: class
duration_s: 40
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 2, origin_share: 1}
  - {name: spare, role: overflow, forwarder_count: 1, origin_share: 0}
  forwarder_egress_limit_mbps: 100
link_classes:
  clean: {share: 1, downlink_kbps: 10000, uplink_kbps: 10000, rtt_ms: 20, queue_ms: 100}
provider_groups: [{name: only, share: 1}]
meeting_groups:
- {name: classes, meeting_count: 1, size: [6, 6, 6], publisher_share: 0.5, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [1, 1]]}
`

// Fixture is a history in memory.
type Fixture struct {
	Manifest history.Manifest
	Plan     *scenario.Plan
	Run      *history.Run
	Meetings []*history.Meeting
}

// Synthesize returns the history of a flawless run of the scenario in text. It injects no fault.
func Synthesize(t testing.TB, text string) *Fixture {
	t.Helper()
	f := &Fixture{Manifest: history.Manifest{Scenario: scenario.Source{FileName: "fixture.yaml", Text: text}, Seed: 1, Scale: 1}, Run: &history.Run{}}
	var err error
	f.Plan, err = f.Manifest.BuildPlan()
	require.NoError(t, err)
	f.synthesizeRun()
	for _, planned := range f.Plan.Meetings {
		meeting := history.NewMeeting(planned)
		f.Meetings = append(f.Meetings, meeting)
		synthesizeSignaling(meeting, f.Plan.Scenario.Duration)
		synthesizeMedia(meeting, f.Plan.Scenario.Media)
		synthesizeScreen(meeting, f.Plan.Scenario.Media.GetScreen().GetFrameInterval())
		synthesizeAudio(meeting, f.Plan.Scenario.Duration)
	}
	return f
}

// GetSession returns the records of one session.
func (f *Fixture) GetSession(id history.SessionID) *history.Session {
	return f.Meetings[f.Plan.Sessions[id].Participant.Meeting.Index].FindSession(id)
}

// InjectFault records the scenario's fault with this index, at its scheduled time.
func (f *Fixture) InjectFault(index int, nodes ...string) {
	f.Run.Faults = append(f.Run.Faults, history.Fault{Index: index, At: f.Plan.Scenario.Faults[index].At, Nodes: nodes})
}

// MakePeriod returns the interval between two times in seconds.
func MakePeriod(startSeconds, endSeconds float64) scenario.Interval {
	return scenario.Interval{Start: time.Duration(startSeconds * float64(time.Second)), End: time.Duration(endSeconds * float64(time.Second))}
}

// EditPictures calls edit for each picture that viewer got from source and that was captured within period.
func (f *Fixture) EditPictures(viewer, source history.SessionID, period scenario.Interval, edit func(*history.ReceivedPicture)) {
	pictures := f.GetSession(viewer).Pictures[source]
	for index := range pictures {
		if period.Contains(f.GetSession(source).SentPictures[pictures[index].Number].CapturedAt) {
			edit(&pictures[index])
		}
	}
}

// DropPictures removes the pictures that viewer got from source and that were captured within period.
func (f *Fixture) DropPictures(viewer, source history.SessionID, period scenario.Interval) {
	pictures := f.GetSession(viewer).Pictures
	pictures[source] = slices.DeleteFunc(pictures[source], func(picture history.ReceivedPicture) bool {
		return period.Contains(f.GetSession(source).SentPictures[picture.Number].CapturedAt)
	})
}

// SetLayer sets the top layer of the pictures that viewer got from source within period.
func (f *Fixture) SetLayer(viewer, source history.SessionID, period scenario.Interval, layer uint8) {
	f.EditPictures(viewer, source, period, func(picture *history.ReceivedPicture) {
		picture.TopLayer, picture.PayloadBytes = layer, getPictureBytes(f.Plan.Scenario.Media, int(layer))
	})
}

// DropAudio removes the audio frames that viewer got and that were captured within period.
func (f *Fixture) DropAudio(viewer history.SessionID, period scenario.Interval) {
	audio := f.GetSession(viewer).Audio
	for source := range audio {
		audio[source] = slices.DeleteFunc(audio[source], func(frame history.AudioFrame) bool { return period.Contains(frame.CapturedAt) })
	}
}

func (f *Fixture) synthesizeRun() {
	health := history.GeneratorSample{}
	health.SchedulingDelays.Add(time.Millisecond)
	f.Run.GeneratorSamples = []history.GeneratorSample{health}
	for _, node := range []history.Node{
		{Name: FirstForwarder.Name, Role: history.RoleForwarder}, {Name: SecondForwarder.Name, Role: history.RoleForwarder}, {Name: "north-gateway-1", Role: history.RoleGateway},
	} {
		node.At, node.Zone = -time.Second, "north"
		f.Run.Nodes = append(f.Run.Nodes, node)
		for start := time.Duration(0); start < f.Plan.Scenario.Duration; start += time.Second {
			f.Run.NodeSamples = append(f.Run.NodeSamples, history.NodeSample{
				Interval: scenario.Interval{Start: start, End: start + time.Second}, Name: node.Name, CPUTime: 100 * time.Millisecond, ResidentBytes: 1 << 20,
			})
		}
	}
	for second := range int(f.Plan.Scenario.Duration.Seconds()) {
		f.Run.EgressSamples = append(f.Run.EgressSamples, history.EgressSample{Second: second, Forwarder: FirstForwarder.Name, OfferedBytes: 1_000_000})
	}
}

// rosterRequest is a scheduled request of one session.
type rosterRequest struct {
	session *history.Session
	history.Attempt
}

func listRosterRequests(meeting *history.Meeting, duration time.Duration) []rosterRequest {
	var requests []rosterRequest
	for _, session := range meeting.Sessions {
		add := func(operation history.Operation, at time.Duration) {
			requests = append(requests, rosterRequest{session, history.Attempt{
				Operation: operation, RequestID: uint64(len(requests) + 1), Start: at, End: at + RequestDuration, Outcome: history.OutcomeAcknowledged,
				MemberIndex: uint32(session.ID) + 1, State: signaling.MemberState{Camera: session.Participant.Camera.Contains(at)},
			}})
		}
		add(history.OperationJoin, session.Start)
		for _, period := range session.Participant.Camera.Intersect(session.Interval) {
			for _, at := range []time.Duration{period.Start, period.End} {
				if at > session.Start && at < session.End {
					add(history.OperationChange, at)
				}
			}
		}
		if session.End < duration {
			add(history.OperationLeave, session.End)
		}
	}
	slices.SortStableFunc(requests, func(a, b rosterRequest) int { return cmp.Compare(a.Start, b.Start) })
	return requests
}

// synthesizeSignaling commits one roster version per request. The versions are 100, 110, 120 and so on.
func synthesizeSignaling(meeting *history.Meeting, duration time.Duration) {
	forwarders := []history.Forwarder{FirstForwarder}
	meeting.Assignments = []history.StoredAssignment{{Epoch: Epoch, Zone: "north", Forwarders: forwarders}}
	members := map[*history.Session]signaling.Member{}
	for index, request := range listRosterRequests(meeting, duration) {
		session, at := request.session, request.End
		request.RosterVersion = uint64(100 + 10*index)
		session.Attempts = append(session.Attempts, request.Attempt)
		stored := history.StoredRoster{At: at, Version: request.RosterVersion}
		if member := (signaling.Member{ID: session.Participant.GetIdentity(), Index: request.MemberIndex, MemberState: request.State}); request.Operation == history.OperationLeave {
			stored.Removed = []string{member.ID}
			delete(members, session)
		} else {
			stored.Updated, members[session] = []signaling.Member{member}, member
		}
		meeting.Rosters = append(meeting.Rosters, stored)
		if request.Operation == history.OperationJoin {
			session.Connections = []history.Connection{{At: at, IsOpen: true, Gateway: "north-gateway-1"}}
			session.AssignmentViews = []history.AssignmentView{{At: at, Epoch: Epoch, Forwarders: forwarders}}
			session.ConnectedTransports = []history.TransportConnected{{At: at}}
			session.OpenedTransports = []history.TransportOpened{{At: at, TransportID: 1, Forwarder: FirstForwarder.Incarnation}}
		}
		view := history.RosterView{At: at, Version: stored.Version, MessageBytes: 100}
		for _, member := range members {
			view.Digest += history.HashMember(member)
		}
		for viewer := range members {
			viewer.RosterViews = append(viewer.RosterViews, view)
		}
	}
}
