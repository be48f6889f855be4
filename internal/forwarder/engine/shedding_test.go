package engine

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
)

// starveLoop makes the loop deliver nothing while it is late.
func (s *simulation) starveLoop() {
	s.loop.observeLateness(time.Second)
	s.tickCount += 100
	s.loop.now = s.getTime()
	s.loop.observeLateness(time.Second)
}

func TestStarvedLoopReportsAtOnceAndSendsEveryPictureOfTheMainTileFirst(t *testing.T) {
	const pictureCount = 7
	s := newSimulation(1, 1, 1)
	s.warmUp()
	viewer, reportCount := s.viewers[0], 0
	thumbnail := &viewer.session.slots[1].cursor
	thumbnailPacketCount := thumbnail.GetSentCount()
	s.loop.config.OnOverload = func() { reportCount++ }

	stallStart := s.getTime()
	for range pictureCount * pictureTickCount {
		s.tickCount++
		s.loop.now = s.getTime()
		for _, publisher := range s.publishers {
			s.publishMedia(publisher)
		}
		s.loop.observeLateness(s.getTime() - stallStart)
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
	s.starveLoop()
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

	s.loop.governor = overload.NewGovernor(s.getTime())
	m.runMaintenance()
	for _, publisher := range s.publishers {
		require.True(t, publisher.video.source.streams[0].isAwaitingAnswer())
	}
	s.loop.flushRelayBundles()
	require.Len(t, recorder.bundles, 1, "the subscriptions share one datagram")
}

func TestDownshiftThatTheLinkHasNotCausedSkipsNoTimelyPicture(t *testing.T) {
	const pictureCount = 7
	s := newSimulation(1, 1, 0)
	s.warmUp()
	viewer, publisher := s.viewers[0], s.publishers[0]
	viewer.session.mainSlot.maxLayer = 0
	viewer.session.bandwidth.allocateLayers()
	for index := range pictureCount * pictureTickCount {
		if index == (pictureCount-1)*pictureTickCount {
			viewer.session.viewing.requestKeyframes()
		}
		s.tickCount++
		s.loop.now = s.getTime()
		s.publishMedia(publisher)
	}
	viewer.session.service(0)
	s.runTicks(3 * pictureTickCount)
	s.serviceAllViewers()
	require.Zero(t, viewer.session.mainSlot.cursor.GetLayer())
	require.GreaterOrEqual(t, viewer.markerCount, pictureCount+3-4, "a gap of at most four pictures is no freeze")
}

func TestThumbnailOnNarrowLinkWaitsForTheDownshiftThatMakesRoom(t *testing.T) {
	s := newSimulation(1, 1, 1)
	s.warmUp()
	session := s.viewers[0].session
	thumbnail := session.viewing.tileSlots[1]
	thumbnail.cursor.Pause()
	session.hasNarrowLink = true
	require.False(t, thumbnail.isStartDeferred())
	session.mainSlot.cursor.SetTargetLayer(1)
	require.True(t, thumbnail.isStartDeferred())
	session.hasNarrowLink = false
	require.False(t, thumbnail.isStartDeferred())
}
