package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

const allLayers = 1<<packetlog.LayerCount - 1

// source is a microphone, camera or screen, across its publisher's transports.
type source struct {
	// onlyLog is the log of streams[0] if there is no other stream, else nil.
	onlyLog         *packetlog.Log
	id              uint32
	audio, isScreen bool
	// permittedLayer and isBursting come from the policer of the active stream. Viewers of a layer above permittedLayer
	// pause until a keyframe, so they switch to sustainableLayer before that.
	permittedLayer, sustainableLayer int8
	isBursting                       bool
	rates                            allocation.Rates
	fanOutLimit                      fanOutLimit
	room                             *room

	// A service reads only the fields above.
	meeting *meeting
	// streams holds the streams that may be forwarded, newest generation first.
	// There are two during a planned move.
	streams []*stream
	// allStreams also holds the streams that may not be forwarded.
	allStreams  []*stream
	subscribers []*slot
	// fanOutTime is when the latest keyframe arrived. With hasConcurrentKeyframe, the loop was still sending another one.
	fanOutTime            time.Duration
	hasConcurrentKeyframe bool

	// layerCount is the demand of this loop's subscribers. It may fall from demandHoldEnd on.
	layerCount    int
	demandHoldEnd time.Duration

	// isUpdated is true while the source is in Loop.updatedSources.
	isUpdated bool
	// completedLayers has bit n set if a picture was completed up to layer n since the last notification.
	completedLayers uint8
	// hasRepair means that a packet has filled a gap since the last notification.
	hasRepair bool
}

func newSource(meeting *meeting, id uint32) *source {
	kind := signaling.SourceID(id).GetKind()
	source := &source{meeting: meeting, id: id, audio: kind == signaling.SourceMicrophone, isScreen: kind == signaling.SourceScreen}
	source.room = meeting.ensureRoom(signaling.SourceID(id).GetMemberIndex())
	source.rates, source.permittedLayer, source.sustainableLayer = new(allocation.Meter).GetRates(meeting.loop.now), packetlog.TopLayer, packetlog.TopLayer
	return source
}

// startMaintenance follows each change that gives a source that is off some work for runMaintenance.
func (s *source) startMaintenance() { s.meeting.maintainedSources[s.id] = s }

func (s *source) runMaintenance() {
	for _, stream := range s.allStreams {
		stream.expireLinks()
		if stream.uplink != nil && stream.uplink.session.isCommitted && !stream.isForwarded && !s.isScreen {
			// A camera that comes on would otherwise start with every layer.
			stream.uplink.reportDemand(1, false)
		}
	}
	s.refreshRates()
	s.raiseFanOutLimit()
	s.recomputeDemand()
	s.confirmDelivery()
	if len(s.streams) > 0 || len(s.subscribers) > 0 {
		return
	}
	if len(s.allStreams) == 0 {
		delete(s.meeting.sources, s.id)
	}
	if len(s.allStreams) == 0 || (s.audio || s.layerCount == 0) && s.fanOutLimit == (fanOutLimit{}) {
		delete(s.meeting.maintainedSources, s.id)
	}
}

func (s *source) addSubscriber(slot *slot) {
	slot.subscriberIndex, s.subscribers = int32(len(s.subscribers)), append(s.subscribers, slot)
}

func (s *source) removeSubscriber(slot *slot) {
	lastIndex := len(s.subscribers) - 1
	moved := s.subscribers[lastIndex]
	s.subscribers[slot.subscriberIndex], moved.subscriberIndex = moved, slot.subscriberIndex
	s.subscribers[lastIndex] = nil
	s.subscribers = s.subscribers[:lastIndex]
}

func (s *source) addStream(added *stream) {
	s.streams = append(s.streams, added)
	slices.SortFunc(s.streams, func(a, b *stream) int { return cmp.Compare(b.id.Generation, a.id.Generation) })
	s.updateOnlyLog()
	s.refreshRates()
	s.markUpdated(allLayers)
	if added.uplink != nil {
		added.uplink.holdDemand()
	}
	s.recomputeDemand()
}

func (s *source) removeStream(removed *stream) {
	s.streams = slices.DeleteFunc(s.streams, func(candidate *stream) bool { return candidate == removed })
	s.updateOnlyLog()
	s.detachCursors(removed.log)
	s.refreshRates()
}

func (s *source) updateOnlyLog() {
	if s.onlyLog = nil; len(s.streams) == 1 {
		s.onlyLog = s.streams[0].log
	}
}

// detachCursors makes the cursors on log wait for a keyframe of another log.
func (s *source) detachCursors(log *packetlog.Log) {
	for _, slot := range s.subscribers {
		if slot.cursor.GetLog() == log {
			slot.cursor.Detach(slot.cursor.GetPosition())
		}
	}
}

// findActiveStream returns the newest stream that has packets, else the newest stream, else nil.
func (s *source) findActiveStream() *stream {
	for _, stream := range s.streams {
		if !stream.log.IsEmpty() {
			return stream
		}
	}
	if len(s.streams) > 0 {
		return s.streams[0]
	}
	return nil
}

// refreshRates updates rates. When a layer starts or stops, the viewers allocate again before their next packet.
func (s *source) refreshRates() {
	previousTopLayer, previousPermittedLayer, wasBursting := s.rates.TopLayer, s.permittedLayer, s.isBursting
	if stream := s.findActiveStream(); stream != nil && !s.audio {
		s.rates, s.permittedLayer, s.isBursting = stream.measureRates(), stream.policer.GetPermittedLayer(), stream.policer.IsBursting()
		if !s.isScreen {
			// A screen's keyframe alone can exceed the policer's lead for a downshift.
			s.sustainableLayer = stream.policer.GetSustainableLayer()
		}
	} else {
		s.rates.TopLayer = allocation.Suspended
	}
	if s.rates.TopLayer != previousTopLayer || s.permittedLayer != previousPermittedLayer || s.isBursting != wasBursting {
		s.reallocateSubscribers()
	}
}

func (s *source) reallocateSubscribers() {
	for _, slot := range s.subscribers {
		slot.session.nextAllocationTime = 0
	}
}
