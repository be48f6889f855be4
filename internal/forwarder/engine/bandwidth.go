package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/congestion"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
)

const (
	// audioSlotKbps is the IP rate of one Opus stream of 32 kbps.
	audioSlotKbps = 63
	// recorderKbps is assumed until feedback arrives. It fits the top layers of a screen and two cameras twice.
	recorderKbps = 10_000
	// audioActivityWindow is the time since its last packet for which an audio source counts as speaking.
	audioActivityWindow = 100 * time.Millisecond
	// audioReservationWindow is that time for the first speaker. Opus sends every 400 ms during silence.
	audioReservationWindow = 450 * time.Millisecond
	// extraSpeakerGain is the weight of one allocation in the mean number of further speakers.
	extraSpeakerGain = 1.0 / 16
	// minExtraSpeakerCount exceeds the mean that the overlap at a change of speaker causes.
	minExtraSpeakerCount = 0.25
	// replayWindow is the link time that base-layer replays may take at once. Tiles beyond it wait for a new keyframe.
	replayWindow = 250 * time.Millisecond
	// paddingHeadroom is how far the estimate must exceed the allocated rate before packets are padded.
	paddingHeadroom = 1.4
	// failoverReservationDuration is how much later than a viewer its publishers usually finish re-homing, at most.
	failoverReservationDuration = 600 * time.Millisecond
)

// bandwidth connects a session to its congestion controller and to the allocator.
type bandwidth struct {
	session *session
	// hasSpareCapacity permits padding that only saves CPU.
	hasSpareCapacity bool
	// extraSpeakerCount is the smoothed number of simultaneous speakers beyond the first.
	extraSpeakerCount float32
	// baseKbps is the rate of audio and base layers in the latest allocation.
	baseKbps int
	// reservationEndTime is the time until which silent sources keep their bandwidth after a failover.
	reservationEndTime time.Duration
	// replayEndTime advances by twice the link time of each replay.
	replayEndTime time.Duration
	claim         overload.Claim
	// hasExcess means that the viewer's sources send more than its tiles have reserved.
	hasExcess bool
	// protectedLayerCount is the number of layers whose packets are sent twice.
	protectedLayerCount uint8
	member              providergroup.Member
	controller          congestion.Controller
}

// providerGroups holds the provider groups of one loop.
type providerGroups struct {
	tracker          providergroup.Tracker
	nextExchangeTime time.Duration
}

// advanceProviderGroups runs the groups' control steps and their exchange with the other loops and forwarders.
func (l *Loop) advanceProviderGroups() {
	groups := &l.providerGroups
	groups.tracker.AdvanceClock(l.now)
	if l.config.Providers != nil && l.now >= groups.nextExchangeTime {
		groups.nextExchangeTime = l.now + providergroup.ExchangeInterval
		groups.tracker.SetTotals(l.config.Providers.ExchangeSummaries(l.index, groups.tracker.AppendSummaries(nil)))
	}
}

// startBandwidthEstimation runs when the handshake completes.
func (b *bandwidth) startBandwidthEstimation() {
	s := b.session
	b.controller.Reset(s.loop.now, congestion.Config{InitialKbps: s.config.InitialEstimateKbps, Seed: s.loop.config.System.Uint64()})
	if s.config.IsRecorder {
		b.controller.RaiseDefaultEstimate(s.loop.now, recorderKbps)
	}
	if s.config.InitialEstimateKbps > 0 && !s.config.IsSuccessor {
		b.reservationEndTime = s.loop.now + failoverReservationDuration
	}
	s.nextAllocationTime = 0
}

// noteAddressChange runs when the session gets its first address, which precedes the handshake, and each later one.
func (b *bandwidth) noteAddressChange() {
	s := b.session
	s.nextAllocationTime = 0
	if s.isConnected() {
		b.controller.HandlePathChange(s.loop.now)
	}
	b.leaveProviderGroup()
	if providers := s.loop.config.Providers; providers != nil {
		s.loop.providerGroups.tracker.Join(&b.member, providers.FindKey(s.connection.findClientAddress()), uint64(s.meeting.state.Key), s.loop.config.System.Uint64())
	}
}

func (b *bandwidth) leaveProviderGroup() { b.session.loop.providerGroups.tracker.Leave(&b.member) }

func (b *bandwidth) handleTransportFeedback(packet []byte) bool {
	err := b.controller.HandleFeedback(b.session.loop.now, packet)
	b.scheduleAllocation()
	return err == nil
}

// allocateLayers sets the target layer of each tile, and selects the main tile.
func (b *bandwidth) allocateLayers() {
	s := b.session
	now, controller := s.loop.now, &b.controller
	s.nextAllocationTime = now + congestion.UpdateInterval

	var storage [signaling.MaxVideoSlotCount]allocation.Tile
	var sentLayers [signaling.MaxVideoSlotCount]int8
	tiles := storage[:len(s.viewing.tileSlots)]
	for index, slot := range s.viewing.tileSlots {
		sentLayers[index] = int8(slot.cursor.GetLayer())
		// A layer counts as held until its downshift takes effect, so a brief fall of the estimate costs no keyframe.
		tiles[index] = allocation.Tile{Rates: slot.source.rates, Layer: int8(max(slot.cursor.GetTargetLayer(), slot.cursor.GetLayer())), IsReduced: slot.cursor.IsTargetReduced()}
	}
	b.limitTiles(tiles)
	s.loop.advanceProviderGroups()
	limits := controller.GetLimits(now)
	audioKbps := b.estimateAudioKbps()
	if audioKbps == 0 {
		controller.ReserveSpeech(&limits, audioSlotKbps)
	}
	if s.viewing.hasScreen {
		b.fitScreens(tiles, limits.RaiseKbps-audioKbps)
	}
	if now < b.reservationEndTime {
		reserveSilentSources(tiles, audioKbps, &limits)
		if !controller.HasCapacitySample() {
			// The link may have collapsed since the previous transport's last report of its estimate.
			limits.EnhancementRaiseKbps = 0
		}
	}
	result := b.member.Allocate(controller, now, tiles, audioKbps, limits)
	if controller.RaiseDefaultEstimate(now, result.BaseDemandKbps) {
		// The repetition has the same demand, so it does not recurse.
		b.allocateLayers()
		return
	}
	allocation.DeferUpshifts(tiles, sentLayers[:], max(controller.GetSafeKbps(), result.AllocatedKbps)-audioKbps)
	backlogBytes := b.sumBacklogBytes()
	drainDelay := controller.ProjectDelay(now, backlogBytes, audioKbps)

	b.baseKbps, s.burstInterval = result.BaseKbps, controller.GetBurstInterval()
	s.mainSlot, s.isCatchingUp = nil, false
	for index, slot := range s.viewing.tileSlots {
		slot.cursor.SetTargetLayer(int(tiles[index].Layer))
		slot.cursor.SetReducedFrameRate(tiles[index].IsReduced && tiles[index].Layer == 0)
		if layer := tiles[index].Layer; layer == allocation.Suspended {
			slot.cursor.Pause()
		} else if layer > 0 && !s.config.IsRecorder { // A recorder has no deadline, so it gets a late keyframe whole.
			slot.cursor.SetLinkKbps(max(controller.EstimateKbps()-result.AllocatedKbps, 0) + int(tiles[index].Rates.CumulativeKbps[layer]))
		}
		// A downshift to the tile's limit comes from the viewer or from load shedding, and never pauses.
		isLinkLimited := tiles[index].Layer < min(tiles[index].MaxLayer, tiles[index].Rates.TopLayer)
		backlog := slot.cursor.MeasureLinkBacklog(now)
		keepsBacklog := controller.CanDrainBacklog(now, backlog, drainDelay)
		// A stalled upstream loop can deliver a long backlog at once. The next allocation decides about that.
		slot.cursor.SetKeepsBacklog(keepsBacklog || backlog <= oldestFirstBacklog)
		s.isCatchingUp = s.isCatchingUp || keepsBacklog
		slot.cursor.SetLinkDelay(controller.ProjectDelay(now, backlogBytes-slot.cursor.SumBacklogBytes(rtpOverheadBytes), audioKbps))
		switch controller.ObserveTile(now, backlog, isLinkLimited && slot.cursor.IsAwaitingDownshift() && !keepsBacklog) {
		case congestion.TilePauses:
			slot.cursor.Pause()
		case congestion.TileRequestsKeyframe:
			// A screen's keyframe takes longer than any queue of the link, so it replaces only a backlog.
			if !slot.source.isScreen || backlog > oldestFirstBacklog {
				slot.cursor.ExpediteViewerRequest()
			}
		case congestion.TileContinues:
		}
		if s.mainSlot == nil && tiles[index].Layer != packetlog.NoLayer && slot.source.rates.TopLayer != allocation.Suspended {
			s.mainSlot = slot
		}
	}
	estimateKbps := controller.EstimateKbps()
	b.claimTiles(tiles, audioKbps, estimateKbps-result.AllocatedKbps)
	b.selectProtectedLayers(tiles, limits.EnhancementRaiseKbps-result.AllocatedKbps)
	b.hasSpareCapacity = result.NextKbps == 0 && !b.member.IsLimited() &&
		float64(estimateKbps) > paddingHeadroom*float64(result.AllocatedKbps)
	s.batching.updateBatching(estimateKbps, result.AllocatedKbps)
	if len(tiles) > 0 {
		s.status.reportStatus(estimateKbps, result.AllocatedKbps)
	}
}

// sumBacklogBytes returns the IP size of the unsent packets of all tiles.
func (b *bandwidth) sumBacklogBytes() (backlogBytes int) {
	for _, slot := range b.session.viewing.tileSlots {
		backlogBytes += slot.cursor.SumBacklogBytes(rtpOverheadBytes)
	}
	return backlogBytes
}

// reserveSilentSources counts the base layers and audio of publishers that are still re-homing. A layer
// that took their bandwidth would overload the link until its source's next keyframe.
func reserveSilentSources(tiles []allocation.Tile, audioKbps int, limits *allocation.Limits) {
	for index := range tiles {
		tiles[index].Rates.TopLayer = max(tiles[index].Rates.TopLayer, 0)
	}
	limits.EnhancementRaiseKbps -= max(audioSlotKbps-audioKbps, 0)
}

// estimateAudioKbps counts one speaker in full and smooths the others. A slot keeps its source for a
// while after a change of speaker, and a short interjection is not worth a layer switch.
func (b *bandwidth) estimateAudioKbps() int {
	s := b.session
	reservedCount, activeCount := 0, 0
	for index := s.videoSlotCount; index < len(s.slots); index++ {
		if slot := &s.slots[index]; slot.source != nil {
			silence := s.loop.now - slot.cursor.GetLastArrivalTime()
			if silence < audioReservationWindow {
				reservedCount = 1
			}
			if silence < audioActivityWindow {
				activeCount++
			}
		}
	}
	extra := &b.extraSpeakerCount
	*extra += (float32(max(activeCount-1, 0)) - *extra) * extraSpeakerGain
	if *extra < minExtraSpeakerCount {
		return reservedCount * audioSlotKbps
	}
	return int((float32(reservedCount) + *extra) * audioSlotKbps)
}

// getReplayBudget returns the size of the largest base-layer replay that may start now.
func (b *bandwidth) getReplayBudget(now time.Duration) int {
	available := replayWindow - max(b.replayEndTime-now, 0)/2
	return int(available.Milliseconds()) * b.getReplayKbps() / 8
}

// getReplayKbps returns the rate that the base layers leave. Pictures stay late until a replay has drained.
func (b *bandwidth) getReplayKbps() int { return max(b.controller.EstimateKbps()-b.baseKbps, 1) }

func (b *bandwidth) chargeReplay(now time.Duration, replayBytes int) {
	linkTime := time.Duration(replayBytes*8/b.getReplayKbps()) * time.Millisecond
	b.replayEndTime = max(b.replayEndTime, now) + 2*linkTime
}
