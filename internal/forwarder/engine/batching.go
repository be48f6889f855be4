package engine

import (
	"math/bits"
	"time"

	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
)

// A busy loop spends its viewers' bandwidth on padding, and their delay on larger bursts. Both save
// messages, so that the loop becomes cheaper instead of late (journal/service-batching.md).
const (
	// minMessageCostBytes of padding may always be spent to save a message: packets of one frame differ by a few bytes.
	minMessageCostBytes = 16
	// The limit rises from lowMessageCostBytes to maxMessageCostBytes between the two utilizations.
	lowMessageCostBytes, maxMessageCostBytes      = 512, 3072
	lowPaddingUtilization, highPaddingUtilization = 0.5, 0.75
	// A session spends at most one part in paddingCreditRatio of its credit on a message.
	// A steady price saves the most messages for a given budget.
	paddingCreditRatio = 8
	maxPaddingCredit   = paddingCreditRatio * maxMessageCostBytes * 5 / 4
	// Padding takes at most paddedSpareShare of the rate that the layers leave of paddedEstimateShare of the estimate.
	paddedEstimateShare, paddedSpareShare = 0.9, 0.5

	// A link is unstable for instabilityDuration after congestion or an overflow of a shallow queue, and with the jitter of a radio link. Its capacity
	// may fall at any time, so it gets no deferral, and at most unstablePaddingShare.
	instabilityDuration  = 2 * time.Minute
	unstablePaddingShare = 0.07

	// pictureInterval is that of a camera at 30 pictures per second.
	pictureInterval = time.Second / 30
	// The share of meetings whose services wait for a second picture rises from 0 to 1 between these utilizations.
	// A wait for a third one and the lateness of a full loop would add up to a freeze (journal/bugs/admission-leaves-no-margin.md).
	lowPairUtilization, highPairUtilization = 0.45, 0.6
	// The poll interval rises with the share of meetings that wait for a second picture.
	minPollInterval, maxPollInterval = time.Millisecond, 4 * time.Millisecond
	// While the estimate is wideLinkHeadroom times the allocated rate, feedback causes no allocation in a deferred service.
	wideLinkHeadroom = 4
	// deferralCredit lengthens the pacer's burst to one pictureInterval, with a margin for large pictures.
	deferralCredit = shallowCreditedLateness
)

// batchingPolicy is what a loop trades for CPU at its current utilization.
type batchingPolicy struct {
	// messageCostBytes is the most padding that may be spent to save one message.
	messageCostBytes int
	// deferredPictureCount is the mean number of pictures, over all meetings, that wait for a later one.
	deferredPictureCount float64
}

// getPollInterval returns the sleep of a busy loop, and its longest round of sending.
// Waking for each datagram would cost more than handling it.
func (p batchingPolicy) getPollInterval() time.Duration {
	return minPollInterval + time.Duration(p.deferredPictureCount*float64(maxPollInterval-minPollInterval)).Truncate(tickDuration)
}

func selectBatching(governor *overload.Governor) (policy batchingPolicy) {
	interpolate := func(low, high float64) float64 { return min(max((governor.GetUtilization()-low)/(high-low), 0), 1) }
	if governor.AllowsPadding() {
		pressure := interpolate(lowPaddingUtilization, highPaddingUtilization)
		policy.messageCostBytes = lowMessageCostBytes + int(pressure*(maxMessageCostBytes-lowMessageCostBytes))
	}
	policy.deferredPictureCount = interpolate(lowPairUtilization, highPairUtilization)
	return policy
}

// sessionBatching is the part of the loop's batchingPolicy that one viewer's link permits.
type sessionBatching struct {
	session *session
	// deferral is how much longer than the coalescing delay a packet may wait: a multiple of pictureInterval.
	deferral        time.Duration
	lastServiceTime time.Duration
	// instabilityEndTime is instabilityDuration after the link was last congested or overflowed.
	instabilityEndTime time.Duration
	// paddingShare of the sent bytes is added to paddingCredit, the number of bytes that the session may still pad.
	paddingShare  float32
	paddingCredit int32
	// linkPaddingShare is the upper bound of paddingShare that the estimate sets.
	linkPaddingShare float32
}

// updateBatching follows each allocation.
func (b *sessionBatching) updateBatching(estimateKbps, allocatedKbps int) {
	s := b.session
	b.deferral, b.paddingShare = 0, 0
	if s.bandwidth.isCongested() {
		b.instabilityEndTime = s.loop.now + instabilityDuration
		return
	}
	headroom := float64(estimateKbps) / float64(max(allocatedKbps, 1))
	b.linkPaddingShare = float32(max(1-1/(paddedEstimateShare*headroom), 0) * paddedSpareShare)
	b.paddingShare = min(b.linkPaddingShare, float32(s.loop.config.MaxPaddingShare))
	if controller := &s.bandwidth.controller; controller.HasShallowQueue() && controller.HasOverflowed(s.loop.now) {
		b.instabilityEndTime = s.loop.now + instabilityDuration
	}
	if s.loop.now < b.instabilityEndTime || s.burstInterval >= pictureInterval {
		b.paddingShare = min(b.paddingShare, unstablePaddingShare)
		return
	}
	if s.redPayloadType == 0 && s.loop.now < s.repair.redundancyEndTime {
		// Without RED, only a prompt retransmission repairs audio.
		return
	}
	if s.bandwidth.controller.IsFeedbackOverdue(s.loop.now) {
		// A service causes one feedback packet. With sparse services, a short loss burst on the uplink would look like an outage.
		return
	}
	// The link carries the pictures of one service within one pictureInterval.
	maxPictureCount := max(int(headroom*float64(1-b.paddingShare)), 1)
	b.deferral = time.Duration(min(s.meeting.countDeferredPictures(), maxPictureCount-1)) * pictureInterval
}

// scheduleAllocation follows feedback. A link that no longer carries a deferred service does not wait for one.
func (b *bandwidth) scheduleAllocation() {
	s := b.session
	controller, deferral := &b.controller, s.batching.deferral
	if deferral > 0 && (b.isCongested() || !controller.HasHeadroom(float32(deferral/pictureInterval+1))) {
		s.scheduleService(s.loop.now)
	} else if deferral > 0 && b.hasSpareCapacity && controller.HasHeadroom(wideLinkHeadroom) {
		return
	}
	s.nextAllocationTime = 0
}

func (b *bandwidth) isCongested() bool {
	now, controller := b.session.loop.now, &b.controller
	return b.member.IsLimited() || controller.IsRecovering(now) || controller.HasLongQueue() || controller.YieldsToDownload(now)
}

// endsDeferral reports whether a picture of the main tile that is complete at time now is the last of its service.
func (b *sessionBatching) endsDeferral(now time.Duration) bool {
	return b.deferral == 0 || now-b.lastServiceTime > b.deferral+pictureInterval/2
}

// computeMessageCost returns the padding that the session's next burst may spend for each message that it saves.
func (b *sessionBatching) computeMessageCost() int {
	if b.paddingShare == 0 {
		return minMessageCostBytes
	}
	costBytes := min(int(b.paddingCredit)/paddingCreditRatio, b.session.loop.batching.messageCostBytes)
	// With only two significant bits, viewers often have the same cost and share a plan.
	costBytes = max(costBytes, minMessageCostBytes)
	return costBytes &^ (1<<(bits.Len(uint(costBytes))-2) - 1)
}

// chargePadding records a burst of ipBytes, which include paddingBytes.
func (b *sessionBatching) chargePadding(ipBytes, paddingBytes int) {
	if b.paddingShare == 0 {
		b.paddingCredit = 0
		return
	}
	share := b.paddingShare
	if s := b.session; s.loop.governor.IsShedding() && s.bandwidth.hasSpareCapacity {
		// Padding takes the egress of the withheld layers, and makes the base layers cheaper.
		share = b.linkPaddingShare
	}
	b.paddingCredit = min(b.paddingCredit+int32(float32(ipBytes)*share)-int32(paddingBytes), maxPaddingCredit)
}

// countDeferredPictures returns how many pictures of the meeting's viewers wait for a later one.
func (m *meeting) countDeferredPictures() int {
	const rankCount = 1 << 10
	return int(m.loop.batching.deferredPictureCount + float64(m.hashKey()%rankCount)/rankCount)
}

// goldenRatio is the multiplier of Fibonacci hashing.
const goldenRatio = 0x9e3779b97f4a7c15

// hashKey returns 48 uniform bits that identify the meeting.
func (m *meeting) hashKey() uint64 {
	return uint64(m.state.Key) * goldenRatio >> 16
}
