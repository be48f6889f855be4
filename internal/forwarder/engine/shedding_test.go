package engine

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

func TestStarvedLoopReportsAtOnceAndSendsEveryPictureOfTheMainTileFirst(t *testing.T) {
	const pictureCount = 7
	s := newSimulation(1, 1, 1)
	s.warmUp()
	viewer, reportCount := s.viewers[0], 0
	thumbnail := &viewer.session.slots[1].cursor
	thumbnailPacketCount := thumbnail.GetSentCount()
	s.loop.config.OnOverload = func() { reportCount++ }
	s.loop.governor = overload.NewGovernor(s.getTime(), func() time.Duration { return 0 })

	stallStart := s.getTime()
	for tick := range pictureCount * pictureTickCount {
		s.tickCount++
		s.loop.now = s.getTime()
		for _, publisher := range s.publishers {
			s.publishMedia(publisher)
		}
		if tick%10 == 0 && s.loop.governor.ObserveLateness(s.getTime(), s.getTime()-stallStart) {
			s.loop.applyShedding()
			require.Equal(t, keyframe.PriorityUrgent, s.publishers[0].video.keyframes.GetPendingPriority(s.getTime()))
		}
	}
	require.Equal(t, 1, reportCount)
	require.True(t, s.loop.GetStatistics().NeedsRelief)

	viewer.session.nextAllocationTime = 0
	viewer.session.service(s.getTime() - stallStart)
	s.loop.flushBatch()
	require.Equal(t, pictureCount, viewer.markerCount)
	require.Zero(t, viewer.session.mainSlot.cursor.GetLayer())
	require.Equal(t, thumbnailPacketCount, thumbnail.GetSentCount())
	s.runTicks(2 * pictureTickCount)
	require.GreaterOrEqual(t, thumbnail.GetSentCount(), thumbnailPacketCount+pictureCount)
}

type bundleRecorder struct {
	Host
	bundles [][]byte
}

func (r *bundleRecorder) SendRelayMessage(_ uint64, bundle []byte) {
	r.bundles = append(r.bundles, bytes.Clone(bundle))
}

func TestStarvedLoopFollowsOnlyMainTilesToAnotherForwarder(t *testing.T) {
	s := newSimulation(1, 1, 2)
	s.warmUp()
	recorder := &bundleRecorder{Host: s}
	s.loop.config.Host = recorder
	s.loop.governor = overload.NewGovernor(s.getTime(), func() time.Duration { return 0 })
	for age := 200 * time.Millisecond; age > 0; age -= 10 * time.Millisecond {
		s.loop.governor.ObserveLateness(s.getTime()-age, time.Second)
	}
	m := s.viewers[0].session.meeting
	state := m.state
	state.Forwarders = []uint64{2}
	for _, publisher := range s.publishers {
		publisher.video.links = []link{{peer: Peer{Incarnation: 2}, layerCount: 1}}
		moved := relay.StreamID{SourceID: publisher.video.id.SourceID, Generation: 2}
		state.Routes = append(state.Routes, Route{Stream: moved, Upstream: Peer{Incarnation: 2}})
	}
	m.applyState(state)
	for index, publisher := range s.publishers {
		require.Equal(t, index == 0, publisher.video.source.streams[0].isAwaitingAnswer())
	}

	s.loop.governor = overload.NewGovernor(s.getTime(), s.getTime)
	m.runMaintenance()
	for _, publisher := range s.publishers {
		require.True(t, publisher.video.source.streams[0].isAwaitingAnswer())
	}
	s.loop.flushRelayBundles()
	require.Len(t, recorder.bundles, 1, "the subscriptions share one datagram")
}
