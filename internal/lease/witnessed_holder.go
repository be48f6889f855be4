package lease

import (
	"slices"
	"time"
)

// witnessRenewalsPerLease lets a holder lose two consecutive renewals without a pause.
const witnessRenewalsPerLease = 4

// Peer is a witness as a holder addresses it.
type Peer struct {
	Name, Address string
}

// Permit is the global leader's statement of whose grants a forwarder may count.
type Permit struct {
	// Witnesses omits the holder itself.
	Witnesses []Peer
	// Duration is counted from the request for the permit. No lease from Witnesses outlasts it.
	Duration time.Duration
}

// WitnessedHolder holds the lease of one incarnation from its zone controllers or, while they
// do not answer, from the witnesses of its permit. Without a permit it is only a Holder.
type WitnessedHolder struct {
	*Holder
	witnesses []Peer
	// permitExpiry is counted from permitRequestedAt.
	permitRequestedAt, permitExpiry time.Duration
	// grantExpiries is indexed like witnesses. It counts the requests sent from witnessesChangedAt.
	grantExpiries      []time.Duration
	witnessesChangedAt time.Duration
	witnessedExpiry    time.Duration
	// renewedAt is the time of the previous renewal.
	renewedAt time.Duration
}

// ApplyPermit adopts the response to a request that was sent at requestedAt, unless it has a newer one.
func (h *WitnessedHolder) ApplyPermit(now, requestedAt time.Duration, permit Permit) {
	if requestedAt <= h.permitRequestedAt {
		return
	}
	if !slices.Equal(permit.Witnesses, h.witnesses) {
		h.witnesses, h.grantExpiries, h.witnessesChangedAt = permit.Witnesses, make([]time.Duration, len(permit.Witnesses)), now
	}
	h.permitRequestedAt, h.permitExpiry = requestedAt, requestedAt+permit.Duration
}

// AddressedMessage is a message and its destination.
type AddressedMessage struct {
	Message
	Address string
}

// BuildWitnessRequests returns the requests to send together with the renewal of now. There are none while the zone
// controllers answer. After one unanswered renewal, half of the lease is left for the round trip to the witnesses.
func (h *WitnessedHolder) BuildWitnessRequests(now time.Duration) []AddressedMessage {
	hasMissedRenewal := h.expiry != 0 && h.expiry < h.renewedAt+h.duration
	h.renewedAt = now
	isDue := h.witnessedExpiry-now <= WitnessGrantDuration-WitnessGrantDuration/witnessRenewalsPerLease
	if !hasMissedRenewal || !isDue || now >= h.permitExpiry {
		return nil
	}
	return h.addressWitnesses(Message{Session: h.session, SentAt: now, IsHolding: now < h.witnessedExpiry})
}

// addressWitnesses completes request as a WitnessRequest to each witness.
func (h *WitnessedHolder) addressWitnesses(request Message) (requests []AddressedMessage) {
	request.Type, request.Zone = WitnessRequest, h.zone
	for index, witness := range h.witnesses {
		request.SenderIndex, request.Payload = index, []byte(witness.Name)
		requests = append(requests, AddressedMessage{request, witness.Address})
	}
	return requests
}

// HandleResponse applies a response of a zone controller or a witness.
func (h *WitnessedHolder) HandleResponse(response Message) {
	switch {
	case response.Type != WitnessGrant:
		h.Holder.HandleResponse(response)
	case response.Session == h.session && response.SentAt >= h.witnessesChangedAt && response.SenderIndex < len(h.witnesses):
		expiry := addGrant(h.grantExpiries, response, getWitnessHoldQuorum(len(h.witnesses)))
		h.witnessedExpiry = max(h.witnessedExpiry, min(expiry, h.permitExpiry))
	}
}

// GetExpiry returns the first time at which neither lease is held.
func (h *WitnessedHolder) GetExpiry() time.Duration {
	if h.isFenced {
		return 0
	}
	return max(h.expiry, h.witnessedExpiry)
}

// HoldsLease reports whether one of the leases is valid at now.
func (h *WitnessedHolder) HoldsLease(now time.Duration) bool { return now < h.GetExpiry() }
