package generator

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/synthetic"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

// maxBatchDuration bounds the delay of a signaling message that a media packet causes.
const maxBatchDuration = 10 * time.Millisecond

// arrival is a datagram inside a session's downlink. A media packet is already decrypted and verified.
type arrival struct {
	deliveryTime time.Duration
	// isMedia means that media is set. Otherwise copied has the whole datagram.
	isMedia bool
	// isLinkDuplicate marks the second copy that the emulated link made.
	isLinkDuplicate bool
	// media.Data has only its length. Its bytes are in stamp if they fit, and otherwise in copied.
	stamp  [synthetic.StampBytes]byte
	copied *packet
	media  client.AuthenticatedPacket
}

// arrivalQueue holds the datagrams inside a session's downlink.
//
// One wheel entry delivers the datagrams of up to batchDuration, each with its own delivery time.
// That is less than the uplink's delay, so the responses still reach the forwarder on time.
type arrivalQueue struct {
	// entries[firstIndex:] is sorted by delivery time. entries is nil while the queue is empty.
	entries    []arrival
	firstIndex int
	// firstTime is the delivery time of the first entry, or noDeadline.
	firstTime time.Duration
	// deadline is that of the one wheel entry that counts, or noDeadline.
	deadline      time.Duration
	batchDuration time.Duration
	// hasVariableCapacity means that the downlink can have a reduction, after which the sent layers are checked.
	hasVariableCapacity bool
}

func newArrivalQueue(participant *scenario.Participant) arrivalQueue {
	queue := arrivalQueue{firstTime: noDeadline, deadline: noDeadline}
	queue.hasVariableCapacity = len(participant.LinkPhases) > 1 || participant.LinkPhases[0].Trace != nil || participant.UsesSharedLink()
	// In first_frame mode, each picture causes a signaling message.
	if participant.Meeting.Group.MediaMode == scenario.MediaFull {
		queue.batchDuration = maxBatchDuration
	}
	for _, phase := range participant.LinkPhases {
		queue.batchDuration = max(0, min(queue.batchDuration, getLinkConfig(phase.Link, true).Delay-pollInterval))
	}
	return queue
}

// queueArrivals adds the copies of datagrams, whose payloads it modifies.
func (s *session) queueArrivals(datagrams []receivedDatagram) {
	for index := range datagrams {
		if datagram := &datagrams[index]; datagram.copyCount > 0 {
			s.queueArrival(datagram)
		}
	}
	s.scheduleArrivals()
}

func (s *session) queueArrival(datagram *receivedDatagram) {
	added, data := s.appendArrival(), datagram.payload
	added.deliveryTime, added.copied, added.isLinkDuplicate = datagram.deliveryTime, nil, false
	if added.isMedia = s.engine.AuthenticateDatagram(datagram.remote, data, &added.media); added.isMedia {
		synthetic.TrimToStamp(&added.media.Packet)
		data = added.media.Data
		copy(added.stamp[:], data)
		if s.arrivals.hasVariableCapacity {
			s.recordSentLayer(datagram.sendTime, &added.media.Packet)
		}
	}
	for copyIndex := range datagram.copyCount {
		if copyIndex > 0 {
			original := *added
			added = s.appendArrival()
			*added = original
			added.isLinkDuplicate = true
		}
		if !added.isMedia || len(data) > len(added.stamp) {
			added.copied = s.loop.packets.copyPacket(nil, datagram.remote, data)
		}
		added = s.arrivals.sortLastEntry()
	}
}

// appendArrival returns a new last entry, whose content is undefined.
func (s *session) appendArrival() *arrival {
	queue, free := &s.arrivals, s.loop.freeArrivals
	if queue.entries == nil && len(free) > 0 {
		queue.entries, s.loop.freeArrivals = free[len(free)-1], free[:len(free)-1]
	}
	if len(queue.entries) == cap(queue.entries) && queue.firstIndex > len(queue.entries)/2 {
		queue.entries, queue.firstIndex = queue.entries[:copy(queue.entries, queue.entries[queue.firstIndex:])], 0
	}
	queue.entries = slices.Grow(queue.entries, 1)[:len(queue.entries)+1]
	return &queue.entries[len(queue.entries)-1]
}

// sortLastEntry moves the last entry before the reordered packets that it overtakes, and returns it.
func (q *arrivalQueue) sortLastEntry() *arrival {
	index := len(q.entries) - 1
	for ; index > q.firstIndex && q.entries[index-1].deliveryTime > q.entries[index].deliveryTime; index-- {
		q.entries[index-1], q.entries[index] = q.entries[index], q.entries[index-1]
	}
	q.firstTime = min(q.firstTime, q.entries[index].deliveryTime)
	return &q.entries[index]
}

// scheduleArrivals ensures a wheel entry at the end of the first batch, or within it.
func (s *session) scheduleArrivals() {
	queue := &s.arrivals
	if queue.entries == nil {
		return
	}
	index, limit := queue.firstIndex, queue.firstTime+queue.batchDuration
	if queue.deadline <= limit {
		return
	}
	for index+1 < len(queue.entries) && queue.entries[index+1].deliveryTime <= limit {
		index++
	}
	queue.deadline = queue.entries[index].deliveryTime
	s.loop.wheel.schedule(queue.deadline, event{kind: eventArrivals, session: s})
}

func (s *session) handleArrivalTimer(entryDeadline time.Duration) {
	if entryDeadline == s.arrivals.deadline {
		s.arrivals.deadline = noDeadline
		s.advanceTime(entryDeadline)
		s.scheduleArrivals()
	}
}

// advanceTime passes the datagrams that arrive until now to the engine, with its timers in between.
// It precedes every event of the session.
func (s *session) advanceTime(now time.Duration) {
	for queue := &s.arrivals; queue.firstTime <= now; {
		next := &queue.entries[queue.firstIndex]
		// A deadline that has not advanced waits for its wheel entry, so that this loop always ends.
		if s.timerDeadline < next.deliveryTime && s.timerDeadline > s.now {
			s.now = s.timerDeadline
			s.runEngineTimer()
			continue
		}
		// The array is not reused before the next call of queueArrival, so next stays valid.
		if queue.firstIndex++; queue.firstIndex == len(queue.entries) {
			s.discardArrivals()
		} else {
			queue.firstTime = queue.entries[queue.firstIndex].deliveryTime
		}
		// The datagram is due at the end of its batch, which precedes the departure of any response.
		s.loop.recordDelay(min(now, next.deliveryTime+queue.batchDuration))
		s.deliverArrival(next)
	}
	s.now = max(s.now, now)
}

func (s *session) deliverArrival(delivered *arrival) {
	s.now = max(s.now, delivered.deliveryTime)
	switch copied, media := delivered.copied, &delivered.media; {
	case copied == nil:
		media.Data = delivered.stamp[:len(media.Data)]
		s.deliverMedia(delivered)
		return
	case delivered.isMedia:
		media.Data = copied.payload
		s.deliverMedia(delivered)
	case s.engine.AuthenticateDatagram(copied.remote, copied.payload, media):
		// The packet's stream started while it was inside the link.
		s.deliverMedia(delivered)
	case ice.ClassifyDatagram(copied.payload) == ice.ProtocolDTLS:
		s.deferHandshakeInput(copied)
		return
	default:
		s.engine.HandleDatagram(s.now, copied.remote, copied.payload)
	}
	s.loop.packets.releasePacket(delivered.copied)
}

func (s *session) deliverMedia(delivered *arrival) {
	if media := &delivered.media; media.IsReplay() && !delivered.isLinkDuplicate && media.SourceID != 0 {
		if stream := s.findStream(&media.Packet); stream != nil {
			stream.RecordReplay(s.now, media.TransportID)
		}
	}
	s.engine.HandleAuthenticatedPacket(s.now, &delivered.media)
}

// discardArrivals empties the queue and recycles its array.
func (s *session) discardArrivals() {
	if queue := &s.arrivals; queue.entries != nil {
		s.loop.freeArrivals = append(s.loop.freeArrivals, queue.entries[:0])
		queue.entries, queue.firstIndex, queue.firstTime = nil, 0, noDeadline
	}
}
