package packetlog

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
)

// A screen sends little until its content changes, and then one picture that can take seconds on a narrow
// link. A keyframe is as large, so a cursor on a screen's base layer queues pictures where a camera's would pause.

const (
	// screenRetentionTime is how far a viewer of a screen can be behind.
	screenRetentionTime = 20 * time.Second
	// screenReplayAge is the oldest keyframe of a screen that a cursor starts from.
	screenReplayAge = 5 * time.Second
	// screenKeyframeKbps is the mean rate that requested keyframes may add to a screen. They are
	// at most maxScreenKeyframeSpacing apart, which bounds the wait of a newcomer.
	screenKeyframeKbps       = 150
	maxScreenKeyframeSpacing = screenReplayAge - keyframe.UrgentInterval
	// maxScreenQueueDelay is the backlog from which a cursor asks for a keyframe, if that is the shorter way to the present.
	maxScreenQueueDelay = time.Second
	// slowPictureDuration is less than Chromium waits for its first picture before it asks for a keyframe.
	slowPictureDuration = 150 * time.Millisecond
	// maxScreenPictureInterval is between the second after which Chromium repeats an unchanged screen, and its viewer's timeout of 3 s.
	maxScreenPictureInterval = 2 * time.Second
	// slowPictureHoldTime covers the link's queue and the return of such a request.
	slowPictureHoldTime = time.Second
	// screenSilenceTimeout is the time without a picture from which a viewer's request counts again: a whole picture may have been lost.
	screenSilenceTimeout = 10 * time.Second
	// tailLossTimeout is the pause within a picture after which its next packet is requested. No later one may reveal its loss.
	tailLossTimeout = 200 * time.Millisecond
)

// screenPictures measures the pictures of a screen since its latest keyframe.
type screenPictures struct {
	// timestamp, packetCount and bytes describe the newest picture so far.
	timestamp          uint32
	packetCount, bytes int
	// maxPacketCount and maxBytes describe the largest one, which predicts the size of a keyframe.
	maxPacketCount, maxBytes int
	// isLayered means that viewers may need keyframes to switch layers.
	isLayered bool
	// If the newest packet does not end its frame, the next one is requested from tailRequestTime on, tailRequestCount more times.
	tailRequestTime  time.Duration
	tailRequestCount int
}

// NewScreenLog is NewLog for a shared screen.
func NewScreenLog(sourceID uint32, generation uint16) *Log {
	log := NewLog(sourceID, generation, false)
	log.screen = new(screenPictures)
	return log
}

func (s *screenPictures) addPacket(packet *Packet) {
	if packet.IsKeyframeStart() {
		*s = screenPictures{timestamp: packet.Timestamp}
	} else if int32(packet.Timestamp-s.timestamp) > 0 {
		s.timestamp, s.packetCount, s.bytes = packet.Timestamp, 0, 0
	}
	s.packetCount, s.bytes = s.packetCount+1, s.bytes+len(packet.Payload)
	s.maxPacketCount, s.maxBytes, s.isLayered = max(s.maxPacketCount, s.packetCount), max(s.maxBytes, s.bytes), s.isLayered || packet.Layer > 0
}

// scheduleTailRequests follows the arrival of the log's newest packet.
func (s *screenPictures) scheduleTailRequests(now time.Duration, newest *Packet) {
	if s.tailRequestCount = 0; !newest.EndOfFrame && len(newest.Payload) > 0 {
		s.tailRequestTime, s.tailRequestCount = now+tailLossTimeout, maxRequestCount
	}
}

// pollTailRequest reports whether the packet after the newest must be requested now, and records it as requested.
func (s *screenPictures) pollTailRequest(now time.Duration) bool {
	if s.tailRequestCount == 0 || now < s.tailRequestTime {
		return false
	}
	s.tailRequestTime, s.tailRequestCount = now+tailLossTimeout, s.tailRequestCount-1
	return true
}

// AllowsKeyframeRequest is false while the latest keyframe of a screen is too recent for its size. Every viewer pays for each one.
func (l *Log) AllowsKeyframeRequest(now time.Duration) bool {
	start := l.FindKeyframe()
	if l.screen == nil || l.screen.isLayered || start == nil {
		return true
	}
	return now-start.ArrivalTime >= min(time.Duration(l.screen.maxBytes*8/screenKeyframeKbps)*time.Millisecond, maxScreenKeyframeSpacing)
}

// IsKeyframeCurrentAt reports whether no picture after FindKeyframe, which is not nil, can have arrived before endTime.
// The size of such a picture does not tell a repetition from a change of the content.
func (l *Log) IsKeyframeCurrentAt(endTime time.Duration) bool {
	timestamp, hasGap := l.FindKeyframe().Timestamp, false
	for sequence := l.keyframe; sequence < l.head; sequence++ {
		switch entry := l.findEntry(sequence); {
		case len(entry.Payload) == 0:
			hasGap = hasGap || entry.missing
		case entry.Timestamp == timestamp:
			hasGap = false
		case hasGap || entry.ArrivalTime < endTime:
			return false
		}
	}
	return !hasGap
}

// IsQueueing reports whether the cursor is on the base layer of a screen. It then sends every packet, however late.
func (c *Cursor) IsQueueing() bool { return c.log != nil && c.log.screen != nil && c.layer == 0 }

// IsSendingSlowly reports whether a viewer's request for a keyframe can be explained by its wait for a picture. A browser
// asks after some time without one, also while a large one is on its way or the sender skips pictures to make up for it.
func (c *Cursor) IsSendingSlowly(now time.Duration) bool {
	return c.IsQueueing() && (now < c.slowPictureEnd || c.IsScreenUnchanged(now) && now-c.pictureTime < screenSilenceTimeout)
}

// IsScreenUnchanged reports whether a queueing cursor has begun no picture for maxScreenPictureInterval.
func (c *Cursor) IsScreenUnchanged(now time.Duration) bool {
	return c.IsQueueing() && now-c.pictureTime > maxScreenPictureInterval
}

// GetKeyframeRecoveryTime returns when a queueing cursor has had as long for other pictures as its latest keyframe took.
func (c *Cursor) GetKeyframeRecoveryTime() time.Duration { return c.keyframeRecoveryTime }

// NoteRepair records a retransmission, which prolongs the transfer of a queueing cursor's picture.
func (c *Cursor) NoteRepair(now time.Duration) { c.slowPictureEnd = now + slowPictureHoldTime }

// manageQueue runs before a queueing cursor sends packet. It returns the packet to send instead, which is a newer keyframe's if it is late.
func (c *Cursor) manageQueue(now time.Duration, packet *Packet) *Packet {
	if c.insidePicture {
		if packet.Intra {
			c.keyframeRecoveryTime = now + min(now-c.pictureTime, maxScreenKeyframeSpacing)
		}
		if now-c.pictureTime > slowPictureDuration {
			c.slowPictureEnd = now + slowPictureHoldTime
		}
		return packet
	}
	if c.IsScreenUnchanged(now) && now >= c.slowPictureEnd {
		c.slowPictureEnd = now + slowPictureHoldTime
	}
	c.pictureTime = now
	queueDelay := c.measureQueueDelay(now, packet)
	if c.log.keyframe > c.next && queueDelay > skipQueueDelay {
		packet = c.log.FindKeyframe()
		c.startAt(now, c.log, packet, 0)
	} else if queueDelay > maxScreenQueueDelay && c.log.head-c.next > int64(c.log.screen.maxPacketCount)*3/2 {
		c.viewerPriority = max(c.viewerPriority, keyframe.PriorityDeferred)
	}
	return packet
}
