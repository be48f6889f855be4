package promisecheck

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
)

// All meetings use the same participant IDs, so that a missing separation shows.
const (
	teacherID = "teacher"
	// steadyID, mutedID and viewerID stay for the whole run. mutedID is muted before its first join.
	steadyID = "steady"
	mutedID  = "muted"
	viewerID = "viewer"
	// A guest has a new ID at each join, so that the lock applies to it.
	guestID = "guest"

	videoSlotCount       = 5
	classRequestInterval = 700 * time.Millisecond
	// lingerDuration is how long a removed client keeps publishing and receiving.
	lingerDuration = 8 * time.Second
)

// steadyPublisherIDs have their camera on in every roster.
var steadyPublisherIDs = []string{teacherID, steadyID}

// churningIDs leave and join again, and are the targets of the teacher's actions.
var churningIDs = []string{"student-1", "student-2", "student-3"}

// workload drives the participants of one meeting. The meeting's mutex guards it.
type workload struct {
	*meeting
	cluster *testCluster
	random  *rand.Rand
	// current has the newest session of each participant ID, and of guestID.
	current map[string]*session
	// requestInterval is the mean time between the requests of a member that is not passive.
	requestInterval time.Duration
	// passiveCount is the number of passive participants that leave and join.
	passiveCount int
	// isEnding makes the churning participants leave for good.
	isEnding bool
}

// advanceSessions publishes the sessions' media, and closes those that have lingered.
func (w *workload) advanceSessions(now time.Duration) {
	for _, s := range w.sessions {
		if s.endTime != never && (now > s.endTime+lingerDuration || s.engine.IsClosed()) {
			s.closeEngine()
		} else if s.join != nil && !s.engine.IsClosed() {
			s.publishMedia(now)
		}
	}
}

// runStep is called every pictureInterval.
func (w *workload) runStep(now time.Duration) {
	w.advanceSessions(now)
	isMuteApplied := slices.ContainsFunc(w.requests, func(r *request) bool { return r.isAction(mutedID, signaling.ActionMute) && r.version != 0 })
	for _, id := range slices.Concat([]string{teacherID, steadyID, mutedID, viewerID, guestID}, churningIDs) {
		s, isChurning := w.current[id], id == guestID || slices.Contains(churningIDs, id)
		switch {
		case id != teacherID && !isMuteApplied:
		case s == nil || s.hasEnded():
			if !isChurning && s == nil || w.isDue(time.Second) && (!isChurning || !w.isEnding) {
				w.startSession(id)
			}
		case s.join == nil:
		case id == teacherID && !isMuteApplied && !s.isRequestPending:
			s.isRequestPending = true
			s.engine.Moderate(now, signaling.Moderate{Action: signaling.ActionMute, ParticipantID: mutedID})
		default:
			w.updateTiles(now, s)
			w.sendRequest(now, s, isChurning)
		}
	}
	w.updatePassiveMembers(now)
}

// isDue returns true once per meanInterval on average.
func (w *workload) isDue(meanInterval time.Duration) bool {
	return w.random.Int64N(int64(meanInterval)) < int64(pictureInterval)
}

func (w *workload) startSession(id string) {
	claims := auth.Claims{ParticipantID: id, MeetingID: w.id, Role: signaling.RoleStudent, ExpiresAt: time.Now().Add(time.Hour)}
	switch id {
	case teacherID:
		claims.Role = signaling.RoleTeacher
	case viewerID:
		claims.Role = signaling.RoleViewer
	case guestID:
		claims.ParticipantID = fmt.Sprintf("%s-%d", guestID, len(w.sessions))
	}
	urls := w.cluster.GetGatewayURLs("")
	w.random.Shuffle(len(urls), func(left, right int) { urls[left], urls[right] = urls[right], urls[left] })
	sources := signaling.MemberState{Camera: true, Microphone: true}
	config := client.Config{GatewayURLs: urls, SlotLayers: make([]uint32, videoSlotCount), AudioSlotCount: 3, Senders: sources, State: sources}
	if isPassiveID(id) {
		claims.Role, config = signaling.RoleViewer, client.Config{GatewayURLs: urls, DisableMedia: true}
	}
	var err error
	if config.Token, err = w.cluster.keyring.IssueToken(claims); err == nil {
		w.current[id] = w.addSession(claims.ParticipantID, claims.Role)
		// Half of the sessions open a new connection for each move, as released clients do.
		config.DisableAdoption = w.current[id].number%2 == 1
		err = w.current[id].startEngine(config, w.cluster.httpClient)
	}
	if err != nil {
		panic(fmt.Sprintf("start the session of %s: %v", id, err))
	}
}

// updateTiles subscribes to the steady publishers and to other members, whether or not their camera is on.
func (w *workload) updateTiles(now time.Duration, s *session) {
	if !w.isDue(time.Second) {
		return
	}
	otherIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(s.roster.members)), func(id string) bool { return slices.Contains(steadyPublisherIDs, id) || isPassiveID(id) })
	w.random.Shuffle(len(otherIDs), func(left, right int) { otherIDs[left], otherIDs[right] = otherIDs[right], otherIDs[left] })
	var tiles []client.Subscription
	for _, id := range slices.Concat(steadyPublisherIDs, otherIDs) {
		if member, isPresent := s.roster.members[id]; isPresent && id != s.participantID && len(tiles) < videoSlotCount {
			tiles = append(tiles, client.Subscription{SourceID: signaling.MakeSourceID(member.Index, signaling.SourceCamera), MaxLayer: uint8(w.random.IntN(signaling.LayerCount))})
		}
	}
	if err := s.engine.Subscribe(now, tiles); err != nil {
		w.reportViolation("subscription refused", "%v: %v", s, err)
	}
}

func (w *workload) sendRequest(now time.Duration, s *session, isChurning bool) {
	if s.isRequestPending || !w.isDue(w.requestInterval) {
		return
	}
	s.isRequestPending = true
	value := new(w.random.IntN(2) == 0)
	switch choice := w.random.IntN(20); {
	case isChurning && (choice < 2 || w.isEnding):
		s.engine.Leave(now)
	case isChurning && choice == 2 && !strings.HasPrefix(s.participantID, guestID):
		s.closeEngine()
	case s.participantID == teacherID && w.current[viewerID] != nil && w.current[viewerID].join != nil &&
		w.current[mutedID].join != nil && w.current[steadyID].join != nil:
		s.engine.Moderate(now, w.selectModeration())
	case slices.Contains(steadyPublisherIDs, s.participantID):
		s.engine.Change(now, signaling.Change{Hand: value})
	case choice < 8 && !isChurning:
		s.engine.Change(now, signaling.Change{Microphone: value})
	default:
		s.engine.Change(now, signaling.Change{Camera: value})
	}
}

// selectModeration prefers the actions that lift a restriction, so that most joins succeed.
func (w *workload) selectModeration() signaling.Moderate {
	actions := []signaling.Action{
		signaling.ActionLock, signaling.ActionUnlock, signaling.ActionUnlock, signaling.ActionUnlock, signaling.ActionRemove,
		signaling.ActionBan, signaling.ActionUnban, signaling.ActionUnban, signaling.ActionUnban,
		signaling.ActionMute, signaling.ActionResetPermission, signaling.ActionResetPermission,
	}
	moderate := signaling.Moderate{Action: actions[w.random.IntN(len(actions))]}
	if moderate.Action != signaling.ActionLock && moderate.Action != signaling.ActionUnlock {
		moderate.ParticipantID = churningIDs[w.random.IntN(len(churningIDs))]
	}
	return moderate
}

// findMissingMedia describes a member that has no picture of a steady publisher captured after since.
func (w *workload) findMissingMedia(since time.Duration) string {
	for _, s := range w.current {
		for _, id := range steadyPublisherIDs {
			publisher := w.current[id]
			if publisher == nil || !publisher.isMember() {
				return fmt.Sprintf("%s/%s is not a member", w.id, id)
			}
			received := s.streams[streamKey{publisher, signaling.SourceCamera}]
			if s.isMember() && !isPassiveID(s.participantID) && s.join.endTime < since && s != publisher && (received == nil || received.lastPicture.CaptureTime < since) {
				return fmt.Sprintf("%v has no picture of %v", s, publisher)
			}
		}
	}
	return ""
}

// findMissingService extends findMissingMedia to acknowledgements and rosters.
func (w *workload) findMissingService(since time.Duration) string {
	index := slices.IndexFunc(w.requests, func(r *request) bool { return r.startTime > since && r.version != 0 })
	if index < 0 {
		return w.id + " has no acknowledged request"
	}
	for _, s := range w.current {
		if !s.hasEnded() && s.roster.version <= w.requests[index].priorVersion && s.requests[1].startTime < since {
			return fmt.Sprintf("%v has roster version %d, expected more than %d", s, s.roster.version, w.requests[index].priorVersion)
		}
	}
	return w.findMissingMedia(since)
}

// findMissingRefusal requires an explicit, retryable error after since.
func (w *workload) findMissingRefusal(since time.Duration) string {
	if !slices.ContainsFunc(w.sessions, func(s *session) bool { return s.lastAnswerTime > since }) {
		return w.id + " got no retryable error"
	}
	return w.findMissingMedia(since)
}

// findRemainingMember requires that everyone who left or closed is gone from the teacher's roster.
func (w *workload) findRemainingMember(time.Duration) string {
	for id := range w.current[teacherID].roster.members {
		if !slices.Contains([]string{teacherID, steadyID, mutedID, viewerID}, id) && !isPassiveID(id) {
			return fmt.Sprintf("%s/%s is still in the roster", w.id, id)
		}
	}
	return ""
}
