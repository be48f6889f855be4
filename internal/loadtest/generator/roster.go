package generator

import (
	"strconv"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// rosterView follows the engine's roster at a cost that is proportional to each change.
type rosterView struct {
	// memberHashes has the digest's term of each planned member, or 0 while it is absent.
	memberHashes []uint64
	// browserHashes has those of the browsers, by ID.
	browserHashes map[string]uint64
	digest        uint64
	// ownEntry is the entry of the session's participant.
	ownEntry signaling.Member
	// cameras has the members whose camera is on.
	cameras map[*scenario.Participant]cameraSource
	// sourceSessions maps the member index of every publisher so far to its session.
	sourceSessions map[uint32]*scenario.Session
	// screenID is the host's screen while the roster has it on, and otherwise 0.
	screenID signaling.SourceID
	// messageBytes is the size of the signaling message that the engine is handling.
	messageBytes int
	// unrecordedBytes is the size of the roster messages since the last history.RosterView.
	unrecordedBytes int
}

type cameraSource struct {
	session     *scenario.Session
	memberIndex uint32
}

func (s *session) observeRoster(now time.Duration, change client.RosterEvent) {
	if s.memberHashes == nil {
		s.memberHashes = make([]uint64, len(s.plan.Participant.Meeting.Members))
		s.cameras, s.sourceSessions = map[*scenario.Participant]cameraSource{}, map[uint32]*scenario.Session{}
	}
	delta, hasPublisher := change.Delta, change.Delta == nil
	if delta == nil {
		clear(s.memberHashes)
		clear(s.browserHashes)
		clear(s.cameras)
		s.screenID = 0
		_, members := s.engine.GetRoster()
		s.digest, delta = 0, &signaling.RosterDelta{Updated: members}
	}
	for _, id := range delta.Removed {
		hasPublisher = s.replaceMember(id, nil) || hasPublisher
	}
	for index := range delta.Updated {
		hasPublisher = s.replaceMember(delta.Updated[index].ID, &delta.Updated[index]) || hasPublisher
	}
	// A preview is no version of the roster, so the member counts as outdated until its snapshot arrives.
	if s.unrecordedBytes += s.messageBytes; change.Version != 0 {
		s.writeRecord(&history.RosterView{At: now, Version: change.Version, Digest: s.digest, MessageBytes: s.unrecordedBytes})
		s.unrecordedBytes = 0
	}
	if hasPublisher {
		s.updateTiles(now)
	}
}

// replaceMember applies one entry, or its removal if member is nil, and reports whether it is a publisher's.
func (s *session) replaceMember(id string, member *signaling.Member) (isPublisher bool) {
	var hash uint64
	if member != nil {
		hash = history.HashMember(*member)
	}
	if strings.HasPrefix(id, history.BrowserIDPrefix) {
		if s.browserHashes == nil {
			s.browserHashes = map[string]uint64{}
		}
		s.digest += hash - s.browserHashes[id]
		s.browserHashes[id] = hash
	}
	participant := s.loop.plan.FindParticipant(id)
	if participant == nil || participant.Meeting != s.plan.Participant.Meeting {
		return false
	}
	s.digest += hash - s.memberHashes[participant.MemberIndex]
	s.memberHashes[participant.MemberIndex] = hash
	if participant == s.plan.Participant && member != nil {
		s.observeOwnEntry(member)
	}
	if len(participant.Camera) == 0 && !participant.IsHost() && !participant.IsNoisy {
		return false
	}
	if participant.IsHost() {
		if s.screenID = 0; member != nil && member.Screen {
			s.screenID = signaling.MakeSourceID(member.Index, signaling.SourceScreen)
		}
	}
	delete(s.cameras, participant)
	if source := findSessionByName(participant, member); source != nil {
		s.sourceSessions[member.Index] = source
		if member.Camera {
			s.cameras[participant] = cameraSource{source, member.Index}
		}
	}
	return true
}

func findSessionByName(participant *scenario.Participant, member *signaling.Member) *scenario.Session {
	if member == nil {
		return nil
	}
	id, err := strconv.Atoi(strings.TrimPrefix(member.Name, displayNamePrefix))
	if index := id - int(participant.Sessions[0].ID); err == nil && index >= 0 && index < len(participant.Sessions) {
		return participant.Sessions[index]
	}
	return nil
}

// verifyRosterDigest records the digest of the engine's own roster if it differs from the
// incremental one, so that the checker sees a defect of the client or an unplanned member.
func (s *session) verifyRosterDigest() {
	version, members := s.engine.GetRoster()
	var digest uint64
	for _, member := range members {
		digest += history.HashMember(member)
	}
	if digest != s.digest {
		s.writeRecord(&history.RosterView{At: s.now, Version: version, Digest: digest})
	}
}
