package engine

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

// addCamera commits a publisher on the loop, and returns the layer demands that it is sent.
func addCamera(m *meeting, key SessionKey) *[]*clusterpb.LayerDemand {
	var demands []*clusterpb.LayerDemand
	camera := relay.StreamID{SourceID: uint32(signaling.MakeSourceID(key.MemberIndex, signaling.SourceCamera)), Generation: key.TransportID}
	state, emitEvent := m.state, m.state.EmitEvent
	state.Routes = append(state.Routes, Route{Stream: camera})
	state.EmitEvent = func(event *clusterpb.Event) {
		if demand := event.GetLayerDemand(); demand.GetSourceId() == camera.SourceID {
			demands = append(demands, demand)
		}
		emitEvent(event)
	}
	m.addSession(SessionConfig{
		Key: key, Credentials: ice.Credentials{UsernameFragment: "camera" + strconv.Itoa(int(key.MemberIndex))},
		Parameters: &clusterpb.TransportParameters{UplinkStreams: []*clusterpb.UplinkStream{{Kind: uint32(signaling.SourceCamera), Ssrc: 1, RtxSsrc: 2}}},
	})
	m.applyState(state)
	m.sessions[key].commit()
	return &demands
}

func TestOnlyTheFirstTwoCamerasStartWithEveryLayer(t *testing.T) {
	s := newSimulation(1, 1, 0)
	m := s.viewers[0].session.meeting
	second, third := addCamera(m, SessionKey{MemberIndex: 2, TransportID: 1}), addCamera(m, SessionKey{MemberIndex: 3, TransportID: 1})
	rehomed := addCamera(m, SessionKey{MemberIndex: 4, TransportID: 2})
	require.EqualValues(t, 3, (*second)[0].LayerCount)
	require.EqualValues(t, 1, (*third)[0].LayerCount)
	require.False(t, (*third)[0].IsMinimum)
	require.True(t, (*rehomed)[0].IsMinimum)

	s.runTicks(int((demandHoldTime + maintenanceInterval) / tickDuration))
	for _, demands := range [][]*clusterpb.LayerDemand{*second, *third, *rehomed} {
		require.Len(t, demands, 2)
		require.Zero(t, demands[1].LayerCount)
		require.False(t, demands[1].IsMinimum)
	}
}

func TestLinkOfOneStreamCausesNoSubscriptionToTheOther(t *testing.T) {
	s := newSimulation(1, 1, 0)
	s.loop.config.Host = &bundleRecorder{Host: s}
	m, other := s.viewers[0].session.meeting, Peer{Incarnation: 2}
	addCamera(m, SessionKey{MemberIndex: 2, TransportID: 2})
	previous := relay.StreamID{SourceID: uint32(signaling.MakeSourceID(2, signaling.SourceCamera)), Generation: 1}
	state := m.state
	state.Forwarders, state.Routes = []uint64{2}, append(state.Routes, Route{Stream: previous, Upstream: other})
	m.applyState(state)
	m.sources[previous.SourceID].streams[0].handleSubscription(other, relay.Subscription{LayerCount: 3})
	m.runMaintenance()
	require.False(t, m.streams[previous].isAwaitingAnswer())
}

func TestCameraThatIsOffLeavesTheMaintenanceUntilEventsAreRepeated(t *testing.T) {
	s := newSimulation(1, 1, 0)
	m, key := s.viewers[0].session.meeting, SessionKey{MemberIndex: 2, TransportID: 1}
	demands := addCamera(m, key)
	camera, state := m.sessions[key].getUplinks()[0].stream.source, m.state
	s.runTicks(int(2 * demandHoldTime / tickDuration))
	require.Contains(t, m.maintainedSources, camera.id)

	state.Routes = state.Routes[:len(state.Routes)-1]
	for _, state.RepeatEvents = range []bool{false, true} {
		*demands = nil
		m.applyState(state)
		s.runTicks(int(2 * maintenanceInterval / tickDuration))
		require.Len(t, *demands, 1)
		require.EqualValues(t, 1, (*demands)[0].LayerCount)
		require.NotContains(t, m.maintainedSources, camera.id)
	}

	m.sessions[key].close()
	s.runTicks(int(2 * maintenanceInterval / tickDuration))
	require.NotContains(t, m.sources, camera.id)
}
