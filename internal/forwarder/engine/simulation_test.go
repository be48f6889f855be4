package engine

import (
	"math/rand/v2"
	"net/netip"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/media/opus"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
	"github.com/galewood-learning/galemeet/internal/system"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	pictureTickCount  = 33
	audioTickCount    = 20
	feedbackTickCount = 60
)

// layerFrameBytes is the mean size of each layer's frame at 150, 500 and 1,200 kbps.
var layerFrameBytes = [packetlog.LayerCount]int{625, 1458, 2917}

// simulation runs one saturated loop in virtual time, with no system call. It is
// the loop's socket and host, its publishers, and its viewers on ideal links.
type simulation struct {
	udp.Socket
	Host
	loop       *Loop
	tickCount  int
	random     *rand.Rand
	publishers []*simulatedPublisher
	// viewers is indexed by the port of the viewer's address.
	viewers []*simulatedViewer
	payload []byte
	// feedbackSealer has the zero master key, as every session does.
	feedbackSealer *srtp.Context
	// loopTime is the real time spent in the loop's own code.
	loopTime time.Duration
	// blockedTickCount is the virtual time that the next Send takes.
	blockedTickCount int
	// deniedTime is the virtual time in which the process did not run.
	deniedTime time.Duration
	// dropsPacket, if set, selects the RTP packets that do not reach their viewer.
	dropsPacket func(rtpheader.Header) bool
}

// virtualCPU charges the process for all virtual time but deniedTime.
type virtualCPU struct {
	system.System
	simulation *simulation
}

func (c virtualCPU) ReadProcessCPUTime() time.Duration {
	return c.simulation.loop.readClock() - c.simulation.deniedTime
}

type simulatedPublisher struct {
	video, audio *stream
	layerCount   int
	phase        int
	pictureID    uint16
	// extraSizeFactor is the multiple of the nominal rate that the publisher sends besides.
	extraSizeFactor int
	// audioCode is the frame count code of its Opus packets. Only those with 0 are joined.
	audioCode byte
}

type simulatedViewer struct {
	session       *session
	recorder      twcc.Recorder
	rtcpIndex     uint32
	feedback      []byte
	markerCount   int
	lastArrivalAt time.Duration
	// capacityKbps is zero for an ideal link.
	capacityKbps int
	// lostFeedbackCount is the number of further feedback packets that the uplink loses.
	lostFeedbackCount int
}

func (v *simulatedViewer) computeSerializationTime(datagramBytes int) time.Duration {
	if v.capacityKbps == 0 {
		return 80 * time.Microsecond
	}
	return time.Duration(datagramBytes+ipOverheadBytes) * 8 * time.Millisecond / time.Duration(v.capacityKbps)
}

func (s *simulation) HoldsLease() bool              { return true }
func (s *simulation) GetStatistics() udp.Statistics { return udp.Statistics{} }
func (s *simulation) getTime() time.Duration {
	return time.Hour + time.Duration(s.tickCount)*tickDuration
}

func (s *simulation) isDropped(header rtpheader.Header) bool {
	return s.dropsPacket != nil && s.dropsPacket(header)
}

func (s *simulation) Send(messages []udp.Message) int {
	startTime := time.Now()
	s.tickCount, s.blockedTickCount = s.tickCount+s.blockedTickCount, 0
	for _, message := range messages {
		viewer := s.viewers[message.Remote.Port()]
		for offset := 0; offset < len(message.Payload); offset += message.SegmentBytes {
			var header rtpheader.Header
			if datagram := message.Payload[offset:]; ice.ClassifyDatagram(datagram) == ice.ProtocolRTP &&
				header.Parse(datagram, viewer.session.extensionIDs) == nil && !s.isDropped(header) {
				viewer.lastArrivalAt = max(viewer.lastArrivalAt, s.getTime()) + viewer.computeSerializationTime(min(len(datagram), message.SegmentBytes))
				viewer.recorder.RecordPacket(viewer.lastArrivalAt, header.TransportSequence)
				if header.Marker && header.SSRC == signaling.GetVideoSlotSSRC(0) {
					viewer.markerCount++
				}
			}
		}
	}
	s.loopTime -= time.Since(startTime)
	return len(messages)
}

// newSimulation returns meetings whose viewers watch a speaker at the top layer and thumbnailCount other publishers.
func newSimulation(meetingCount, viewerCount, thumbnailCount int) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(1, 2)), payload: make([]byte, maxPayloadBytes), feedbackSealer: srtp.NewContext(srtp.MasterKey{})}
	s.loop = NewLoops(Config{Host: s, MaxPaddingShare: 0.2}, []udp.Socket{s})[0]
	s.loop.config.System = virtualCPU{s.loop.config.System, s}
	s.loop.readClock, s.loop.now = s.getTime, s.getTime()
	s.loop.wheel.setTime(s.getTime())
	s.loop.governor = overload.NewGovernor(s.getTime())
	for meetingIndex := range meetingCount {
		m := newMeeting(s.loop)
		s.loop.meetings[relay.MeetingKey(meetingIndex)] = m
		state := MeetingState{Key: relay.MeetingKey(meetingIndex), EmitEvent: func(*clusterpb.Event) {}, Usage: &Usage{}}
		var tiles []*clusterpb.Tile
		for index := range uint32(1 + thumbnailCount) {
			camera := relay.StreamID{SourceID: uint32(signaling.MakeSourceID(1+index, signaling.SourceCamera)), Generation: 1}
			publisher := &simulatedPublisher{video: m.ensureStream(camera), layerCount: 1, phase: s.random.IntN(pictureTickCount)}
			state.Routes = append(state.Routes, Route{Stream: camera})
			if index == 0 {
				microphone := relay.StreamID{SourceID: camera.SourceID - 1, Generation: 1}
				publisher.audio, publisher.layerCount = m.ensureStream(microphone), packetlog.LayerCount
				state.Routes = append(state.Routes, Route{Stream: microphone})
			}
			s.publishers = append(s.publishers, publisher)
			tiles = append(tiles, &clusterpb.Tile{Slot: index, SourceId: camera.SourceID, MaxLayer: uint32(publisher.layerCount - 1)})
		}
		m.applyState(state)
		for index := range viewerCount {
			s.addViewer(m, uint32(100+index), tiles)
		}
	}
	return s
}

func (s *simulation) addViewer(m *meeting, memberIndex uint32, tiles []*clusterpb.Tile) {
	key := SessionKey{MemberIndex: memberIndex, TransportID: 1}
	m.addSession(SessionConfig{
		Key:                 key,
		Credentials:         ice.Credentials{UsernameFragment: strconv.Itoa(len(s.viewers))},
		InitialEstimateKbps: 20_000,
		Parameters: &clusterpb.TransportParameters{
			Vp9PayloadType: 98, RtxPayloadType: 99, OpusPayloadType: 111, VideoSlotCount: uint32(len(tiles)), AudioSlotCount: 3,
			TransportSequenceExtensionId: 3, SourcePositionExtensionId: 14, AudioLevelExtensionId: 1,
		},
	})
	session := m.sessions[key]
	session.connection.selectAddress(netip.AddrPortFrom(netip.IPv6Loopback(), uint16(len(s.viewers))))
	session.association.finishHandshake(dtls.Result{}, nil)
	session.viewing.setTiles(tiles)
	session.commit()
	s.viewers = append(s.viewers, &simulatedViewer{session: session})
}

func (s *simulation) runTicks(tickCount int) {
	for range tickCount {
		s.receiveTick()
		startTime := time.Now()
		s.loop.sendOutput()
		s.loopTime += time.Since(startTime)
	}
}

// receiveTick advances the clock, and gives the loop the feedback and the media of one tick.
func (s *simulation) receiveTick() {
	s.tickCount++
	s.loop.now = s.loop.readClock()
	for index := s.tickCount % feedbackTickCount; index < len(s.viewers); index += feedbackTickCount {
		viewer := s.viewers[index]
		if viewer.feedback = viewer.recorder.AppendFeedback(viewer.feedback[:0], 7, 0); len(viewer.feedback) > 0 {
			viewer.rtcpIndex++
			viewer.feedback = s.feedbackSealer.SealRTCP(viewer.feedback, viewer.rtcpIndex)
			if viewer.lostFeedbackCount > 0 {
				viewer.feedback, viewer.lostFeedbackCount = viewer.feedback[:0], viewer.lostFeedbackCount-1
			}
		}
	}
	startTime := time.Now()
	for index := s.tickCount % feedbackTickCount; index < len(s.viewers); index += feedbackTickCount {
		s.loop.handleDatagram(s.viewers[index].feedback, s.viewers[index].session.address, s.getTime())
	}
	for _, publisher := range s.publishers {
		s.publishMedia(publisher)
	}
	s.loopTime += time.Since(startTime)
}

func (s *simulation) publishMedia(p *simulatedPublisher) {
	packet := packetlog.Packet{ArrivalTime: s.getTime(), Timestamp: uint32(90 * s.tickCount), CarriedLayer: packetlog.TopLayer, AudioLevel: 30}
	if p.audio != nil && (s.tickCount+p.phase)%audioTickCount == 0 {
		frame := packet
		frame.Sequence, frame.Payload, frame.Timestamp = p.audio.log.GetNextSequence(), s.payload[:80], uint32(48*s.tickCount)
		frame.Payload[0] = opus.SpeechTOC | p.audioCode
		p.audio.ingestPacket(&frame)
	}
	if (s.tickCount+p.phase)%pictureTickCount != 0 {
		return
	}
	isKeyframe := p.pictureID == 0 || p.video.keyframes.PollRequest(s.getTime())
	p.pictureID++
	for layer := range p.layerCount {
		frameBytes := int(float64(layerFrameBytes[layer]*(1+p.extraSizeFactor)) * max(0.3, 1+0.2*s.random.NormFloat64()))
		partCount := (frameBytes + 1169) / 1170
		for part := range partCount {
			descriptor := vp9.Descriptor{
				PictureID: p.pictureID, SpatialLayer: uint8(layer), InterPicturePredicted: !isKeyframe,
				StartOfFrame: part == 0, EndOfFrame: part == partCount-1,
			}
			packet.Payload = descriptor.Append(s.payload[:0])[:(frameBytes+part)/partCount]
			packet.Sequence, packet.Marker = p.video.log.GetNextSequence(), descriptor.EndOfFrame && layer == p.layerCount-1
			p.video.ingestPacket(&packet)
		}
	}
}

// serviceAllViewers sends what waits for a deferred service.
func (s *simulation) serviceAllViewers() {
	for _, viewer := range s.viewers {
		viewer.session.scheduleService(s.getTime())
	}
	s.loop.sendOutput()
}

// warmUp runs until the logs, the estimates and the governor are steady, then resets the counters.
func (s *simulation) warmUp() {
	for s.runTicks(8000); s.loop.governor.IsShedding(); {
		s.runTicks(2000)
	}
	s.serviceAllViewers()
	s.loop.counters, s.loopTime = Counters{}, 0
	for _, viewer := range s.viewers {
		viewer.markerCount = 0
	}
}

func TestSaturatedLoopSendsEveryPictureInFewMessagesWithoutAllocating(t *testing.T) {
	// 0.2 is the default of max_padding_share.
	knownbug.ExpectExcess(t, "saturated-loop-pads-more", checkSaturatedLoop(t, 0.2, 1), 0.18, 0.195)
	require.Less(t, checkSaturatedLoop(t, 0.09, 2), 0.1)
}

// checkSaturatedLoop returns the share of padding in the sent bytes.
func checkSaturatedLoop(t *testing.T, configuredPaddingShare, maxMessagesPerPicture float64) float64 {
	const pictureCount, viewerCount = 90, 50
	s := newSimulation(2, viewerCount/2, 4)
	s.loop.config.MaxPaddingShare = configuredPaddingShare
	s.warmUp()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.runTicks(pictureCount * pictureTickCount)
	s.serviceAllViewers()
	runtime.ReadMemStats(&after)

	for _, viewer := range s.viewers {
		require.Equal(t, pictureCount, viewer.markerCount)
		require.Equal(t, packetlog.TopLayer, viewer.session.mainSlot.cursor.GetLayer())
	}
	counters := s.loop.counters
	require.Less(t, float64(counters.SentMessages)/(pictureCount*viewerCount), maxMessagesPerPicture)
	require.Less(t, after.Mallocs-before.Mallocs, counters.SentDatagrams/50, "only log growth and statistics allocate")
	return float64(counters.PaddingBytes) / float64(counters.SentBytes)
}

func TestKeepViewersConnectedAfterBlockedWrite(t *testing.T) {
	const pictureCount = 90
	s := newSimulation(1, 30, 0)
	s.warmUp()
	s.blockedTickCount = int(time.Second / tickDuration)
	s.warmUp()
	require.Zero(t, s.blockedTickCount, "a write has blocked")
	s.runTicks(pictureCount * pictureTickCount)
	s.serviceAllViewers()
	for _, viewer := range s.viewers {
		require.False(t, viewer.session.isClosed || viewer.session.isSilent)
		require.Equal(t, pictureCount, viewer.markerCount)
	}
}

func TestViewerWithTwentyFiveTilesNeedsLessThan64KiB(t *testing.T) {
	measureHeap := func(viewerCount int) int {
		s := newSimulation(1, viewerCount, 24)
		s.runTicks(300)
		s.viewers = nil
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		runtime.KeepAlive(s)
		return int(statistics.HeapAlloc)
	}
	viewerBytes := (measureHeap(110) - measureHeap(10)) / 100
	t.Logf("%d bytes per viewer", viewerBytes)
	require.Less(t, viewerBytes, 64<<10)
}

// BenchmarkLoop measures everything but the kernel: feedback, allocation, planning, rewriting and encryption.
// It has more viewers than one core can serve, so that their state is as cold as after the kernel's work.
func BenchmarkLoop(b *testing.B) {
	for _, workload := range []struct {
		name                                      string
		meetingCount, viewerCount, thumbnailCount int
	}{{"lecture", 60, 100, 0}, {"class", 160, 25, 4}, {"gallery", 48, 25, 24}} {
		b.Run(workload.name, func(b *testing.B) {
			s := newSimulation(workload.meetingCount, workload.viewerCount, workload.thumbnailCount)
			s.warmUp()
			for b.Loop() {
				s.runTicks(pictureTickCount)
			}
			pictureCount, counters := float64(b.N*len(s.viewers)), s.loop.counters
			b.ReportMetric(float64(s.loopTime)/pictureCount, "ns/picture")
			b.ReportMetric(float64(counters.SentMessages)/pictureCount, "messages/picture")
			b.ReportMetric(float64(counters.SentDatagrams)/pictureCount, "datagrams/picture")
			b.ReportMetric(100*float64(counters.PaddingBytes)/float64(counters.SentBytes), "padding_percent")
		})
	}
}
