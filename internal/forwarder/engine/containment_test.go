package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/simulcast"
)

func TestContainPanicInItsSessionOrMeeting(t *testing.T) {
	// Clients 0 and 1 publish on loop 0. Clients 2 and 3 watch them on loop 1, and client 4 watches client 1 on loop 0.
	for name, test := range map[string]struct {
		corruptState      func(publisher, viewer *session)
		expectedConnected []bool
	}{
		"datagram": {func(publisher, _ *session) { publisher.publishing.uplinks[0].merger = &simulcast.Merger{} }, []bool{false, true, true, true, true}},
		"service":  {func(_, viewer *session) { viewer.viewing.tileSlots[0] = &slot{} }, []bool{true, true, false, true, true}},
		"command": {func(_, viewer *session) {
			viewer.loop.SetTiles(wireMeetingKey, viewer.config.Key, []*clusterpb.Tile{{Slot: 1000}})
		}, []bool{true, true, false, true, true}},
		"relay message": {func(_, viewer *session) { viewer.slots[0].source.streams[0].log = nil }, []bool{true, true, false, false, true}},
		"maintenance":   {func(_, viewer *session) { viewer.meeting.maintainedSources[0] = nil }, []bool{true, true, false, false, true}},
		"closing": {func(_, viewer *session) {
			viewer.slots[0].subscriberIndex = 1000
			viewer.loop.RemoveSession(wireMeetingKey, viewer.config.Key)
		}, []bool{true, true, false, false, true}},
	} {
		t.Run(name, func(t *testing.T) {
			m, panicCount := newWireMeeting(t, 1), 0
			for _, loop := range m.loops {
				loop.config.OnPanic = func(any) { panicCount++ }
			}
			affected, other := m.addPublisher(signaling.SourceCamera, 1), m.addPublisher(signaling.SourceCamera, 1)
			viewer := m.addViewer(1, 2, affected)
			m.addViewer(1, 2, other)
			unaffected := m.addViewer(0, 2, other)
			m.advanceTime(time.Second)
			test.corruptState(affected.client.getSession(), viewer.getSession())
			m.advanceTime(time.Second)
			require.Positive(t, panicCount)
			for index, expected := range test.expectedConnected {
				require.Equal(t, expected, m.clients[index].isConnected, "client %d", index)
			}

			panicCount = 0
			newcomer := m.addViewer(1, 2, other)
			m.advanceTime(3 * time.Second)
			require.Equal(t, 2, unaffected.findTopLayer(other, m.now-time.Second))
			require.Equal(t, 2, newcomer.findTopLayer(other, m.now-time.Second))
			require.Zero(t, panicCount)
		})
	}
}
