package engine

import (
	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

// packetFormat holds the numbers that a client has negotiated for its RTP headers. Zero means not negotiated.
type packetFormat struct {
	extensionIDs                                                    rtpheader.ExtensionIDs
	vp9PayloadType, rtxPayloadType, opusPayloadType, redPayloadType uint8
	// omitsAudioFeedback means that audio packets have no transport-wide sequence number.
	omitsAudioFeedback bool
	// audioExtensionBytes is rtpheader.UplinkStateBytes for a recorder, and otherwise zero.
	audioExtensionBytes uint8
}

func newPacketFormat(parameters *clusterpb.TransportParameters, isRecorder bool) packetFormat {
	format := packetFormat{
		extensionIDs: rtpheader.ExtensionIDs{
			TransportSequence: uint8(parameters.TransportSequenceExtensionId),
			Position:          uint8(parameters.SourcePositionExtensionId),
			PlayoutDelay:      uint8(parameters.PlayoutDelayExtensionId),
			AudioLevel:        uint8(parameters.AudioLevelExtensionId),
		},
		vp9PayloadType:     uint8(parameters.Vp9PayloadType),
		rtxPayloadType:     uint8(parameters.RtxPayloadType),
		opusPayloadType:    uint8(parameters.OpusPayloadType),
		redPayloadType:     uint8(parameters.RedPayloadType),
		omitsAudioFeedback: parameters.OmitsAudioFeedback,
	}
	if isRecorder {
		format.audioExtensionBytes = rtpheader.UplinkStateBytes
	}
	return format
}

// uplinkPayloadTypes are the payload types that a session accepts. No other session with its keys has one of them.
type uplinkPayloadTypes struct{ vp9, rtx, opus uint8 }

func newUplinkPayloadTypes(config *SessionConfig) uplinkPayloadTypes {
	mapPayloadType := func(negotiated uint32) uint8 {
		if config.Adopted == nil {
			return uint8(negotiated)
		}
		return uint8(config.Adopted.UplinkPayloadTypes[negotiated])
	}
	p := config.Parameters
	return uplinkPayloadTypes{mapPayloadType(p.Vp9PayloadType), mapPayloadType(p.RtxPayloadType), mapPayloadType(p.OpusPayloadType)}
}

func (t uplinkPayloadTypes) containsType(payloadType uint8) bool {
	return payloadType != 0 && (payloadType == t.vp9 || payloadType == t.rtx || payloadType == t.opus)
}
