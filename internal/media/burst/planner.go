// Package burst arranges the packets of one viewer into the fewest segmented UDP messages.
//
// The kernel's cost is mostly per message, and all datagrams of a message but
// the last must have one size. The planner reorders packets of different
// streams and adds RTP padding so that similar packets share a message.
package burst

import "slices"

const (
	// MaxPacketCount bounds a burst, so that a run always fits one segmented message.
	MaxPacketCount = 48
	// maxPaddingBytes is the limit of RTP padding in one packet.
	maxPaddingBytes = 255
	// maxRunBytes keeps a run below the 64 KiB of a UDP message.
	maxRunBytes = 60000
	// laneCount is the number of distinct Lane values.
	laneCount = 64
)

// Packet describes one datagram of a burst.
type Packet struct {
	// Bytes is the size without padding.
	Bytes int
	// Lane, below 64, names the packet's stream. Packets of one lane keep their order.
	Lane uint8
	// Short marks a packet, such as audio, that is best sent as the last datagram
	// of a message. All packets of a lane have the same value.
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

// Planner holds scratch space. The zero value is ready for use.
type Planner struct {
	plan        Plan
	long, short []uint8
	sortKeys    [MaxPacketCount]int
	// costs[n] is the least cost of the first n packets, and lastRuns[n] the last run of that partition.
	costs    [MaxPacketCount + 1]int
	lastRuns [MaxPacketCount + 1]Run
	runs     []Run
}

// PlanBurst arranges at most MaxPacketCount packets. It spends up to
// messageCostBytes of padding for each message that this saves.
func (p *Planner) PlanBurst(packets []Packet, messageCostBytes int) *Plan {
	p.plan = Plan{Order: p.plan.Order[:0], Runs: p.plan.Runs[:0]}
	p.sortPackets(packets)
	long, short := p.long, p.short
	for _, run := range p.partitionPackets(packets, long, messageCostBytes) {
		p.plan.Order = append(p.plan.Order, long[:run.PacketCount]...)
		shortfall := run.SegmentBytes - packets[long[run.PacketCount-1]].Bytes
		long = long[run.PacketCount:]
		if len(short) > 0 && packets[short[0]].Bytes <= run.SegmentBytes && shortfall <= min(messageCostBytes, maxPaddingBytes) {
			p.plan.Order, short = append(p.plan.Order, short[0]), short[1:]
			run.PacketCount++
		}
		p.appendRun(packets, run)
	}
	for _, run := range p.partitionPackets(packets, short, messageCostBytes) {
		p.plan.Order, short = append(p.plan.Order, short[:run.PacketCount]...), short[run.PacketCount:]
		p.appendRun(packets, run)
	}
	return &p.plan
}

// appendRun adds the run whose packets are the last entries of the plan's order.
func (p *Planner) appendRun(packets []Packet, run Run) {
	p.plan.Runs = append(p.plan.Runs, run)
	for _, index := range p.plan.Order[len(p.plan.Order)-run.PacketCount : len(p.plan.Order)-1] {
		p.plan.PaddingBytes += run.SegmentBytes - packets[index].Bytes
	}
}

// sortPackets fills short in input order, and long by ascending size. The sort
// key is the largest size so far in the packet's lane, which keeps each lane's order.
func (p *Planner) sortPackets(packets []Packet) {
	p.long, p.short = p.long[:0], p.short[:0]
	var laneMaximums [laneCount]uint16
	for index, packet := range packets {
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

// partitionPackets splits order into the runs with the least total cost, by dynamic programming.
func (p *Planner) partitionPackets(packets []Packet, order []uint8, messageCostBytes int) []Run {
	messageCost := messageCostBytes + 1
	for end := 1; end <= len(order); end++ {
		largest := packets[order[end-1]].Bytes
		p.costs[end], p.lastRuns[end] = p.costs[end-1]+messageCost, Run{1, largest}
		smallest, totalBytes := maxRunBytes, 0
		for start := end - 2; start >= 0; start-- {
			size := packets[order[start]].Bytes
			largest, smallest, totalBytes = max(largest, size), min(smallest, size), totalBytes+size
			if largest-smallest > maxPaddingBytes || largest*(end-start) > maxRunBytes {
				break
			}
			if cost := p.costs[start] + messageCost + largest*(end-1-start) - totalBytes; cost < p.costs[end] {
				p.costs[end], p.lastRuns[end] = cost, Run{end - start, largest}
			}
		}
	}
	runCount := 0
	for end := len(order); end > 0; end -= p.lastRuns[end].PacketCount {
		runCount++
	}
	p.runs = slices.Grow(p.runs[:0], runCount)[:runCount]
	for end := len(order); end > 0; end -= p.lastRuns[end].PacketCount {
		runCount--
		p.runs[runCount] = p.lastRuns[end]
	}
	return p.runs
}
