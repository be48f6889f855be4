package score

import "time"

// AddAcknowledgement adds the delay of a request's final answer to the distribution NAME_acknowledgement.
func (t *Tally) AddAcknowledgement(name string, delay time.Duration) {
	t.addDuration(name+"_acknowledgement", delay)
}
