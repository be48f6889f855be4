package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/forwarder/overload"
)

// A busy loop spends its viewers' bandwidth on padding, and a nearly saturated one also their delay on
// larger bursts. Both save messages, so that the loop becomes cheaper instead of late (journal/send-path.md).
const (
	// minMessageCostBytes of padding may always be spent to save a message: packets of one frame differ by a few bytes.
	minMessageCostBytes = 16
	// The limit rises from lowMessageCostBytes to maxMessageCostBytes between the two utilizations.
	lowMessageCostBytes, maxMessageCostBytes      = 512, 1536
	lowPaddingUtilization, highPaddingUtilization = 0.5, 0.7
	// A session spends at most one part in paddingCreditRatio of its credit on a message, in
	// steps of messageCostStepBytes. A steady price saves the most messages for a given budget.
	paddingCreditRatio   = 8
	messageCostStepBytes = 256
	maxPaddingCredit     = paddingCreditRatio * (maxMessageCostBytes + messageCostStepBytes)

	// servicePeriod is the time between two periodic services: three audio packets, and nearly two pictures.
	servicePeriod = 60 * time.Millisecond
	// The share of meetings with periodic service rises from 0 to 1 between these utilizations.
	lowPeriodicUtilization, highPeriodicUtilization = 0.72, 0.85
	// periodicServiceHeadroom is how far the estimate must exceed the allocated rate for the pacer to allow a period's burst.
	periodicServiceHeadroom = 4
)

// batchingPolicy is what a loop trades for CPU at its current utilization.
type batchingPolicy struct {
	// messageCostBytes is the most padding that may be spent to save one message.
	messageCostBytes int
	// periodicShare is the share of meetings that are served every servicePeriod instead of at every picture.
	periodicShare float64
}

func selectBatching(governor *overload.Governor) (policy batchingPolicy) {
	interpolate := func(low, high float64) float64 { return min(max((governor.GetUtilization()-low)/(high-low), 0), 1) }
	if governor.AllowsPadding() {
		pressure := interpolate(lowPaddingUtilization, highPaddingUtilization)
		policy.messageCostBytes = lowMessageCostBytes + int(pressure*(maxMessageCostBytes-lowMessageCostBytes))
	}
	policy.periodicShare = interpolate(lowPeriodicUtilization, highPeriodicUtilization)
	return policy
}

// computeMessageCost returns the padding that the session's next burst may spend for each message that it saves.
func (s *session) computeMessageCost() int {
	if !s.bandwidth.hasSpareCapacity {
		return minMessageCostBytes
	}
	if s.loop.governor.IsShedding() && s.loop.config.MaxPaddingShare > 0 {
		// Padding takes the egress of the withheld layers, and makes the base layers cheaper.
		return max(s.loop.batching.messageCostBytes, minMessageCostBytes)
	}
	costBytes := min(s.paddingCredit/paddingCreditRatio, s.loop.batching.messageCostBytes)
	return max(costBytes-costBytes%messageCostStepBytes, minMessageCostBytes)
}

// findPeriodicServiceTime returns the time of the meeting's next periodic service, or zero if it has none.
// All its viewers share that time, so that they read the same packets while those are in the CPU's cache.
func (m *meeting) findPeriodicServiceTime() time.Duration {
	const rankCount = 1 << 10
	hash := m.hashKey()
	if float64(hash%rankCount) >= m.loop.batching.periodicShare*rankCount {
		return 0
	}
	now := m.loop.now.Truncate(tickDuration)
	return now + servicePeriod - (now+time.Duration(hash/rankCount).Truncate(tickDuration))%servicePeriod
}

// hashKey returns 48 uniform bits that identify the meeting.
func (m *meeting) hashKey() uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	return uint64(m.state.Key) * goldenRatio >> 16
}
