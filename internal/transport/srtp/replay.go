package srtp

// replayWindowSize is the number of indexes below the highest that can still be accepted.
const replayWindowSize = 128

// ReplayWindow tracks the authenticated indexes of one SSRC. The zero value is ready for use.
type ReplayWindow struct {
	// rolloverGuess changes until a packet authenticates. Even a new sender may start just before the wrap,
	// and if those packets are lost, the first one to arrive has rollover count 1.
	rolloverGuess uint16
	// nextIndex is one more than the highest accepted index, or zero before the first.
	nextIndex uint64
	// minIndex is the argument of RejectBelow.
	minIndex uint64
	// accepted has the bit (index mod replayWindowSize) set for each accepted index in the window.
	accepted [replayWindowSize / 64]uint64
}

// EstimateIndex returns the index nearest to the highest accepted one whose low
// 16 bits are sequenceNumber (RFC 3711 section 3.3.1). Senders start below
// 32768, so that the loss of their first packets cannot hide a rollover.
func (w *ReplayWindow) EstimateIndex(sequenceNumber uint16) uint64 {
	index := int64(w.nextIndex) + int64(int16(sequenceNumber-uint16(w.nextIndex)))
	if index < 0 {
		return uint64(sequenceNumber)
	}
	return uint64(index)
}

// RejectBelow makes AcceptIndex fail below minIndex.
func (w *ReplayWindow) RejectBelow(minIndex uint64) { w.minIndex = minIndex }

// IsNewest reports whether index is above every accepted index.
func (w *ReplayWindow) IsNewest(index uint64) bool { return index >= w.nextIndex }

// AcceptIndex records the index of an authenticated packet. It returns false if
// the index was accepted before or is older than the window.
func (w *ReplayWindow) AcceptIndex(index uint64) bool {
	if index+replayWindowSize < w.nextIndex || index < w.minIndex {
		return false
	}
	if index >= w.nextIndex+replayWindowSize {
		w.accepted, w.nextIndex = [replayWindowSize / 64]uint64{}, index
	}
	for ; w.nextIndex <= index; w.nextIndex++ {
		w.accepted[w.nextIndex%replayWindowSize/64] &^= 1 << (w.nextIndex % 64)
	}
	word, bit := &w.accepted[index%replayWindowSize/64], uint64(1)<<(index%64)
	if *word&bit != 0 {
		return false
	}
	*word |= bit
	return true
}

// OpenNextRTP estimates the packet's index from window, decrypts the packet in
// place and records the index. It returns false for a forged, malformed or replayed packet.
func (c *Context) OpenNextRTP(packet []byte, headerBytes int, window *ReplayWindow) ([]byte, bool) {
	if len(packet) < rtpHeaderBytes {
		return nil, false
	}
	index := window.EstimateIndex(uint16(packet[2])<<8 | uint16(packet[3]))
	if window.nextIndex == 0 && c.isAdopted {
		var isFound bool
		if index, isFound = c.searchRolloverCount(packet, headerBytes, window); !isFound {
			return nil, false
		}
	} else if window.nextIndex == 0 {
		index += uint64(window.rolloverGuess) << 16
	}
	plaintext, err := c.OpenRTP(packet, headerBytes, index)
	if err != nil && window.nextIndex == 0 {
		window.rolloverGuess ^= 1
	}
	if err != nil || !window.AcceptIndex(index) {
		return nil, false
	}
	return plaintext, true
}
