package lease

import (
	"slices"
	"time"
)

// Holder tracks the grants of one lease session: a node's incarnation, or one
// boot of a zone controller.
type Holder struct {
	zone        string
	session     uint64
	duration    time.Duration
	requestType MessageType
	grantType   MessageType
	// grantExpiries is indexed by voter. Each entry only increases.
	grantExpiries []time.Duration
	// expiry is the latest time that a hold quorum of grantExpiries covers, or
	// zero once isFenced is set.
	expiry   time.Duration
	isFenced bool
	// isVoterCutOff is set for each voter whose newest grant has Message.IsPartitioned.
	isVoterCutOff [ControllersPerZone]bool
}

// NewNodeHolder returns the holder of a node lease of duration, with no grant yet.
func NewNodeHolder(zone string, incarnation uint64, duration time.Duration) *Holder {
	return &Holder{
		zone: zone, session: incarnation, duration: duration, requestType: NodeRequest, grantType: NodeGrant,
		grantExpiries: make([]time.Duration, ControllersPerZone),
	}
}

func newZoneHolder(zone string, bootID uint64, voterCount int) *Holder {
	return &Holder{
		zone: zone, session: bootID, requestType: ZoneRequest, grantType: ZoneGrant,
		grantExpiries: make([]time.Duration, voterCount),
	}
}

// BuildRequest returns the renewal request to send to every voter.
func (h *Holder) BuildRequest(now time.Duration) Message {
	return Message{Type: h.requestType, Zone: h.zone, Session: h.session, SentAt: now, Duration: h.duration, IsHolding: h.HoldsLease(now)}
}

// HandleResponse applies a grant or a fence notice. It ignores responses to
// other sessions. A grant counts from the time of its request, so a delayed,
// duplicated or replayed one never extends the lease.
func (h *Holder) HandleResponse(response Message) {
	if h.isFenced || response.Zone != h.zone || response.Session != h.session || response.SenderIndex >= len(h.grantExpiries) {
		return
	}
	switch {
	case response.Type == NodeFenced && h.grantType == NodeGrant:
		// One notice suffices: a voter learns only committed fences.
		h.isFenced, h.expiry = true, 0
	case response.Type == h.grantType:
		h.expiry = addGrant(h.grantExpiries, response, GetHoldQuorum(len(h.grantExpiries)))
		if response.Type == NodeGrant && response.SentAt+response.Duration == h.grantExpiries[response.SenderIndex] {
			h.isVoterCutOff[response.SenderIndex] = response.IsPartitioned
		}
	}
}

// addGrant enters grant in expiries, which is indexed by voter, and returns the latest time that quorum voters cover.
func addGrant(expiries []time.Duration, grant Message, quorum int) time.Duration {
	expiries[grant.SenderIndex] = max(expiries[grant.SenderIndex], grant.SentAt+grant.Duration)
	return slices.Sorted(slices.Values(expiries))[len(expiries)-quorum]
}

// GetExpiry returns the first time at which the lease is no longer held.
func (h *Holder) GetExpiry() time.Duration { return h.expiry }

// HoldsLease reports whether a hold quorum of grants is valid at now.
func (h *Holder) HoldsLease(now time.Duration) bool { return now < h.expiry }

// IsFenced reports whether a voter has announced that this session is fenced.
func (h *Holder) IsFenced() bool { return h.isFenced }
