package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// pictureDeadline leaves 100 of a picture's 400 ms to the publisher and to a repair.
const pictureDeadline = 300 * time.Millisecond

// costedSocket charges the loop's clock for each message and datagram, and records each viewer's worst picture.
type costedSocket struct {
	*simulation
	datagramCost time.Duration
	busyUntil    time.Duration
	// lastCaptureTicks holds the capture time of each slot's latest picture, by the viewer's port and the SSRC.
	lastCaptureTicks map[[2]uint32]int
	// maxDelays and maxGaps are indexed like simulation.viewers.
	maxDelays, maxGaps []time.Duration
}

// newCostedSocket returns a loop of classes that uses about 90% of its time.
func newCostedSocket(meetingCount, viewerCount int) *costedSocket {
	c := &costedSocket{simulation: newSimulation(meetingCount, viewerCount, 4), lastCaptureTicks: map[[2]uint32]int{}}
	c.datagramCost = 1700 * time.Microsecond / time.Duration(len(c.viewers))
	c.maxDelays, c.maxGaps = make([]time.Duration, len(c.viewers)), make([]time.Duration, len(c.viewers))
	c.loop.socket, c.loop.readClock = c, func() time.Duration { return max(c.getTime(), c.busyUntil) }
	return c
}

func (c *costedSocket) Send(messages []udp.Message) int {
	const messageDatagramCount = 3
	for _, message := range messages {
		c.busyUntil = c.loop.readClock() + messageDatagramCount*c.datagramCost
		port := message.Remote.Port()
		for datagram := range slices.Chunk(message.Payload, message.SegmentBytes) {
			c.busyUntil += c.datagramCost
			var header rtpheader.Header
			if ice.ClassifyDatagram(datagram) != ice.ProtocolRTP || header.Parse(datagram, rtpheader.ExtensionIDs{}) != nil || !header.Marker {
				continue
			}
			key, captureTick := [2]uint32{uint32(port), header.SSRC}, int(header.Timestamp/90)
			c.maxDelays[port] = max(c.maxDelays[port], c.busyUntil-time.Hour-time.Duration(captureTick)*tickDuration)
			c.maxGaps[port] = max(c.maxGaps[port], time.Duration(captureTick-c.lastCaptureTicks[key])*tickDuration)
			c.lastCaptureTicks[key] = captureTick
		}
	}
	return c.simulation.Send(messages)
}

// runFor returns the mean layer of the main tiles of viewers.
func (c *costedSocket) runFor(duration time.Duration, viewers []*simulatedViewer) (meanLayer float64) {
	tickCount := int(duration / tickDuration)
	for range tickCount {
		c.receiveTick()
		if c.busyUntil <= c.getTime() {
			for c.loop.sendOutput() && c.busyUntil < c.getTime()+tickDuration {
			}
			idleTime := max(c.getTime()+tickDuration-c.loop.readClock(), 0)
			c.loop.governor.ObserveWait(idleTime, idleTime)
		}
		for _, viewer := range viewers {
			meanLayer += float64(viewer.session.slots[0].cursor.GetLayer())
		}
	}
	return meanLayer / float64(tickCount*len(viewers))
}

func (c *costedSocket) settle() {
	c.runFor(3*time.Second, c.viewers)
	clear(c.maxDelays)
	clear(c.maxGaps)
}

func TestLoopThatLosesCPUKeepsEveryBaseLayerOnTime(t *testing.T) {
	t.Parallel()
	// Audio and base layers alone fill the loop at a factor of about 2.4.
	for _, costFactor := range []float64{1.3, 1.5, 1.7, 1.8, 1.9, 2.2} {
		c := newCostedSocket(16, 5)
		c.settle()
		require.EqualValues(t, packetlog.TopLayer, c.runFor(time.Second, c.viewers))
		normalCost := c.datagramCost
		c.datagramCost = time.Duration(costFactor * float64(normalCost))
		meanLayer := c.runFor(5*time.Second, c.viewers)
		t.Logf("cost factor %g: mean layer %.2f, delay %v, gap %v", costFactor, meanLayer, slices.Max(c.maxDelays), slices.Max(c.maxGaps))
		require.Less(t, slices.Max(c.maxDelays), pictureDeadline)
		require.Less(t, slices.Max(c.maxGaps), 183*time.Millisecond)
		// Below a factor of 1.7, all layers may fit the loop.
		require.True(t, costFactor < 1.7 || meanLayer < 2)

		c.datagramCost = normalCost
		c.runFor(4*time.Second, c.viewers)
		require.EqualValues(t, packetlog.TopLayer, c.runFor(time.Second, c.viewers))
		require.False(t, c.loop.GetStatistics().Shedding)
	}
}

func TestExcessivePublisherCostsOtherMeetingsNoLayer(t *testing.T) {
	t.Parallel()
	const viewerCount = 40
	c := newCostedSocket(2, viewerCount)
	c.settle()
	c.publishers[0].extraSizeFactor = 9
	meanLayer := c.runFor(8*time.Second, c.viewers[viewerCount:])
	require.Greater(t, meanLayer, 0.99*packetlog.TopLayer)
	require.Less(t, slices.Max(c.maxDelays[viewerCount:]), pictureDeadline)
	require.Zero(t, c.runFor(time.Second, c.viewers[:viewerCount]), "only the base layer is within the limit")
}

func TestViewerOfExcessivePublisherSwitchesLayersBeforeThePolicerBlocksThem(t *testing.T) {
	t.Parallel()
	for _, extraSizeFactor := range []int{3, 6, 9} {
		s := newSimulation(1, 1, 0)
		s.warmUp()
		s.publishers[0].extraSizeFactor = extraSizeFactor
		for range 8000 {
			s.loop.governor.ObserveWait(tickDuration, tickDuration)
			s.runTicks(1)
			require.NotEqual(t, packetlog.NoLayer, s.viewers[0].session.slots[0].cursor.GetLayer(), "extraSizeFactor %d", extraSizeFactor)
		}
		require.Less(t, s.publishers[0].video.policer.GetPermittedLayer(), int8(packetlog.TopLayer))
	}
}
