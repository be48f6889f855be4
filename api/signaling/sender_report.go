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
