// Package burst arranges the packets of one viewer into the fewest segmented UDP messages.
//
// A message costs the kernel as much as three further datagrams in it, and all datagrams
// of a message but the last must have one size. The planner reorders packets of different
// streams and adds padding so that they share a message.
package burst

import (
	"math"
	"slices"

	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	// MaxPacketCount bounds a burst. It holds three pictures of 25 tiles, with their audio and repairs.
	MaxPacketCount = 96
	// laneCount is the number of distinct Lane values.
	laneCount = 64
	cacheBits = 4
)

// Packet describes one datagram of a burst.
type Packet struct {
	// Bytes is the size without padding.
	Bytes int
	// Lane, below 64, names the packet's stream. Packets of one lane keep their order.
	Lane uint8
	// Short marks a packet, such as audio, that is best sent as the last datagram of a message. All
	// packets of a lane have the same value. Short packets keep their order, and the last one is never padded.
	Short bool
}

// Run is one message: PacketCount consecutive entries of Plan.Order. Each packet
// but the last is padded to SegmentBytes.
type Run struct {
	PacketCount  int
	SegmentBytes int
}

// Plan is the arrangement of one burst. It is valid until the planner's next call.
type Plan struct {
	// Order holds indexes of the burst's packets, in sending order.
	Order        []uint8
	Runs         []Run
	PaddingBytes int
}

// cachedPlan is the result for packets and messageCostBytes.
type cachedPlan struct {
	plan             Plan
	packets          []Packet
	messageCostBytes int
}

// Planner holds scratch space and its recent plans. The zero value is ready for use.
type Planner struct {
	// The viewers of a meeting are served one after the other, and those with the same tiles share a plan.
	cache [1 << cacheBits]cachedPlan
	// cachedPlan is the entry of cache that is being computed.
	*cachedPlan

	long, short []uint8
	sortKeys    [MaxPacketCount]int
	// sizes holds the size of each packet in long.
	sizes [MaxPacketCount]int
	// movableSizes is sizes for the packets that end their lane, and math.MaxInt for the others.
	movableSizes, suffixBytes [MaxPacketCount]int
	// spans is the current partition of long, and bestSpans the cheapest one so far.
	spans, bestSpans []span
}

// span is one message: Planner.long[start:end], followed by shortCount short packets.
type span struct {
	start, end, shortCount int
	// lastBytes is the smallest packet that can end the message, if no short packet does.
	segmentBytes, lastBytes int
	// Of all splits in two, the one before splitIndex saves the most padding, splitGainBytes.
	splitIndex, splitGainBytes int
}

// PlanBurst arranges at most MaxPacketCount packets. It spends up to
// messageCostBytes of padding for each message that this saves.
func (p *Planner) PlanBurst(packets []Packet, messageCostBytes int) *Plan {
	hash := uint32(messageCostBytes)
	for _, packet := range packets {
		hash += uint32(packet.Bytes)
	}
	p.cachedPlan = &p.cache[hash*0x9e3779b9>>(32-cacheBits)]
	if messageCostBytes == p.messageCostBytes && slices.Equal(packets, p.packets) {
		return &p.plan
	}
	p.packets, p.messageCostBytes = append(p.packets[:0], packets...), messageCostBytes
	p.plan = Plan{Order: p.plan.Order[:0], Runs: p.plan.Runs[:0]}
	p.sortPackets()
	short := p.short
	for _, span := range p.partitionPackets() {
		if span.shortCount == 0 {
			p.moveSmallestLast(span)
		}
		p.appendRun(p.long[span.start:span.end], short[:span.shortCount])
		short = short[span.shortCount:]
	}
	p.appendShortRuns(short)
	return &p.plan
}

// sortPackets fills short in input order, and long by ascending size. The sort
// key is the largest size so far in the packet's lane, which keeps each lane's order.
func (p *Planner) sortPackets() {
	p.long, p.short = p.long[:0], p.short[:0]
	var laneMaximums [laneCount]uint16
	for index, packet := range p.packets {
		if packet.Short {
			p.short = append(p.short, uint8(index))
			continue
		}
		maximum := &laneMaximums[packet.Lane%laneCount]
		*maximum = max(*maximum, uint16(packet.Bytes))
		p.sortKeys[index] = int(*maximum)
		position := len(p.long)
		p.long = append(p.long, 0)
		for ; position > 0 && p.sortKeys[p.long[position-1]] > p.sortKeys[index]; position-- {
			p.long[position] = p.long[position-1]
		}
		p.long[position] = uint8(index)
	}
}

// partitionPackets starts with one message and repeats the split that saves the most padding.
func (p *Planner) partitionPackets() []span {
	if len(p.long) == 0 {
		return nil
	}
	var endedLanes uint64
	for position, index := range slices.Backward(p.long) {
		packet := p.packets[index]
		p.sizes[position], p.movableSizes[position] = packet.Bytes, math.MaxInt
		if laneBit := uint64(1) << (packet.Lane % laneCount); endedLanes&laneBit == 0 {
			p.movableSizes[position], endedLanes = packet.Bytes, endedLanes|laneBit
		}
	}
	maxShortBytes := 0
	for _, index := range p.short {
		maxShortBytes = max(maxShortBytes, p.packets[index].Bytes)
	}
	p.spans = append(p.spans[:0], p.measureSpan(0, len(p.long)))
	// Costs are relative to that of the long packets in one message.
	for longCost, leastCost := 0, math.MaxInt; ; {
		shortCost := p.assignShortPackets(maxShortBytes)
		if longCost+shortCost < leastCost {
			leastCost, p.bestSpans = longCost+shortCost, append(p.bestSpans[:0], p.spans...)
		}
		selected := 0
		for index := range p.spans {
			if p.spans[index].splitGainBytes > p.spans[selected].splitGainBytes {
				selected = index
			}
		}
		// A split that saves little padding can still pay by giving a short packet a message to end.
		split, missingCount := p.spans[selected], len(p.short)-len(p.spans)
		if split.splitGainBytes == 0 || (split.splitGainBytes <= p.messageCostBytes && (missingCount < 1 || missingCount > 2)) {
			return p.bestSpans
		}
		longCost += p.messageCostBytes - split.splitGainBytes
		p.spans = append(p.spans, span{})
		copy(p.spans[selected+1:], p.spans[selected:])
		p.spans[selected], p.spans[selected+1] = p.measureSpan(split.start, split.splitIndex), p.measureSpan(split.splitIndex, split.end)
	}
}

// measureSpan counts each message as its segment size for all packets but the last. That can be the span's
// own last packet, or any that ends its lane.
func (p *Planner) measureSpan(start, end int) span {
	sizes, movableSizes := p.sizes[start:end], p.movableSizes[start:end]
	result := span{start: start, end: end, lastBytes: sizes[len(sizes)-1]}
	// suffixBytes[index] is the size of a message of the packets from index on.
	suffixBytes := p.suffixBytes[:len(sizes)]
	for index := len(sizes) - 1; index >= 0; index-- {
		result.segmentBytes, result.lastBytes = max(result.segmentBytes, sizes[index]), min(result.lastBytes, movableSizes[index])
		suffixBytes[index] = result.segmentBytes*(len(sizes)-1-index) + result.lastBytes
	}
	prefixMaximum, prefixLastBytes, bestGain, bestIndex := 0, math.MaxInt, 0, 0
	for index, size := range sizes[:len(sizes)-1] {
		prefixMaximum, prefixLastBytes = max(prefixMaximum, size), min(prefixLastBytes, movableSizes[index])
		if gain := suffixBytes[0] - (prefixMaximum*index + min(prefixLastBytes, size) + suffixBytes[index+1]); gain > bestGain {
			bestGain, bestIndex = gain, index
		}
	}
	result.splitIndex, result.splitGainBytes = start+bestIndex+1, bestGain
	return result
}

// moveSmallestLast puts the packet of s.lastBytes at the end of s, where it needs no padding.
func (p *Planner) moveSmallestLast(s span) {
	if p.sizes[s.end-1] > s.lastBytes {
		moved := p.long[s.start+slices.Index(p.movableSizes[s.start:s.end], s.lastBytes) : s.end]
		index := moved[0]
		moved[copy(moved, moved[1:])] = index
	}
}

// assignShortPackets sets the shortCount of each span, for short packets of at most maxShortBytes, and returns the padding
// that this adds. If that exceeds the cost of a further message, it assigns none and returns that cost.
func (p *Planner) assignShortPackets(maxShortBytes int) (cost int) {
	p.clearShortCounts()
	for range p.short {
		selected, leastPadding := 0, p.messageCostBytes+1
		for index := range p.spans {
			span, lastBytes := &p.spans[index], p.packets[p.short[0]].Bytes
			if span.shortCount == 0 {
				lastBytes = span.lastBytes
			}
			if span.segmentBytes >= maxShortBytes && span.segmentBytes-lastBytes < leastPadding {
				selected, leastPadding = index, span.segmentBytes-lastBytes
			}
		}
		if cost += leastPadding; cost > p.messageCostBytes {
			p.clearShortCounts()
			return p.messageCostBytes
		}
		p.spans[selected].shortCount++
	}
	return cost
}

func (p *Planner) clearShortCounts() {
	for index := range p.spans {
		p.spans[index].shortCount = 0
	}
}

// appendShortRuns adds messages of short packets. Each grows while that adds at most messageCostBytes of padding.
func (p *Planner) appendShortRuns(short []uint8) {
	for len(short) > 0 {
		count, segmentBytes := 1, p.packets[short[0]].Bytes
		for ; count < len(short); count++ {
			grownBytes := max(segmentBytes, p.packets[short[count]].Bytes)
			if (grownBytes-segmentBytes)*(count-1)+grownBytes-p.packets[short[count-1]].Bytes > p.messageCostBytes {
				break
			}
			segmentBytes = grownBytes
		}
		p.appendRun(nil, short[:count])
		short = short[count:]
	}
}

// appendRun adds one message, or several if the packets exceed the limits of one.
func (p *Planner) appendRun(long, short []uint8) {
	start := len(p.plan.Order)
	p.plan.Order = append(append(p.plan.Order, long...), short...)
	for order := p.plan.Order[start:]; len(order) > 0; {
		run, totalBytes, lastBytes := Run{}, 0, 0
		for _, index := range order {
			packetBytes := p.packets[index].Bytes
			segmentBytes := max(run.SegmentBytes, packetBytes)
			if run.PacketCount == udp.MaxSegmentCount || (run.PacketCount+1)*segmentBytes > udp.MaxMessageBytes {
				break
			}
			run, totalBytes, lastBytes = Run{run.PacketCount + 1, segmentBytes}, totalBytes+packetBytes, packetBytes
		}
		p.plan.Runs, order = append(p.plan.Runs, run), order[run.PacketCount:]
		p.plan.PaddingBytes += run.SegmentBytes*(run.PacketCount-1) - (totalBytes - lastBytes)
	}
}
