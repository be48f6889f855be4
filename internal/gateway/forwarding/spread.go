package forwarding

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/placement"
)

// spreadRetryInterval is how long joins ignore the spread limit after the leader has added no forwarder.
const spreadRetryInterval = 5 * time.Second

// needsSpread reports whether t waits for an optional extension, because f has its share of a large
// meeting. The leader cannot foresee members who enter together. Half of t's timeout remains for f.
func (c *Coordinator) needsSpread(now time.Duration, t *transport, f *forwarder) bool {
	kbps := budget.EstimateKbps(f.admittedCost.Add(t.member.cost), float64(c.assignment.GetReserve().GetBaseShare()))
	return t.class != clusterpb.AdmissionClass_ADMISSION_CLASS_REHOMING && now >= c.extension.spreadRetryTime && now < t.deadline-admissionTimeout/2 &&
		f.capacityKbps > 0 && placement.ExceedsSpreadLimit(len(c.members), kbps, f.capacityKbps)
}
