package roofline

import (
	"math"
	"slices"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/media/burst"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	// TicksPerPicture is the number of times per frame interval at which datagrams are received and sent.
	TicksPerPicture = 8
	// descriptorBytes is the VP9 payload descriptor of a delta frame.
	descriptorBytes       = 5
	downlinkOverheadBytes = rtpheader.DownlinkBytes + srtp.TagBytes
	uplinkOverheadBytes   = rtpheader.UplinkBytes + srtp.TagBytes
	// IPOverheadBytes is the size of the IPv4 and UDP headers.
	IPOverheadBytes = scenario.PacketOverheadBytes - downlinkOverheadBytes
	// Chromium sends feedbackRate datagrams per second of about feedbackBytes, and a receiver report for each tile.
	feedbackRate, feedbackBytes = 17, 80
	// cutFrames tries the datagram sizes down to minSegmentBytes, in steps of segmentStepBytes.
	minSegmentBytes, segmentStepBytes = 256, 8
)

// Form says how the packets of a viewer are cut and grouped. No form merges the frames of several layers.
type Form struct {
	// PictureCount pictures of each tile are sent together. It must divide CyclePictureCount.
	PictureCount int
	// With CutsFrames, each frame is cut again, into the datagram size that is cheapest for the whole service.
	// Otherwise the publisher's packets are kept, and arranged by the forwarder's planner.
	CutsFrames bool
	// CostBytes is the most bytes that are spent to save a datagram if CutsFrames is set, and otherwise a message.
	CostBytes int
}

// Message is one segmented UDP message from or to Member. All datagrams but the last have SegmentBytes.
type Message struct {
	Member              *Member
	Bytes, SegmentBytes int
}

// CountDatagrams returns the number of segments.
func (m Message) CountDatagrams() int { return divideRoundingUp(m.Bytes, m.SegmentBytes) }

// Tick has the messages that the forwarder receives and sends at one time.
type Tick struct{ Input, Output []Message }

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// PlanTraffic returns the ticks of one cycle. The members of a meeting are served in the same tick.
func (w *Workload) PlanTraffic(form Form) []Tick {
	ticks := make([]Tick, CyclePictureCount*TicksPerPicture)
	for _, member := range w.Members {
		w.planInput(ticks, member)
		for picture := 0; picture < CyclePictureCount; picture += form.PictureCount {
			tick := &ticks[(picture*TicksPerPicture+member.MeetingIndex)%len(ticks)]
			tick.Output = append(tick.Output, w.planService(member, picture, form)...)
		}
	}
	return ticks
}

func (w *Workload) planInput(ticks []Tick, member *Member) {
	addDatagram := func(tickIndex, byteCount int) {
		tick := &ticks[(tickIndex+member.Index)%len(ticks)]
		tick.Input = append(tick.Input, Message{member, byteCount, byteCount})
	}
	addAtRate := func(rate, byteCount int) {
		count := int(float64(rate) * CyclePictureCount / w.Media.FrameRate)
		for index := range count {
			addDatagram(index*len(ticks)/count, byteCount)
		}
	}
	addAtRate(feedbackRate+len(member.Tiles), feedbackBytes)
	if member.Speaks {
		addAtRate(scenario.AudioPacketsPerSecond, uplinkOverheadBytes+int(w.Media.AudioKbps*1000/8/scenario.AudioPacketsPerSecond))
	}
	for picture, frames := range member.FrameBytes {
		for _, payloadBytes := range w.listPayloadSizes(frames[:member.PublishedLayerCount]) {
			addDatagram(picture*TicksPerPicture, uplinkOverheadBytes+payloadBytes)
		}
	}
}

// listPayloadSizes returns the packets into which a publisher cuts frames.
func (w *Workload) listPayloadSizes(frames []int) (sizes []int) {
	for _, frameBytes := range frames {
		count := divideRoundingUp(frameBytes, w.Media.MaxPayloadBytes-descriptorBytes)
		sizes = append(sizes, slices.Repeat([]int{descriptorBytes + divideRoundingUp(frameBytes, count)}, count)...)
	}
	return sizes
}

// planService returns the messages for the pictures from firstPicture. It spends no byte to save work if the link is too narrow for that.
func (w *Workload) planService(member *Member, firstPicture int, form Form) []Message {
	seconds, audioBytes := float64(form.PictureCount)/w.Media.FrameRate, 0
	if member.Listens {
		// The Opus frames of one service share a packet.
		audioBytes = downlinkOverheadBytes + int(math.Ceil(seconds*w.Media.AudioKbps*1000/8))
	}
	tileFrames := make([][]int, len(member.Tiles))
	for index, tile := range member.Tiles {
		for _, frames := range tile.Source.FrameBytes[firstPicture:][:form.PictureCount] {
			tileFrames[index] = append(tileFrames[index], frames[:tile.LayerCount]...)
		}
	}
	planMessages := w.arrangePackets
	if form.CutsFrames {
		planMessages = w.cutFrames
	}
	messages, ipBytes := planMessages(member, tileFrames, audioBytes, form.CostBytes), 0
	for _, message := range messages {
		ipBytes += message.Bytes + IPOverheadBytes*message.CountDatagrams()
	}
	if float64(ipBytes) > seconds*member.UsableKbps*1000/8 {
		return planMessages(member, tileFrames, audioBytes, 0)
	}
	return messages
}

func (w *Workload) arrangePackets(member *Member, tileFrames [][]int, audioBytes, messageCostBytes int) (messages []Message) {
	var packets []burst.Packet
	for lane, frames := range tileFrames {
		for _, payloadBytes := range w.listPayloadSizes(frames) {
			packets = append(packets, burst.Packet{Bytes: downlinkOverheadBytes + payloadBytes, Lane: uint8(lane)})
		}
	}
	if audioBytes > 0 {
		packets = append(packets, burst.Packet{Bytes: audioBytes, Lane: uint8(len(tileFrames)), Short: true})
	}
	for chunk := range slices.Chunk(packets, burst.MaxPacketCount) {
		plan, end := new(burst.Planner).PlanBurst(chunk, messageCostBytes), 0
		for _, run := range plan.Runs {
			end += run.PacketCount
			messages = append(messages, Message{member, (run.PacketCount-1)*run.SegmentBytes + chunk[plan.Order[end-1]].Bytes, run.SegmentBytes})
		}
	}
	return messages
}

// cutFrames pads the last datagram of each frame to the common size. The audio ends the last message.
func (w *Workload) cutFrames(member *Member, tileFrames [][]int, audioBytes, datagramCostBytes int) (messages []Message) {
	frames, leastCost, cheapest := slices.Concat(tileFrames...), math.MaxInt, Message{}
	for segmentBytes := w.Media.MaxDatagramBytes; segmentBytes >= max(minSegmentBytes, audioBytes); segmentBytes -= segmentStepBytes {
		count := 0
		for _, frameBytes := range frames {
			count += divideRoundingUp(frameBytes, segmentBytes-downlinkOverheadBytes-descriptorBytes)
		}
		if cost := count * (segmentBytes + IPOverheadBytes + datagramCostBytes); cost < leastCost {
			leastCost, cheapest = cost, Message{member, count*segmentBytes + audioBytes, segmentBytes}
		}
	}
	for maxBytes := min(udp.MaxSegmentCount, udp.MaxMessageBytes/cheapest.SegmentBytes) * cheapest.SegmentBytes; cheapest.Bytes > 0; cheapest.Bytes -= maxBytes {
		messages = append(messages, Message{member, min(cheapest.Bytes, maxBytes), cheapest.SegmentBytes})
	}
	return messages
}
