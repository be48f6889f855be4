package engine

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/burst"
)

// selectProtectedLayers sets how many layers of each tile are sent twice, lowest first, within
// spareKbps. That repairs loss on a link where a requested retransmission comes too late.
func (b *bandwidth) selectProtectedLayers(tiles []allocation.Tile, spareKbps int) {
	s := b.session
	b.protectedLayerCount = 0
	if !b.controller.NeedsProtection(s.loop.now) || s.rtxPayloadType == 0 || b.member.IsLimited() || !s.loop.governor.AllowsCopies() {
		return
	}
	for layer := range int8(allocation.LayerCount) {
		copyKbps := 0
		for index := range tiles {
			if top := min(layer, tiles[index].Layer, tiles[index].Rates.TopLayer); top >= 0 {
				copyKbps += int(tiles[index].Rates.CumulativeKbps[top])
			}
		}
		if copyKbps > spareKbps {
			return
		}
		b.protectedLayerCount++
	}
}

// collectCopies adds the copies that are due, in the order of the tiles' priority. It returns false if budgetBytes did not suffice.
func (q *sendQueue) collectCopies(now time.Duration, budgetBytes int) (isComplete bool) {
	s := q.session
	builder := &s.loop.builder
	for _, slot := range s.viewing.tileSlots {
		for {
			if budgetBytes <= 0 {
				return false
			}
			packet := builder.reservePacket()
			if !slot.isInSessionRoom() || !slot.cursor.ReadCopy(now, int(s.bandwidth.protectedLayerCount)-1, &packet.output) {
				break
			}
			packet.slot = slot
			s.loop.counters.Retransmissions++
			s.loop.counters.Copies++
			budgetBytes -= builder.commitPacket(burst.Packet{Bytes: rtpOverheadBytes + rtxHeaderBytes + len(packet.output.Packet.Payload), Lane: retransmissionLane})
		}
	}
	return true
}
