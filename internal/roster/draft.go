package roster

import (
	"cmp"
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

	roster *Roster
	unixMs int64
	// orderedUnixMs is the result of Roster.computeOrderedTime.
	orderedUnixMs int64
	head          Head
	// edited has copies of the changed records, and editedByID indexes it.
	edited                    []*Participant
	editedByID                map[string]*Participant
	events                    []Event
	chat                      ChatBatch
	memberCount, teacherCount int
	waitingCount              int
	roomParticipantCount      int
	polls                     pollLog
	captions                  []Caption
	// recordingLog has the periods that the batch removes from the head.
	recordingLog RecordingLog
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
		waitingCount: r.GetWaitingCount(),

		roomParticipantCount: r.roomParticipantCount,
		orderedUnixMs:        r.computeOrderedTime(wallTime.UnixMilli()),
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
		if participant.IsListed() {
			members = append(members, participant)
		}
	}
	return members
}

// applyRequest returns the version that applied request, which is zero for this draft's.
// If it returns an error, the draft is unchanged.
func (d *draft) applyRequest(request *Request) (uint64, *signaling.Error) {
	if request.OperatorID != "" {
		if request.OperatorLessonID != 0 && request.OperatorLessonID != d.getLessonID() {
			return 0, ErrOtherLesson
		}
		if request.Chat != nil {
			return 0, d.applyOperatorChat(request)
		}
		if request.Caption != nil {
			return 0, d.applyOperatorCaption(request)
		}
		if request.Moderate == nil {
			return 0, nil
		}
		return 0, d.applyOperatorModeration(request)
	}
	participant := d.findRecord(request.ParticipantID)
	if ended := participant.FindEndedSession(request.SessionID); ended != nil {
		if version, isApplied := d.findAppliedVersion(ended, request); isApplied {
			return version, nil
		}
		return 0, ended.ToError()
	}
	if !participant.HasSession(request.SessionID) {
		if (request.Leave || request.LeavesLobby) && participant.hasLobbyEntry(request.SessionID) {
			d.endWait(participant.ID)
			return 0, nil
		}
		if request.Join == nil {
			return 0, ReasonExpired.ToError()
		}
		return 0, d.applyJoin(request)
	}
	session := &participant.Session
	switch {
	case request.ConnectionSequence < d.getConnectionSequence(participant):
		return 0, errOlderConnection
	case request.IsRevoked:
		d.endSession(d.editRecord(participant.ID), ReasonRemoved)
		return 0, nil
	case request.IsExpired:
		d.endSession(d.editRecord(participant.ID), ReasonExpired)
		return 0, nil
	case request.Join != nil || (!request.Leave && request.Change == nil && request.Moderate == nil && request.Chat == nil && request.Vote == nil && request.Caption == nil):
		return session.JoinVersion, nil
	case request.ID == session.LastRequestID:
		return session.LastRequestVersion, nil
	case request.ID == session.Refusal.RequestID:
		return 0, &signaling.Error{Code: session.Refusal.Code, Message: session.Refusal.Message}
	case request.ID == session.RefusedChatRequestID:
		return 0, session.ChatRefusal.toError()
	case d.hasChatMessage(participant, request.ID):
		return d.getChatVersion(participant, request.ID), nil
	case request.Chat != nil:
		return 0, d.applyChat(participant, request)
	case request.Vote != nil:
		return d.roster.polls.getVoteVersion(participant, request), d.applyVote(participant, request)
	case request.Caption != nil && request.ID == session.LastCaptionRequestID && session.CaptionOutcome == captionAccepted:
		return session.LastCaptionVersion, nil
	case request.Caption != nil:
		return 0, d.applyCaption(participant, request)
	case request.ID < max(session.LastRequestID, session.Refusal.RequestID):
		return 0, errOlderRequest
	}
	return 0, d.applyMemberRequest(participant, request)
}

// findAppliedVersion reports whether request repeats one that the session has applied before its end. Zero stands for this draft's version.
// A Chat, Vote or Caption is answered only if this draft has ended the session, because its connection closes with that commit.
func (d *draft) findAppliedVersion(ended *Session, request *Request) (version uint64, isApplied bool) {
	switch member := d.roster.FindParticipant(request.ParticipantID); {
	case request.Leave || request.Change != nil || request.Moderate != nil:
		return ended.LastRequestVersion, request.ID == ended.LastRequestID
	case !member.HasSession(ended.ID):
	case request.Chat != nil:
		return d.getChatVersion(member, request.ID), d.hasChatMessage(member, request.ID)
	case request.Vote != nil:
		key := voterKey{request.Vote.PollID, member.ID}
		return d.roster.polls.getVoteVersion(member, request), cmp.Or(d.polls.requestKeys[key], d.roster.polls.requestKeys[key]) == formatRequestKey(member.Index, request.ID)
	case request.Caption != nil:
		return ended.LastCaptionVersion, request.ID == ended.LastCaptionRequestID && ended.CaptionOutcome == captionAccepted
	}
	return 0, false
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

func (d *draft) applyJoin(request *Request) *signaling.Error {
	join := request.Join
	err := d.checkJoin(request.Origin, join)
	if err == ErrWaiting {
		return d.enterLobby(request)
	}
	if err != nil || join.IsLobbyOnly {
		return err
	}
	if join.Member.Role == signaling.RoleRecorder {
		d.addRecorder(request)
		return nil
	}
	if d.head.Lesson.ID == 0 {
		d.startLesson()
	}
	if join.LessonID != 0 && join.LessonID != d.head.Lesson.ID {
		d.head.Lesson.LostID = join.LessonID
	}
	participant := d.editRecord(request.ParticipantID)
	participant.advanceJoinFence(request.SessionID, join)
	if d.endWait(participant.ID); participant.hasLobbyEntry(request.SessionID) {
		participant.LobbyEntry = LobbyEntry{}
	}
	participant.resolveRestrictions(join.Member.Role)
	replaced, state := participant.Member, d.getInitialState(participant, request.SessionID, join)
	d.endSession(participant, ReasonReplaced)
	participant.Member = signaling.Member{
		ID:          request.ParticipantID,
		Index:       join.Member.Index,
		Name:        join.Member.Name,
		Role:        join.Member.Role,
		MemberState: state,
		Permission:  participant.Permission,
		HandOrder:   replaced.HandOrder,
		Spotlighted: replaced.Spotlighted,
		Captioner:   replaced.Captioner,
		Room:        replaced.Room,
	}
	participant.MemberState = restrictState(&participant.Member, d.head.Settings)
	participant.IsAdmitted = true
	participant.Session = Session{
		ID:                 request.SessionID,
		ConnectionSequence: request.ConnectionSequence,
		JoinUnixMs:         d.orderedUnixMs,
		JoinLeadMs:         d.orderedUnixMs - d.unixMs,
		LessonID:           d.head.Lesson.ID,
		Token:              join.Token,
		SlotLayers:         join.SlotLayers,
		HasMedia:           join.HasMedia,
	}
	d.memberCount++
	if participant.isTeacher() {
		d.teacherCount++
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
	if err := d.checkRoomChange(participant, change.Room); err != nil {
		return err
	}
	member := participant.Member
	if change.Microphone != nil {
		member.Microphone, member.ScreenAudioOnly = *change.Microphone, *change.Microphone && change.ScreenAudioOnly
	}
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
	member.AskedToSpeak = member.AskedToSpeak && member.Microphone == participant.Microphone && change.Hand == nil
	d.editRecord(participant.ID).Member = member
	if change.Room != nil {
		d.moveParticipant(d.editRecord(participant.ID), *change.Room)
	}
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
	if participant.IsListed() {
		d.logSessionEvent(EventLeft, participant, reason)
		d.memberCount--
	}
	if participant.isTeacher() {
		d.teacherCount--
		d.hasTeacherLeft = true
	}
	ended := participant.Session
	ended.EndReason, ended.SlotLayers, ended.Refusal, ended.Token = reason, nil, Refusal{}, Token{}
	sessions := append(participant.EndedSessions, ended)
	participant.EndedSessions = sessions[max(0, len(sessions)-maxEndedSessionCount):]
	participant.Session = Session{}
	participant.Member = signaling.Member{
		ID: participant.ID, Name: participant.Name, Role: participant.Role, Permission: participant.Permission, Captioner: participant.Captioner, Room: participant.Room,
	}
}

func (d *draft) logSessionEvent(kind EventKind, participant *Participant, reason EndReason) {
	d.byteCount += participant.estimateEventBytes()
	d.events = append(d.events, Event{
		Kind:          kind,
		UnixMs:        d.orderedUnixMs,
		LessonID:      d.head.Lesson.ID,
		ParticipantID: participant.ID,
		Name:          participant.Name,
		Role:          participant.Role,
		JoinUnixMs:    participant.Session.JoinUnixMs,
		Detail:        string(reason),
	})
}
