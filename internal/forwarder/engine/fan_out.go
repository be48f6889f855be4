package engine

import (
	"cmp"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

// One keyframe for all subscribers of a source is a burst that the mean rates of the ledger do not show. It occupies
// the loop or the egress as it occupies a viewer's link, so the same limit of keyframe.MaxTransferTime applies.

// maxAudioLateness is how long audio waits for the video of other sessions while the egress limit delays the services.
const maxAudioLateness = 40 * time.Millisecond

// fanOutLimit is the part of a source's layers that its subscribers may get until its next keyframe. The zero value permits all.
type fanOutLimit struct {
	// Each subscriber lacks the top droppedLayerCount layers. One with a subscriberIndex below raisedCount lacks one fewer.
	droppedLayerCount int8
	raisedCount       int
}

func (f fanOutLimit) getMaxLayer(subscriber *slot) int8 {
	if int(subscriber.subscriberIndex) < f.raisedCount {
		return packetlog.TopLayer - f.droppedLayerCount + 1
	}
	return packetlog.TopLayer - f.droppedLayerCount
}

func (f fanOutLimit) permitsMoreThan(other fanOutLimit) bool {
	return cmp.Or(cmp.Compare(other.droppedLayerCount, f.droppedLayerCount), cmp.Compare(f.raisedCount, other.raisedCount)) > 0
}

// computeFanOutLimit grants the base layers, and then each enhancement layer in turn while the sum of the
// subscribers' rates.KeyframeKbps is within limitKbps. It also returns that sum.
func computeFanOutLimit(subscribers []*slot, rates *allocation.Rates, limitKbps int) (limit fanOutLimit, totalKbps int) {
	totalKbps = len(subscribers) * int(rates.KeyframeKbps[0])
	for layer := int8(1); layer <= packetlog.TopLayer; layer++ {
		stepKbps := max(int(rates.KeyframeKbps[layer])-int(rates.KeyframeKbps[layer-1]), 0)
		for index, subscriber := range subscribers {
			if subscriber.maxLayer < layer || stepKbps == 0 {
				continue
			}
			if totalKbps+stepKbps > limitKbps {
				return fanOutLimit{packetlog.TopLayer - layer + 1, index}, totalKbps
			}
			totalKbps += stepKbps
		}
	}
	return fanOutLimit{}, totalKbps
}

// limitFanOut runs at the first packet of a keyframe, before any subscriber selects its layers.
// The keyframe gets the time that the earlier keyframes of the loop leave.
func (s *source) limitFanOut() {
	loop := s.meeting.loop
	limit, drainTime := s.planFanOut(loop.keyframeDrainTime)
	s.hasConcurrentKeyframe, s.fanOutTime, loop.keyframeDrainTime = loop.keyframeDrainTime > loop.now, loop.now, drainTime
	loop.governor.ObserveKeyframe(loop.now, drainTime)
	s.setFanOutLimit(limit)
}

// raiseFanOutLimit ends a limit whose cause has ended: the keyframes of other sources, or subscribers that have left.
// A limited subscriber requests no keyframe, so limitFanOut may never run again. The keyframes that
// the raised limits of a loop cause must fit together, or they would limit each other again.
func (s *source) raiseFanOutLimit() {
	loop := s.meeting.loop
	if s.fanOutLimit == (fanOutLimit{}) || loop.now-s.fanOutTime < keyframe.DeferredInterval {
		return
	}
	idleLimit, _ := s.planFanOut(loop.now)
	if !s.hasConcurrentKeyframe && idleLimit.droppedLayerCount == s.fanOutLimit.droppedLayerCount || !idleLimit.permitsMoreThan(s.fanOutLimit) {
		return
	}
	if limit, drainTime := s.planFanOut(loop.upshiftDrainTime); limit == idleLimit {
		s.hasConcurrentKeyframe, loop.upshiftDrainTime = false, drainTime
		s.setFanOutLimit(limit)
	}
}

// planFanOut returns the limit of a keyframe that arrives now and is sent from startTime on, and when it will have been sent.
func (s *source) planFanOut(startTime time.Duration) (limit fanOutLimit, drainTime time.Duration) {
	loop := s.meeting.loop
	loopKbps := float64(cmp.Or(loop.expectedKbps.Load(), idleLoopKbps))
	kbpsPerNanosecond := min(loopKbps, cmp.Or(loop.computeEgressKbps(), loopKbps)) / float64(keyframe.MaxTransferTime)
	startTime = max(startTime, loop.now)
	limit, totalKbps := computeFanOutLimit(s.subscribers, &s.rates, int(kbpsPerNanosecond*float64(loop.now+keyframe.MaxTransferTime-startTime)))
	return limit, min(startTime+time.Duration(float64(totalKbps)/kbpsPerNanosecond), loop.now+keyframe.MaxTransferTime)
}

func (s *source) setFanOutLimit(limit fanOutLimit) {
	if limit != s.fanOutLimit {
		s.fanOutLimit = limit
		s.reallocateSubscribers()
	}
}

// sendDelayedAudio sends the audio of the sessions whose services wait for the egress limit. The loop has spare time then.
func (l *Loop) sendDelayedAudio(lateness time.Duration) {
	if lateness < maxAudioLateness || l.now >= l.egressResumeTime || l.now < l.nextDelayedAudioTime {
		return
	}
	l.nextDelayedAudioTime = l.now + maxAudioLateness
	for session := range l.listSessions {
		if session.readySlots>>session.videoSlotCount != 0 && session.canSend() {
			session.sendAudio()
		}
	}
}

func (s *session) sendAudio() {
	defer s.containPanic()
	builder := &s.loop.builder
	builder.startBurst(s, s.loop.now)
	s.collectAudio(builder)
	builder.sendBurst()
}
