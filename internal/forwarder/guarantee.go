package forwarder

import (
	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/forwarder/admission"
)

func findGuaranteedKbps(assignment *clusterpb.Assignment, incarnation uint64) uint64 {
	for _, assigned := range assignment.GetForwarders() {
		if assigned.GetNode().GetIncarnation() == incarnation {
			return assigned.GuaranteedKbps
		}
	}
	return 0
}

// canAdmit reports whether cost fits limitKbps, or else the load that the global leader has guaranteed to m.
func (r *registry) canAdmit(m *meeting, cost admission.Cost, limitKbps uint64) bool {
	if r.ledger.HasCapacity(cost, limitKbps) {
		return true
	}
	if m.guaranteedKbps == 0 || !r.ledger.CanOvercommit(cost, limitKbps) {
		return false
	}
	meetingKbps := cost.ExpectedKbps
	for _, transport := range m.transports {
		meetingKbps += transport.cost.ExpectedKbps
	}
	return meetingKbps <= m.guaranteedKbps
}
