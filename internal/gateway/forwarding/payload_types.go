package forwarding

import (
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// Browsers accept dynamic payload types from 35 to 127, except those that RTCP has on a shared port (RFC 5761 section 4).
const (
	minPayloadType, maxPayloadType           = 35, 127
	minRTCPConflictType, maxRTCPConflictType = 64, 95
)

// allocatePayloadTypes returns signaling.Adopt.PayloadTypes for the successor of previous, or false if too few remain.
// They descend from one adoption to the next and skip the negotiated ones, so none repeats under one key.
func allocatePayloadTypes(previous *clusterpb.Association) (payloadTypes map[uint32]uint32, isAllocated bool) {
	parameters := previous.Parameters
	if len(parameters.GetUplinkStreams()) == 0 {
		return nil, true
	}
	uplinkTypes := []uint32{parameters.Vp9PayloadType, parameters.RtxPayloadType, parameters.OpusPayloadType}
	next := uint32(maxPayloadType)
	for _, used := range previous.UplinkPayloadTypes {
		next = min(next, used-1)
	}
	payloadTypes = map[uint32]uint32{}
	for _, negotiated := range uplinkTypes {
		if negotiated == 0 {
			continue
		}
		for slices.Contains(uplinkTypes, next) || next == parameters.RedPayloadType || next >= minRTCPConflictType && next <= maxRTCPConflictType {
			next--
		}
		if next < minPayloadType {
			return nil, false
		}
		payloadTypes[negotiated] = next
		next--
	}
	return payloadTypes, true
}
