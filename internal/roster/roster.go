package roster

import (
	"cmp"
	"container/list"
	"iter"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// DefaultMemberTimeout outlasts a change of network or a page reload. A longer one
	// keeps the reservations of members who vanished.
	DefaultMemberTimeout = 15 * time.Second
	// DefaultRequestTimeout outlasts an election in the store. The error follows at the owner's next
	// tick, up to 500 ms later, which leaves a margin of 100 ms to the documented 2.5 s.
	DefaultRequestTimeout = 1900 * time.Millisecond
	// maxQueueLength lets every member of the largest meeting have a request waiting.
	maxQueueLength = signaling.MaxMeetingSize
)

// Options configures a Roster. Zero values select the defaults.
type Options struct {
	// MemberTimeout is how long a member without a connection stays in the roster.
	MemberTimeout time.Duration
	// RequestTimeout is how long a request waits for its commit before it gets an error.
	RequestTimeout time.Duration
	// MaxMemberCount defaults to signaling.MaxMeetingSize.
	MaxMemberCount int
	// ReadClockOffset, unless nil, returns the offset to leaderName, or to the latest leader if the gateway has had no message from that one.
	ReadClockOffset func(leaderName string) ClockOffset
}

// Roster is one writer's view of a meeting's roster. It is not safe for concurrent use.
type Roster struct {
	options Options
	version uint64
	head    Head
	// history has every committed *Participant by ascending Version, and records indexes it by ID.
	history                   list.List
	records                   map[string]*list.Element
	memberCount, teacherCount int
	banCount, muteCount       int
	lastIndex                 uint32
	// handOnlyVersions has, for members whose last commit changed at most the hand, the version of their last other change.
	handOnlyVersions map[string]uint64
	schedule         schedule
	// isEndRequested and isCloseRequested hold for one commit.
	isEndRequested, isCloseRequested bool
	// isRevived is the Lesson.IsRevived of the next commit.
	isRevived bool
	// isReturnOverdue is set while clients have been able to reach this owner, since loadTime, for the member timeout.
	isReturnOverdue bool
	loadTime        time.Duration
	// loadedUseUnixMs is the start, the last join or the last chat message of the lesson that was running at the load.
	loadedUseUnixMs int64
	enforcement     enforcement
	chat            chatLog
	polls           pollLog
	// captions has the stored captions, in the order of their commits.
	captions     []Caption
	recordingLog RecordingLog
	// unstoredNoticeIDs has the arguments of ConfirmNotice that recordingLog lacks, by member index.
	unstoredNoticeIDs map[uint32]uint64
	// roomParticipantCount is the number of records in breakout rooms.
	roomParticipantCount int
	// lastOrderedUnixMs is the last draft.orderedUnixMs of the running lesson, or zero.
	lastOrderedUnixMs int64
	captionClock      captionClock

	presence presence
	lobby    lobbyIndex
	queue    []queuedRequest
	// pending is the commit that is in flight or has an unknown outcome.
	pending *pendingCommit
	// heldOutcomes wait for the end of a Continuation, until heldDeadline.
	heldOutcomes []Outcome
	heldDeadline time.Duration
}

type queuedRequest struct {
	request  *Request
	deadline time.Duration
}

// New returns the roster of a writer that read state after it became the owner.
// All members start without a connection.
func New(state State, options Options, now time.Duration) *Roster {
	options.MemberTimeout = cmp.Or(options.MemberTimeout, DefaultMemberTimeout)
	options.RequestTimeout = cmp.Or(options.RequestTimeout, DefaultRequestTimeout)
	options.MaxMemberCount = cmp.Or(options.MaxMemberCount, signaling.MaxMeetingSize)
	r := &Roster{
		options:   options,
		loadTime:  now,
		version:   state.Version,
		head:      state.Head,
		captions:  state.Captions,
		records:   make(map[string]*list.Element, len(state.Participants)),
		lastIndex: max(state.Head.IndexLimit, getFirstIndex(state.Version)),
		presence:  newPresence(),
		lobby:     lobbyIndex{waitingIDs: map[string]uint64{}, disconnectTimes: map[string]time.Duration{}},
	}
	isRestored := state.MayLackChat && r.head.Lesson.ID != 0
	r.lastOrderedUnixMs = findLastOrderedTime(state)
	r.captionClock = newCaptionClock(state, r.lastOrderedUnixMs)
	r.isRevived, r.loadedUseUnixMs = isRestored || r.head.Lesson.IsRevived, max(r.head.Lesson.ID, r.lastOrderedUnixMs)
	r.chat, r.recordingLog = newChatLog(state.Chat, isRestored), state.RecordingLog
	r.polls.applyCommit(&Commit{Polls: state.Polls, Ballots: state.Ballots}, state.Version)
	byVersion := slices.SortedStableFunc(slices.Values(state.Participants), func(a, b *Participant) int { return cmp.Compare(a.Version, b.Version) })
	for _, participant := range byVersion {
		r.putRecord(now, participant)
		r.indexWait(now, participant.ID)
	}
	r.clearVoidDecisions()
	return r
}

// getFirstIndex gives each cluster generation its own range of member indexes. Clients
// remember the sources of members that a restore of the store has lost.
func getFirstIndex(version uint64) uint32 {
	const indexesPerGeneration, rangeCount = 1 << 20, 512
	return uint32(max(version>>generationShift, 1)-1) % rangeCount * indexesPerGeneration
}

// GetVersion returns the committed version, which is zero before the first commit.
func (r *Roster) GetVersion() uint64 { return r.version }

// GetSettings returns the committed settings.
func (r *Roster) GetSettings() signaling.Settings { return r.head.Settings }

// GetMemberCount returns the number of committed members.
func (r *Roster) GetMemberCount() int { return r.memberCount }

// HasTeacher reports whether a committed member is a teacher.
func (r *Roster) HasTeacher() bool { return r.teacherCount > 0 }

// IsIdle reports whether no request is waiting and no commit can still apply.
func (r *Roster) IsIdle() bool {
	return r.pending == nil && len(r.queue) == 0 && !r.hasUnfinishedAction() && len(r.unstoredNoticeIDs) == 0
}

// FindParticipant returns the committed record of participantID, or nil.
func (r *Roster) FindParticipant(participantID string) *Participant {
	if element := r.records[participantID]; element != nil {
		return element.Value.(*Participant)
	}
	return nil
}

// listRecords iterates over the committed records, by ascending version.
func (r *Roster) listRecords() iter.Seq[*Participant] {
	return func(yield func(*Participant) bool) {
		for element := r.history.Front(); element != nil; element = element.Next() {
			if !yield(element.Value.(*Participant)) {
				return
			}
		}
	}
}

// ListMembers iterates over the committed members but the recorder, by ascending record version.
func (r *Roster) ListMembers() iter.Seq[*Participant] {
	return func(yield func(*Participant) bool) {
		for participant := range r.listRecords() {
			if participant.IsListed() && !yield(participant) {
				return
			}
		}
	}
}

// ReserveIndex returns a member index that no committed session has had.
func (r *Roster) ReserveIndex() uint32 {
	r.lastIndex++
	return r.lastIndex
}

// CheckJoin returns the error that a join of a new session would get from the committed
// state, so that the caller can skip the admission. The commit checks again.
func (r *Roster) CheckJoin(wallTime time.Time, origin Origin, join *Join) *signaling.Error {
	view := draft{roster: r, unixMs: wallTime.UnixMilli(), head: r.head, memberCount: r.memberCount, teacherCount: r.teacherCount}
	return view.checkJoin(origin, join)
}

// Submit queues request for the next commit. If it returns an error, there is no Outcome.
func (r *Roster) Submit(now time.Duration, request *Request) *signaling.Error {
	if len(r.queue) >= maxQueueLength {
		return errOverloaded
	}
	r.queue = append(r.queue, queuedRequest{request, now + r.options.RequestTimeout})
	r.inheritPriority(request)
	return nil
}

// Cancel withdraws the requests that match isCanceled and are in no commit yet. They get no Outcome.
func (r *Roster) Cancel(isCanceled func(*Request) bool) {
	r.queue = slices.DeleteFunc(r.queue, func(queued queuedRequest) bool { return isCanceled(queued.request) })
}

// Tick answers the requests that have timed out, and schedules the removal of members
// whose timeout has passed. Time before availableSince does not count toward a member's
// timeout, because the member could not reconnect then.
func (r *Roster) Tick(now, availableSince time.Duration) []Outcome {
	var outcomes []Outcome
	for ; len(r.heldOutcomes) > 0 && now >= r.heldDeadline; r.heldOutcomes = r.heldOutcomes[1:] {
		outcomes = append(outcomes, Outcome{Request: r.heldOutcomes[0].Request, Err: errCommitTimeout})
	}
	if r.pending != nil && now >= r.pending.deadline {
		for _, outcome := range r.pending.outcomes {
			outcomes = append(outcomes, Outcome{Request: outcome.Request, Err: errCommitTimeout})
		}
		r.pending.outcomes = nil
	}
	for len(r.queue) > 0 && now >= r.queue[0].deadline {
		outcomes = append(outcomes, Outcome{Request: r.queue[0].request, Err: errUnavailable})
		r.queue = r.queue[1:]
	}
	r.isReturnOverdue = max(r.loadTime, availableSince) <= now-r.options.MemberTimeout
	r.presence.expiredIDs = listExpiredIDs(r.presence.disconnectTimes, now-r.options.MemberTimeout, availableSince)
	r.lobby.expiredIDs = listExpiredIDs(r.lobby.disconnectTimes, now-r.options.MemberTimeout, availableSince)
	return outcomes
}

// putRecord makes participant the committed record of its ID and returns the previous one, or nil.
func (r *Roster) putRecord(now time.Duration, participant *Participant) *Participant {
	handOnlyVersion := r.handOnlyVersions[participant.ID]
	previous := r.deleteRecord(participant.ID)
	if previous.IsMember() && differsOnlyInHand(previous.Member, participant.Member) {
		if r.handOnlyVersions == nil {
			r.handOnlyVersions = map[string]uint64{}
		}
		r.handOnlyVersions[participant.ID] = cmp.Or(handOnlyVersion, previous.Version)
	}
	r.records[participant.ID] = r.history.PushBack(participant)
	r.countRecord(participant, 1)
	if !participant.IsMember() {
		r.presence.removeMember(participant.ID)
	} else if !previous.HasSession(participant.Session.ID) {
		r.presence.addMember(now, participant.ID, participant.Session.ConnectionSequence)
	}
	return previous
}

func differsOnlyInHand(first, second signaling.Member) bool {
	first.HandOrder = second.HandOrder
	return first == second
}

func (r *Roster) deleteRecord(participantID string) *Participant {
	element := r.records[participantID]
	if element == nil {
		return nil
	}
	delete(r.records, participantID)
	delete(r.handOnlyVersions, participantID)
	participant := r.history.Remove(element).(*Participant)
	r.countRecord(participant, -1)
	return participant
}

func (r *Roster) countRecord(participant *Participant, increment int) {
	if participant.IsListed() {
		r.memberCount += increment
	}
	if participant.isTeacher() {
		r.teacherCount += increment
	}
	if participant.Room != signaling.MainRoom {
		r.roomParticipantCount += increment
	}
	if participant.IsBanned() {
		r.banCount += increment
	}
	if participant.Permission == signaling.PermissionMuted {
		r.muteCount += increment
	}
}
