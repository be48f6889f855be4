package client

// IsReplay reports whether SRTP's replay filter will discard the packet, unless it is an audio packet
// that the session requested again. Call it just before Engine.HandleAuthenticatedPacket.
func (p *AuthenticatedPacket) IsReplay() bool {
	if p.window.IsNewest(p.index) {
		return false
	}
	window := *p.window
	return !window.AcceptIndex(p.index) && (!p.isAudioSlot || !p.transport.receiver.audioSlots[p.Slot].isRequested(p.Sequence))
}
