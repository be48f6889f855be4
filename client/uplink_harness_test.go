package client

import (
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

// UplinkSimulation connects a publisher to a feedback-sending forwarder over an emulated link. It is
// exported for the external test package, which alone can import the synthetic encoder.
type UplinkSimulation struct {
	Link      *link.Link
	Engine    *Engine
	harness   *harness
	forwarder *testForwarder
	recorder  twcc.Recorder
	inFlight  []uplinkPacket
	feedback  []delayedDatagram
}

func StartUplinkSimulation(t *testing.T, config link.Config, seed uint64) *UplinkSimulation {
	h, forwarder := startConnected(t)
	return &UplinkSimulation{Link: link.New(config, seed), Engine: h.engine, harness: h, forwarder: forwarder}
}

// AdvanceTime runs the simulation for duration and returns the new time.
func (s *UplinkSimulation) AdvanceTime(duration time.Duration) time.Duration {
	for range duration / time.Millisecond {
		s.sendOverLink()
		s.harness.advanceTime(time.Millisecond)
		s.exchangeFeedback(s.harness.now)
	}
	return s.harness.now
}

func (s *UplinkSimulation) sendOverLink() {
	for _, packet := range s.forwarder.uplinkPackets {
		if deliveryTime, outcome := s.Link.Send(packet.time, len(packet.payload)+uplinkOverheadBytes); outcome.IsDelivered() {
			packet.time = deliveryTime
			s.inFlight = append(s.inFlight, packet)
		}
	}
	s.forwarder.uplinkPackets = nil
}

func (s *UplinkSimulation) exchangeFeedback(now time.Duration) {
	for ; len(s.inFlight) > 0 && s.inFlight[0].time <= now; s.inFlight = s.inFlight[1:] {
		s.recorder.RecordPacket(s.inFlight[0].time, s.inFlight[0].TransportSequence)
	}
	if now%twcc.FeedbackInterval == 0 && s.recorder.HasPending() {
		s.feedback = append(s.feedback, delayedDatagram{now + s.Link.GetConfig().Delay, s.recorder.AppendFeedback(nil, 1, 1)})
	}
	for ; len(s.feedback) > 0 && s.feedback[0].deliveryTime <= now; s.feedback = s.feedback[1:] {
		packet := rtcp.RawPacket(s.feedback[0].datagram)
		s.forwarder.sendRTCP(&packet)
	}
	require.False(s.harness.t, s.Engine.IsClosed())
}
