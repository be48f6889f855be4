package testbed

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/congestion"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
	"github.com/galewood-learning/galemeet/internal/media/twcc"
)

const (
	paddingIPBytes = 255 + packetOverheadBytes

	// coalescingDelay is how long audio and thumbnails wait for the speaker's next picture. This is a
	// lightly loaded forwarder, whose short bursts are the hardest to measure.
	coalescingDelay = 12 * time.Millisecond

	// maxBacklog is the age of an unsent picture at which a tile skips to the next keyframe.
	maxBacklog = 600 * time.Millisecond

	// nackDelay is the mean time until a later packet reveals a loss, and repairTimeout the age at
	// which the receiver abandons a picture and requests a keyframe.
	nackDelay     = 25 * time.Millisecond
	repairTimeout = 700 * time.Millisecond
)

// cursor is the forwarder's position in one tile's source.
type cursor struct {
	source       *source
	pictureIndex int
	// layer is the forwarded layer, or allocation.Suspended while the tile awaits a keyframe.
	layer int8
	// picture is the partly sent picture, or nil. packetLayer and packetIndex name its next packet.
	picture                  *sentPicture
	packetLayer, packetIndex int
}

type arrival struct {
	time     time.Duration
	sequence uint16
}

type feedbackInFlight struct {
	time   time.Duration
	packet []byte
}

type retransmission struct {
	time    time.Duration
	picture *sentPicture
	ipBytes int
}

// viewer is the forwarder's side and the client's side of one transport.
type viewer struct {
	run              *run
	description      *Viewer
	downlink, uplink *link.Link
	changeIndex      int
	isJoined         bool

	controller      congestion.Controller
	member          providergroup.Member
	tiles           []allocation.Tile
	cursors         []cursor
	turn            int
	retransmissions []retransmission
	// nextSend is the time of the next burst apart from those for new pictures.
	nextSend, nextAudio, nextAllocation time.Duration

	recorder     twcc.Recorder
	arrivals     []arrival
	feedback     []feedbackInFlight
	nextFeedback time.Duration
	score        score
}

func newViewer(r *run, description *Viewer, sources []*source) *viewer {
	v := &viewer{
		run: r, description: description, nextAudio: description.JoinTime,
		downlink: link.New(description.Downlink, r.random.Uint64()),
		uplink:   link.New(description.Uplink, r.random.Uint64()),
	}
	v.controller.Reset(description.JoinTime, congestion.Config{InitialKbps: description.InitialKbps, Seed: r.random.Uint64()})
	for index, s := range sources[:1+description.Layout.ThumbnailCount] {
		tile := allocation.Tile{Rates: allocation.NominalRates, Layer: allocation.Suspended}
		if index == 0 {
			tile.MaxLayer = description.Layout.MainMaxLayer
		}
		v.tiles, v.cursors = append(v.tiles, tile), append(v.cursors, cursor{source: s, layer: allocation.Suspended})
	}
	v.score.reset(v)
	return v
}

// step processes everything that is due and returns the time of the next event.
func (v *viewer) step(now time.Duration, isPictureDue bool) time.Duration {
	if !v.isJoined {
		v.join()
	}
	v.applyChanges(now)
	if now >= v.nextFeedback {
		v.sendFeedback(now)
		v.score.advance(now)
	}
	for len(v.feedback) > 0 && v.feedback[0].time <= now {
		if err := v.controller.HandleFeedback(now, v.feedback[0].packet); err != nil {
			panic("testbed: the recorder wrote feedback that the controller rejects: " + err.Error())
		}
		v.feedback, v.nextAllocation = slices.Delete(v.feedback, 0, 1), now
	}
	if now >= v.nextAllocation {
		v.allocate(now)
	}
	if isPictureDue || now >= v.nextSend {
		v.sendBurst(now)
	}
	wakeTime := min(v.nextFeedback, v.nextSend, v.nextAllocation)
	if len(v.feedback) > 0 {
		wakeTime = min(wakeTime, v.feedback[0].time)
	}
	return wakeTime
}

func (v *viewer) join() {
	v.isJoined = true
	for index := range v.cursors {
		v.cursors[index].pictureIndex = v.cursors[index].source.pictureCount
	}
	if v.description.IsOnSharedLink {
		v.run.sharedViewerCount++
	}
}

func (v *viewer) applyChanges(now time.Duration) {
	edit := func(l *link.Link, editConfig func(*link.Config)) {
		if editConfig != nil {
			config := l.GetConfig()
			editConfig(&config)
			l.SetConfig(now, config)
		}
	}
	for changes := v.description.Changes; v.changeIndex < len(changes) && changes[v.changeIndex].At <= now; v.changeIndex++ {
		change := changes[v.changeIndex]
		edit(v.downlink, change.Downlink)
		edit(v.uplink, change.Uplink)
		v.downlink.SetCrossTraffic(now, change.HasCrossTraffic)
	}
}

func (v *viewer) sendFeedback(now time.Duration) {
	v.nextFeedback = now + twcc.FeedbackInterval
	v.arrivals = slices.DeleteFunc(v.arrivals, func(a arrival) bool {
		if a.time <= now {
			v.recorder.RecordPacket(a.time, a.sequence)
		}
		return a.time <= now
	})
	for v.recorder.HasPending() {
		packet := v.recorder.AppendFeedback(make([]byte, 0, 64), 1, 2)
		if deliveryTime, outcome := v.uplink.Send(now, len(packet)+packetOverheadBytes); outcome.IsDelivered() {
			v.feedback = append(v.feedback, feedbackInFlight{deliveryTime, packet})
		}
	}
}

func (v *viewer) getAudioKbps() int {
	if v.run.scenario.HasAudio {
		return audioKbps
	}
	return 0
}

func (v *viewer) allocate(now time.Duration) {
	v.nextAllocation = now + congestion.UpdateInterval
	for index := range v.tiles {
		v.tiles[index].Rates = v.cursors[index].source.rates
	}
	v.member.Allocate(&v.controller, now, v.tiles, v.getAudioKbps(), v.controller.GetLimits(now))
	if v.description.Observe != nil {
		v.description.Observe(now, &v.controller, v.tiles)
	}
	for index, c := range v.cursors {
		switch target := v.tiles[index].Layer; {
		case target == allocation.Suspended:
		case c.layer == allocation.Suspended || target < c.layer || v.score.tiles[index].needsKeyframe:
			c.source.requests.RequestKeyframe(now, keyframe.PriorityUrgent)
		case target > c.layer:
			c.source.requests.RequestKeyframe(now, keyframe.PriorityDeferred)
		}
	}
}

func (v *viewer) sendBurst(now time.Duration) {
	for ; v.run.scenario.HasAudio && v.nextAudio <= now; v.nextAudio += audioInterval {
		v.sendPacket(now, audioIPBytes)
	}
	budget := v.controller.GetSendBudget(now)
	budget -= v.sendRetransmissions(now)
	// The tiles take turns, one packet each.
	for idleCount := 0; idleCount < len(v.cursors); v.turn = (v.turn + 1) % len(v.cursors) {
		switch {
		case !v.preparePicture(now, v.turn):
			idleCount++
		case budget <= 0:
			v.nextSend = v.controller.GetNextSendTime(now)
			return
		default:
			idleCount = 0
			budget -= v.sendMediaPacket(now, &v.cursors[v.turn])
		}
	}
	v.nextSend = now + congestion.UpdateInterval
	if v.run.scenario.HasAudio {
		v.nextSend = v.nextAudio + v.getCoalescingDelay()
	}
	for probeBytes := v.controller.TakeProbeBytes(now); probeBytes > 0; probeBytes -= paddingIPBytes {
		v.sendPacket(now, paddingIPBytes)
		if v.description.IsOnSharedLink {
			v.run.getSharedSecond(now).PaddingKbps += v.run.toKbpsPerSharedViewer(paddingIPBytes)
		}
	}
}

// preparePicture makes the layer decision at a picture boundary and reports whether the tile has a
// packet to send.
func (v *viewer) preparePicture(now time.Duration, index int) bool {
	c, target := &v.cursors[index], v.tiles[index].Layer
	if c.picture != nil && target < c.layer && v.controller.ShouldPause(now, now-c.picture.captureTime) {
		c.picture, c.layer = nil, allocation.Suspended
		c.pictureIndex++
	}
	for c.picture == nil && c.pictureIndex < c.source.pictureCount {
		picture := c.source.getPicture(c.pictureIndex)
		backlog := now - picture.captureTime
		switch {
		case v.controller.ObserveBacklog(now, backlog) || backlog > maxBacklog || target == allocation.Suspended,
			target < c.layer && !picture.isKeyframe && v.controller.ShouldPause(now, backlog):
			c.layer = allocation.Suspended
		case picture.isKeyframe:
			c.layer = target
		}
		if c.layer == allocation.Suspended {
			c.pictureIndex++
			continue
		}
		c.picture, c.packetLayer, c.packetIndex = v.score.addPicture(index, picture, c.layer), 0, 0
	}
	return c.picture != nil
}

func (v *viewer) sendMediaPacket(now time.Duration, c *cursor) int {
	picture := c.source.getPicture(c.pictureIndex)
	ipBytes := picture.packetBytes[c.packetLayer]
	v.sendPicturePacket(now, c.picture, ipBytes)
	if c.packetIndex++; c.packetIndex == picture.packetCounts[c.packetLayer] {
		c.packetIndex = 0
		if c.packetLayer++; c.packetLayer > int(c.layer) {
			c.picture = nil
			c.pictureIndex++
		}
	}
	return ipBytes
}

func (v *viewer) sendRetransmissions(now time.Duration) (sentBytes int) {
	for len(v.retransmissions) > 0 && v.retransmissions[0].time <= now {
		r := v.retransmissions[0]
		v.retransmissions = v.retransmissions[1:]
		switch {
		case now-r.picture.captureTime > repairTimeout || v.cursors[r.picture.tileIndex].layer < r.picture.layer:
		case v.controller.AllowRetransmission(now, r.ipBytes):
			v.sendPicturePacket(now, r.picture, r.ipBytes)
			sentBytes += r.ipBytes
		default:
			v.scheduleRetransmission(now, r.picture, r.ipBytes)
		}
	}
	return sentBytes
}

func (v *viewer) sendPicturePacket(now time.Duration, picture *sentPicture, ipBytes int) {
	if deliveryTime, isDelivered := v.sendPacket(now, ipBytes); isDelivered {
		picture.missingCount--
		picture.completeTime = max(picture.completeTime, deliveryTime)
	} else {
		v.scheduleRetransmission(now, picture, ipBytes)
	}
}

func (v *viewer) scheduleRetransmission(now time.Duration, picture *sentPicture, ipBytes int) {
	nackTime := now + v.downlink.GetQueueDelay(now) + v.downlink.GetConfig().Delay + v.uplink.GetConfig().Delay + nackDelay
	v.retransmissions = append(v.retransmissions, retransmission{nackTime, picture, ipBytes})
}

func (v *viewer) sendPacket(now time.Duration, ipBytes int) (time.Duration, bool) {
	sequence := v.controller.RecordSentPacket(now, ipBytes)
	if v.description.IsOnSharedLink {
		second, kbps := v.run.getSharedSecond(now), v.run.toKbpsPerSharedViewer(ipBytes)
		second.OfferedKbps += kbps
		var isQueued bool
		if now, isQueued = v.run.shared.Send(now, ipBytes); !isQueued {
			second.DroppedKbps += kbps
			return 0, false
		}
	}
	deliveryTime, outcome := v.downlink.Send(now, ipBytes)
	if outcome.IsDelivered() {
		v.arrivals = append(v.arrivals, arrival{deliveryTime, sequence})
	}
	return deliveryTime, outcome.IsDelivered()
}

func (v *viewer) getCoalescingDelay() time.Duration {
	return max(coalescingDelay, v.controller.GetBurstInterval())
}
