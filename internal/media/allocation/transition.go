package allocation

// DeferUpshifts keeps the video that is actually sent within maxVideoKbps after Allocate. sentLayers[i] is the layer
// that tiles[i] sends now. A suspension takes effect at once, but any other downshift only at the source's next
// keyframe, so a layer that needs the released bandwidth must not start before then.
func DeferUpshifts(tiles []Tile, sentLayers []int8, maxVideoKbps int) {
	sentKbps := 0
	for index := range tiles {
		if tile := &tiles[index]; tile.Layer != Suspended {
			sentKbps += tile.Rates.getKbps(sentLayers[index])
		}
	}
	for layer := range int8(LayerCount) {
		for index := range tiles {
			tile := &tiles[index]
			if layer <= sentLayers[index] || layer > min(tile.Layer, tile.Rates.TopLayer) {
				continue
			}
			if sentKbps += tile.Rates.getStepKbps(layer); sentKbps > maxVideoKbps {
				tile.Layer = layer - 1
			}
		}
	}
}

// getKbps returns the rate of the layers up to layer that the source sends.
func (r *Rates) getKbps(layer int8) int {
	if layer = min(layer, r.TopLayer); layer == Suspended {
		return 0
	}
	return int(r.CumulativeKbps[layer])
}
