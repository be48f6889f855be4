package packetlog

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
)

// NoLayer is the target of a suspended cursor, and the layer of a cursor that forwards nothing.
const NoLayer = -1

const (
	// FreshKeyframeAge is the oldest keyframe that a cursor starts from at its
	// target layer. From an older one it replays only the base layer.
	FreshKeyframeAge = 120 * time.Millisecond
	// maxQueueDelay is the backlog at which a cursor pauses until the next keyframe.
	maxQueueDelay = 600 * time.Millisecond
	// skipQueueDelay is the backlog from which a cursor skips ahead to a newer keyframe.
	// From shortSkipQueueDelay it skips only the last maxSmoothSkip before it, which makes room and is no freeze.
	skipQueueDelay      = 300 * time.Millisecond
	shortSkipQueueDelay = 100 * time.Millisecond
	maxSmoothSkip       = 150 * time.Millisecond
	// stalledPictureTimeout ends the wait for the rest of a picture when a newer transport has a keyframe.
	stalledPictureTimeout = 100 * time.Millisecond
)

// Cursor is one receive slot of a viewer. It reads a log in sequence order,
// selects the packets of its layer, and numbers them as one continuous RTP
// stream across changes of source. Its layer and its log change only at keyframes.
// The zero value forwards nothing and has target layer 0.
type Cursor struct {
	// log is nil while the cursor waits for a keyframe.
	log *Log
	// stalledLog is the log whose entry next was missing when the cursor paused, or nil.
	stalledLog *Log
	// next is the sequence number of the first entry of log that has not been passed.
	next int64
	// startTime is when the cursor started on log. Older packets count as queued since then.
	startTime time.Duration
	// readyTime is the latest time at which the sender held the cursor back. No link could have taken the next packet earlier.
	readyTime time.Duration
	// position is the newest packet of the current source that the viewer has been sent, on any transport.
	position rtpheader.Position
	layer    uint8
	target   int8
	// lowestLayer is the highest layer of K-SVC that has ended a picture since the keyframe. The viewer needs no lower one.
	lowestLayer uint8
	// insidePicture is true from the first packet of a picture until its marker.
	insidePicture bool
	// isReduced means that only the lowest temporal layer is forwarded. It becomes isTargetReduced at a keyframe.
	isReduced, isTargetReduced bool
	// keepsBacklog is the argument of SetKeepsBacklog.
	keepsBacklog bool
	// viewerPriority is that of the viewer's own request, until a keyframe is sent.
	viewerPriority keyframe.Priority
	// linkKbps is the argument of SetLinkKbps.
	linkKbps int32
	// linkDelay is the argument of SetLinkDelay.
	linkDelay time.Duration
	// keyframeIndex is the Output.Index of the first packet of the latest keyframe, sent at keyframeTime.
	keyframeIndex uint64
	keyframeTime  time.Duration
	// handOverTime is the argument of HandOver, or zero.
	handOverTime time.Duration
	// batchEndIndex is the Output.Index that follows the batch of StartAudioBatch, or zero before the first one.
	batchEndIndex uint64
	// nextCopyIndex is the Output.Index at which ReadCopy continues.
	nextCopyIndex uint64
	// A queueing cursor began its latest picture at pictureTime, and IsSendingSlowly until slowPictureEnd.
	pictureTime, slowPictureEnd time.Duration
	// keyframeRecoveryTime is the result of GetKeyframeRecoveryTime.
	keyframeRecoveryTime time.Duration

	rewriter
}

// Detach stops forwarding, for a change of source. The next source resumes after position.
func (c *Cursor) Detach(position rtpheader.Position) {
	c.log, c.stalledLog, c.position = nil, nil, position
}

// SkipThrough makes the cursor start at no packet up to position, which the viewer received on another transport.
func (c *Cursor) SkipThrough(position rtpheader.Position) { c.position = max(c.position, position) }

// HandOver ends the cursor before the first keyframe that arrives after now, which another
// transport delivers. A time of zero ends the hand-over.
func (c *Cursor) HandOver(now time.Duration) { c.handOverTime = now }

func (c *Cursor) isHandedOver(keyframeStart *Packet) bool {
	return c.handOverTime != 0 && keyframeStart.ArrivalTime > c.handOverTime
}

// GetPosition returns the newest position that was sent or skipped.
func (c *Cursor) GetPosition() rtpheader.Position { return c.position }

// GetLog returns the log that is being forwarded, or nil.
func (c *Cursor) GetLog() *Log { return c.log }

// SetTargetLayer selects the layer for the next keyframe. NoLayer pauses at the next picture boundary.
func (c *Cursor) SetTargetLayer(layer int) { c.target = int8(layer) }

// SetReducedFrameRate selects whether only the lowest temporal layer follows the next keyframe. The link does not carry
// the full frame rate until then, so a reduction pauses.
func (c *Cursor) SetReducedFrameRate(isReduced bool) {
	if c.isTargetReduced = isReduced; isReduced && !c.isReduced {
		c.Pause()
	}
}

// HasReducedFrameRate reports whether the cursor forwards only the lowest temporal layer, or will from the next keyframe.
func (c *Cursor) HasReducedFrameRate() bool { return c.isTargetReduced || c.isReduced && c.log != nil }

// IsTargetReduced returns the value of SetReducedFrameRate.
func (c *Cursor) IsTargetReduced() bool { return c.isTargetReduced }

// SetLinkKbps sets the rate that the viewer's other slots leave to this one. Zero is unlimited.
func (c *Cursor) SetLinkKbps(linkKbps int) { c.linkKbps = int32(linkKbps) }

// SetLinkDelay sets how long a packet that leaves now waits in the link's queue.
func (c *Cursor) SetLinkDelay(linkDelay time.Duration) { c.linkDelay = linkDelay }

// SetKeepsBacklog sets whether the cursor skips at most maxSmoothSkip to a newer keyframe, whatever its backlog.
func (c *Cursor) SetKeepsBacklog(keepsBacklog bool) { c.keepsBacklog = keepsBacklog }

// GetTargetLayer returns the value of SetTargetLayer, or the lower layer that a keyframe has required since.
func (c *Cursor) GetTargetLayer() int { return int(c.target) }

// GetLayer returns the layer that is being forwarded, or NoLayer.
func (c *Cursor) GetLayer() int {
	if c.log == nil {
		return NoLayer
	}
	return int(c.layer)
}

// NoteViewerRequest records that the viewer has asked for a keyframe. Just after
// the cursor's start that is urgent: a browser cannot request a slot's first packets.
func (c *Cursor) NoteViewerRequest(now time.Duration) {
	c.viewerPriority = max(c.viewerPriority, keyframe.PriorityDeferred)
	if c.IsStarting(now) {
		c.viewerPriority = keyframe.PriorityUrgent
	}
}

// IsStarting reports whether the slot sent its first packet within the last second.
func (c *Cursor) IsStarting(now time.Duration) bool {
	return c.current.firstIndex == 0 && now-c.startTime < time.Second
}

// ExpediteViewerRequest makes the viewer's request urgent, for one that has lost the keyframe of a downshift.
func (c *Cursor) ExpediteViewerRequest() { c.viewerPriority = keyframe.PriorityUrgent }

// GetKeyframePriority returns how urgently the cursor needs a keyframe from the
// source's newest log, whose sender is sending activeLayerCount layers.
func (c *Cursor) GetKeyframePriority(newest *Log, activeLayerCount int) keyframe.Priority {
	activeLayer := int8(activeLayerCount - 1)
	switch {
	case c.target == NoLayer || c.handOverTime != 0 || (c.log == newest && newest.keyframe >= c.next):
		return keyframe.PriorityNone
	case c.log != newest || min(int8(c.layer), activeLayer) > c.target || c.isReduced != c.isTargetReduced:
		return keyframe.PriorityUrgent
	case activeLayer >= 0 && (int8(c.lowestLayer) > activeLayer || newest.isIndependent && int8(c.layer) > activeLayer):
		// The layer has stopped, and the cursor forwards no lower one.
		return keyframe.PriorityUrgent
	case int8(c.layer) < min(c.target, activeLayer):
		return max(keyframe.PriorityDeferred, c.viewerPriority)
	}
	return c.viewerPriority
}

// CanSeekKeyframe is a quick test that is false whenever SeekKeyframe would do nothing in the steady state.
func (c *Cursor) CanSeekKeyframe(log *Log) bool {
	return c.target != NoLayer && (c.log != log || log.keyframe > c.next)
}

// SeekKeyframe moves the cursor to the newest keyframe of log if the cursor is
// waiting, is on an older transport's log, or has a backlog before that keyframe.
// A keyframe that is not fresh is used only if its replay fits in
// replayBudgetBytes or is a screen's. SeekKeyframe returns how much of that budget it used.
func (c *Cursor) SeekKeyframe(now time.Duration, log *Log, replayBudgetBytes int) int {
	if !c.CanSeekKeyframe(log) {
		return 0
	}
	start := log.FindKeyframe()
	if start == nil || c.isHandedOver(start) || log.GetPosition(start) <= c.position || now-start.ArrivalTime > log.GetMaxReplayAge() || !c.isReadyToLeave(now, log) {
		return 0
	}
	if now-start.ArrivalTime <= FreshKeyframeAge || c.log == log && c.isAwaitingRepair(now) {
		c.startAt(now, log, start, uint8(c.target))
		return 0
	}
	if log.replayBytes > replayBudgetBytes && log.screen == nil {
		return 0
	}
	c.startAt(now, log, start, 0)
	return min(log.replayBytes, replayBudgetBytes)
}

// ResumeAfterRepair continues on log at a repair that has missed its timeout, but has arrived before a keyframe.
func (c *Cursor) ResumeAfterRepair(log *Log) {
	if c.stalledLog != log || log.keyframe > c.next || c.target == NoLayer {
		return
	}
	if entry := log.findEntry(c.next); entry != nil && len(entry.Payload) > 0 && log.GetPosition(entry) > c.position {
		c.log, c.stalledLog = log, nil
	}
}

func (c *Cursor) isReadyToLeave(now time.Duration, log *Log) bool {
	if c.log == nil {
		return true
	}
	if c.log != log {
		return !c.insidePicture || now-c.lastArrivalTime > stalledPictureTimeout
	}
	backlog := c.MeasureLinkBacklog(now)
	if c.isAwaitingRepair(now) {
		backlog = c.MeasureBacklog(now)
	}
	// Arrival times would understate the skip after a delay on the uplink.
	isShortSkip := log.FindKeyframe().Timestamp-c.lastTimestamp < log.ConvertToTicks(maxSmoothSkip)
	return backlog > skipQueueDelay && !c.keepsBacklog || isShortSkip && backlog > shortSkipQueueDelay && (!c.insidePicture || c.IsAwaitingDownshift())
}

func (c *Cursor) startAt(now time.Duration, log *Log, start *Packet, layer uint8) {
	// After a skip within log, the keyframe keeps its age. It would otherwise wait behind newer pictures of other tiles.
	if c.log != log {
		c.startTime = now
	}
	c.log, c.next, c.insidePicture = log, int64(start.Sequence), false
	c.layer, c.lowestLayer, c.stalledLog, c.isReduced = min(layer, start.CarriedLayer), 0, nil, c.isTargetReduced
	c.startMapping(log, start)
}

func (c *Cursor) measureQueueDelay(now time.Duration, packet *Packet) time.Duration {
	return now - max(packet.ArrivalTime, c.startTime)
}

// measureLinkDelay is measureQueueDelay without the wait for the sender's repairs.
func (c *Cursor) measureLinkDelay(now time.Duration, packet *Packet) time.Duration {
	return min(c.measureQueueDelay(now, packet), now-c.readyTime)
}

// isAwaitingRepair reports whether the cursor can send nothing until a missing packet arrives.
func (c *Cursor) isAwaitingRepair(now time.Duration) bool {
	entry := c.log.findEntry(c.next)
	if entry != nil && !entry.missing && c.dependsOnNextEntry(entry) {
		entry = c.log.findEntry(c.next + 1)
	}
	return entry != nil && c.selectsPacket(entry) && c.log.isAwaitingRepair(now, entry)
}

// IsAwaitingDownshift reports whether the cursor forwards a layer above its target.
func (c *Cursor) IsAwaitingDownshift() bool { return c.log != nil && int8(c.layer) > c.target }

// GetKeyframeTime returns when the cursor began to send its latest keyframe.
func (c *Cursor) GetKeyframeTime() time.Duration { return c.keyframeTime }

// PrecedesKeyframe reports whether a keyframe was sent after output, or is the cursor's next picture.
func (c *Cursor) PrecedesKeyframe(output *Output) bool {
	return output.Index < max(c.keyframeIndex, c.current.firstIndex)
}

// MeasureBacklog returns how long the next packet has waited, or zero if there is none or the cursor IsQueueing.
func (c *Cursor) MeasureBacklog(now time.Duration) time.Duration {
	if !c.HasBacklog() || c.IsQueueing() {
		return 0
	}
	if packet := c.log.findEntry(c.next); packet != nil {
		return c.measureQueueDelay(now, packet)
	}
	return 0
}

// MeasureLinkBacklog returns the part of MeasureBacklog that is not the wait for a repair by the sender.
func (c *Cursor) MeasureLinkBacklog(now time.Duration) time.Duration {
	backlog := c.MeasureBacklog(now)
	if backlog == 0 || c.isAwaitingRepair(now) {
		return 0
	}
	return min(backlog, now-c.readyTime)
}

// SumBacklogBytes returns the size of the unsent packets of the current layer, with overheadBytes for each.
// It is zero if the cursor IsQueueing.
func (c *Cursor) SumBacklogBytes(overheadBytes int) (totalBytes int) {
	if !c.HasBacklog() || c.IsQueueing() {
		return 0
	}
	for sequence := max(c.next, c.log.tail); sequence < c.log.head; sequence++ {
		if packet := c.log.findEntry(sequence); c.selectsPacket(packet) {
			totalBytes += len(packet.Payload) + overheadBytes
		}
	}
	return totalBytes
}

func (c *Cursor) selectsPacket(packet *Packet) bool {
	if c.isReduced && packet.IsUpperTemporal {
		return false
	}
	return packet.Layer == c.layer || packet.Layer < c.layer && !packet.IsIndependent && (packet.Layer >= c.lowestLayer || !packet.isUnreferenced)
}

// Pause stops forwarding until the next keyframe, even inside a picture. On a link that has
// collapsed, the rest of one large picture can take longer than the wait for that keyframe.
func (c *Cursor) Pause() { c.log = nil }

// HasBacklog reports whether the log has entries that the cursor has not passed.
func (c *Cursor) HasBacklog() bool { return c.log != nil && c.next < c.log.head }

// ReadPacket fills output with the next packet to send and moves past it. It
// returns false if there is none yet, or if the cursor has paused.
func (c *Cursor) ReadPacket(now time.Duration, output *Output) bool {
	if c.log != nil && c.log.audio {
		return c.readAudioPacket(now, output)
	}
	packet := c.findNextPacket(now)
	if packet == nil {
		return false
	}
	if c.IsQueueing() {
		packet = c.manageQueue(now, packet)
	}
	if !c.insidePicture && !c.beginPicture(now, packet) {
		c.log = nil
		return false
	}
	marker, known := c.computeMarker(now, packet)
	if !known {
		return false
	}
	// A merged simulcast log has no missing entries, and shows a repair only by its arrival time.
	c.insidePicture, c.readyTime = !marker, max(c.readyTime, packet.ArrivalTime)
	if marker && c.log.isKSVC {
		c.lowestLayer = packet.Layer
	}
	c.next++
	c.position = c.log.GetPosition(packet)
	c.rewritePacket(packet, marker, output)
	return true
}

// findNextPacket passes the entries that the cursor does not forward. It pauses the cursor at a loss that was not repaired.
func (c *Cursor) findNextPacket(now time.Duration) *Packet {
	for ; c.HasBacklog(); c.next++ {
		packet := c.log.findEntry(c.next)
		switch {
		case packet == nil:
			c.log = nil
		case packet.IsIndependent && len(packet.Payload) > 0 && packet.IsKeyframeStart():
			// Every layer changes at the base layer's keyframe, even if the previous one has stopped inside a picture.
			if c.insidePicture = false; !c.beginPicture(now, packet) {
				c.log = nil
			} else if c.layer == 0 {
				return packet
			}
		case !c.selectsPacket(packet):
		case len(packet.Payload) > 0:
			return packet
		case c.log.isAwaitingRepair(now, packet):
			c.readyTime = now
			return nil
		default:
			c.log, c.stalledLog = nil, c.log
			return nil
		}
	}
	return nil
}

// beginPicture applies the target layer at a keyframe. It returns false if the cursor must pause instead.
func (c *Cursor) beginPicture(now time.Duration, packet *Packet) bool {
	if c.target == NoLayer || packet.IsKeyframeStart() && c.isHandedOver(packet) {
		return false
	}
	if packet.IsKeyframeStart() {
		c.viewerPriority, c.keyframeIndex, c.keyframeTime = keyframe.PriorityNone, c.nextIndex, now
		c.lowestLayer, c.isReduced = 0, c.isTargetReduced
		// The keyframe that the cursor started at keeps the layer that SeekKeyframe chose.
		if c.hasSentInMapping() {
			c.layer = min(uint8(c.target), packet.CarriedLayer)
		}
		c.dropLateLayers(keyframe.MaxTransferTime - c.linkDelay - c.measureLinkDelay(now, packet))
		if (packet.IsIndependent || c.log.isKSVC) && (packet.PictureID+c.current.pictureIDOffset-c.lastPictureID)&vp9.PictureIDMask != 1 {
			// Independent layers may have had different numbers of pictures.
			c.startMapping(c.log, packet)
		}
	}
	return c.measureLinkDelay(now, packet) <= maxQueueDelay || c.IsQueueing()
}

// computeMarker decides whether packet is the last forwarded one of its picture.
// Chromium omits the marker when it skips a picture's top layer, and a decoder
// stalls without it. So the end of a lower layer waits until the next entry is known.
func (c *Cursor) computeMarker(now time.Duration, packet *Packet) (marker, known bool) {
	if !c.dependsOnNextEntry(packet) {
		return packet.Marker || packet.EndOfFrame, true
	}
	if isTruncated, isKnown := c.mustTruncateKeyframe(now, packet); !isKnown {
		return false, false
	} else if isTruncated {
		c.layer, c.target = packet.Layer, min(c.target, int8(packet.Layer))
		return true, true
	}
	following := c.log.findEntry(c.next + 1)
	switch {
	case following == nil:
		return false, false
	case following.Layer > c.layer:
		return true, true
	case len(following.Payload) > 0:
		return following.Timestamp != packet.Timestamp, true
	}
	// The picture's next layer may be in the gap. It cannot be sent before the repair anyway.
	if c.log.isAwaitingRepair(now, following) {
		c.readyTime = now
		return false, false
	}
	return false, true
}

// dependsOnNextEntry reports whether packet ends a lower layer, and so may or may not end the picture.
func (c *Cursor) dependsOnNextEntry(packet *Packet) bool {
	return !packet.Marker && packet.EndOfFrame && packet.Layer != c.layer
}
