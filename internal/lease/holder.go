package lease

import (
	"maps"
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
	voterCount  int
	// grantExpiries is indexed by Config.Version and voter. Each entry only increases.
	grantExpiries map[uint64][]time.Duration
	// expiry is the latest time that a hold quorum of one version covers, or
	// zero once isFenced is set.
	expiry   time.Duration
	isFenced bool
	// newestGrants has each voter's node grant with the latest request.
	newestGrants [ControllersPerZone]Message
}

// NewNodeHolder returns the holder of a node lease of duration, with no grant yet.
func NewNodeHolder(zone string, incarnation uint64, duration time.Duration) *Holder {
	return &Holder{
		zone: zone, session: incarnation, duration: duration, requestType: NodeRequest, grantType: NodeGrant,
		voterCount: ControllersPerZone, grantExpiries: map[uint64][]time.Duration{},
	}
}

func newZoneHolder(zone string, bootID uint64) *Holder {
	return &Holder{
		zone: zone, session: bootID, requestType: ZoneRequest, grantType: ZoneGrant,
		grantExpiries: map[uint64][]time.Duration{},
	}
}

// SetDuration changes the lease duration that later requests ask for.
func (h *Holder) SetDuration(duration time.Duration) { h.duration = duration }

// BuildRequest returns the renewal request to send to every voter.
func (h *Holder) BuildRequest(now time.Duration) Message {
	return Message{Type: h.requestType, Zone: h.zone, Session: h.session, SentAt: now, Duration: h.duration, IsHolding: h.HoldsLease(now)}
}

// HandleResponse applies a grant or a fence notice. It ignores responses to
// other sessions. A grant counts from the time of its request, so a delayed,
// duplicated or replayed one never extends the lease.
func (h *Holder) HandleResponse(response Message) {
	if h.isFenced || response.Zone != h.zone || response.Session != h.session || response.SenderIndex >= h.voterCount {
		return
	}
	switch {
	case response.Type == NodeFenced && h.grantType == NodeGrant:
		// One notice suffices: a voter learns only committed fences.
		h.isFenced, h.expiry = true, 0
	case response.Type == h.grantType:
		expiries := h.grantExpiries[response.ConfigVersion]
		if expiries == nil {
			maps.DeleteFunc(h.grantExpiries, func(_ uint64, other []time.Duration) bool { return slices.Max(other) <= response.SentAt })
			expiries = make([]time.Duration, h.voterCount)
			h.grantExpiries[response.ConfigVersion] = expiries
		}
		h.expiry = max(h.expiry, addGrant(expiries, response, GetHoldQuorum(len(expiries))))
		if response.Type == NodeGrant && response.SentAt >= h.newestGrants[response.SenderIndex].SentAt {
			h.newestGrants[response.SenderIndex] = response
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
