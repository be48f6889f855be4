package failover

import (
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/lease"
)

// unknownTime is later than every real time.
const unknownTime = time.Duration(math.MaxInt64)

// confirmation is one boot's statement that it applies a fence.
type confirmation struct {
	bootID uint64
	// The boot applied the fence when each round in [firstRound, lastRound] was
	// sent: its first confirmation arrived before firstRound, and it was still
	// running after lastRound. The interval is empty after the first report.
	firstRound, lastRound uint64
	// grantExpiry is, on the leader's clock, no earlier than the end of the
	// voter's last grant.
	grantExpiry time.Duration
}

// pendingFence collects the confirmations of one committed node or zone fence.
//
// The quorums count only if all their voters applied the fence at one instant.
// Otherwise a voter could confirm, restart, and recover from a peer that
// confirms only later, and so grant again without the leader knowing.
type pendingFence struct {
	// version is the version that a voter must have reached to confirm.
	version       uint64
	quorums       []lease.Quorum
	confirmations map[lease.ControllerID]confirmation
	// expiry only decreases. From then on, no hold quorum of grants is valid.
	expiry time.Duration
}

func newPendingFence(version uint64, quorums ...lease.Quorum) *pendingFence {
	return &pendingFence{
		version: version, quorums: quorums,
		confirmations: map[lease.ControllerID]confirmation{}, expiry: unknownTime,
	}
}

// addConfirmation records that voter confirmed the fence. received describes a
// single report: firstRound is the next round that the leader will send, and
// lastRound is the round that the report answers.
func (p *pendingFence) addConfirmation(voter lease.ControllerID, received confirmation) {
	if previous, exists := p.confirmations[voter]; exists && previous.bootID == received.bootID {
		received.firstRound = previous.firstRound
		received.lastRound = max(received.lastRound, previous.lastRound)
		received.grantExpiry = min(received.grantExpiry, previous.grantExpiry)
	}
	p.confirmations[voter] = received
	for _, candidate := range p.confirmations {
		p.expiry = min(p.expiry, p.getQuorumExpiry(candidate.firstRound))
	}
}

// getQuorumExpiry returns when enough grants for every quorum have expired, among
// the voters that applied the fence when round was sent.
func (p *pendingFence) getQuorumExpiry(round uint64) (expiry time.Duration) {
	for _, quorum := range p.quorums {
		var expiries []time.Duration
		for _, id := range quorum.Voters {
			if voter, exists := p.confirmations[id]; exists && voter.firstRound <= round && round <= voter.lastRound {
				expiries = append(expiries, voter.grantExpiry)
			}
		}
		if len(expiries) < quorum.Count {
			return unknownTime
		}
		slices.Sort(expiries)
		expiry = slices.Max(append(expiries[:quorum.Count], expiry))
	}
	return expiry
}

// replaceQuorums discards the confirmations, whose IDs may now belong to other processes. A known expiry remains valid.
func (p *pendingFence) replaceQuorums(quorums []lease.Quorum) {
	if p != nil {
		p.quorums = quorums
		clear(p.confirmations)
	}
}

func (p *pendingFence) isConfirmed() bool { return p != nil && p.expiry != unknownTime }

func (p *pendingFence) isExpired(now time.Duration) bool { return p != nil && now >= p.expiry }
