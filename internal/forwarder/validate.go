package forwarder

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
)

const (
	maxPayloadType = 127
	// maxExtensionID is the limit of one-byte header extensions, which downlink packets use.
	maxExtensionID = 14
)

// validateAdmit establishes what the event loops assume of an admission.
func validateAdmit(admit *clusterpb.Admit) error {
	if key := admit.GetTransport(); key.GetMemberIndex() == 0 || key.GetTransportId() > math.MaxUint16 {
		return fmt.Errorf("member_index is %d and transport_id is %d; expected at least 1 and at most %d",
			key.GetMemberIndex(), key.GetTransportId(), math.MaxUint16)
	}
	if len(admit.SlotLayers) > signaling.MaxVideoSlotCount ||
		slices.ContainsFunc(admit.SlotLayers, func(layer uint32) bool { return layer >= signaling.LayerCount }) {
		return fmt.Errorf("slot_layers must have at most %d values below %d", signaling.MaxVideoSlotCount, signaling.LayerCount)
	}
	if admit.Parameters == nil {
		return nil
	}
	// Transport 0 would adopt with the SSRCs of the transport that made the handshake.
	if adopted := admit.Adopted; adopted != nil && (len(adopted.Keys) != engine.AssociationKeyBytes || admit.Transport.TransportId == 0) {
		return fmt.Errorf("adopted.keys has %d bytes and transport_id is %d; expected %d and at least 1",
			len(adopted.Keys), admit.Transport.TransportId, engine.AssociationKeyBytes)
	}
	return errors.Join(
		validateParameters(admit.Parameters),
		validateSubscription(admit.Tiles, admit.Parameters.VideoSlotCount))
}

func validateParameters(p *clusterpb.TransportParameters) error {
	switch {
	case len(p.RemoteFingerprint) != sha256.Size:
		return fmt.Errorf("remote_fingerprint has %d bytes; expected %d", len(p.RemoteFingerprint), sha256.Size)
	case max(p.Vp9PayloadType, p.RtxPayloadType, p.OpusPayloadType, p.RedPayloadType) > maxPayloadType:
		return fmt.Errorf("a payload type exceeds %d", maxPayloadType)
	case max(p.TransportSequenceExtensionId, p.AudioLevelExtensionId, p.SourcePositionExtensionId, p.PlayoutDelayExtensionId) > maxExtensionID:
		return fmt.Errorf("a header extension ID exceeds %d", maxExtensionID)
	case p.VideoSlotCount > signaling.MaxVideoSlotCount || p.AudioSlotCount > signaling.MaxAudioSlotCount:
		return fmt.Errorf("the transport has %d video and %d audio slots; expected at most %d and %d",
			p.VideoSlotCount, p.AudioSlotCount, signaling.MaxVideoSlotCount, signaling.MaxAudioSlotCount)
	}
	for index, stream := range p.UplinkStreams {
		hasSameKind := func(other *clusterpb.UplinkStream) bool { return other.Kind == stream.Kind }
		if stream.Kind > uint32(signaling.SourceScreen) || slices.ContainsFunc(p.UplinkStreams[:index], hasSameKind) {
			return fmt.Errorf("uplink stream %d has the unknown or repeated kind %d", index, stream.Kind)
		}
	}
	return nil
}

func validateSubscription(tiles []*clusterpb.Tile, videoSlotCount uint32) error {
	for index, tile := range tiles {
		overlaps := func(other *clusterpb.Tile) bool { return other.Slot == tile.Slot || other.SourceId == tile.SourceId }
		switch {
		case tile.Slot >= videoSlotCount:
			return fmt.Errorf("tile %d has slot %d; the transport has %d video slots", index, tile.Slot, videoSlotCount)
		case tile.MaxLayer >= signaling.LayerCount:
			return fmt.Errorf("tile %d has max_layer %d; expected less than %d", index, tile.MaxLayer, signaling.LayerCount)
		case signaling.SourceID(tile.SourceId).GetKind() == signaling.SourceMicrophone:
			return fmt.Errorf("tile %d has the audio source %d", index, tile.SourceId)
		case tile.SpareSourceId != 0 && signaling.SourceID(tile.SpareSourceId).GetKind() != signaling.SourceCamera:
			return fmt.Errorf("tile %d has spare_source_id %d, which is no camera", index, tile.SpareSourceId)
		case slices.ContainsFunc(tiles[:index], overlaps):
			return fmt.Errorf("tile %d repeats slot %d or source %d", index, tile.Slot, tile.SourceId)
		}
	}
	return nil
}
