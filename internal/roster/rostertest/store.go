// Package rostertest has an in-memory roster store for tests and the simulator.
package rostertest

import (
	"slices"
	"sync"

	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// Store holds one meeting's roster, with the guards of the real store. It is safe for concurrent use.
type Store struct {
	mutex        sync.Mutex
	revision     uint64
	ownerEpoch   uint64
	version      uint64
	head         roster.Head
	participants map[string]*roster.Participant
	chat         []*roster.ChatBatch
	events       []roster.Event
	polls        []*roster.Poll
	ballots      []roster.Ballot
	captions     []roster.Caption
	recordingLog roster.RecordingLog
}

// NewStore returns a store with an empty roster and no owner.
func NewStore() *Store {
	return &Store{revision: 1 << 40, participants: map[string]*roster.Participant{}}
}

// AdvanceEpoch returns a new store version, which becomes the owner epoch if changesOwner is set.
func (s *Store) AdvanceEpoch(changesOwner bool) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.revision++
	if changesOwner {
		s.ownerEpoch = s.revision
	}
	return s.revision
}

// SetVersion makes version that of the next write, for a caller whose store has other keys too.
func (s *Store) SetVersion(version uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.revision = version - 1
}

// ReadState returns the stored roster and the owner epoch.
func (s *Store) ReadState() (roster.State, uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := roster.State{Version: s.version, Head: s.head, Chat: slices.Clone(s.chat), Polls: slices.Clone(s.polls), Ballots: slices.Clone(s.ballots), Captions: slices.Clone(s.captions)}
	state.RecordingLog = s.recordingLog.Clone()
	for _, participant := range ordered.Entries(s.participants) {
		state.Participants = append(state.Participants, participant)
	}
	return state, s.ownerEpoch
}

// FindParticipant returns the stored record of participantID, or nil.
func (s *Store) FindParticipant(participantID string) *roster.Participant {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.participants[participantID]
}

// CountChatMessages returns how many stored messages up to lastVersion have participantID and text.
func (s *Store) CountChatMessages(participantID, text string, lastVersion uint64) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, batch := range s.chat {
		for index := range batch.Messages {
			if message := &batch.Messages[index]; batch.Version <= lastVersion && message.ParticipantID == participantID && message.Text == text {
				count++
			}
		}
	}
	return count
}

// ListEvents returns the events of all applied commits.
func (s *Store) ListEvents() []roster.Event {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.events)
}

// Apply makes one attempt of commit and returns the arguments of roster.Roster.FinishCommit.
func (s *Store) Apply(ownerEpoch uint64, commit *roster.Commit) (roster.CommitStatus, uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case ownerEpoch != s.ownerEpoch || (commit.ExpectedVersion != s.version && !commit.IsRetry):
		return roster.StatusOwnerChanged, 0
	case commit.ExpectedVersion != s.version || commit.IsReadOnly():
		return roster.StatusApplied, s.version
	}
	s.revision++
	s.version = s.revision
	if commit.Head != nil {
		s.head = *commit.Head
		s.head.Version = s.version
	}
	for _, written := range commit.Participants {
		participant := *written
		participant.EndedSessions = slices.Clone(written.EndedSessions)
		participant.SetVersion(s.version)
		s.participants[participant.ID] = &participant
	}
	for _, participantID := range commit.DeletedIDs {
		delete(s.participants, participantID)
	}
	s.chat = commit.ApplyChat(s.chat, s.version)
	s.polls, s.ballots = commit.ApplyPolls(s.polls, s.ballots, s.version)
	s.captions, s.recordingLog = commit.ApplyCaptions(s.captions), commit.ApplyRecordingLog(s.recordingLog)
	s.events = append(s.events, commit.Events...)
	return roster.StatusApplied, s.version
}
