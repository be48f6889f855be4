package history

import "time"

// FrameRateReduction is a change of the sources that viewer statuses announce with a reduced frame rate.
type FrameRateReduction struct {
	At      time.Duration
	Sources []SessionID
}

func (*FrameRateReduction) getKind() recordKind { return kindFrameRateReduction }

func (r *FrameRateReduction) addToSession(s *Session) {
	s.FrameRateReductions = append(s.FrameRateReductions, *r)
}

func (r *FrameRateReduction) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeList(c, &r.Sources, codeInteger)
}
