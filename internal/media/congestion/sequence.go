package congestion

// GetNextSequence returns the transport-wide sequence number of the next packet.
func (c *Controller) GetNextSequence() uint16 { return c.history.next }

// StartSequenceAt sets the transport-wide sequence number of the first packet. It directly follows Reset.
func (c *Controller) StartSequenceAt(sequence uint16) {
	c.history.oldest, c.history.next = sequence, sequence
}
