package congestion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

// These tests cover the controller's interface. Package simulator covers its behavior in a closed loop.

const testPacketBytes = 1000

// testPath sends a fixed burst per feedback interval through a link.
type testPath struct {
	controller *Controller
	link       *link.Link
	recorder   twcc.Recorder
	buffer     []byte
	now        time.Duration
	// clockOffset is added to the receiver's times.
	clockOffset time.Duration
}

func newTestPath(rateKbps float64) *testPath {
	return &testPath{
		controller: New(time.Hour, Config{}), now: time.Hour, buffer: make([]byte, 0, twcc.MaxFeedbackBytes),
		link: link.New(link.Config{RateKbps: rateKbps, Delay: 10 * time.Millisecond, QueueDuration: time.Second}, 1),
	}
}

// sendBurst returns the feedback for the burst and advances the time to its arrival.
func (p *testPath) sendBurst(packetCount int) []byte {
	for range packetCount {
		sequence := p.controller.RecordSentPacket(p.now, testPacketBytes)
		if arrival, outcome := p.link.Send(p.now, testPacketBytes); outcome.IsDelivered() {
			p.recorder.RecordPacket(arrival+p.clockOffset, sequence)
		}
	}
	p.now += twcc.FeedbackInterval
	return p.recorder.AppendFeedback(p.buffer, 1, 2)
}

func (p *testPath) exchangeBursts(t testing.TB, burstCount int) {
	for range burstCount {
		packet := p.sendBurst(6)
		require.NoError(t, p.controller.HandleFeedback(p.now, packet))
	}
}

func (p *testPath) setRate(rateKbps float64) {
	config := p.link.GetConfig()
	config.RateKbps = rateKbps
	p.link.SetConfig(p.now, config)
}

func TestBurstsMeasureCapacityAboveTheSendRate(t *testing.T) {
	path := newTestPath(6000)
	path.exchangeBursts(t, 40)
	require.InEpsilon(t, 6000, path.controller.EstimateKbps(), 0.03)
	path.setRate(1500)
	path.exchangeBursts(t, 2)
	require.InEpsilon(t, 1500, path.controller.EstimateKbps(), 0.03)
}

func TestSingleSlowBurstDoesNotLowerTheEstimate(t *testing.T) {
	path := newTestPath(6000)
	path.exchangeBursts(t, 10)
	for _, rateKbps := range []float64{1000, 6000, 6000} {
		path.setRate(rateKbps)
		path.exchangeBursts(t, 1)
		require.InEpsilon(t, 6000, path.controller.EstimateKbps(), 0.1)
	}
}

func TestEstimateSurvivesWrapOfSequenceNumbersAndClocks(t *testing.T) {
	path := newTestPath(2000)
	path.clockOffset = twcc.ReferenceTimePeriod - path.now - time.Minute
	path.exchangeBursts(t, 20)
	for range 12_000 {
		path.exchangeBursts(t, 1)
		require.InEpsilon(t, 2000, path.controller.EstimateKbps(), 0.05)
	}
	require.Zero(t, path.controller.GetCounters().LostPackets)
}

func TestInitialEstimateComesFromPreviousTransport(t *testing.T) {
	require.Equal(t, 400, New(0, Config{InitialKbps: 400}).EstimateKbps())
	require.Equal(t, MaxKbps, New(0, Config{InitialKbps: 1 << 30}).EstimateKbps())
	require.Equal(t, DefaultInitialKbps, New(0, Config{InitialKbps: -1}).EstimateKbps())
}

func TestPacerSendsBurstsAtTheEstimate(t *testing.T) {
	controller := New(0, Config{InitialKbps: 4000})
	sentBytes := 0
	for now := time.Duration(0); now < 200*time.Millisecond; now = controller.GetNextSendTime(now) {
		burstBytes := 0
		for ; controller.GetSendBudget(now) > 0; burstBytes += testPacketBytes {
			controller.RecordSentPacket(now, testPacketBytes)
		}
		require.LessOrEqual(t, burstBytes, 12_000)
		sentBytes += burstBytes
	}
	require.InEpsilon(t, 4000*125/5*pacingGain, sentBytes, 0.1)
}

func TestMissingFeedbackLimitsBytesInFlightAndThenLayers(t *testing.T) {
	path := newTestPath(2000)
	controller := path.controller
	controller.SetRates(1300, 1300)
	path.exchangeBursts(t, 10)
	controller.delay.queueDelay = 2 * standingQueueDelay
	start, sentBytes := path.now, 0
	for ; path.now < start+2*time.Second; path.now += 10 * time.Millisecond {
		for ; controller.GetSendBudget(path.now) > 0; sentBytes += testPacketBytes {
			controller.RecordSentPacket(path.now, testPacketBytes)
		}
	}
	require.Less(t, sentBytes, 100_000)
	require.Greater(t, controller.GetLimits(start+stateDuration/2).KeepKbps, 1300)
	require.Less(t, controller.GetLimits(path.now).KeepKbps, 150)

	path.exchangeBursts(t, 1)
	require.Greater(t, controller.GetLimits(path.now).RaiseKbps, 1300)
	require.Positive(t, controller.GetSendBudget(path.now))
}

// Without this, one lost feedback packet before a pause would suspend the tiles for ever.
func TestOverdueFeedbackIsSolicitedWhileNoMediaFlows(t *testing.T) {
	path := newTestPath(20000)
	path.controller.SetRates(0, 1300)
	path.exchangeBursts(t, 10)
	require.Zero(t, path.controller.TakeProbeBytes(path.now))
	path.sendBurst(1)
	require.Positive(t, path.controller.TakeProbeBytes(path.now+stateDuration/2))
	require.Positive(t, path.controller.TakeProbeBytes(path.now+time.Minute))
}

func TestLateBacklogPausesTilesOnlyAfterCollapse(t *testing.T) {
	path := newTestPath(2000)
	controller := path.controller
	controller.SetRates(1700, 1700)
	observeBacklog := func(backlog time.Duration) TileAction {
		for controller.GetSendBudget(path.now) > 0 {
			sequence := controller.RecordSentPacket(path.now, testPacketBytes)
			arrival, _ := path.link.Send(path.now, testPacketBytes)
			path.recorder.RecordPacket(arrival, sequence)
		}
		return controller.ObserveTile(path.now, backlog, false)
	}
	path.exchangeBursts(t, 40)
	require.Equal(t, TileContinues, observeBacklog(lateQueueDelay/2))
	require.Equal(t, TileContinues, observeBacklog(2*lateQueueDelay))

	path.setRate(1000)
	path.exchangeBursts(t, 3)
	require.Equal(t, TileContinues, observeBacklog(shortQueueDelay))
	require.Equal(t, TileRequestsKeyframe, observeBacklog(lateQueueDelay))
	require.Equal(t, TilePauses, observeBacklog(2*lateQueueDelay))
}

func TestRetransmissionsAreBudgeted(t *testing.T) {
	controller := New(0, Config{InitialKbps: 800})
	controller.SetRates(600, 600)
	allowedCount := 0
	for now := time.Duration(0); now < 9*time.Second; now += time.Millisecond {
		if controller.AllowRetransmission(now, testPacketBytes) {
			allowedCount++
		}
	}
	require.InDelta(t, 250, allowedCount, 2)
}

func TestDownshiftRestoresRetransmissionBudget(t *testing.T) {
	controller := New(time.Hour, Config{})
	controller.SetRates(1300, 1300)
	for controller.AllowRetransmission(time.Hour, testPacketBytes) {
		continue
	}
	controller.SetRates(170, 1300)
	require.True(t, controller.AllowRetransmission(time.Hour, testPacketBytes))
}

func TestRecoveryFollowsOwnAndSharedOverloadForLimitedTime(t *testing.T) {
	own, shared := newTestPath(1000), newTestPath(5000)
	own.controller.SetRates(1300, 1300)
	own.exchangeBursts(t, 3)
	shared.exchangeBursts(t, 3)
	require.False(t, shared.controller.IsRecovering(shared.now))
	shared.controller.SetSharedControl(shared.now, SharedControl{IsOverloaded: true})
	for _, path := range []*testPath{own, shared} {
		require.True(t, path.controller.IsRecovering(path.now+time.Second))
		require.False(t, path.controller.IsRecovering(path.now+3*time.Second))
	}
}

func TestProbesFlowOnlyWhileDemandIsUnmet(t *testing.T) {
	controller := New(0, Config{InitialKbps: 300, IsUplink: true})
	controller.SetRates(170, 170)
	require.Zero(t, controller.TakeProbeBytes(time.Second))
	controller.SetRates(170, 1300)
	require.Positive(t, controller.TakeProbeBytes(time.Second))
	require.Zero(t, controller.TakeProbeBytes(time.Second+UpdateInterval))
	require.Positive(t, controller.TakeProbeBytes(2*time.Second))
}

func TestFeedbackForUnsentPacketIsRejectedAndRepeatIsIgnored(t *testing.T) {
	path := newTestPath(2000)
	packet := path.sendBurst(3)
	require.ErrorIs(t, New(0, Config{}).HandleFeedback(0, packet), ErrUnsentPacket)
	require.NoError(t, path.controller.HandleFeedback(path.now, packet))
	require.NoError(t, path.controller.HandleFeedback(path.now, packet))
	require.EqualValues(t, 3, path.controller.GetCounters().ReceivedPackets)
}

func TestControllerDoesNotAllocate(t *testing.T) {
	path := newTestPath(2000)
	require.Zero(t, testing.AllocsPerRun(100, func() {
		packet := path.sendBurst(6)
		_ = path.controller.HandleFeedback(path.now, packet)
		path.controller.GetLimits(path.now)
		path.controller.TakeProbeBytes(path.now)
	}))
}

func FuzzFeedback(f *testing.F) {
	f.Add([]byte{3, 0, 200, 1, 0, 255, 17, 4, 4, 90})
	f.Fuzz(func(t *testing.T, input []byte) {
		controller, now := New(0, Config{}), time.Hour
		var recorder twcc.Recorder
		for ; len(input) >= 2; input = input[2:] {
			now += time.Duration(input[0]&0x3f) * time.Millisecond
			sequence := controller.RecordSentPacket(now, int(input[1])*10)
			if input[0]&0x40 == 0 {
				recorder.RecordPacket(now+time.Duration(int(input[1])*int(input[1]))*time.Millisecond, sequence)
			}
			if input[0]&0x80 != 0 && recorder.HasPending() {
				require.NoError(t, controller.HandleFeedback(now, recorder.AppendFeedback(nil, 1, 2)))
				controller.SetRates(int(input[1])*5, 1300)
			}
			require.InDelta(t, (MinKbps+MaxKbps)/2, controller.EstimateKbps(), (MaxKbps-MinKbps)/2)
			require.Greater(t, controller.GetNextSendTime(now), now)
			require.InDelta(t, maxProbeBytes/2, controller.TakeProbeBytes(now), maxProbeBytes/2)
		}
	})
}

// BenchmarkFeedbackInterval includes the receiver's recorder and the link.
func BenchmarkFeedbackInterval(b *testing.B) {
	path := newTestPath(20000)
	for b.Loop() {
		packet := path.sendBurst(12)
		_ = path.controller.HandleFeedback(path.now, packet)
		path.controller.GetLimits(path.now)
	}
}

// exchangePair sends two packets that arrive spacing apart, the first with no queueing delay.
func (p *testPath) exchangePair(t *testing.T, secondBytes int, spacing time.Duration) {
	arrival, _ := p.link.Send(p.now, testPacketBytes)
	p.recorder.RecordPacket(arrival, p.controller.RecordSentPacket(p.now, testPacketBytes))
	p.recorder.RecordPacket(arrival+spacing, p.controller.RecordSentPacket(p.now, secondBytes))
	packet := p.sendBurst(0)
	require.NoError(t, p.controller.HandleFeedback(p.now, packet))
}

func TestJitterOfAudioPacketsDoesNotCollapseTheEstimate(t *testing.T) {
	for _, reboundDuration := range []time.Duration{0, stateDuration} {
		path := newTestPath(2000)
		path.exchangeBursts(t, 20)
		path.controller.bound.rate, path.controller.bound.withholdingEnd = rateFromKbps(2000), path.now+reboundDuration
		for range 3 {
			path.exchangePair(t, 160, 10*time.Millisecond)
		}
		require.Greater(t, path.controller.EstimateKbps(), 1700)
	}
}

func TestSlowSamplesWithinTheJitterAreNoTokenBucket(t *testing.T) {
	path := newTestPath(2000)
	path.controller.SetRates(1300, 1300)
	path.exchangeBursts(t, 20)
	for range 4 {
		path.controller.delay.jitter = 2 * time.Millisecond
		path.exchangePair(t, testPacketBytes, 12*time.Millisecond)
	}
	require.Less(t, path.controller.EstimateKbps(), 1000)
	path.exchangeBursts(t, 3)
	require.Greater(t, path.controller.EstimateKbps(), 1700)
}

func TestUnreportedPacketsBeyondTheRecordedSizeAreNoCapacitySample(t *testing.T) {
	const controlBytes = 4000
	path := newTestPath(6000)
	for range 40 {
		arrival, _ := path.link.Send(path.now, testPacketBytes)
		path.recorder.RecordPacket(arrival, path.controller.RecordSentPacket(path.now, testPacketBytes))
		path.link.Send(path.now, controlBytes)
		path.controller.RecordControlPacket(path.now, controlBytes)
		path.exchangeBursts(t, 1)
	}
	require.InEpsilon(t, 6000, path.controller.EstimateKbps(), 0.03)
}

func TestUnreportedPacketsInAShortQueueDoNotLowerTheEstimate(t *testing.T) {
	// Each interval has two packets and unreportedBytes, which together fill the link.
	const rateKbps, packetBytes, unreportedBytes, interval = 480, 600, 300, 25 * time.Millisecond
	for name, record := range map[string]func(path *testPath){
		"RTCP": func(path *testPath) { path.controller.RecordControlPacket(path.now, unreportedBytes) },
		"audio repair": func(path *testPath) {
			path.controller.RecordRepeatedPacket(path.controller.history.oldest-1, unreportedBytes)
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := newTestPath(rateKbps)
			sendPackets := func(ipBytes ...int) {
				for _, size := range ipBytes {
					arrival, _ := path.link.Send(path.now, size)
					path.recorder.RecordPacket(arrival, path.controller.RecordSentPacket(path.now, size))
				}
			}
			exchangeFeedback := func() {
				require.NoError(t, path.controller.HandleFeedback(path.now, path.recorder.AppendFeedback(path.buffer, 1, 2)))
			}
			for range 2 * jitterWindowCount {
				sendPackets(packetBytes, packetBytes)
				path.now += twcc.FeedbackInterval
				exchangeFeedback()
			}
			sendPackets(packetBytes, packetBytes)
			for index := range 40 {
				if index < 20 {
					sendPackets(packetBytes, packetBytes, unreportedBytes)
					path.now += interval
				} else {
					sendPackets(packetBytes, packetBytes)
					path.now += interval / 2
					path.link.Send(path.now, unreportedBytes)
					record(path)
					path.now += interval / 2
				}
				if index%2 == 1 {
					exchangeFeedback()
				}
			}
			require.True(t, path.controller.delay.isOwnQueue)
			require.Less(t, path.controller.delay.queueDelay, standingQueueDelay)
			require.InEpsilon(t, rateKbps, path.controller.EstimateKbps(), 0.02)
		})
	}
}
