package engine

import "github.com/galewood-learning/galemeet/internal/media/allocation"

const (
	// quietScreenKbps is reserved for a screen that sends less, so that the next change of its content finds room.
	quietScreenKbps = 300
	// minScreenKbps is the rate below which a screen is suspended. A page of text then takes over 10 s.
	minScreenKbps = 80
)

// fitScreens gives the base layer of each screen a rate that fits availableKbps after the tiles before it.
// A screen that needs more is queued, so it arrives later instead of being suspended.
func (s *session) fitScreens(tiles []allocation.Tile, availableKbps int) {
	for index, slot := range s.viewing.tileSlots {
		rates := &tiles[index].Rates
		if slot.source.isScreen && len(slot.source.streams) > 0 {
			// An unchanged screen may send nothing, and is not silent.
			rates.TopLayer = max(rates.TopLayer, 0)
			rates.CumulativeKbps[0] = min(max(rates.CumulativeKbps[0], quietScreenKbps), int32(max(availableKbps, minScreenKbps)))
		}
		availableKbps -= int(rates.CumulativeKbps[0])
	}
}
