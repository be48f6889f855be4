package engine

import (
	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

// packetFormat holds the numbers that a client has negotiated for its RTP headers. Zero means not negotiated.
type packetFormat struct {
	extensionIDs                                    rtpheader.ExtensionIDs
	vp9PayloadType, rtxPayloadType, opusPayloadType uint8
	// omitsAudioFeedback means that audio packets have no transport-wide sequence number.
	omitsAudioFeedback bool
}

func newPacketFormat(parameters *clusterpb.TransportParameters) packetFormat {
	return packetFormat{
		extensionIDs: rtpheader.ExtensionIDs{
			TransportSequence: uint8(parameters.TransportSequenceExtensionId),
			Position:          uint8(parameters.SourcePositionExtensionId),
			PlayoutDelay:      uint8(parameters.PlayoutDelayExtensionId),
			AudioLevel:        uint8(parameters.AudioLevelExtensionId),
		},
		vp9PayloadType:     uint8(parameters.Vp9PayloadType),
		rtxPayloadType:     uint8(parameters.RtxPayloadType),
		opusPayloadType:    uint8(parameters.OpusPayloadType),
		omitsAudioFeedback: parameters.OmitsAudioFeedback,
	}
}
