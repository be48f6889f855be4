package engine

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtcppacket"
)

var irregularSeedCount = flag.Uint64("irregular-seed-count", 24, "number of seeds of TestForwardIrregularMediaInOrder")

func selectValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// irregularMeeting changes its sources and viewers at random, within what RTP and docs/protocol.md allow.
type irregularMeeting struct {
	*wireMeeting
	sources, videoSources []*wireSource
	viewers               []*wireClient
	subscriptions         map[*wireClient][]*wireSource
}

func newIrregularMeeting(t *testing.T, seed uint64) *irregularMeeting {
	m := &irregularMeeting{wireMeeting: newWireMeeting(t, seed), subscriptions: map[*wireClient][]*wireSource{}}
	teacher, student := m.addClient(), m.addClient()
	m.videoSources = []*wireSource{
		teacher.addSource(signaling.SourceCamera, 1), teacher.addSource(signaling.SourceScreen, 1), student.addSource(signaling.SourceCamera, 3),
	}
	m.sources = append([]*wireSource{teacher.addSource(signaling.SourceMicrophone, 1), student.addSource(signaling.SourceMicrophone, 1)}, m.videoSources...)
	for _, source := range m.sources {
		for _, encoding := range source.encodings {
			encoding.nextIndex, encoding.pictureID = 1<<16-1-m.random.Uint64N(300), uint16(m.random.Uint32())
		}
	}
	teacher.parameters.AudioSlotCount, student.parameters.AudioSlotCount = 0, 0
	teacher.connectTo(0)
	student.connectTo(1)
	for index := range 3 {
		m.viewers = append(m.viewers, m.addViewer(index%2, 0))
		m.viewers[index].link.capacityKbps = selectValue(m.random, 0, 0, 1700)
		m.changeSubscription(m.viewers[index])
	}
	return m
}

func (m *irregularMeeting) changeSubscription(viewer *wireClient) {
	var sources []*wireSource
	for _, index := range m.random.Perm(len(m.videoSources))[m.random.IntN(len(m.videoSources)):] {
		sources = append(sources, m.videoSources[index])
	}
	m.subscriptions[viewer] = sources
	viewer.subscribeTo(m.random.Uint32N(3), sources...)
}

func (m *irregularMeeting) changeViewer(viewer *wireClient) {
	slot := &viewer.getSession().slots[m.random.IntN(len(viewer.getSession().slots))]
	switch m.random.IntN(3) {
	case 0:
		m.changeSubscription(viewer)
	case 1:
		viewer.sendRTCP(rtcppacket.AppendPictureLoss(nil, wireFeedbackSSRC, slot.ssrc))
	default:
		sequence := uint32(slot.cursor.GetSentCount()) - m.random.Uint32N(selectValue[uint32](m.random, 20, 300))
		viewer.sendRTCP(rtcppacket.AppendNACK(nil, wireFeedbackSSRC, slot.ssrc, []uint32{sequence, sequence + 1}))
	}
}

func (m *irregularMeeting) changeSource(source *wireSource) {
	switch change := m.random.IntN(8); {
	case change == 0:
		selectValue(m.random, source.encodings...).nextIndex += selectValue[uint64](m.random, 1, 16, 500, 600, 5000)
	case change == 1:
		m.impairUplink(source)
	case change == 2:
		previous := source.client.getSession()
		previous.succession.startHandOver(true)
		m.advanceTime(source.client.downlinkDelay)
		source.client.connectTo(1 - previous.loop.index)
		m.advanceTime(500 * time.Millisecond)
		previous.close()
		m.syncRoutes()
	case change == 3:
		source.setEnabled(false)
		m.scheduleTask(time.Duration(m.random.Int64N(int64(time.Second))), func() { source.setEnabled(true) })
	case source.isAudio:
		source.interval = selectValue(m.random, audioFrameDuration, 400*time.Millisecond)
	case change == 4:
		source.interval = time.Duration(selectValue(m.random, 35, 35, 100, 500, 1000, 2000)) * time.Millisecond
	case change == 5 && signaling.SourceID(source.id).GetKind() == signaling.SourceCamera:
		source.frameBytes = layerFrameBytes[:1+m.random.IntN(len(layerFrameBytes))]
	default:
		source.needsKeyframe = true
	}
}

// impairUplink selects the loss, the reordering and the round trip of a source.
func (m *irregularMeeting) impairUplink(source *wireSource) {
	lossShare, reorderedShare := selectValue(m.random, 0, 0.03, 0.2), selectValue(m.random, 0, 0.1)
	source.client.downlinkDelay = time.Duration(selectValue(m.random, 0, 100, 250, 600)) * time.Millisecond
	source.computeDelay = func(wireStamp, bool) time.Duration {
		if sample := m.random.Float64(); sample < lossShare {
			return lostDelay
		} else if sample < lossShare+reorderedShare {
			return time.Duration(m.random.Int64N(int64(60 * time.Millisecond)))
		}
		return 0
	}
}

// The viewers check order, uniqueness and picture IDs at each packet, and a panic ends the test.
func TestForwardIrregularMediaInOrder(t *testing.T) {
	const changeCount, recoveryDuration, measurementDuration = 80, 12 * time.Second, 4 * time.Second
	for seed := range *irregularSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newIrregularMeeting(t, seed)
			for range changeCount {
				m.advanceTime(time.Duration(m.random.Int64N(int64(400 * time.Millisecond))))
				m.changeSource(selectValue(m.random, m.sources...))
				m.changeViewer(selectValue(m.random, m.viewers...))
			}
			// Only the impairments end. The layers and the frame rates stay as they are.
			for _, source := range m.sources {
				source.computeDelay = nil
			}
			m.advanceTime(recoveryDuration + measurementDuration)
			for _, viewer := range m.viewers {
				for _, source := range m.sources {
					isExpected := source.isAudio || slices.Contains(m.subscriptions[viewer], source) && !slices.Contains(viewer.suspendedSourceIDs, source.id)
					require.False(t, isExpected && viewer.findTopLayer(source, m.now-measurementDuration) < 0,
						"client %d gets nothing of source %d, which sends %d layers every %v", viewer.index, source.id, len(source.frameBytes), source.interval)
				}
			}
		})
	}
}
