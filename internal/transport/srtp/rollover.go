package srtp

const (
	// maxAdoptedRolloverCount covers two days of a stream of 400 packets per second.
	maxAdoptedRolloverCount = 1024
	// rolloverTrialCount bounds the decryptions that one packet can cause.
	rolloverTrialCount = 32
	maxDatagramBytes   = 1500
)

// AdoptStreams makes OpenNextRTP search each SSRC's rollover count, because the sender has used the key before.
func (c *Context) AdoptStreams() { c.isAdopted = true }

// searchRolloverCount returns the index at which the first packet of an adopted stream is authentic.
// After a failure, the next packet continues with higher rollover counts.
func (c *Context) searchRolloverCount(packet []byte, headerBytes int, window *ReplayWindow) (index uint64, isFound bool) {
	// A failed decryption destroys the payload.
	trial := make([]byte, 0, maxDatagramBytes)
	for range rolloverTrialCount {
		index = uint64(window.rolloverGuess)<<16 | uint64(packet[2])<<8 | uint64(packet[3])
		if _, err := c.OpenRTP(append(trial, packet...), headerBytes, index); err == nil {
			return index, true
		}
		window.rolloverGuess = (window.rolloverGuess + 1) % maxAdoptedRolloverCount
	}
	return 0, false
}
