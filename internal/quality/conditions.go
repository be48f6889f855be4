package quality

// Kind classifies a Cause or an Event.
type Kind string

// docs/quality.md describes the kinds.
const (
	KindUplink    Kind = "uplink"
	KindDownlink  Kind = "downlink"
	KindRoundTrip Kind = "round_trip"
	KindCPU       Kind = "cpu"
	KindShared    Kind = "shared_path"
	KindFailover  Kind = "failover"
	KindMove      Kind = "move"
	KindTakeover  Kind = "takeover"
	KindUnknown   Kind = "unknown"
)

const (
	minImpairedLossPermille = 30
	// minImpairedDeficitPermille is about where a camera loses its middle layer.
	minImpairedDeficitPermille  = 600
	minImpairedRoundTripMs      = 800
	minImpairedCPULimitPermille = 500
)

// participantKinds are the conditions of one participant's link or device.
var participantKinds = [...]Kind{KindUplink, KindDownlink, KindCPU, KindRoundTrip}

func (p *Period) hasCondition(kind Kind) bool {
	switch kind {
	case KindUplink:
		return p.UplinkLossPermille >= minImpairedLossPermille || p.UplinkDeficitPermille >= minImpairedDeficitPermille
	case KindDownlink:
		return p.DownlinkLossPermille >= minImpairedLossPermille || p.DownlinkDeficitPermille >= minImpairedDeficitPermille
	case KindCPU:
		return p.CPULimitPermille >= minImpairedCPULimitPermille
	default:
		// A congested direction has a queue, which explains the round trip.
		return p.RoundTripMs >= minImpairedRoundTripMs && !p.hasCondition(KindUplink) && !p.hasCondition(KindDownlink)
	}
}

// getConditions returns a bit for each of participantKinds that holds, and one for a freeze.
func (p *Period) getConditions() (bits uint) {
	for index, kind := range participantKinds {
		if p.hasCondition(kind) {
			bits |= 1 << index
		}
	}
	if p.FreezeMs > 0 {
		bits |= 1 << len(participantKinds)
	}
	return bits
}

// interval includes startMs and excludes endMs. Both are Unix milliseconds.
type interval struct{ startMs, endMs int64 }

// measureOverlapMs is negative for intervals with a gap.
func (i interval) measureOverlapMs(other interval) int64 {
	return min(i.endMs, other.endMs) - max(i.startMs, other.startMs)
}

func (i interval) containsInterval(other interval) bool {
	return i.startMs <= other.startMs && other.endMs <= i.endMs
}
