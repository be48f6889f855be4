package providergroup

import (
	"math"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/congestion"
)

// maxQueueVariation is the highest coefficient of variation among the delays at one queue. Members
// who each have a download on their own line differ by more.
const maxQueueVariation = 0.35

// signals sums the observations of many members. Sums of spans are in seconds, so that each member
// has the same weight whatever its feedback interval.
type signals struct {
	sendSeconds, arrivalSeconds float32
	receivedBytes, lostBytes    float32
	// queueSeconds and queueSquares are the queueing delay in seconds and its square, integrated over
	// sendSeconds.
	queueSeconds, queueSquares float32
}

func (s *signals) addObservation(o congestion.Observation) {
	sendSeconds := float32(o.SendSpan.Seconds())
	s.sendSeconds += sendSeconds
	s.arrivalSeconds += float32(o.ArrivalSpan.Seconds())
	s.receivedBytes += float32(o.ReceivedBytes)
	s.lostBytes += float32(o.LostBytes)
	queueSeconds := float32(o.QueueDelay.Seconds())
	s.queueSeconds += queueSeconds * sendSeconds
	s.queueSquares += queueSeconds * queueSeconds * sendSeconds
}

func (s *signals) scale(factor float32) {
	s.sendSeconds *= factor
	s.arrivalSeconds *= factor
	s.receivedBytes *= factor
	s.lostBytes *= factor
	s.queueSeconds *= factor
	s.queueSquares *= factor
}

func (s *signals) getLossShare() float32 { return s.lostBytes / max(s.receivedBytes+s.lostBytes, 1) }

func (s *signals) getQueueDelay() time.Duration {
	return time.Duration(s.queueSeconds / max(s.sendSeconds, 1e-6) * float32(time.Second))
}

// isOneQueue reports whether the members' delays are as alike as those of one queue.
func (s *signals) isOneQueue() bool { return s.getVariation() <= maxQueueVariation }

// getVariation returns the coefficient of variation of the queueing delay.
func (s *signals) getVariation() float32 {
	return float32(math.Sqrt(float64(max(s.queueSquares*s.sendSeconds/(s.queueSeconds*s.queueSeconds)-1, 0))))
}

// getGrowth returns the time that the packets took to arrive over the time that they took to leave.
func (s *signals) getGrowth() float32 { return s.arrivalSeconds / max(s.sendSeconds, 1e-6) }
