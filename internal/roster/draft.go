package roster

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// indexBlockSize is the step of Head.IndexLimit, so that most joins do not write the head.
const indexBlockSize = 64

// draft is the committed roster with the uncommitted changes of one batch.
type draft struct {
	// byteCount estimates the stored size of edited and of the sessions' events.
	byteCount int
	// unadmittedIDs becomes Roster.unadmittedIDs.
	unadmittedIDs []string

	roster *Roster
	unixMs int64
	head   Head
	// edited has copies of the changed records, and editedByID indexes it.
	edited                    []*Participant
	editedByID                map[string]*Participant
	events                    []Event
	chat                      ChatBatch
	memberCount, teacherCount int
	// hasTeacherLeft is set if the batch has ended a teacher's session.
	hasTeacherLeft bool
}

func newDraft(r *Roster, wallTime time.Time) *draft {
	return &draft{
		roster:       r,
		unixMs:       wallTime.UnixMilli(),
		head:         r.head,
		editedByID:   map[string]*Participant{},
		memberCount:  r.memberCount,
		teacherCount: r.teacherCount,
	}
}

// findRecord returns the record of participantID for reading, or nil.
func (d *draft) findRecord(participantID string) *Participant {
	if participant := d.editedByID[participantID]; participant != nil {
		return participant
	}
	return d.roster.FindParticipant(participantID)
}

// editRecord returns the record of participantID for writing, and creates it if necessary.
func (d *draft) editRecord(participantID string) *Participant {
	participant := d.editedByID[participantID]
	if participant == nil {
		participant = &Participant{Member: signaling.Member{ID: participantID}}
		if committed := d.roster.FindParticipant(participantID); committed != nil {
			participant = cloneRecord(committed)
			if !committed.IsMember() && getRevision(committed.Version) < getRevision(d.head.Stops.Microphone) {
				revokeSpeakPermission(&participant.Member)
			}
		}
		d.edited, d.editedByID[participantID] = append(d.edited, participant), participant
		d.byteCount += participant.estimateRecordBytes()
	}
	participant.moveToLesson(d.head.LessonNumber)
	return participant
}

func cloneRecord(participant *Participant) *Participant {
	clone := *participant
	clone.EndedSessions = slices.Clone(participant.EndedSessions)
	return &clone
}

// listMembers returns the members' records for reading.
func (d *draft) listMembers() []*Participant {
	members := make([]*Participant, 0, d.memberCount)
	for participant := range d.roster.ListMembers() {
		if d.editedByID[participant.ID] == nil {
			members = append(members, participant)
		}
	}
	for _, participant := range d.edited {
		if participant.IsMember() {
			members = append(members, participant)
		}
	}
	return members
}

// applyRequest returns the version that applied request, which is zero for this draft's.
// If it returns an error, the draft is unchanged.
func (d *draft) applyRequest(request *Request) (uint64, *signaling.Error) {
	if request.OperatorID != "" {
		if request.Moderate == nil {
			return 0, nil
		}
		if d.isRequestForNextLesson(request) {
			return 0, errStartsNextLesson
		}
		return 0, d.applyModeration(request, "api/"+request.OperatorID)
	}
	participant := d.findRecord(request.ParticipantID)
	if ended := participant.FindEndedSession(request.SessionID); ended != nil {
		if (request.Leave || request.Change != nil || request.Moderate != nil) && request.ID == ended.LastRequestID {
			return ended.LastRequestVersion, nil
		}
		return 0, ended.ToError()
	}
	if !participant.HasSession(request.SessionID) {
		if request.Join == nil {
			return 0, ReasonExpired.ToError()
		}
		return 0, d.applyJoin(request)
	}
	session := &participant.Session
	switch {
	case request.ConnectionSequence < d.getConnectionSequence(participant):
		return 0, errOlderConnection
	case request.Join != nil || (!request.Leave && request.Change == nil && request.Moderate == nil && request.Chat == nil):
		return session.JoinVersion, nil
	case request.ID == session.LastRequestID:
		return session.LastRequestVersion, nil
	case request.ID == session.Refusal.RequestID:
		return 0, &signaling.Error{Code: session.Refusal.Code, Message: session.Refusal.Message}
	case request.ID == session.RefusedChatRequestID:
		return 0, errChatDisabled
	case d.hasChatMessage(participant, request.ID):
		return 0, nil
	case d.isRequestForNextLesson(request):
		return 0, errStartsNextLesson
	case request.Chat != nil:
		return 0, d.applyChat(participant, request)
	case request.ID < max(session.LastRequestID, session.Refusal.RequestID):
		return 0, errOlderRequest
	}
	return 0, d.applyMemberRequest(participant, request)
}

func (d *draft) getConnectionSequence(participant *Participant) uint32 {
	sequence := participant.Session.ConnectionSequence
	if d.roster.FindParticipant(participant.ID).HasSession(participant.Session.ID) {
		sequence = max(sequence, d.roster.presence.sequences[participant.ID])
	}
	return sequence
}

func (d *draft) applyMemberRequest(participant *Participant, request *Request) *signaling.Error {
	var err *signaling.Error
	switch {
	case request.Leave:
		d.endSession(d.editRecord(participant.ID), ReasonLeft)
	case request.Change != nil:
		err = d.applyChange(participant, request.Change)
	case participant.Role != signaling.RoleTeacher:
		err = &signaling.Error{Code: signaling.CodeForbidden, Message: "only a teacher may moderate"}
	default:
		err = d.applyModeration(request, participant.ID)
	}
	edited := d.editRecord(participant.ID)
	if err != nil {
		edited.Session.Refusal = Refusal{request.ID, err.Code, err.Message}
		return err
	}
	session := &edited.Session
	if ended := edited.FindEndedSession(request.SessionID); ended != nil {
		session = ended
	}
	session.LastRequestID, session.LastRequestVersion = request.ID, 0
	session.ConnectionSequence = request.ConnectionSequence
	return nil
}

func (d *draft) checkJoin(origin Origin, join *Join) *signaling.Error {
	participant := d.findRecord(origin.ParticipantID)
	if ended := participant.FindEndedSession(origin.SessionID); ended != nil {
		return ended.EndReason.ToError()
	}
	if !join.ExpiresAt.IsZero() && d.unixMs >= join.ExpiresAt.UnixMilli() {
		return ErrTokenExpired
	}
	if participant.hasRenewalOf(origin.SessionID) {
		return ReasonReplaced.ToError()
	}
	if join.LessonID != 0 && join.LessonID <= d.head.ClosedLessonID {
		return ReasonMeetingEnded.ToError()
	}
	// A ban of the running lesson does not refuse a join for the next one.
	isBanned := participant.hasBanFor(join.Member.Role) && !d.matchSchedules().isLessonOver(&d.head.Lesson, d.countStudents())
	if isBanned || d.hasPreviousBanFor(participant, join.Member.Role) || slices.Contains(d.getStartPolicy().BannedIDs, origin.ParticipantID) {
		return ReasonBanned.ToError()
	}
	if participant.hasLobbyEntry(origin.SessionID) {
		if err := d.head.checkLobbyEntry(participant); err != nil {
			return err
		}
	}
	if err := d.checkRejoin(participant, origin.SessionID, join); err != nil {
		return err
	}
	if !participant.IsMember() && d.memberCount >= d.roster.options.MaxMemberCount {
		return errFull
	}
	err := d.checkAdmission(participant, origin.SessionID, join)
	if err == errStartsNextLesson {
		// A refused join has no effect.
		switch policy := d.matchSchedules().next.policy; {
		case slices.Contains(policy.BannedIDs, origin.ParticipantID):
			return ReasonBanned.ToError()
		case policy.Locked && join.Member.Role != signaling.RoleTeacher:
			return errLocked
		}
	}
	return err
}

func (d *draft) applyJoin(request *Request) *signaling.Error {
	join := request.Join
	err := d.checkJoin(request.Origin, join)
	if err == ErrWaiting {
		d.addLobbyEntry(request)
	}
	if err != nil || join.IsLobbyOnly {
		return err
	}
	if d.head.Lesson.ID == 0 {
		d.startLesson()
	}
	participant := d.editRecord(request.ParticipantID)
	if participant.hasLobbyEntry(request.SessionID) {
		participant.LobbyEntry = LobbyEntry{}
	}
	if join.Member.Role == signaling.RoleTeacher {
		participant.clearTeacherRestrictions()
		d.recordTeacherJoin(participant)
	}
	handOrder, state := participant.HandOrder, d.getInitialState(participant, request.SessionID, join)
	d.endSession(participant, ReasonReplaced)
	participant.Member = signaling.Member{
		ID:          request.ParticipantID,
		Index:       join.Member.Index,
		Name:        join.Member.Name,
		Role:        join.Member.Role,
		MemberState: state,
		Permission:  participant.Permission,
		HandOrder:   handOrder,
	}
	participant.MemberState = restrictState(&participant.Member, d.head.Settings)
	participant.IsAdmitted, participant.IsBannedAsTeacher, participant.IsMutedAsTeacher = true, false, false
	participant.Session = Session{
		ID:                 request.SessionID,
		ConnectionSequence: request.ConnectionSequence,
		JoinUnixMs:         d.unixMs,
		SlotLayers:         join.SlotLayers,
		HasMedia:           join.HasMedia,
	}
	d.memberCount++
	if participant.isTeacher() {
		d.teacherCount++
	} else {
		d.head.Lesson.LastEviction, d.head.Lesson.LastEvictedID = "", ""
	}
	if participant.Index > d.head.IndexLimit {
		d.head.IndexLimit = participant.Index + indexBlockSize
	}
	d.logSessionEvent(EventJoined, participant, "")
	return nil
}

func (d *draft) applyChange(participant *Participant, change *signaling.Change) *signaling.Error {
	if d.isStaleChange(participant, change) {
		return errStaleChange
	}
	member := participant.Member
	assignIfSet(&member.Microphone, change.Microphone)
	assignIfSet(&member.Camera, change.Camera)
	assignIfSet(&member.Screen, change.Screen)
	if restrictState(&member, d.head.Settings) != member.MemberState {
		return &signaling.Error{Code: signaling.CodeForbidden, Message: "the member's role or a teacher does not permit this source"}
	}
	switch {
	case change.Hand == nil:
	case !*change.Hand:
		member.HandOrder = 0
	case member.HandOrder == 0:
		d.head.LastHandOrder++
		member.HandOrder = d.head.LastHandOrder
	}
	d.editRecord(participant.ID).Member = member
	return nil
}

func assignIfSet(field, value *bool) {
	if value != nil {
		*field = *value
	}
}

// endSession removes an edited participant from the roster, if it is a member.
func (d *draft) endSession(participant *Participant, reason EndReason) {
	if !participant.IsMember() {
		return
	}
	d.logSessionEvent(EventLeft, participant, reason.getLoggedReason())
	d.memberCount--
	if participant.isTeacher() {
		d.teacherCount--
		d.hasTeacherLeft = true
	}
	ended := participant.Session
	ended.EndReason, ended.SlotLayers, ended.Refusal = reason, nil, Refusal{}
	sessions := append(participant.EndedSessions, ended)
	participant.EndedSessions = sessions[max(0, len(sessions)-maxEndedSessionCount):]
	participant.Session = Session{}
	participant.Member = signaling.Member{ID: participant.ID, Role: participant.Role, Permission: participant.Permission}
}

func (d *draft) logSessionEvent(kind EventKind, participant *Participant, reason EndReason) {
	d.byteCount += participant.estimateEventBytes()
	d.events = append(d.events, Event{
		Kind:          kind,
		UnixMs:        d.unixMs,
		LessonID:      d.head.Lesson.ID,
		ParticipantID: participant.ID,
		Name:          participant.Name,
		Role:          participant.Role,
		JoinUnixMs:    participant.Session.JoinUnixMs,
		Detail:        string(reason),
	})
}
