package meeting

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// speakerHistory names the dominant speaker and the one before by participant ID, which outlasts a rejoin.
type speakerHistory struct {
	currentID, previousID string
	// announcedIndex is the last Speaker.Current that the room's clients were sent.
	announcedIndex uint32
}

func (b *broadcaster) describeSpeakers(room uint8) signaling.Speaker {
	findIndex := func(participantID string) uint32 {
		if participant := b.roster.FindParticipant(participantID); participant.IsMember() && participant.Room == room {
			return participant.Index
		}
		return 0
	}
	currentID, previousID := b.speakers[room].currentID, b.speakers[room].previousID
	return signaling.Speaker{Current: findIndex(currentID), Previous: findIndex(previousID), CurrentID: currentID, PreviousID: previousID}
}

// getSpeaker returns nil if nobody has spoken in room.
func (b *broadcaster) getSpeaker(room uint8) *signaling.Speaker {
	if speaker := b.describeSpeakers(room); speaker != (signaling.Speaker{}) {
		return &speaker
	}
	return nil
}

// announceSpeaker takes the index of a committed member.
func (m *Meeting) announceSpeaker(index uint32) {
	s, b := m.sessions.byIndex[index], m.broadcast
	if s == nil {
		return
	}
	room := m.roster.FindParticipant(s.key.participantID).Room
	speakers := b.speakers[room]
	if speakers.announcedIndex == index {
		return
	}
	if s.key.participantID != speakers.currentID {
		speakers.currentID, speakers.previousID = s.key.participantID, cmp.Or(speakers.currentID, speakers.previousID)
	}
	speakers.announcedIndex = index
	b.speakers[room] = speakers
	// The roster goes with it, so that clients know the speaker's entry.
	if message := (&signaling.ServerMessage{Speaker: b.getSpeaker(room)}); m.roster.GetRooms().Count == 0 {
		b.sendToMembers(message)
	} else {
		b.sendToSelected(message, func(participant *roster.Participant) bool { return participant.Room == room })
	}
}

// moveSpeakers removes the members that changes move from the history of their previous room, and tells them the speakers of the new one.
func (b *broadcaster) moveSpeakers(changes []roster.RecordChange) {
	if !slices.ContainsFunc(changes, roster.RecordChange.IsRoomChange) {
		return
	}
	// isHistoryChanged has an entry for each room in which somebody needs a message.
	isMoved, isHistoryChanged := map[string]bool{}, map[uint8]bool{}
	for _, change := range changes {
		if !change.IsRoomChange() {
			continue
		}
		participantID, left, entered := change.Current.ID, change.Previous.Room, change.Current.Room
		if isMoved[participantID] = true; !isHistoryChanged[entered] {
			isHistoryChanged[entered] = false
		}
		switch speakers := b.speakers[left]; participantID {
		case speakers.currentID:
			b.speakers[left], isHistoryChanged[left] = speakerHistory{currentID: speakers.previousID}, true
		case speakers.previousID:
			speakers.previousID = ""
			b.speakers[left], isHistoryChanged[left] = speakers, true
		}
	}
	for room, isChanged := range ordered.Entries(isHistoryChanged) {
		b.sendToSelected(&signaling.ServerMessage{Speaker: new(b.describeSpeakers(room))}, func(participant *roster.Participant) bool {
			return participant.Room == room && (isChanged || isMoved[participant.ID])
		})
	}
}

// recoverSpeakers fills in what a new owner lacks from a resuming client in room. Forwarders report only who speaks now.
func (b *broadcaster) recoverSpeakers(room uint8, known signaling.Speaker) {
	isInRoom := func(participantID string) bool {
		participant := b.roster.FindParticipant(participantID)
		return participant != nil && participant.Room == room
	}
	speakers := b.speakers[room]
	switch {
	case speakers.previousID != "" || !isInRoom(known.CurrentID):
	case speakers.currentID != "" && speakers.currentID != known.CurrentID:
		speakers.previousID = known.CurrentID
	case known.PreviousID == "" || isInRoom(known.PreviousID):
		speakers.currentID, speakers.previousID = known.CurrentID, known.PreviousID
	}
	b.speakers[room] = speakers
}
