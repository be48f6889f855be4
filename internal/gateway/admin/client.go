// Package admin performs and audits an operator's requests, for both the HTTP API and the
// commands. It runs in any process with a gateway's or an operator's certificate.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/fairslots"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// CallTimeout outlasts the failover of a gateway or of the global leader.
	CallTimeout   = 5 * time.Second
	retryInterval = 100 * time.Millisecond
	// maxResponseBytes fits a page of schedules with the longest policies.
	maxResponseBytes = 32 << 20

	// CodeNotFound is the code for a meeting that is not running, or a participant who is not a member.
	CodeNotFound signaling.ErrorCode = "not_found"
)

// errRetry is a failure without an effect.
var errRetry = errors.New("the meeting's owner gateway is unreachable")

// Client is safe for concurrent use. Its errors are of type *signaling.Error.
type Client struct {
	environment           *node.Environment
	leader                clusterpb.GlobalControllerClient
	store                 *store.Client
	outbox                *events.Outbox
	importSlot            *importSlot
	listSlots, querySlots *fairslots.Slots
	responses             responseBudget
	// teacherTokenLimiters has a *rate.Limiter for each getCallerKey.
	teacherTokenLimiters sync.Map
	owners               ownerConnections
	onDemand             lookupQueue
	// openDatabase is called on demand, because most commands run without the database's URL.
	openDatabase         func() (*database.Database, error)
	openTables           func() (*eventdb.Tables, error)
	openRecordingStorage func() (storage.Storage, error)
	currentScopes        *lru.Cache[currentScope, struct{}]
}

// NewClient returns a client that reaches the store through storeClient.
func NewClient(environment *node.Environment, storeClient *store.Client) *Client {
	outbox, openDatabase := events.NewOutbox(storeClient), sync.OnceValues(func() (*database.Database, error) { return database.Open(environment.Config) })
	currentScopes, _ := lru.New[currentScope, struct{}](maxCurrentScopeCount) // It fails only for a size below 1.
	return &Client{
		environment: environment, leader: clusterpb.NewGlobalControllerClient(environment.GlobalLeader),
		store: storeClient, outbox: outbox, openDatabase: openDatabase,
		openTables: sync.OnceValues(func() (*eventdb.Tables, error) {
			opened, err := openDatabase()
			if err != nil {
				return nil, err
			}
			return eventdb.NewAttached(opened, outbox), nil
		}),
		openRecordingStorage: sync.OnceValues(func() (storage.Storage, error) { return storage.Open(environment.Config) }),
		currentScopes:        currentScopes,
		importSlot:           newImportSlot(),
		listSlots:            fairslots.New(maxLargeListCount, 1),
		querySlots:           fairslots.New(maxQueryCount, maxCallerQueryCount),
	}
}

// MeetingSummary is one entry of ListMeetings.
type MeetingSummary struct {
	ID string `json:"id"`
	// LessonID is zero for an unscheduled lesson.
	LessonID     int64    `json:"lesson_id,omitzero"`
	Zone         string   `json:"zone"`
	MemberCount  uint32   `json:"member_count"`
	OwnerGateway string   `json:"owner_gateway"`
	Forwarders   []string `json:"forwarders"`
}

// ListMeetings returns the lessons that have members, in order of their lesson.FormatKey.
func (c *Client) ListMeetings(ctx context.Context, request PageRequest) (Page[MeetingSummary], error) {
	if meetingID, _ := lesson.ParseKey(request.Token); request.Token != "" && auth.ValidateID("", meetingID) != nil {
		return Page[MeetingSummary]{}, errInvalidPageToken
	}
	return collectPage(request, func(token string, limit uint32) ([]MeetingSummary, error) {
		if token != request.Token {
			if err := c.acquireListSlot(ctx); err != nil {
				return nil, err
			}
		}
		response, err := callLeader(ctx, c.leader.ListMeetings, &clusterpb.ListMeetingsRequest{
			MeetingIdPrefix: request.MeetingIDPrefix, ExcludedSchoolNames: request.ExcludedSchoolNames, AfterMeetingId: token, Limit: limit,
		})
		summaries := make([]MeetingSummary, len(response.GetMeetings()))
		for index, entry := range response.GetMeetings() {
			assignment := entry.Assignment
			meetingID, lessonID := lesson.ParseKey(assignment.MeetingId)
			summaries[index] = MeetingSummary{meetingID, lessonID, assignment.Zone, entry.MemberCount, assignment.Owner.GetName(), []string{}}
			for _, assigned := range assignment.Forwarders {
				summaries[index].Forwarders = append(summaries[index].Forwarders, assigned.Node.Name)
			}
		}
		return summaries, err
	}, func(summary MeetingSummary) string { return lesson.FormatKey(summary.ID, summary.LessonID) })
}

// DescribeMeeting returns the roster, lobby and assignment of a running meeting.
// Here and in the other calls of an owner, lessonID is ResolveMeetingRequest.lesson_id, which may be zero.
func (c *Client) DescribeMeeting(ctx context.Context, callerID, meetingID string, lessonID int64) (*meeting.Description, error) {
	reply, err := c.callOwner(ctx, meetingID, lessonID, &meeting.Call{CallerID: callerID})
	return reply.Meeting, err
}

// DescribeParticipant returns a member's connections and layers.
func (c *Client) DescribeParticipant(ctx context.Context, callerID, meetingID string, lessonID int64, participantID string) (*meeting.ParticipantDescription, error) {
	if err := auth.ValidateID("participant ID", participantID); err != nil {
		return nil, RejectInput(err)
	}
	reply, err := c.callOwner(ctx, meetingID, lessonID, &meeting.Call{CallerID: callerID, ParticipantID: participantID})
	if err == nil && reply.Participant == nil {
		return nil, &signaling.Error{Code: CodeNotFound, Message: "the participant is not a member of the meeting"}
	}
	return reply.Participant, err
}

// Moderate applies a teacher's action to a running meeting, and returns after its commit.
func (c *Client) Moderate(ctx context.Context, callerID, meetingID string, lessonID int64, moderate *signaling.Moderate) (*signaling.Acknowledgement, error) {
	if err := meeting.ValidateModeration(moderate); err != nil {
		return nil, RejectInput(err)
	}
	reply, err := c.callOwner(ctx, meetingID, lessonID, &meeting.Call{CallerID: callerID, Moderate: moderate})
	return reply.Acknowledgement, err
}

// SendChat adds a message to the chat of a running meeting, and returns after its commit.
func (c *Client) SendChat(ctx context.Context, callerID, meetingID string, lessonID int64, chat *signaling.Chat) (*signaling.Acknowledgement, error) {
	if err := meeting.ValidateChat(chat); err != nil {
		return nil, RejectInput(err)
	}
	reply, err := c.callOwner(ctx, meetingID, lessonID, &meeting.Call{CallerID: callerID, Chat: chat})
	return reply.Acknowledgement, err
}

func (c *Client) callOwner(ctx context.Context, meetingID string, lessonID int64, call *meeting.Call) (meeting.Reply, error) {
	return c.callKnownOwner(ctx, nil, meetingID, lessonID, call)
}

// callKnownOwner sends its first attempt to the owner in assignment, unless that is nil.
func (c *Client) callKnownOwner(ctx context.Context, assignment *clusterpb.Assignment, meetingID string, lessonID int64, call *meeting.Call) (meeting.Reply, error) {
	call.LessonID = lessonID
	encodedCall, err := json.Marshal(call)
	if err = errors.Join(err, auth.ValidateID("meeting ID", meetingID)); err != nil {
		return meeting.Reply{}, RejectInput(err)
	}
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	lookup := &clusterpb.ResolveMeetingRequest{MeetingId: meetingID, ResolveLesson: true, LessonId: lessonID, LookupOnly: true}
	for ; ; assignment = nil {
		if assignment == nil {
			resolved, err := callLeader(ctx, c.leader.ResolveMeeting, lookup)
			if err != nil {
				return meeting.Reply{}, err
			}
			assignment = resolved.GetAssignment()
		}
		reply, err := c.attemptCall(ctx, assignment, encodedCall, call.IsWrite())
		if !errors.Is(err, errRetry) {
			return reply, err
		}
		if !clock.Sleep(ctx, retryInterval) {
			return reply, &signaling.Error{Code: signaling.CodeUnavailable, Message: err.Error()}
		}
	}
}

func (c *Client) attemptCall(ctx context.Context, assignment *clusterpb.Assignment, encodedCall []byte, isWrite bool) (reply meeting.Reply, err error) {
	owner := assignment.GetOwner()
	dialOwner := func() (*grpc.ClientConn, error) {
		return c.environment.Network.Dial(owner.GetControlAddress(), pki.RoleGateway)
	}
	var connection *grpc.ClientConn
	// A write needs its own connection: on a shared one that is dead, its outcome would be unknown.
	if !isWrite {
		connection, err = c.owners.getConnection(owner.GetIncarnation(), dialOwner)
	} else if connection, err = dialOwner(); err == nil {
		defer connection.Close()
	}
	if err != nil {
		return reply, errRetry
	}
	// gRPC fills in the peer once the request has left this process.
	var callee peer.Peer
	request := &clusterpb.MeetingCall{MeetingId: assignment.GetMeetingId(), Call: encodedCall}
	response, err := clusterpb.NewGatewayClient(connection).CallMeeting(ctx, request, grpc.Peer(&callee))
	if err == nil {
		err = json.Unmarshal(response.Reply, &reply)
	}
	switch {
	case err != nil && (!isWrite || callee.Addr == nil || status.Code(err) == codes.FailedPrecondition):
		return reply, errRetry
	case err != nil:
		return reply, &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "the meeting's owner gateway did not answer"}
	case reply.Error != nil:
		return reply, reply.Error
	}
	return reply, nil
}

// callLeader repeats an idempotent method of the global leader while no replica leads, for
// at most CallTimeout. Its error is a *signaling.Error.
func callLeader[Request, Response any](ctx context.Context, method func(context.Context, Request, ...grpc.CallOption) (Response, error), request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	for {
		response, err := method(ctx, request, grpc.MaxCallRecvMsgSize(maxResponseBytes))
		code := signaling.CodeUnavailable
		switch status.Code(err) {
		case codes.OK:
			return response, nil
		case codes.NotFound:
			code = CodeNotFound
		case codes.InvalidArgument, codes.FailedPrecondition:
			code = signaling.CodeInvalidRequest
		case codes.ResourceExhausted:
			code = signaling.CodeOverloaded
		case codes.Unavailable:
			if clock.Sleep(ctx, retryInterval) {
				continue
			}
		}
		return response, &signaling.Error{Code: code, Message: status.Convert(err).Message()}
	}
}

// RejectInput returns the error for a request whose validation failed with cause.
func RejectInput(cause error) error {
	return &signaling.Error{Code: signaling.CodeInvalidRequest, Message: cause.Error()}
}
