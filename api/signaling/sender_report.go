package signaling

// packetCountBits is the part of a sender report's packet count that counts packets: five days of one slot.
const packetCountBits = 26

// EncodePacketCount returns the packet count of a forwarder's sender report. Its top 6 bits
// count how often the forwarder has followed the transport to another IP address. After a change it sends reports at
// once, and repeats them for 2 s. A browser reads the count from packetsSent of remote-outbound-rtp.
//
// The forwarder signs its STUN request to a new address with the offer's password. It ignores the client's own username
// fragment, and after an ICE restart takes error 401 as the response.
func EncodePacketCount(packetCount uint64, addressChangeCount uint32) uint32 {
	return uint32(packetCount%(1<<packetCountBits)) | addressChangeCount<<packetCountBits
}

// HasLaterAddress reports whether packetCount counts more address changes than earlierPacketCount.
func HasLaterAddress(packetCount, earlierPacketCount uint32) bool {
	return int32((packetCount>>packetCountBits-earlierPacketCount>>packetCountBits)<<packetCountBits) > 0
}

// The bits of a sender report's octet count.
const (
	// SlotStatusBit marks a SlotStatus. Without it, the other bits count octets.
	SlotStatusBit = 1 << 31
	// SlotStatusLayerCountShift is the position of the two bits of CameraLayerCount.
	SlotStatusLayerCountShift = 29
	SlotStatusReducedBit      = 1 << 28
	SlotStatusSuspendedBit    = 1 << 27
	SlotStatusSourceMask      = SlotStatusSuspendedBit - 1
)

// SlotStatus stands for ViewerStatus and LayerDemand while the forwarder has no gateway. It replaces the octet count in each
// slot's sender report, which a browser reads from bytesSent of remote-outbound-rtp. With a gateway, only a slot whose suspension or frame
// rate has just changed reports it. A client that is joined applies only those two, and only if no ViewerStatus has arrived for ViewerStatusPrecedence.
type SlotStatus struct {
	SourceID    SourceID `json:"-"`
	IsSuspended bool     `json:"-"`
	IsReduced   bool     `json:"-"`
	// CameraLayerCount is the demand for the client's own camera.
	CameraLayerCount uint8 `json:"-"`
}

// Encode returns the octet count that carries s.
func (s SlotStatus) Encode() uint32 {
	octetCount := SlotStatusBit | uint32(s.CameraLayerCount)<<SlotStatusLayerCountShift | uint32(s.SourceID)&SlotStatusSourceMask
	if s.IsSuspended {
		octetCount |= SlotStatusSuspendedBit
	}
	if s.IsReduced {
		octetCount |= SlotStatusReducedBit
	}
	return octetCount
}

// DecodeSlotStatus reverses SlotStatus.Encode.
func DecodeSlotStatus(octetCount uint32) (status SlotStatus, isPresent bool) {
	return SlotStatus{
		SourceID:    SourceID(octetCount & SlotStatusSourceMask),
		IsSuspended: octetCount&SlotStatusSuspendedBit != 0, IsReduced: octetCount&SlotStatusReducedBit != 0,
		CameraLayerCount: uint8(octetCount &^ SlotStatusBit >> SlotStatusLayerCountShift),
	}, octetCount&SlotStatusBit != 0
}
