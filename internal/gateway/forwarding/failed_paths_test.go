package forwarding

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// tickWithoutAnswers returns the effects of a tick after duration in which no forwarder has answered.
func (f *moveFixture) tickWithoutAnswers(duration time.Duration) Effects {
	f.Flush(f.now)
	f.now += duration
	f.Tick(f.now)
	return f.Flush(f.now)
}

func TestSilenceLastsUntilTheReplacementTransportsConnect(t *testing.T) {
	f := newMoveFixture(true)
	for _, index := range []uint32{speakerIndex, viewerIndex} {
		f.ReportMediaTimeout(f.now, index, 1)
	}
	require.Empty(t, f.tickWithoutAnswers(2*timeoutReportLifetime).TimedOutForwarders, "the paths may have recovered")
	for _, index := range []uint32{speakerIndex, viewerIndex} {
		f.CloseTransport(index, 1)
		f.openTransport(index, 2, nil)
	}
	require.Equal(t, []uint64{1}, f.tickWithoutAnswers(2*timeoutReportLifetime).TimedOutForwarders)
	f.reportConnected(1, viewerIndex, 2, true)
	require.Empty(t, f.tickWithoutAnswers(timeoutCheckInterval).TimedOutForwarders)
}

// reportFeedbackTimeouts lets the forwarder report both members for one second, and returns their notifications.
func (f *moveFixture) reportFeedbackTimeouts(unansweredMs uint32, areClientsPresent bool) (timeouts []signaling.UplinkTimeout, reported []uint64) {
	for _, index := range []uint32{speakerIndex, viewerIndex} {
		f.HandleEvent(f.now, 1, &clusterpb.Event{UnansweredMs: unansweredMs, Kind: &clusterpb.Event_FeedbackTimeout{FeedbackTimeout: &clusterpb.TransportKey{MemberIndex: index, TransportId: 1}}})
	}
	for _, message := range f.Flush(f.now).Messages {
		if timeouts = append(timeouts, *message.Message.UplinkTimeout); areClientsPresent {
			f.ReportMediaTimeout(f.now, message.MemberIndex, message.Message.UplinkTimeout.TransportID)
		}
	}
	return timeouts, f.tickWithoutAnswers(time.Second).TimedOutForwarders
}

// Its clients still get the packets that solicit feedback, so they notice no timeout by themselves.
func TestForwarderThatReceivesFromNoClientIsReported(t *testing.T) {
	f := newMoveFixture(true)
	for range 10 {
		timeouts, reported := f.reportFeedbackTimeouts(500, true)
		require.Empty(t, timeouts, "short outages do not add up")
		require.Empty(t, reported)
	}
	for unansweredMs := uint32(1500); unansweredMs <= 5500; unansweredMs += 1000 {
		timeouts, reported := f.reportFeedbackTimeouts(unansweredMs, true)
		require.Equal(t, slices.Repeat([]signaling.UplinkTimeout{{TransportID: 1, HasFailed: unansweredMs == 5500}}, 2), timeouts)
		require.Equal(t, []uint64{1}, reported)
	}
	require.Empty(t, f.tickWithoutAnswers(2*timeoutReportLifetime).TimedOutForwarders)
}

func TestClassBehindFailedLineDoesNotReportItsForwarder(t *testing.T) {
	f := newMoveFixture(true)
	for second := range uint32(30) {
		_, reported := f.reportFeedbackTimeouts(500+1000*second, false)
		require.Empty(t, reported)
	}
}

func TestNewcomersWhoNeverConnectDoNotOutvoteTimedOutMembers(t *testing.T) {
	f := newMoveFixture(true)
	for _, index := range []uint32{speakerIndex, viewerIndex} {
		f.ReportMediaTimeout(f.now, index, 1)
	}
	newcomerIndexes := []uint32{10, 11, 12}
	for _, index := range newcomerIndexes {
		f.CommitMember(Member{Index: index, HasMedia: true})
		f.openTransport(index, 1, nil)
	}
	require.Equal(t, []uint64{1}, f.tickWithoutAnswers(timeoutCheckInterval).TimedOutForwarders)
	for _, index := range newcomerIndexes {
		f.reportConnected(1, index, 1, true)
	}
	require.Empty(t, f.tickWithoutAnswers(timeoutCheckInterval).TimedOutForwarders)
}

func TestUnconfirmedEnforcementIsReported(t *testing.T) {
	f := newMoveFixture(true)
	f.RequestEnforcement(true)
	f.advanceTime(0)
	require.Empty(t, f.tickWithoutAnswers(suspicionTimeout).FailedPaths)
	f.RequestEnforcement(true)
	require.Equal(t, []lease.Path{{Kind: lease.PathEnforcement, Target: 1}}, f.tickWithoutAnswers(suspicionTimeout).FailedPaths)
}

func TestForwarderThatMissesAChangeOfRelayedSourcesIsReported(t *testing.T) {
	f := newMoveFixture(true)
	f.setAssignment(assignForwarders(0, 1, 2))
	require.Empty(t, f.tickWithoutAnswers(suspicionTimeout).FailedPaths)
	f.CommitMember(Member{Index: speakerIndex, HasMedia: true})
	require.Equal(t, []lease.Path{{Kind: lease.PathControl, Target: 1}, {Kind: lease.PathControl, Target: 2}}, f.tickWithoutAnswers(suspicionTimeout).FailedPaths)
}

func (f *moveFixture) reportConsentFailure(incarnation uint64, transportID uint32) {
	key := &clusterpb.TransportKey{MemberIndex: viewerIndex, TransportId: transportID}
	f.HandleEvent(f.now, incarnation, &clusterpb.Event{Kind: &clusterpb.Event_ConsentFailure{ConsentFailure: key}})
	f.advanceTime(moveStepInterval)
}

func TestConsentFailureRequestsNewConnection(t *testing.T) {
	f := newMoveFixture(true)
	f.reportConsentFailure(1, 1)
	f.expectMessage(t, viewerIndex, signaling.ServerMessage{Rehome: &signaling.Rehome{TransportID: 1}})
	require.True(t, slices.ContainsFunc(f.commands, func(command *clusterpb.Command) bool { return command.GetRelease().GetMemberIndex() == viewerIndex }))
	require.False(t, f.HasMediaTimeout(f.now, viewerIndex))
}

func TestConsentFailureOfAdoptionRequestsNewConnection(t *testing.T) {
	for name, assignment := range map[string]*clusterpb.Assignment{"failover": assignForwarders(0, 2), "drain": assignForwarders(1, 1, 2)} {
		t.Run(name, func(t *testing.T) {
			f := newMoveFixture(true)
			f.setAssignment(assignment)
			f.reportConsentFailure(1, 1)
			require.Empty(t, f.messages[viewerIndex], "the failure of the predecessor")
			f.reportConnected(2, viewerIndex, 2, true)
			f.reportConsentFailure(2, 2)
			f.expectMessage(t, viewerIndex, signaling.ServerMessage{Rehome: &signaling.Rehome{TransportID: 2}})
		})
	}
}
