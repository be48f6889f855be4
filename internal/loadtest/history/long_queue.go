package history

import "time"

// LongQueueDelay is the delay of a downlink's queue above which a LongQueue is recorded. No picture can wait that long.
const LongQueueDelay = 400 * time.Millisecond

// LongQueue is a sample of the queue of the session's downlink.
type LongQueue struct {
	At time.Duration
	// Delay is the wait of a packet that enters at At. DownloadDelay is the part of it that TCP downloads cause.
	Delay, DownloadDelay time.Duration
}

func (*LongQueue) getKind() recordKind { return kindLongQueue }

func (r *LongQueue) addToSession(s *Session) { s.LongQueues = append(s.LongQueues, *r) }

func (r *LongQueue) codeFields(c *codec) {
	c.codeTime(&r.At)
	c.codeTime(&r.Delay)
	c.codeTime(&r.DownloadDelay)
}
