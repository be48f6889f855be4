package placement

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
)

// roundingMargin keeps a bound that is a sum of quotients below the exact rank.
const roundingMargin = 1 - 1e-12

// forwarderIndex is a segment tree over one zone's forwarders (journal/leader-scans.md). It is updated on demand.
type forwarderIndex struct {
	// segments[1] is the root, and the children of segments[i] are 2i and 2i+1. The
	// leaves follow forwarders from len(segments)/2 on. It is nil if it needs a rebuild.
	segments []segment
	// forwarders is in the order of capacity, which keeps the bounds of a segment close.
	forwarders []*Forwarder
	// outdated has the forwarders with isIndexOutdated.
	outdated []*Forwarder
}

// segment describes the active ones of some consecutive forwarders.
type segment struct {
	Summary
	standbyCount int
	// firstOffset is the lowest Forwarder.offset.
	firstOffset int
	// minKbps and minUtilization are the lowest results of Fleet.getLoadKbps, and of that over the capacity.
	minKbps        [horizonCount]int64
	minUtilization [horizonCount]float64
}

func (s *segment) setUnion(left, right *segment) {
	if left.ForwarderCount == 0 {
		left, right = right, left
	}
	*s = *left
	if s.standbyCount += right.standbyCount; right.ForwarderCount == 0 {
		return
	}
	s.add(right.Summary)
	s.firstOffset = min(s.firstOffset, right.firstOffset)
	for selected := range horizonCount {
		s.minKbps[selected], s.minUtilization[selected] = min(s.minKbps[selected], right.minKbps[selected]), min(s.minUtilization[selected], right.minUtilization[selected])
	}
}

// computeRankBound returns at most the rank of each forwarder of the segment that is eligible for query, and infinity if none can be.
func (s *segment) computeRankBound(query *search) float64 {
	capacityKbps := float64(s.LargestCapacityKbps)
	switch {
	case query.includesStandby && s.standbyCount > 0:
		return math.Inf(-1)
	case s.ForwarderCount == 0 || (query.maxUtilization-s.minUtilization[query.fitHorizon])*capacityKbps+1 < float64(query.kbps):
		return math.Inf(1)
	}
	// The first bound is exact for equal capacities, and the second is close for any.
	return max(float64(s.minKbps[query.rankHorizon]+query.kbps)/capacityKbps, (s.minUtilization[query.rankHorizon]+float64(query.kbps)/capacityKbps)*roundingMargin)
}

// markIndexOutdated must follow every change of the forwarder's state, capacity, report, load or leavingKbps.
func (w *Forwarder) markIndexOutdated() {
	if !w.isIndexOutdated {
		w.isIndexOutdated, w.zone.index.outdated = true, append(w.zone.index.outdated, w)
	}
}

func (w *Forwarder) buildSegment() (leaf segment) {
	if w.state.IsStandby {
		leaf.standbyCount = 1
	}
	if leaf.firstOffset = w.offset; w.IsActive() {
		leaf.Summary = Summary{ForwarderCount: 1, CapacityKbps: w.capacityKbps, LargestCapacityKbps: w.capacityKbps, Load: w.load}
		for selected := range horizonCount {
			leaf.minKbps[selected] = w.zone.fleet.getLoadKbps(w, selected)
			leaf.minUtilization[selected] = float64(leaf.minKbps[selected]) / float64(w.capacityKbps)
		}
	}
	return leaf
}

// updateIndex returns the current forwarderIndex.segments.
func (z *Zone) updateIndex() []segment {
	index := &z.index
	visitCount := len(index.outdated) * bits.Len(uint(len(z.forwarders)))
	isRebuilt := visitCount >= len(index.segments)
	if isRebuilt {
		z.rebuildIndex()
		visitCount = len(index.segments)
	}
	for _, forwarder := range index.outdated {
		if forwarder.isIndexOutdated = false; !isRebuilt {
			index.segments[forwarder.leafIndex] = forwarder.buildSegment()
			for parent := forwarder.leafIndex / 2; parent > 0; parent /= 2 {
				index.updateParent(parent)
			}
		}
	}
	index.outdated = index.outdated[:0]
	z.fleet.work.ForwarderVisitCount += visitCount
	return index.segments
}

func (z *Zone) rebuildIndex() {
	index, leafCount := &z.index, 1<<bits.Len(uint(max(len(z.forwarders), 1)-1))
	if index.segments == nil {
		for offset, forwarder := range z.forwarders {
			forwarder.offset = offset
		}
		index.segments, index.forwarders = make([]segment, 2*leafCount), slices.SortedFunc(slices.Values(z.forwarders), compareCapacities)
	}
	for offset, forwarder := range index.forwarders {
		forwarder.leafIndex, index.segments[leafCount+offset] = leafCount+offset, forwarder.buildSegment()
	}
	for parent := leafCount - 1; parent > 0; parent-- {
		index.updateParent(parent)
	}
}

func compareCapacities(a, b *Forwarder) int {
	return cmp.Or(cmp.Compare(a.capacityKbps, b.capacityKbps), a.offset-b.offset)
}

// discardIfUnsorted requests a rebuild if reports have changed the order of the capacities.
func (x *forwarderIndex) discardIfUnsorted() {
	if !slices.IsSortedFunc(x.forwarders, compareCapacities) {
		x.segments = nil
	}
}

func (x *forwarderIndex) updateParent(parent int) {
	x.segments[parent].setUnion(&x.segments[2*parent], &x.segments[2*parent+1])
}

// indexSearch finds the eligible forwarder of the lowest rank by branch and bound. Of equal ones, it finds the first.
type indexSearch struct {
	query    *search
	best     *Forwarder
	bestRank float64
}

func (s *indexSearch) visitZone(zone *Zone) {
	s.visitSegment(zone, 1, zone.updateIndex()[1].computeRankBound(s.query))
}

// visitSegment searches the segment of zone with segmentIndex, whose computeRankBound is rankBound.
func (s *indexSearch) visitSegment(zone *Zone, segmentIndex int, rankBound float64) {
	fleet, segments := zone.fleet, zone.index.segments
	if fleet.work.ForwarderVisitCount++; !s.precedesBest(rankBound, zone, segments[segmentIndex].firstOffset) {
		return
	}
	if leafCount := len(segments) / 2; segmentIndex >= leafCount {
		forwarder := zone.index.forwarders[segmentIndex-leafCount]
		if rank := fleet.getRank(forwarder, s.query); s.precedesBest(rank, zone, forwarder.offset) && fleet.isEligible(forwarder, s.query) {
			s.best, s.bestRank = forwarder, rank
		}
		return
	}
	bounds, first := [2]float64{segments[2*segmentIndex].computeRankBound(s.query), segments[2*segmentIndex+1].computeRankBound(s.query)}, 0
	if bounds[1] < bounds[0] {
		first = 1
	}
	for _, child := range [2]int{first, 1 - first} {
		s.visitSegment(zone, 2*segmentIndex+child, bounds[child])
	}
}

func (s *indexSearch) precedesBest(rank float64, zone *Zone, offset int) bool {
	return rank < s.bestRank || rank == s.bestRank && s.best != nil && s.best.zone == zone && offset < s.best.offset
}
