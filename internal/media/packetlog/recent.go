package packetlog

import "time"

// CountRecentPackets returns how many of the last sent video packets became ready at most maxAge ago.
func (c *Cursor) CountRecentPackets(now, maxAge time.Duration) (count int) {
	for index := c.nextIndex; c.log != nil && index > c.current.firstIndex && count < historyLength; index-- {
		packet := c.findSentPacket(&c.current, index-1)
		if packet == nil || c.measureQueueDelay(now, packet) > maxAge {
			break
		}
		count++
	}
	return count
}
