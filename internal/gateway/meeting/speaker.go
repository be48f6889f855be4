package meeting

import (
	"cmp"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// speakerHistory names the dominant speaker and the one before by participant ID, which outlasts a rejoin.
type speakerHistory struct {
	currentID, previousID string
	// announcedIndex is the last Speaker.Current that all clients were sent.
	announcedIndex uint32
}

func (b *broadcaster) describeSpeakers() signaling.Speaker {
	findIndex := func(participantID string) uint32 {
		if participant := b.roster.FindParticipant(participantID); participant.IsMember() {
			return participant.Index
		}
		return 0
	}
	currentID, previousID := b.speakers.currentID, b.speakers.previousID
	return signaling.Speaker{Current: findIndex(currentID), Previous: findIndex(previousID), CurrentID: currentID, PreviousID: previousID}
}

// getSpeaker returns nil if nobody has spoken.
func (b *broadcaster) getSpeaker() *signaling.Speaker {
	if speaker := b.describeSpeakers(); speaker != (signaling.Speaker{}) {
		return &speaker
	}
	return nil
}

// announceSpeaker takes the index of a committed member.
func (m *Meeting) announceSpeaker(index uint32) {
	s, speakers := m.sessions.byIndex[index], &m.broadcast.speakers
	if s == nil || speakers.announcedIndex == index {
		return
	}
	if s.key.participantID != speakers.currentID {
		speakers.currentID, speakers.previousID = s.key.participantID, cmp.Or(speakers.currentID, speakers.previousID)
	}
	speakers.announcedIndex = index
	// The roster goes with it, so that clients know the speaker's entry.
	m.broadcast.sendToMembers(&signaling.ServerMessage{Speaker: m.broadcast.getSpeaker()})
}

// recoverSpeakers fills in what a new owner lacks from a resuming client. Forwarders report only who speaks now.
func (b *broadcaster) recoverSpeakers(known signaling.Speaker) {
	switch speakers := &b.speakers; {
	case speakers.previousID != "" || b.roster.FindParticipant(known.CurrentID) == nil:
	case speakers.currentID != "" && speakers.currentID != known.CurrentID:
		speakers.previousID = known.CurrentID
	case known.PreviousID == "" || b.roster.FindParticipant(known.PreviousID) != nil:
		speakers.currentID, speakers.previousID = known.CurrentID, known.PreviousID
	}
}
