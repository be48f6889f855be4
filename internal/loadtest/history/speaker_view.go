package history

import "time"

// SpeakerView records the dominant speaker that the servers announced to the session.
type SpeakerView struct {
	At time.Duration
	// ParticipantIndex is the speaker's scenario.Participant.Index.
	ParticipantIndex int
}

func (*SpeakerView) getKind() recordKind { return kindSpeakerView }

func (r *SpeakerView) addToSession(s *Session) { s.SpeakerViews = append(s.SpeakerViews, *r) }

func (r *SpeakerView) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeInteger(c, &r.ParticipantIndex)
}
