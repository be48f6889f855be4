package forwarding

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// canBePreemptible reports whether t, whose layout no forwarder can reserve, should ask for the capacity that others
// reserve for cameras that are off. It may lose that again, which is worthwhile only for a member without media.
func (t *transport) canBePreemptible() bool {
	// A predecessor may have stopped for a later transport, which has since lost its forwarder.
	old := t.findPredecessor()
	hasMedia := old != nil && old.id == t.member.lastTransportID
	return !t.isPreemptible && t.class == clusterpb.AdmissionClass_ADMISSION_CLASS_REHOMING && t.id != 0 && !hasMedia
}

// findFullUntil returns the time until which f's latest refusal also answers t.
func (f *forwarder) findFullUntil(t *transport) *time.Duration {
	if t.isPreemptible {
		return &f.preemptibleFullUntil
	}
	return &f.fullUntil[t.class]
}
