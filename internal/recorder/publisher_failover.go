package recorder

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/recording"
)

// memberSilence is an interval of at least minFreezeMs without any frame of a member.
type memberSilence struct {
	recording.Span
	memberIndex uint32
}

// getCurrentSilence returns the time since the member's last frame, up to transportTimeout.
func (c *capture) getCurrentSilence(now time.Duration, memberIndex uint32) recording.Span {
	startTime := max(now-transportTimeout, 0)
	for kind := signaling.SourceMicrophone; kind <= signaling.SourceScreen; kind++ {
		if clock := c.clocks.bySource[signaling.MakeSourceID(memberIndex, kind)]; clock != nil {
			startTime = max(startTime, clock.getSessionTime(clock.lastTimestamp))
		}
	}
	return recording.Span{StartMs: startTime.Milliseconds(), EndMs: now.Milliseconds()}
}

// endSilence precedes the update of the clock for a frame of the member.
func (c *capture) endSilence(now time.Duration, memberIndex uint32) {
	if span := c.getCurrentSilence(now, memberIndex); span.EndMs-span.StartMs >= minFreezeMs {
		c.recentSilences = append(c.recentSilences, memberSilence{span, memberIndex})
	}
}

// discardConfirmedSilences relies on the owner, which reports each failover before it answers a later check.
// A forwarder reports lost packets only when the next one arrives, which the recorder may get earlier by maxJitter.
func (c *capture) discardConfirmedSilences(confirmedTime time.Duration) {
	c.recentSilences = slices.DeleteFunc(c.recentSilences, func(silence memberSilence) bool { return silence.EndMs <= (confirmedTime - maxJitter).Milliseconds() })
}

// observePublisherFailovers marks the silences of each member within the scope. If the owner has failed too, the member's media may have returned before the report.
func (c *capture) observePublisherFailovers(now time.Duration, memberIndexes []uint32) {
	for _, index := range memberIndexes {
		if _, isPermitted := c.permittedIDs[index]; !isPermitted {
			continue
		}
		previousCount := len(c.freezes)
		for _, silence := range c.recentSilences {
			if silence.memberIndex == index {
				c.freezes = append(c.freezes, silence.Span)
			}
		}
		if span := c.getCurrentSilence(now, index); len(c.freezes) == previousCount || span.EndMs-span.StartMs >= minFreezeMs {
			c.freezes, c.outageEndsMs[index] = append(c.freezes, span), span.EndMs
		}
	}
}
