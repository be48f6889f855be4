package history

import "time"

// TileLimit records a viewer status that changes or repeats the sources with one kind of limit.
type TileLimit struct {
	At      time.Duration
	Sources []SessionID
}

// FrameRateReduction lists the sources with a reduced frame rate.
type FrameRateReduction struct{ TileLimit }

// Degradation lists the sources that are suspended while the forwarder announces its overload.
type Degradation struct{ TileLimit }

func (*FrameRateReduction) getKind() recordKind { return kindFrameRateReduction }
func (*Degradation) getKind() recordKind        { return kindDegradation }

func (r *FrameRateReduction) addToSession(s *Session) {
	s.FrameRateReductions = append(s.FrameRateReductions, r.TileLimit)
}

func (r *Degradation) addToSession(s *Session) { s.Degradations = append(s.Degradations, r.TileLimit) }

func (r *TileLimit) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeList(c, &r.Sources, codeInteger)
}
