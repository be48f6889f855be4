package overload

import (
	"math"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

// NoLimit is a rate that a loop never reaches.
const NoLimit = math.MaxInt32

// A tier is a class of layers. A loop gives up the last tier first, and never tierReservedBase.
const (
	tierReservedBase = iota
	// tierExcessBase holds the base layers that exceed their tile's reservation.
	tierExcessBase
	tierLayer1
	tierLayer2
	// tierExcess holds the enhancement layers that exceed their tile's reservation.
	tierExcess
	tierCount
)

const (
	// RankCount is the number of steps in which a tier is given up. A viewer's rank is below it.
	RankCount     = 32
	priorityCount = tierCount * RankCount
	// ExcessRatio is the multiple of a tile's nominal rate that still counts as reserved. Encoders overshoot.
	ExcessRatio = 1.5
	// reliefRatio is the ratio of demand to supply from which a loop asks for meetings to move.
	reliefRatio = 1.1
)

// Claim is one viewer's entry in a Ledger. The zero value claims nothing.
type Claim struct {
	// tierKbps holds the layers that the viewer has, or that it lacks only because of the ledger.
	tierKbps [tierCount]int32
	// forwardedKbps also counts the layers that continue until their source's next keyframe.
	forwardedKbps int32
	// Rank, below RankCount, orders the viewers within a tier, cyclically from Ledger.firstRank. The last loses its layer first. It must not change.
	Rank uint8
	// revokedTiers has a bit for each tier in which the ledger has taken a layer that continues until its keyframe.
	// Such a layer returns only within the raise limit: a full loop that catches up briefly must still shed it.
	revokedTiers uint8
}

// HasExcess reports whether the viewer's tiles exceed their reservation.
func (c *Claim) HasExcess() bool { return c.tierKbps[tierExcessBase]+c.tierKbps[tierExcess] > 0 }

// Subscription is what a Ledger needs to know of a tile besides its allocation.Tile.
type Subscription struct {
	// RequestedLayer is the layer that admission has reserved.
	RequestedLayer int8
	// PermittedLayer is the highest layer that the viewer may get on an idle loop.
	PermittedLayer int8
	// ForwardedLayer is the layer that the tile gets until the next keyframe, or allocation.Suspended.
	ForwardedLayer int8
}

func (s Subscription) classifyLayer(rates *allocation.Rates, layer int8) int {
	isExcess := float32(rates.CumulativeKbps[layer]) > ExcessRatio*float32(allocation.NominalRates.CumulativeKbps[s.RequestedLayer])
	switch {
	case layer == 0 && isExcess:
		return tierExcessBase
	case layer == 0:
		return tierReservedBase
	case isExcess:
		return tierExcess
	}
	return tierLayer1 + int(layer) - 1
}

func getCumulativeKbps(rates *allocation.Rates, layer int8) int32 {
	if layer = min(layer, rates.TopLayer); layer < 0 {
		return 0
	}
	return rates.CumulativeKbps[layer]
}

// Ledger divides a loop's rate among its viewers. Audio and reserved base layers are always granted. A tile gets
// any other layer only out of what remains, so added load cannot make the loop late before a measurement shows it.
type Ledger struct {
	// priorityKbps sums the claims by tier*RankCount + rank. A priority counts the rank from firstRank.
	priorityKbps                        [priorityCount]int32
	demandKbps, baseKbps, forwardedKbps int
	// Layers are kept within keepLimitKbps, and added within raiseLimitKbps, which is never higher.
	keepLimitKbps, raiseLimitKbps int
	// rotationLimitKbps is a further limit of the layers that are kept.
	rotationLimitKbps int
	// The priorities below keepCutoff and raiseCutoff fit those limits, unless areCutoffsStale.
	keepCutoff, raiseCutoff int
	areCutoffsStale         bool
	firstRank               uint8
}

// NewLedger returns an empty ledger with no limits.
func NewLedger() Ledger {
	return Ledger{keepLimitKbps: NoLimit, raiseLimitKbps: NoLimit, rotationLimitKbps: NoLimit, areCutoffsStale: true}
}

// SetLimits replaces the total rates up to which layers are kept and added.
func (l *Ledger) SetLimits(keepKbps, raiseKbps int) {
	l.keepLimitKbps, l.raiseLimitKbps, l.areCutoffsStale = keepKbps, min(raiseKbps, keepKbps), true
}

// IsShedding reports whether the viewers demand more than the loop grants.
func (l *Ledger) IsShedding() bool { return l.demandKbps > l.raiseLimitKbps }

// NeedsRelief reports whether the shortage is large enough to move meetings.
func (l *Ledger) NeedsRelief() bool {
	return float64(l.demandKbps) > reliefRatio*float64(l.raiseLimitKbps)
}

func (l *Ledger) findCutoff(limitKbps int) int {
	if l.demandKbps <= limitKbps {
		return priorityCount
	}
	cutoff := RankCount
	for limitKbps -= l.baseKbps; cutoff < priorityCount && l.getPriorityKbps(cutoff) <= max(limitKbps, 0); cutoff++ {
		limitKbps -= l.getPriorityKbps(cutoff)
	}
	return cutoff
}

func (l *Ledger) getPriorityKbps(priority int) int {
	return int(l.priorityKbps[priority-priority%RankCount+(priority+int(l.firstRank))%RankCount])
}

// rotateRanks makes the last rank the first. Until endRotation, other viewers give up the rate that it needs.
func (l *Ledger) rotateRanks() {
	l.firstRank = (l.firstRank + RankCount - 1) % RankCount
	l.rotationLimitKbps, l.areCutoffsStale = max(l.forwardedKbps, l.raiseLimitKbps), true
}

func (l *Ledger) endRotation() { l.rotationLimitKbps, l.areCutoffsStale = NoLimit, true }

// LimitTiles sets the MaxLayer of each tile, whose Layer is its previous target. subscriptions[i] describes tiles[i].
func (l *Ledger) LimitTiles(claim *Claim, tiles []allocation.Tile, subscriptions []Subscription) {
	if l.areCutoffsStale {
		l.keepCutoff, l.raiseCutoff, l.areCutoffsStale = l.findCutoff(min(l.keepLimitKbps, l.rotationLimitKbps)), l.findCutoff(l.raiseLimitKbps), false
	}
	spareKbps, revokedTiers := l.raiseLimitKbps-l.forwardedKbps, claim.revokedTiers
	claim.revokedTiers = 0
	for index, subscription := range subscriptions {
		tile := &tiles[index]
		rates := &tile.Rates
		tile.MaxLayer = subscription.PermittedLayer
		if l.raiseCutoff == priorityCount && tile.Layer >= tile.MaxLayer {
			continue
		}
		for layer := range min(subscription.PermittedLayer, rates.TopLayer) + 1 {
			tier, cutoff := subscription.classifyLayer(rates, layer), l.raiseCutoff
			if layer <= tile.Layer && tier != tierExcess && revokedTiers&(1<<tier) == 0 {
				cutoff = l.keepCutoff
			}
			isGranted := tier*RankCount+int((claim.Rank+RankCount-l.firstRank)%RankCount) < cutoff
			if isGranted && layer > max(tile.Layer, subscription.ForwardedLayer, 0) {
				spareKbps -= int(rates.CumulativeKbps[layer] - rates.CumulativeKbps[layer-1])
				isGranted = spareKbps >= 0
			}
			if !isGranted {
				if layer <= tile.Layer {
					claim.revokedTiers |= 1 << tier
				}
				tile.MaxLayer = layer - 1
				break
			}
		}
	}
}

// RecordTiles replaces claim with the allocated tiles. spareLinkKbps is what the viewer's link could carry besides.
func (l *Ledger) RecordTiles(claim *Claim, tiles []allocation.Tile, subscriptions []Subscription, audioKbps, spareLinkKbps int) {
	updated := Claim{Rank: claim.Rank, revokedTiers: claim.revokedTiers, forwardedKbps: int32(audioKbps)}
	updated.tierKbps[tierReservedBase] = int32(audioKbps)
	for index, subscription := range subscriptions {
		tile := &tiles[index]
		rates := &tile.Rates
		updated.forwardedKbps += getCumulativeKbps(rates, max(tile.Layer, subscription.ForwardedLayer))
		for layer := range min(subscription.PermittedLayer, rates.TopLayer) + 1 {
			stepKbps := max(rates.CumulativeKbps[layer]-getCumulativeKbps(rates, layer-1), 0)
			if layer > tile.Layer {
				if spareLinkKbps -= int(stepKbps); tile.Layer < tile.MaxLayer || spareLinkKbps < 0 {
					break
				}
			}
			updated.tierKbps[subscription.classifyLayer(rates, layer)] += stepKbps
		}
	}
	l.replaceClaim(claim, updated)
}

// RemoveClaim withdraws the claim of a viewer that no longer receives media.
func (l *Ledger) RemoveClaim(claim *Claim) { l.replaceClaim(claim, Claim{Rank: claim.Rank}) }

func (l *Ledger) replaceClaim(claim *Claim, updated Claim) {
	if *claim == updated {
		return
	}
	for tier := range tierCount {
		changeKbps := updated.tierKbps[tier] - claim.tierKbps[tier]
		l.priorityKbps[tier*RankCount+int(claim.Rank)] += changeKbps
		l.demandKbps += int(changeKbps)
	}
	l.baseKbps += int(updated.tierKbps[tierReservedBase] - claim.tierKbps[tierReservedBase])
	l.forwardedKbps += int(updated.forwardedKbps - claim.forwardedKbps)
	*claim, l.areCutoffsStale = updated, true
}
