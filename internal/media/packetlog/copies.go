package packetlog

import "time"

const (
	// copyDelay separates a packet from its copy, so that one burst of loss does not take both.
	copyDelay = 60 * time.Millisecond
	// maxCopyAge is the age from which a copy would miss its picture's deadline.
	maxCopyAge = 350 * time.Millisecond
)

// ReadCopy fills output with the next sent video packet, up to maxLayer, that is due for a proactive
// retransmission. It returns false if there is none. Each packet is returned at most once.
func (c *Cursor) ReadCopy(now time.Duration, maxLayer int, output *Output) bool {
	if c.log == nil {
		return false
	}
	c.nextCopyIndex = max(c.nextCopyIndex, c.current.firstIndex, c.nextIndex-min(c.nextIndex, historyLength))
	for ; c.nextCopyIndex < c.nextIndex; c.nextCopyIndex++ {
		sent := c.history[c.nextCopyIndex%historyLength]
		packet := c.findSentPacket(&c.current, c.nextCopyIndex)
		if packet == nil || int(packet.Layer) > maxLayer {
			continue
		}
		if age := c.measureQueueDelay(now, packet); age < copyDelay {
			return false
		} else if age <= maxCopyAge {
			c.current.fillOutput(packet, c.nextCopyIndex, sent.flags, output)
			c.nextCopyIndex++
			return true
		}
	}
	return false
}

// MeasureAge returns how long ago a sent packet became ready for this cursor.
func (c *Cursor) MeasureAge(now time.Duration, output *Output) time.Duration {
	return c.measureQueueDelay(now, output.Packet)
}
