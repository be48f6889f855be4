package roster

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
)

const (
	// maxBatchRecordCount ends a batch. One more request may write every member's record,
	// and the sum must fit in one store transaction.
	maxBatchRecordCount = 1024
	// maxFormerRecordCount bounds the records of absent participants who are neither banned nor muted.
	// maxAdmissionRecordCount replaces it while the oldest has an admission or a wait of the running lesson.
	maxFormerRecordCount    = signaling.MaxMeetingSize
	maxAdmissionRecordCount = 4 * signaling.MaxMeetingSize
)

// Commit is one atomic write. It must apply only while the writer is the owner and the
// stored roster has ExpectedVersion.
type Commit struct {
	ExpectedVersion uint64
	// IsRetry is set if an earlier attempt of this same commit has an unknown outcome.
	// If the writer is still the owner but the version differs, that attempt applied.
	IsRetry  bool
	Priority commitqueue.Priority
	// Head is nil if it is unchanged.
	Head         *Head
	Participants []*Participant
	DeletedIDs   []string
	Events       []Event
	MemberCount  int
	// Chat is nil without new messages. The batches with an ID below FirstChatID are deleted.
	Chat        *ChatBatch
	FirstChatID uint64
	// Polls has the new and changed polls, and Ballots the new ballots. DeletesPolls deletes all of both instead.
	Polls        []*Poll
	Ballots      []Ballot
	DeletesPolls bool
	// Captions has the new captions. The stored ones with a Version below FirstCaptionVersion are deleted.
	Captions            []Caption
	FirstCaptionVersion uint64
	// RecordingLog has the new periods, and all NoticeIDs or nil. DeletesRecordingLog deletes the stored log instead.
	RecordingLog        RecordingLog
	DeletesRecordingLog bool
}

// IsReadOnly reports whether the commit only checks its guards. Its refusals depend on
// the roster's content, which the writer knows only while it is the owner.
func (c *Commit) IsReadOnly() bool {
	return c.Head == nil && len(c.Participants) == 0 && c.Chat == nil && len(c.Polls) == 0 && c.RecordingLog.isEmpty()
}

// EndsSessions reports whether the commit removes a member.
func (c *Commit) EndsSessions() bool {
	return slices.ContainsFunc(c.Events, func(event Event) bool { return event.Kind == EventLeft && event.Detail != string(ReasonLeft) })
}

// CommitStatus is the result of one attempt of a Commit.
type CommitStatus int

const (
	// StatusApplied means that this attempt or an earlier one applied.
	StatusApplied CommitStatus = iota
	// StatusNotSubmitted means that this attempt never reached the store.
	StatusNotSubmitted
	// StatusUnknown means that this attempt may apply, now or later.
	StatusUnknown
	// StatusOwnerChanged means that the writer must discard the Roster.
	StatusOwnerChanged
)

// Update is the effect of a finished commit.
type Update struct {
	Outcomes []Outcome
	Changes  []RecordChange
	// HasModeration is set if the commit applied a moderation or a change of room, whether or not its request still has an Outcome.
	HasModeration bool
	// MayRestrictMedia is set if that moderation can end a source or a session.
	MayRestrictMedia bool
	// HasLobbyChange is set if the result of Roster.GetLobby may list other participants or names.
	HasLobbyChange bool
	Captions       []Caption
}

// RecordChange is one participant's record before and after a commit. Previous may be nil.
type RecordChange struct {
	Previous, Current *Participant
}

// IsRoomChange reports whether a member has moved to another room.
func (c RecordChange) IsRoomChange() bool {
	return c.Previous.IsMember() && c.Current.IsMember() && c.Previous.Room != c.Current.Room
}

type pendingCommit struct {
	commit Commit
	// outcomes hold if the commit applies. A zero Version stands for the commit's.
	outcomes   []Outcome
	deadline   time.Duration
	isInFlight bool
	// isPriorityRaised is set until TakeRaisedPriority.
	isPriorityRaised bool
	// isContinuation is set if an earlier commit has left its action unfinished.
	isContinuation   bool
	mayRestrictMedia bool
	// orderedUnixMs is that of the draft.
	orderedUnixMs int64
	// expiringIDs has the members that the commit expires. unconfirmedIDs becomes presence.confirmedIDs. Both are sorted.
	expiringIDs, unconfirmedIDs []string
}

// BeginCommit returns the next write, or nil if one is in flight or there is nothing to
// do. After StatusUnknown it returns the same write again: once that has applied or its
// version guard has failed, no earlier attempt can apply. The caller paces such retries.
func (r *Roster) BeginCommit(wallTime time.Time) *Commit {
	r.captionClock.measureLag(wallTime.UnixMilli())
	if r.pending == nil && (len(r.queue) > 0 || len(r.presence.expiredIDs) > 0 || len(r.lobby.expiredIDs) > 0 || r.chat.isGapUnwritten || r.hasLessonChange() || r.hasUnfinishedAction() ||
		r.enforcement.isWriteDue || len(r.unstoredNoticeIDs) > 0 || r.head.isRoomTimerDue(wallTime.UnixMilli())) {
		r.pending = r.buildCommit(wallTime)
	}
	if r.pending == nil || r.pending.isInFlight {
		return nil
	}
	r.pending.isInFlight = true
	attempt := r.pending.commit
	return &attempt
}

func (r *Roster) buildCommit(wallTime time.Time) *pendingCommit {
	d := newDraft(r, wallTime)
	pending := &pendingCommit{isContinuation: r.hasUnfinishedAction(), orderedUnixMs: d.orderedUnixMs}
	d.head.Lesson.IsRevived = r.isRevived
	d.stopRestoredRecording()
	switch {
	case pending.isContinuation:
		d.continueAction()
	case d.head.isRoomTimerDue(d.unixMs):
		// A meeting action without parameters cannot be refused.
		_ = d.applyModeration(&Request{Moderate: &signaling.Moderate{Action: signaling.ActionCloseRooms}}, roomTimerActorID)
	default:
		d.expireMembers(pending)
		d.expireWaits()
		d.applyLessonChange()
	}
	// The end of a lesson ends the batch, because only its commit makes the lesson's decisions void.
	for !pending.isContinuation && len(r.queue) > 0 && !d.isFull() && len(d.edited) < maxBatchRecordCount && d.head.LessonNumber == r.head.LessonNumber {
		queued := r.queue[0]
		if queued.request.movesEverybody() && d.byteCount > 0 || d.mayLoseChat(queued.request) {
			break
		}
		version, err := d.applyRequest(queued.request)
		r.queue = r.queue[1:]
		pending.outcomes = append(pending.outcomes, Outcome{Request: queued.request, Version: version, Err: err})
		pending.deadline = cmp.Or(pending.deadline, queued.deadline)
	}
	if len(r.queue) == 0 {
		r.queue = nil
	}
	if d.head.Continuation != continueClosing {
		d.applyAbsencePolicy()
	}
	d.updateRecording()
	d.logRecordingEvents()
	d.recordEmptiness()
	d.recordCancellation()
	pending.mayRestrictMedia = d.recordEnforcement(pending.isContinuation)
	pending.commit = Commit{ExpectedVersion: r.version, Events: d.events, MemberCount: d.memberCount}
	d.addChatWrites(&pending.commit)
	d.recordDeletedChat(pending.commit.FirstChatID)
	pending.commit.Participants = d.edited
	if d.head.LessonNumber == r.head.LessonNumber {
		pending.commit.Polls, pending.commit.Ballots = d.polls.polls, d.polls.ballots
	} else {
		pending.commit.DeletesPolls = len(r.polls.polls) > 0
	}
	if len(d.edited) > 0 {
		pending.commit.DeletedIDs = d.pruneRecords()
	}
	// A request without a record, such as an operator's, still needs a version of its own.
	if d.head != r.head || (len(d.edited) == 0 && len(d.events) > 0) || r.chat.isGapUnwritten {
		pending.commit.Head = &d.head
	}
	d.addRecordingLogWrites(&pending.commit)
	d.addCaptionWrites(&pending.commit)
	pending.commit.Priority = r.computePriority(pending)
	return pending
}

// FinishCommit reports the result of the attempt that BeginCommit returned. version is
// the stored roster's new version, for StatusApplied and a commit that is not read-only.
func (r *Roster) FinishCommit(now time.Duration, status CommitStatus, version uint64) Update {
	pending := r.pending
	pending.isInFlight = false
	switch {
	case status == StatusApplied:
		r.pending = nil
		return r.applyCommit(now, pending, version)
	case status == StatusOwnerChanged:
		return failOutcomes(pending, errCommitTimeout)
	case status == StatusNotSubmitted && !pending.commit.IsRetry:
		r.pending = nil
		return failOutcomes(pending, errOverloaded)
	default:
		pending.commit.IsRetry, pending.commit.Priority = true, commitqueue.PriorityModeration
		return Update{}
	}
}

func failOutcomes(pending *pendingCommit, err *signaling.Error) Update {
	outcomes := pending.outcomes
	pending.outcomes = nil
	for index := range outcomes {
		outcomes[index].Version, outcomes[index].Err = 0, err
	}
	return Update{Outcomes: outcomes}
}

// unrestrictiveActions end no source and no session.
var unrestrictiveActions = []signaling.Action{
	signaling.ActionAdmit, signaling.ActionAdmitAll, signaling.ActionAllowToSpeak, signaling.ActionLowerHand, signaling.ActionUnban, signaling.ActionUnmuteAll,
	signaling.ActionLock, signaling.ActionUnlock, signaling.ActionEnableLobby, signaling.ActionDisableLobby, signaling.ActionEnableChat, signaling.ActionDisableChat,
	signaling.ActionEnableCameras, signaling.ActionEnableScreens, signaling.ActionSpotlight, signaling.ActionUnspotlight,
	signaling.ActionSetRoomTimer, signaling.ActionOpenPoll, signaling.ActionClosePoll,
	signaling.ActionAllowCaptions, signaling.ActionRevokeCaptions, signaling.ActionEnableAutomaticCaptions, signaling.ActionDisableAutomaticCaptions,
}

func mayRestrictMedia(event Event) bool {
	return event.Kind == EventModerated && !slices.Contains(unrestrictiveActions, signaling.Action(event.Detail))
}

func (r *Roster) applyCommit(now time.Duration, pending *pendingCommit, version uint64) Update {
	commit := &pending.commit
	update := Update{Outcomes: pending.outcomes, HasModeration: slices.ContainsFunc(commit.Events, func(event Event) bool { return event.Kind == EventModerated })}
	update.MayRestrictMedia, update.Captions = pending.mayRestrictMedia, commit.Captions
	r.presence.confirmedIDs = pending.unconfirmedIDs
	if !commit.IsReadOnly() {
		r.version = version
	}
	previousLessonNumber, previousEndVersion := r.head.LessonNumber, r.head.Stops.Session
	if commit.Head != nil {
		r.head, r.chat.isGapUnwritten = *commit.Head, false
		r.head.Version = version
	}
	if r.head.Lesson.ID == 0 {
		r.lastOrderedUnixMs, r.captionClock = 0, captionClock{}
	} else if len(commit.Events) > 0 || commit.Chat != nil {
		r.lastOrderedUnixMs = pending.orderedUnixMs
	}
	if pending.mayRestrictMedia || !r.head.HasUnenforcedRestriction {
		r.enforcement = enforcement{}
	}
	for _, written := range commit.Participants {
		// A simulated store may keep the written record, so the versions are set in a copy.
		participant := cloneRecord(written)
		participant.SetVersion(version)
		update.Changes = append(update.Changes, RecordChange{r.putRecord(now, participant), participant})
		update.HasLobbyChange = r.indexWait(now, participant.ID) || update.HasLobbyChange
	}
	if r.head.Stops.Session != previousEndVersion {
		for participantID := range r.lobby.waitingIDs {
			update.HasLobbyChange = r.indexWait(now, participantID)
		}
	}
	r.chat.applyCommit(commit, version)
	r.polls.applyCommit(commit, version)
	r.captions = commit.ApplyCaptions(r.captions)
	r.applyRecordingLog(commit)
	if slices.ContainsFunc(update.Changes, RecordChange.IsRoomChange) {
		update.HasModeration = true
	}
	for _, participantID := range commit.DeletedIDs {
		r.deleteRecord(participantID)
	}
	if r.head.LessonNumber != previousLessonNumber {
		r.isRevived = false
		r.clearVoidDecisions()
	}
	for index := range update.Outcomes {
		if outcome := &update.Outcomes[index]; outcome.Err == nil {
			outcome.Version = cmp.Or(outcome.Version, r.version)
		} else if last := outcome.Err.LastRequest; last != nil {
			last.RosterVersion = cmp.Or(last.RosterVersion, r.version)
		}
	}
	r.holdAcknowledgements(&update, pending)
	return update
}

// pruneRecords selects the oldest records of former members beyond maxFormerRecordCount.
func (d *draft) pruneRecords() []string {
	r := d.roster
	formerCount := len(r.records) - r.memberCount - r.banCount - r.muteCount
	excessCount := min(formerCount-maxFormerRecordCount, maxBatchRecordCount)
	var deletedIDs []string
	for element := r.history.Front(); element != nil && len(deletedIDs) < excessCount; element = element.Next() {
		participant := element.Value.(*Participant)
		if !participant.IsMember() && !participant.IsBanned() && participant.Permission != signaling.PermissionMuted && !r.head.isWaiting(participant) && d.editedByID[participant.ID] == nil {
			hasDecision := participant.IsAdmitted || participant.Permission != "" || participant.Captioner || participant.hasRestriction() || participant.Room != signaling.MainRoom ||
				participant.LobbyEntry.Version > d.head.Stops.Session
			if hasDecision && formerCount-len(deletedIDs) <= maxAdmissionRecordCount {
				break
			}
			deletedIDs = append(deletedIDs, participant.ID)
			d.head.PrunedVersion = max(d.head.PrunedVersion, participant.Version)
		}
	}
	return deletedIDs
}
