package generator

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/synthetic"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

// renderDeadline is the longest delay from capture with which a picture is rendered on any link.
const renderDeadline = 400 * time.Millisecond

// viewer is the receiving side of a session.
type viewer struct {
	decoder synthetic.Decoder
	// tiles, spare and watchedScreenID, which may be 0, are the current subscription.
	tiles           []scenario.Tile
	watchedScreenID signaling.SourceID
	spare           signaling.SpareTile
	// canPause is set in first_frame mode. isPaused means that such a viewer has its picture.
	canPause, isPaused bool
	streams            map[signaling.SourceID]*history.StreamRecorder
	// slotStreams caches the entry of streams for the latest source of each slot.
	slotStreams   []slotStream
	transports    []transportView
	receivedBytes history.ReceivedBytes
}

type slotStream struct {
	sourceID signaling.SourceID
	recorder *history.StreamRecorder
}

func (s *session) startViewer() {
	if s.getMediaMode() == scenario.MediaNone {
		return
	}
	s.canPause = s.getMediaMode() == scenario.MediaFirstFrame
	participant := s.plan.Participant
	s.scheduleTileChange(s.loop.getTileChangeTimes(participant.Meeting))
	s.scheduleTileChange(participant.PageChanges)
	for _, burst := range participant.KeyframeRequests {
		if burst.Interval = burst.Intersect(s.plan.Interval); burst.GetDuration() > 0 {
			s.scheduleKeyframeRequest(burst)
		}
	}
}

// scheduleTileChange selects the tiles again at each of the ascending times that is in the future.
func (s *session) scheduleTileChange(times []time.Duration) {
	if index, _ := slices.BinarySearch(times, s.now+1); index < len(times) && times[index] < s.plan.End {
		s.scheduleTask(times[index], func(now time.Duration) {
			s.updateTiles(now)
			s.scheduleTileChange(times[index+1:])
		})
	}
}

func (s *session) scheduleKeyframeRequest(burst scenario.KeyframeRequestBurst) {
	s.scheduleTask(burst.Start, func(time.Duration) {
		if len(s.tiles) > 0 {
			s.engine.ForceKeyframeRequest(s.getCameraSourceID(s.tiles[0].Source))
		}
		if burst.Start += time.Duration(float64(time.Second) / burst.RequestsPerSecond); burst.Start < burst.End {
			s.scheduleKeyframeRequest(burst)
		}
	})
}

func (s *session) getCameraSourceID(source *scenario.Session) signaling.SourceID {
	return signaling.MakeSourceID(s.cameras[source.Participant].memberIndex, signaling.SourceCamera)
}

// updateTiles subscribes to the tiles of the layout, given what the servers have announced.
func (s *session) updateTiles(now time.Duration) {
	if !s.isJoined || s.isLeaving || now >= s.plan.End || s.getMediaMode() == scenario.MediaNone {
		return
	}
	var tiles []scenario.Tile
	if !s.isPaused {
		// The meeting page follows the index. The ID only identifies a speaker who is not a member.
		announced := s.engine.GetSpeaker()
		speaker := s.loop.plan.FindParticipant(announced.CurrentID)
		if source := s.sourceSessions[announced.Current]; source != nil {
			speaker = source.Participant
		}
		if host := s.plan.Participant.Meeting.Members[0]; speaker == nil && host.HasOpenMicrophone {
			// The meeting page shows the teacher. Only a meeting without audio follows the schedule.
			speaker = host
		}
		tiles = s.plan.Participant.SelectTiles(now, speaker, s.isPublishing)
	}
	if len(tiles) > 0 && s.getMediaMode() == scenario.MediaFirstFrame {
		tiles = []scenario.Tile{{Source: tiles[0].Source}}
	}
	var screenID signaling.SourceID
	if s.plan.Participant.IsWatchingScreen(now) {
		screenID = s.screenID
	}
	var spare signaling.SpareTile
	if len(tiles) > 1 && screenID == 0 {
		spare = s.selectSpareTile(now, tiles)
	}
	if !slices.Equal(tiles, s.tiles) || screenID != s.watchedScreenID || spare != s.spare {
		s.watchedScreenID, s.spare = screenID, spare
		s.subscribeToTiles(now, tiles)
	}
}

func (s *session) isPublishing(source *scenario.Session) bool {
	return s.cameras[source.Participant].session == source
}

func (s *session) selectSpareTile(now time.Duration, tiles []scenario.Tile) signaling.SpareTile {
	candidates, surplus := s.plan.Participant.ListThumbnailCandidates(now, s.isPublishing)
	index := slices.IndexFunc(candidates, func(candidate scenario.Tile) bool { return !slices.Contains(tiles[1:], candidate) })
	return signaling.SpareTile{SourceID: s.getCameraSourceID(candidates[index].Source), Index: uint8(index), SurplusID: s.getCameraSourceID(surplus.Source)}
}

func (s *session) subscribeToTiles(now time.Duration, tiles []scenario.Tile) {
	s.tiles = tiles
	subscriptions, record := make([]client.Subscription, len(tiles)), history.Subscription{At: now, Tiles: make([]history.Tile, len(tiles))}
	for index, tile := range tiles {
		subscriptions[index] = client.Subscription{SourceID: s.getCameraSourceID(tile.Source), MaxLayer: uint8(tile.MaxLayer), FollowsSpeaker: index == 0 && s.watchedScreenID == 0}
		record.Tiles[index] = history.Tile{Source: tile.Source.ID, MaxLayer: tile.MaxLayer}
	}
	if s.writeRecord(&record); len(tiles) > 0 {
		subscriptions[0].Spare = s.spare
	}
	if s.watchedScreenID != 0 {
		subscriptions = slices.Insert(subscriptions, 0, client.Subscription{SourceID: s.watchedScreenID, MaxLayer: uint8(s.plan.Participant.Layout.MainMaxLayer)})
	}
	if err := s.engine.Subscribe(now, append(subscriptions, s.listForbiddenSubscriptions(now)...)); err != nil {
		s.loop.reportError(err)
	}
}

// setPaused stops or restarts the one tile of a viewer in first_frame mode.
func (s *session) setPaused(now time.Duration, isPaused bool) {
	if s.canPause {
		s.isPaused = isPaused
		s.updateTiles(now)
	}
}

// findStream returns the recorder of a source, or nil while the roster lacks its publisher.
func (s *session) findStream(packet *client.Packet) *history.StreamRecorder {
	slotIndex := int(packet.Slot)
	if !packet.IsAudio() {
		slotIndex += signaling.MaxAudioSlotCount
	}
	for len(s.slotStreams) <= slotIndex {
		s.slotStreams = append(s.slotStreams, slotStream{})
	}
	if slot := s.slotStreams[slotIndex]; slot.sourceID == packet.SourceID {
		return slot.recorder
	}
	stream := s.streams[packet.SourceID]
	if stream == nil {
		source := s.sourceSessions[packet.SourceID.GetMemberIndex()]
		if source == nil {
			return nil
		}
		if s.streams == nil {
			s.streams = map[signaling.SourceID]*history.StreamRecorder{}
		}
		stream = s.loop.writer.NewStreamRecorder(s.plan, history.Stream{Source: source.ID, IsAudio: packet.IsAudio(), IsScreen: packet.SourceID.GetKind() == signaling.SourceScreen})
		s.streams[packet.SourceID] = stream
	}
	s.slotStreams[slotIndex] = slotStream{packet.SourceID, stream}
	return stream
}

func (s *session) flushStreams() {
	for _, stream := range ordered.Entries(s.streams) {
		stream.Flush()
	}
	if s.receivedBytes != (history.ReceivedBytes{}) {
		s.writeRecord(&s.receivedBytes)
	}
}

// getSenderSequence returns a packet's rank in its sender's output. It comes from the payload, so
// that the order check does not rely on the position by which the client itself orders packets.
func getSenderSequence(stamp synthetic.Stamp) uint64 {
	return uint64(stamp.Number)<<24 | uint64(stamp.Layer)<<16 | uint64(stamp.PacketIndex)
}

func (s *session) recordSentLayer(sendTime time.Duration, packet *client.Packet) {
	stamp, isSynthetic := synthetic.ParseStamp(packet.Data)
	if !isSynthetic || packet.Retransmission || packet.SourceID.GetKind() != signaling.SourceCamera {
		return
	}
	if stamp.Layer == 0 && stamp.ReferenceDistance == scenario.TemporalPeriod {
		stamp.Layer = history.ReducedLayer
	}
	if stream := s.findStream(packet); stream != nil {
		stream.RecordSentLayer(sendTime, stamp.Layer)
	}
}

// ObserveArrival implements client.Observer.
func (s *session) ObserveArrival(now time.Duration, packet *client.Packet) {
	if packet.Retransmission {
		s.receivedBytes.RepairBytes += int64(packet.DatagramBytes)
	} else {
		s.receivedBytes.MediaBytes += int64(packet.DatagramBytes)
	}
	stream := s.findStream(packet)
	if stream == nil {
		return
	}
	// Each frame of an audio packet has its own index, so that their order is checked too.
	const maxOpusFrameCount = 64
	sendIndex := s.extendSendIndex(packet) * maxOpusFrameCount
	for stamp := range synthetic.IterateStamps(packet.Data, packet.IsAudio()) {
		sendIndex++
		stream.RecordArrival(history.Arrival{
			At: now, TransportID: packet.TransportID, SendIndex: sendIndex,
			Sequence: getSenderSequence(stamp), CapturedAt: stamp.CaptureTime,
			IsRetransmission: packet.Retransmission, IsAccepted: !packet.Fenced,
		})
	}
}

// DeliverPacket implements client.Observer.
func (s *session) DeliverPacket(now time.Duration, packet *client.Packet) {
	stream := s.findStream(packet)
	if stream == nil {
		return
	}
	for stamp := range synthetic.IterateStamps(packet.Data, packet.IsAudio()) {
		stream.RecordDelivery(now, getSenderSequence(stamp))
	}
	picture := s.decoder.DecodePacket(now, packet)
	if picture == nil {
		return
	}
	if picture.SourceID.GetKind() != signaling.SourceScreen {
		stream.RecordPicture(history.ReceivedPicture{
			CompletedAt: now, Number: picture.Number, PayloadBytes: uint32(picture.PayloadBytes),
			PacketCount: uint16(picture.PacketCount), TopLayer: picture.Layer, IsCorrupt: picture.Corrupt,
		})
	} else if picture.Decodable {
		s.writeRecord(&history.ScreenPicture{CapturedAt: picture.CaptureTime, CompletedAt: now})
	}
	if !picture.Decodable {
		s.engine.RequestKeyframe(now, picture.SourceID)
		return
	}
	s.loop.meter.pictureCount++
	if onPicture := s.loop.generator.options.OnPicture; onPicture != nil {
		onPicture()
	}
	// A replayed picture can be too old to render, and one in flight can be of the previous tile.
	if s.canPause && len(s.tiles) > 0 && now-picture.CaptureTime <= renderDeadline && picture.SourceID == s.getCameraSourceID(s.tiles[0].Source) {
		s.setPaused(now, true)
	}
}
