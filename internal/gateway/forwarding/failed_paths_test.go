package forwarding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/knownbug"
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

// Its clients still get the packets that solicit feedback, so they report no timeout.
func TestForwarderThatReceivesFromNoClientIsReported(t *testing.T) {
	knownbug.ExpectFailure(t, "forwarder-without-ingress", "no report after 9 s", func(t *testing.T) {
		f := newMoveFixture(true)
		var reported []uint64
		for range 9 {
			for _, index := range []uint32{speakerIndex, viewerIndex} {
				f.HandleEvent(f.now, 1, &clusterpb.Event{Kind: &clusterpb.Event_FeedbackTimeout{FeedbackTimeout: &clusterpb.TransportKey{MemberIndex: index, TransportId: 1}}})
			}
			reported = append(reported, f.tickWithoutAnswers(time.Second).TimedOutForwarders...)
		}
		require.Contains(t, reported, uint64(1), "no report after 9 s")
	})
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
