package budget

// ComputeIdleCameraCost returns what Publishers.ComputeCost reserves for one transport whose sources are off.
func ComputeIdleCameraCost() Cost {
	return Cost{Base: Resources{CPUTime: Work{ReceivedDatagrams: thumbnailDatagramRate}.ComputeCPUTime()}}
}

// ReplaceIdleCost changes the part of the committed cost that is reserved for cameras that are off, and for their tiles.
func (b *Budget) ReplaceIdleCost(previous, next Cost) { b.idle = b.idle.Subtract(previous).Add(next) }

// IsOvercommitted reports whether the base layers would exceed the capacity with every camera on.
func (b *Budget) IsOvercommitted() bool { return b.exceedsBaseCapacity(b.committed) }

// NeedsPreemption reports whether the base layers of the cameras that are on exceed the capacity.
func (b *Budget) NeedsPreemption() bool { return b.exceedsBaseCapacity(b.committed.Subtract(b.idle)) }

func (b *Budget) exceedsBaseCapacity(cost Cost) bool {
	limit := b.computeLimit(KindRehoming).Base
	return cost.Base.Kbps > limit.Kbps || cost.Base.CPUTime > limit.CPUTime
}
