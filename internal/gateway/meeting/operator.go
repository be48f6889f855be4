package meeting

import (
	"cmp"
	"context"
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
)

var errDecisionInRevivedLesson = &signaling.Error{
	Code: signaling.CodeUnavailable, Message: "a restore of the store has revived the lesson, and no member has returned yet; retry, name it with lesson_id, or end it first",
}

// Call is an operator's request. With none of Moderate, Chat, Caption and ParticipantID it describes the meeting.
type Call struct {
	// CallerID is recorded in the audit log. It must not be empty.
	CallerID string              `json:"caller_id"`
	Moderate *signaling.Moderate `json:"moderate,omitempty"`
	Chat     *signaling.Chat     `json:"chat,omitempty"`
	Caption  *signaling.Caption  `json:"caption,omitempty"`
	// LessonID, unless it is zero, makes the call fail with roster.ErrOtherLesson in any other lesson.
	LessonID int64 `json:"lesson_id,omitempty"`
	// ParticipantID asks for that member's downlink.
	ParticipantID string `json:"participant_id,omitempty"`
	// AsksForAnnouncement is answered from the committed roster, also in another lesson than LessonID. It needs no CallerID.
	AsksForAnnouncement bool `json:"asks_for_announcement,omitempty"`
}

// IsWrite reports whether a repetition of the call could have a second effect.
func (c *Call) IsWrite() bool { return c.Moderate != nil || c.Chat != nil || c.Caption != nil }

// Reply has Error, or the field that the Call asks for. Participant is nil if there is no such member.
type Reply struct {
	Error           *signaling.Error           `json:"error,omitempty"`
	Acknowledgement *signaling.Acknowledgement `json:"acknowledgement,omitempty"`
	Meeting         *Description               `json:"meeting,omitempty"`
	Participant     *ParticipantDescription    `json:"participant,omitempty"`
	Announcement    *Announcement              `json:"announcement,omitempty"`
}

// Description is the state of a running meeting.
type Description struct {
	ID           string                    `json:"id"`
	OwnerGateway string                    `json:"owner_gateway"`
	Assignment   *signaling.Assignment     `json:"assignment"`
	Roster       *signaling.RosterSnapshot `json:"roster"`
	Lobby        *signaling.Lobby          `json:"lobby"`
	Bans         signaling.Bans            `json:"bans"`
	// LessonID is absent between two unscheduled lessons.
	LessonID int64           `json:"lesson_id,omitempty"`
	Poll     *signaling.Poll `json:"poll,omitempty"`
}

// ParticipantDescription is one member with its connections.
type ParticipantDescription struct {
	signaling.Member
	// Gateway is empty while the member has no WebSocket, and Forwarder while it has no transport.
	Gateway   string `json:"gateway,omitempty"`
	Forwarder string `json:"forwarder,omitempty"`
	// Connected is the state of the media transport.
	Connected    bool              `json:"connected"`
	EstimateKbps uint32            `json:"estimate_kbps"`
	Tiles        []TileDescription `json:"tiles"`
}

// TileDescription compares what a viewer requests with what it gets.
type TileDescription struct {
	// ParticipantID is empty if the source's publisher has left.
	ParticipantID string `json:"participant_id"`
	// Kind is "camera" or "screen".
	Kind           string `json:"kind"`
	RequestedLayer uint8  `json:"requested_layer"`
	// ForwardedLayer is nil if the forwarder last reported no layer.
	ForwardedLayer *uint32 `json:"forwarded_layer"`
	Suspended      bool    `json:"suspended"`
}

// RunCall blocks until the store has committed call, or has confirmed that this gateway's
// view is current. It returns nil, and has no effect, if the meeting is not loaded yet or has ended.
func (m *Meeting) RunCall(call *Call) *Reply {
	if m.isQueueFull() {
		return &Reply{Error: AddRetryInterval(&signaling.Error{Code: signaling.CodeOverloaded, Message: "the meeting has too many queued messages"})}
	}
	if call.Moderate != nil {
		// An earlier edit of the schedule must not apply after an action that lifts its restriction.
		if err := m.refreshLessons(context.Background()); err != nil {
			return &Reply{Error: AddRetryInterval(err)}
		}
	}
	replies := make(chan *Reply, 1)
	m.tasks.Push(func() {
		if m.isRejecting.Load() || m.roster == nil {
			close(replies)
			return
		}
		if call.AsksForAnnouncement {
			replies <- &Reply{Announcement: m.buildAnnouncement(call.LessonID)}
			return
		}
		if call.Moderate != nil && call.Moderate.Action != signaling.ActionEnd && call.LessonID == 0 && m.roster.IsUnscheduledRevived() {
			replies <- &Reply{Error: AddRetryInterval(errDecisionInRevivedLesson)}
			return
		}
		request := &roster.Request{
			OperatorID:       call.CallerID,
			OperatorLessonID: call.LessonID,
			Moderate:         call.Moderate,
			Chat:             call.Chat,
			Caption:          call.Caption,
			LobbyVersion:     m.roster.GetVersion(),
			Tag:              operatorRequest{call, replies},
		}
		m.submitToRoster(request, func(err *signaling.Error) { replies <- &Reply{Error: AddRetryInterval(err)} })
	})
	select {
	case reply := <-replies:
		return reply
	case <-m.ctx.Done():
		return &Reply{Error: AddRetryInterval(&signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "the meeting changed its owner during the call"})}
	}
}

func (m *Meeting) buildReply(call *Call, outcome roster.Outcome) *Reply {
	switch {
	case outcome.Err != nil:
		return &Reply{Error: AddRetryInterval(outcome.Err)}
	case call.IsWrite():
		return &Reply{Acknowledgement: &signaling.Acknowledgement{RosterVersion: outcome.Version}}
	case call.ParticipantID != "":
		return &Reply{Participant: m.describeParticipant(call.ParticipantID)}
	default:
		meetingID, _ := lesson.ParseKey(m.id)
		lobby := m.roster.GetLobby()
		lobby.Version = 0 // The HTTP API takes no lobby_version.
		return &Reply{Meeting: &Description{
			meetingID, m.services.GatewayName, describeAssignment(m.assignment), m.roster.GetSnapshot(), lobby, *m.roster.ListBans(), cmp.Or(m.getScheduledID(), m.roster.GetLesson().ID),
			m.roster.DescribePollForTeacher(),
		}}
	}
}

func (m *Meeting) describeParticipant(participantID string) *ParticipantDescription {
	participant := m.roster.FindParticipant(participantID)
	if !participant.IsMember() {
		return nil
	}
	downlink := m.media.DescribeDownlink(participant.Index)
	description := &ParticipantDescription{
		Member: participant.Member, Connected: downlink.IsConnected, EstimateKbps: downlink.Status.GetEstimateKbps(), Tiles: []TileDescription{},
	}
	if client := m.sessions.findClient(participant.Index); client != nil {
		description.Gateway = client.source.GatewayName
	}
	description.Forwarder = findAssignedForwarder(m.assignment, downlink.Forwarder).GetNode().GetName()
	if downlink.Requested != nil {
		for _, tile := range downlink.Requested.Tiles {
			description.Tiles = append(description.Tiles, m.describeTile(tile, downlink.Status))
		}
	}
	return description
}

func (m *Meeting) describeTile(tile signaling.Tile, status *clusterpb.ViewerStatus) TileDescription {
	description := TileDescription{Kind: "camera", RequestedLayer: tile.MaxLayer, Suspended: slices.Contains(status.GetSuspendedSourceIds(), uint32(tile.SourceID))}
	if tile.SourceID.GetKind() == signaling.SourceScreen {
		description.Kind = "screen"
	}
	if publisher := m.sessions.byIndex[tile.SourceID.GetMemberIndex()]; publisher != nil {
		description.ParticipantID = publisher.key.participantID
	}
	for _, forwarded := range status.GetTiles() {
		if forwarded.SourceId == uint32(tile.SourceID) && !description.Suspended {
			description.ForwardedLayer = &forwarded.MaxLayer
		}
	}
	return description
}
