package packetlog

import "time"

// minRetentionTime also keeps confirmed packets, for a receiver that discards one after reporting its arrival.
const minRetentionTime = 500 * time.Millisecond

// FindUnconfirmedSequence returns the sequence number below which the viewer has received all that the cursor has selected
// from log, or zero if that is unknown. Feedback has covered the transport-wide sequence numbers before nextReportedSequence.
// lossTime is when it last omitted a packet or reported one as lost, or when the viewer last requested one.
func (c *Cursor) FindUnconfirmedSequence(now time.Duration, log *Log, nextReportedSequence uint16, lossTime time.Duration) uint32 {
	if c.log != log || now-lossTime < log.getRetentionTime() {
		return 0
	}
	for index := c.nextIndex; index > c.current.firstIndex && c.nextIndex-index < historyLength; index-- {
		if int16(nextReportedSequence-c.history[(index-1)%historyLength].transportSequence) > 0 {
			sequence, _ := c.findSentSequence(&c.current, index-1)
			return sequence
		}
	}
	return 0
}

// ConfirmPackets shortens the retention of the packets below endSequence, which no current reader needs, to minRetentionTime.
// It excludes those from the newest keyframe on, at which a new reader starts, and from the oldest pending repair on.
func (l *Log) ConfirmPackets(endSequence uint32) {
	l.storage.confirmedSequence = int64(endSequence)
	if l.FindKeyframe() != nil {
		l.storage.confirmedSequence = min(l.storage.confirmedSequence, l.keyframe)
	}
	if len(l.repairs) > 0 {
		l.storage.confirmedSequence = min(l.storage.confirmedSequence, l.repairs[0].sequence)
	}
}
