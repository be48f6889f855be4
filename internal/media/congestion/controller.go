// Package congestion estimates the capacity of one transport's path from transport-wide feedback,
// and paces what the transport sends. It has no I/O and does not allocate after construction.
// All sizes and rates are at the IP level.
//
// A sender serves a transport in four steps:
//
//  1. It sends media while SendBudget is positive, and audio regardless of it. Packets that leave
//     together get the same time in OnPacketSent; their spacing on arrival measures the capacity.
//  2. It appends TakeProbeBytes bytes of padding or duplicate RTX packets to the same burst.
//  3. If media remains, it serves the transport again at NextSendTime.
//  4. After OnFeedback, and at least every UpdateInterval, it allocates layers within Limits and
//     reports the result with SetRates.
package congestion

import (
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

const (
	// UpdateInterval is the longest time between two calls of Limits, and between two calls of
	// TakeProbeBytes, for a transport with subscriptions. Probes must flow when no media does.
	UpdateInterval = 100 * time.Millisecond

	// DefaultInitialKbps fits a speaker at the top layer with four thumbnails. Most links carry that,
	// and the first keyframe measures those that do not.
	DefaultInitialKbps = 2500

	// MinKbps and MaxKbps bound the estimate. The lower bound keeps audio and probes flowing.
	MinKbps = 50
	MaxKbps = 50_000

	// oneTileKbps carries audio and one base layer.
	oneTileKbps = 280

	// keepShare and raiseShare are the shares of the capacity up to which layers are kept and added.
	// The rest absorbs keyframes, retransmissions and measurement error.
	keepShare  = 0.96
	raiseShare = 0.885

	// baseKeepShare replaces keepShare for base layers, whose loss is a frozen tile.
	baseKeepShare = 1

	// boundShare is the share of the capacity's lower bound up to which layers are added.
	boundShare = 0.93

	// For recoveryDuration after an overload, layers are kept only up to recoveryShare: the keyframes
	// of the downshift and the queue need the room.
	recoveryDuration = time.Second
	recoveryShare    = 0.89

	// largeFallShare is the share of the previous estimate below which the capacity has changed.
	largeFallShare = 0.75

	// pauseQueueDelay is the queueing delay above which a tile that awaits a downshift stops.
	// marginalPauseQueueDelay replaces it if the link still carries collapseShare of the old rate,
	// because the old layer then lasts until the keyframe without a freeze.
	pauseQueueDelay         = 120 * time.Millisecond
	marginalPauseQueueDelay = 550 * time.Millisecond
	collapseShare           = 0.85

	// lateQueueDelay is the queueing delay at which pictures are no longer useful in a conversation.
	lateQueueDelay = 400 * time.Millisecond

	// For sheddingDuration after such a delay, layers may use sheddingShare of the capacity, but no
	// less than audio and one base layer.
	sheddingDuration = 500 * time.Millisecond
	sheddingShare    = 0.7

	// Base layers are shed only if the delay recurs for tileSheddingDelay. The keyframes with which
	// all tiles start on a new transport cause it once.
	tileSheddingDelay = time.Second

	// After feedbackTimeout without feedback, the estimate halves every feedbackHalfLife. A shorter
	// timeout mistakes a burst of lost feedback packets for an outage.
	feedbackTimeout  = 900 * time.Millisecond
	feedbackHalfLife = 150 * time.Millisecond

	// initialRoundTripTime applies until the first feedback.
	initialRoundTripTime = 100 * time.Millisecond
)

// Config holds the initial state of a Controller.
type Config struct {
	// InitialKbps is the estimate until feedback arrives: the previous transport's EstimateKbps after
	// re-homing. Zero selects DefaultInitialKbps.
	InitialKbps int
	// Seed makes the probe timing of this transport differ from that of others.
	Seed uint64
}

// Controller is the congestion controller of one transport. It is not safe for concurrent use.
type Controller struct {
	pacer    pacer
	delay    delayTracker
	capacity capacityEstimator
	ceiling  lossCeiling
	prober   prober
	random   rand.PCG

	// estimate is the lower of the capacity and the loss ceiling.
	estimate                  rate
	allocatedRate, demandRate rate
	// roundTripTime excludes the transport's own queue.
	roundTripTime time.Duration
	// isCollapsed means that the overload before recoveryEnd was below collapseShare.
	isCollapsed               bool
	recoveryEnd, largeFallEnd time.Duration
	// Layers are shed from sheddingStart to sheddingEnd, and base layers too if isSheddingTiles.
	sheddingStart, sheddingEnd time.Duration
	isSheddingTiles            bool
	// unansweredSince is the send time of the first packet after the last feedback, if isUnanswered.
	unansweredSince time.Duration
	isUnanswered    bool
	counters        Counters
	shared          sharedPath

	history sendHistory
}

// Counters are totals since the start of the transport.
type Counters struct {
	// ReceivedPackets and LostPackets count the packets that feedback has reported.
	ReceivedPackets, LostPackets uint64
	// ProbeBytes is the sum of the results of TakeProbeBytes.
	ProbeBytes uint64
}

// New returns a controller for a transport that starts at time now.
func New(now time.Duration, config Config) *Controller {
	c := new(Controller)
	c.Reset(now, config)
	return c
}

// Reset initializes a controller in place, for callers that embed it.
func (c *Controller) Reset(now time.Duration, config Config) {
	initial := rateFromKbps(DefaultInitialKbps)
	if config.InitialKbps > 0 {
		initial = clampRate(rateFromKbps(config.InitialKbps))
	}
	*c = Controller{estimate: initial, roundTripTime: initialRoundTripTime}
	c.random.Seed(config.Seed, 0x9e3779b97f4a7c15)
	c.capacity.reset(initial)
	c.delay.reset()
	c.pacer.reset(now, initial)
}

// RecordSentPacket records a packet of ipBytes that leaves at time now, and returns the transport-wide
// sequence number to write into it. Call it for every RTP packet: media, RTX and padding.
func (c *Controller) RecordSentPacket(now time.Duration, ipBytes int) uint16 {
	if !c.isUnanswered {
		c.isUnanswered, c.unansweredSince = true, now
	}
	c.pacer.consumeBudget(now, ipBytes)
	return c.history.addPacket(now, ipBytes)
}

// SetRates tells the controller the rate of the selected layers and the rate of everything that the
// receiver requests. The controller probes only while demandKbps is above allocatedKbps.
func (c *Controller) SetRates(allocatedKbps, demandKbps int) {
	if rateFromKbps(allocatedKbps) < c.allocatedRate*largeFallShare {
		// Repairs of the old layers must not use up the budget for the keyframe of the new one.
		c.pacer.retransmissionDebtEnd = 0
	}
	c.allocatedRate, c.demandRate = rateFromKbps(allocatedKbps), rateFromKbps(demandKbps)
}

// EstimateKbps returns the estimated capacity of the path.
func (c *Controller) EstimateKbps() int { return c.estimate.toKbps() }

// GetLimits returns the rates within which layers are allocated at time now. They decay while feedback
// is overdue.
func (c *Controller) GetLimits(now time.Duration) allocation.Limits {
	keep, enhancementKeep := c.estimate*baseKeepShare, c.estimate*keepShare
	if now < c.recoveryEnd {
		// The first measurements are imprecise, and a needless suspension costs another keyframe.
		enhancementKeep = min(enhancementKeep, c.estimate*recoveryShare*c.capacity.estimate/c.capacity.lowerBound)
		if c.isCollapsed || now < c.largeFallEnd {
			keep = enhancementKeep
		}
	}
	raise := c.getRaiseRate()
	if now < c.sheddingEnd && c.isSheddingTiles {
		keep = min(keep, max(c.estimate*sheddingShare, rateFromKbps(oneTileKbps)))
	}
	if overdue := now - c.unansweredSince - feedbackTimeout; c.isUnanswered && overdue > 0 {
		halvingCount := min(overdue/feedbackHalfLife+1, 16)
		keep = min(keep, c.demandRate) / rate(int(1)<<halvingCount)
		raise = 0
	}
	limits := allocation.NewLimits(keep.toKbps(), raise.toKbps()).CapEnhancement(enhancementKeep.toKbps())
	if now < c.sheddingEnd {
		limits = limits.CapEnhancement((c.estimate * sheddingShare).toKbps())
	}
	if now < c.recoveryEnd {
		// An enhancement layer that does not fit delays the downshift, so the doubt goes against it.
		limits = limits.CapEnhancement((c.capacity.lowerBound * keepShare).toKbps())
		limits.EnhancementRaiseKbps = 0
	}
	return limits
}

func (c *Controller) getRaiseRate() rate {
	return min(c.estimate*raiseShare, c.capacity.provenRate*boundShare)
}

// GetQueueDelay returns the time that this transport's own packets wait at the bottleneck, as of the
// latest feedback. It excludes delay that other traffic causes.
func (c *Controller) GetQueueDelay() time.Duration { return c.delay.ownQueueDelay }

// ShouldPause reports whether a tile that awaits the keyframe of a downshift should stop at its next
// picture boundary instead of continuing on the old layer. backlog is how long that tile's oldest
// unsent packet has waited at the sender.
func (c *Controller) ShouldPause(backlog time.Duration) bool {
	limit := marginalPauseQueueDelay
	if c.isCollapsed {
		limit = pauseQueueDelay
	}
	return c.shared.IsOverloaded || c.delay.ownQueueDelay+backlog > limit
}

// ObserveBacklog reports whether a tile should skip to the next keyframe, because its pictures would
// be too late to be shown. backlog is as for ShouldPause.
//
// A tile skips only just after a collapse of the capacity. At other times the keyframe would add to
// the backlog, and many tiles could repeat that for ever. Instead, Limits falls for a while, so that
// the tiles of lowest priority make room.
func (c *Controller) ObserveBacklog(now, backlog time.Duration) (shouldSkip bool) {
	isPaced := (c.pacer.budgetBytes <= 0 || c.isInFlightLimitReached()) && c.estimate < 2*c.allocatedRate
	if !isPaced || c.delay.ownQueueDelay+backlog <= lateQueueDelay {
		return false
	}
	if c.isCollapsed && now < c.recoveryEnd+recoveryDuration {
		return true
	}
	if now >= c.sheddingEnd {
		c.sheddingStart = now
	}
	c.sheddingEnd, c.isSheddingTiles = now+sheddingDuration, now-c.sheddingStart >= tileSheddingDelay
	return false
}

// IsRecovering reports whether the path has just been overloaded. A receiver's request for a keyframe
// is then part of a downshift, and as urgent.
func (c *Controller) IsRecovering(now time.Duration) bool {
	return now < c.recoveryEnd+recoveryDuration || now < c.shared.lastOverloadTime+2*recoveryDuration
}

// GetRoundTripTime returns the smoothed round-trip time, including queueing.
func (c *Controller) GetRoundTripTime() time.Duration { return c.roundTripTime + c.delay.ownQueueDelay }

// GetCounters returns the totals since the start of the transport.
func (c *Controller) GetCounters() Counters { return c.counters }

// drawJittered returns a duration that is uniform between 0.75 and 1.25 times mean.
func (c *Controller) drawJittered(mean time.Duration) time.Duration {
	return mean*3/4 + time.Duration(c.random.Uint64()%uint64(mean/2))
}
