package lease

import (
	"cmp"
	"slices"
	"time"
)

// WitnessGrantDuration is the length of a witness's grant. It bounds the delay of a failover
// whose forwarder reaches the other forwarders but not its zone controllers.
const WitnessGrantDuration = 800 * time.Millisecond

// GetWitnessFenceQuorum returns the number of witnesses that must confirm a fence: a quarter. It is
// small because witnesses are forwarders, which fail together with the one that is being fenced.
func GetWitnessFenceQuorum(witnessCount int) int { return (witnessCount + 3) / 4 }

// getWitnessHoldQuorum returns the number of grants that intersects every fence quorum.
func getWitnessHoldQuorum(witnessCount int) int {
	return witnessCount - GetWitnessFenceQuorum(witnessCount) + 1
}

// WitnessReport is a witness's state as the global leader needs it.
type WitnessReport struct {
	// Report has only ViewVersion, which is zero without a view, BootGrantRemaining and FencedGrants.
	Report
	// Holders lists, in ascending order, the active incarnations that hold a lease from witnesses.
	Holders []uint64
}

type witnessRecord struct {
	// grantExpiry is no earlier than the end of every grant of this boot.
	grantExpiry time.Duration
	isHolding   bool
}

// Witness is the vote of one boot of a forwarder on the leases of forwarders that their zone controllers do not
// answer. It assumes that its previous boot granted to everyone just before now, and grants nothing without a view.
type Witness struct {
	name            string
	view            View
	bootGrantExpiry time.Duration
	records         map[uint64]witnessRecord
}

// NewWitness starts a boot of the forwarder with name.
func NewWitness(now time.Duration, name string) *Witness {
	return &Witness{name: name, bootGrantExpiry: now + AddDriftMargin(WitnessGrantDuration), records: map[uint64]witnessRecord{}}
}

// ApplyView adopts a newer view of all zones. Its version must be at least an incarnation
// of this boot, so that it has every fence that an earlier boot has confirmed.
func (w *Witness) ApplyView(view View) {
	if view.Version > w.view.Version {
		w.view = view
	}
}

// HandleRequest processes one authenticated datagram. If hasResponse is true, the caller sends response to its source.
func (w *Witness) HandleRequest(now time.Duration, request Message) (response Message, hasResponse bool) {
	if request.Type != WitnessRequest || string(request.Payload) != w.name || w.view.Version == 0 {
		return Message{}, false
	}
	if w.view.IsFenced(request.Session) {
		return buildResponse(request, NodeFenced, 0, 0), true
	}
	w.records[request.Session] = witnessRecord{now + AddDriftMargin(WitnessGrantDuration), request.IsHolding}
	return buildResponse(request, WitnessGrant, request.SenderIndex, WitnessGrantDuration), true
}

// BuildReport returns the witness's confirmations at now.
func (w *Witness) BuildReport(now time.Duration) (report WitnessReport) {
	report.ViewVersion, report.BootGrantRemaining = w.view.Version, max(0, w.bootGrantExpiry-now)
	for incarnation, record := range w.records {
		switch {
		case now >= record.grantExpiry:
			delete(w.records, incarnation)
		case w.view.IsFenced(incarnation):
			report.FencedGrants = append(report.FencedGrants, FencedGrant{Incarnation: incarnation, Remaining: record.grantExpiry - now})
		case record.isHolding:
			report.Holders = append(report.Holders, incarnation)
		}
	}
	slices.SortFunc(report.FencedGrants, func(a, b FencedGrant) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	slices.Sort(report.Holders)
	return report
}
