package budget

// restorationShare keeps the noise of the calibration from withholding and restoring a tile in turns.
const restorationShare = 0.97

// ComputeIdleCameraCost returns what Publishers.ComputeCost reserves for one transport whose sources are off.
func ComputeIdleCameraCost() Cost {
	return Cost{Base: Resources{CPUTime: Work{ReceivedDatagrams: thumbnailDatagramRate}.ComputeCPUTime()}}
}

// ReplaceIdleCost changes the part of the committed cost that is reserved for cameras that are off, and for their tiles.
func (b *Budget) ReplaceIdleCost(previous, next Cost) { b.idle = b.idle.Subtract(previous).Add(next) }

// IsOvercommitted reports whether the base layers would exceed the capacity with every camera on.
func (b *Budget) IsOvercommitted() bool { return !b.fitsBaseLimit(b.committed, KindRehoming, 1) }

// NeedsPreemption reports whether added and the base layers of the cameras that are on exceed the capacity.
func (b *Budget) NeedsPreemption(added Cost) bool {
	return !b.fitsBaseLimit(b.committed.Add(added).Subtract(b.idle), KindPreemptible, 1)
}

// AllowsRestoration reports whether the base layers of the cameras that are on stay within restorationShare of the capacity.
func (b *Budget) AllowsRestoration() bool {
	return b.fitsBaseLimit(b.committed.Subtract(b.idle), KindPreemptible, restorationShare)
}

func (b *Budget) fitsBaseLimit(cost Cost, kind Kind, share float64) bool {
	limit := b.computeLimit(kind).Base
	return float64(cost.Base.Kbps) <= share*float64(limit.Kbps) && float64(cost.Base.CPUTime) <= share*float64(limit.CPUTime)
}
