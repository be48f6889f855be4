package providergroup

import "github.com/galewood-learning/galemeet/internal/media/congestion"

// demand is the rate that a member would get without the group. baseKbps is its audio and base layers.
type demand struct {
	baseKbps, totalKbps float32
}

// getMeanKbps returns the rate that two shares allocate, as the mean over the dither.
func (d demand) getMeanKbps(shareKbps, baseShareKbps float32) float32 {
	return min(d.totalKbps, max(shareKbps, min(d.baseKbps, baseShareKbps)))
}

type demandSample struct {
	demand
	seconds float32
}

// measurement sums the reports that limited members send while the queue stands. The link is then full,
// so the rates that all loops deliver add up to its capacity, whatever keyframes, padding and unfinished
// layer switches the traffic holds. All rates are means per member.
type measurement struct {
	signals
	// allocatedKilobits and ditherKilobits are the members' allocatedKbps and ditherKbps integrated over sendSeconds.
	allocatedKilobits, ditherKilobits float32
	samples                           []demandSample
	// hasPadding means that a ramp has just ended. The growth of the queue then says nothing about the media.
	hasPadding bool
}

func (s *measurement) reset() { *s = measurement{samples: s.samples[:0]} }

func (s *measurement) addReport(m *Member, o congestion.Observation) {
	seconds := float32(o.SendSpan.Seconds())
	s.addObservation(o)
	s.allocatedKilobits += m.allocatedKbps * seconds
	s.ditherKilobits += m.ditherKbps * seconds
	s.samples = append(s.samples, demandSample{m.demand, seconds})
}

func (s *measurement) getAllocatedKbps() float32 { return s.allocatedKilobits / s.sendSeconds }

// isUrgent reports whether base layers cannot wait for the fleet's share. One loop's part of a full link varies by
// a quarter with the keyframes of all loops, so its measurement alone would suspend tiles that fit.
func (s *measurement) isUrgent() bool {
	return s.getQueueDelay() > exceededQueueDelay || s.getLossShare() > overloadLossShare
}

// subtractDither corrects a measured capacity. The dither of a few meetings does not average out, and their part of
// the link follows it.
func (s *measurement) subtractDither(capacityKbps float32) float32 {
	return capacityKbps - s.ditherKilobits/s.sendSeconds*min(capacityKbps/max(s.getAllocatedKbps(), 1), 1)
}

// computeLoadKbps returns the mean of getMeanKbps over the members.
func (s *measurement) computeLoadKbps(shareKbps, baseShareKbps float32) float32 {
	var kilobits float32
	for _, sample := range s.samples {
		kilobits += sample.getMeanKbps(shareKbps, baseShareKbps) * sample.seconds
	}
	return kilobits / s.sendSeconds
}

// findShare returns the highest share whose load is at most loadKbps.
func (s *measurement) findShare(loadKbps float32) float32 {
	low, high := float32(minShareKbps), float32(minShareKbps)
	for _, sample := range s.samples {
		high = max(high, sample.totalKbps)
	}
	for high-low > 1 {
		if middle := (low + high) / 2; s.computeLoadKbps(middle, middle*baseShareGain) > loadKbps {
			high = middle
		} else {
			low = middle
		}
	}
	return low
}

// linearizeLoad returns the part of the members whose rate follows a change of shareKbps, and what loadKbps
// leaves to them. Unlike shares, these two can be summed over loops whose members have different demands.
func (s *measurement) linearizeLoad(loadKbps, shareKbps float32) (followerShare, availableKbps float32) {
	lowKbps, highKbps := shareKbps*(1-shareDeadband), shareKbps*(1+shareDeadband)
	lowLoadKbps := s.computeLoadKbps(lowKbps, lowKbps*baseShareGain)
	followerShare = (s.computeLoadKbps(highKbps, highKbps*baseShareGain) - lowLoadKbps) / (highKbps - lowKbps)
	if loadKbps > lowLoadKbps {
		// A member whose base layers exceed the share follows a rise once the share has passed them.
		followerShare = max(followerShare, (s.computeLoadKbps(highKbps, 0)-s.computeLoadKbps(lowKbps, 0))/(highKbps-lowKbps))
	}
	return followerShare, loadKbps - lowLoadKbps + followerShare*lowKbps
}
