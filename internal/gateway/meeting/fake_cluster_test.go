package meeting

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarderlink"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
	"github.com/galewood-learning/galemeet/internal/roster/rostertest"
	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
	"github.com/galewood-learning/galemeet/internal/system"
)

const (
	commitLatency = 10 * time.Millisecond
	// stepDuration lets a request commit and its broadcast go out.
	stepDuration = 400 * time.Millisecond
)

// fakeCluster is the store, the global leader and the forwarders of one meeting, in virtual time.
type fakeCluster struct {
	gatewayURLs       []string
	shardNumber       atomic.Int32
	promptMessages    *rate.Limiter
	heartbeatInterval time.Duration
	clusterpb.GlobalControllerClient
	t         *testing.T
	store     *rostertest.Store
	startTime time.Time
	// proxiedByteCount counts consecutive messages with one payload once, as a proxy stream does.
	proxiedByteCount atomic.Int64
	lastPayload      atomic.Pointer[byte]
	// owner is the current owner's meeting.
	owner *Meeting

	mutex           sync.Mutex
	assignment      *clusterpb.Assignment
	forwarders      map[uint64]*fakeForwarder
	isStoreDown     bool
	isRestored      bool
	isLeaderDeposed bool
	availableSince  time.Duration
	// dropsCommitResults makes the store apply each commit but report roster.StatusUnknown.
	dropsCommitResults bool
	// spareForwarder is what ExtendAssignment adds. If it is zero, the call is refused.
	spareForwarder                 uint64
	retryAfterMs                   uint32
	admitCount                     int
	extensionCount, endCount       int
	silentForwarder                uint64
	failedPaths                    []lease.Path
	pendingJoinCount, maxJoinCount int
	// priorities has that of each commit, and each raise.
	priorities []commitqueue.Priority
	// events has those of the applied commits.
	events      []roster.Event
	transcriber fakeTranscriber
}

type transportKey struct{ memberIndex, transportID uint32 }

type fakeForwarder struct {
	cluster     *fakeCluster
	incarnation uint64
	handler     forwarderlink.Handler
	capacity    int
	isSilent    bool
	isClosed    bool
	// transports says whether each admission is committed.
	transports map[transportKey]bool
	tiles      map[transportKey][]*clusterpb.Tile
	publishers []*clusterpb.Publisher
	lastAdmit  *clusterpb.Admit
	rooms      map[uint32]uint32
	// lowestPublisherCount is the shortest list since the test last set it.
	lowestPublisherCount int
}

// runMeeting runs test against a new meeting on forwarder 1.
func runMeeting(t *testing.T, test func(*testing.T, *fakeCluster)) { runAssignment(t, "math", test) }

func runAssignment(t *testing.T, assignmentKey string, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &fakeCluster{t: t, store: rostertest.NewStore(), startTime: time.Now().Add(-time.Hour), forwarders: map[uint64]*fakeForwarder{}, maxJoinCount: 1000}
		c.promptMessages, c.heartbeatInterval = NewPromptMessageLimiter(), signaling.HeartbeatInterval
		c.assignment = &clusterpb.Assignment{MeetingId: assignmentKey, Forwarders: []*clusterpb.AssignedForwarder{assignForwarder(1)}}
		c.replaceOwner()
		test(t, c)
		c.owner.Stop()
		c.advance(time.Minute)
		if c.pendingJoinCount != 0 {
			t.Errorf("%d joins were counted but not ended", c.pendingJoinCount)
		}
	})
}

// advance lets virtual time pass. Between calls, the test may read the fakes without the mutex.
func (c *fakeCluster) advance(duration time.Duration) {
	// This orders those reads before later writes, for the race detector.
	c.update(func() {})
	time.Sleep(duration)
	synctest.Wait()
}

func assignForwarder(incarnation uint64) *clusterpb.AssignedForwarder {
	return &clusterpb.AssignedForwarder{Node: &clusterpb.Node{Incarnation: incarnation, Name: fmt.Sprint("forwarder-", incarnation)}}
}

// update runs change while no other goroutine uses the fakes.
func (c *fakeCluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

// commitAssignment requires c.mutex.
func (c *fakeCluster) commitAssignment(changesOwner bool, forwarders []*clusterpb.AssignedForwarder) *clusterpb.Assignment {
	c.assignment = proto.CloneOf(c.assignment)
	c.assignment.Epoch, c.assignment.Forwarders = c.store.AdvanceEpoch(changesOwner), forwarders
	if changesOwner {
		c.assignment.OwnerEpoch = c.assignment.Epoch
	}
	return c.assignment
}

func (c *fakeCluster) setForwarders(forwarders ...*clusterpb.AssignedForwarder) {
	c.update(func() { c.owner.SetAssignment(c.commitAssignment(false, forwarders)) })
}

// replaceOwner starts the meeting on another gateway, and tells the previous owner.
func (c *fakeCluster) replaceOwner() {
	previous := c.startOwner()
	if previous != nil {
		previous.SetAssignment(c.assignment)
	}
	c.advance(stepDuration)
}

func (c *fakeCluster) startOwner() (previous *Meeting) {
	services := &Services{
		System: system.Real{}, GatewayName: "owner", Rosters: c, Forwarders: c, Leader: c, Cluster: c, Observer: c,
		Logger: slog.New(slog.DiscardHandler), PromptMessages: c.promptMessages, ChatBudget: NewChatBudget(), InputLimiter: &InputLimiter{}, Transcriber: &c.transcriber,
		GetHeartbeatInterval: func() time.Duration { return c.heartbeatInterval },
		ReadClock:            func() time.Duration { return time.Since(c.startTime) },
	}
	c.update(func() {
		previous, c.owner = c.owner, Start(services, c.commitAssignment(true, c.assignment.Forwarders), c.owner == nil, func(*Meeting) {})
	})
	return previous
}

func (c *fakeCluster) Load(_ string, ownerEpoch uint64, handleResult func(roster.State, error)) {
	time.AfterFunc(commitLatency, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		switch state, storedEpoch := c.store.ReadState(); {
		case c.isStoreDown:
			handleResult(roster.State{}, context.DeadlineExceeded)
		case storedEpoch != ownerEpoch:
			handleResult(roster.State{}, rosterstore.ErrOwnerChanged)
		default:
			state.MayLackChat = c.isRestored
			handleResult(state, nil)
		}
	})
}

func (c *fakeCluster) RaisePriority(_ string, priority commitqueue.Priority) {
	c.update(func() { c.priorities = append(c.priorities, priority) })
}

func (c *fakeCluster) Commit(meetingID string, ownerEpoch uint64, commit *roster.Commit, handleResult func(roster.CommitStatus, uint64)) {
	c.RaisePriority(meetingID, commit.Priority)
	time.AfterFunc(commitLatency, func() {
		status, version := roster.StatusUnknown, uint64(0)
		c.update(func() {
			if !c.isStoreDown {
				if status, version = c.store.Apply(ownerEpoch, commit); status == roster.StatusApplied {
					c.events = append(c.events, commit.Events...)
				}
			}
			if c.dropsCommitResults {
				status, version = roster.StatusUnknown, 0
			}
		})
		handleResult(status, version)
	})
}

func (c *fakeCluster) ExtendAssignment(context.Context, *clusterpb.ExtendAssignmentRequest, ...grpc.CallOption) (*clusterpb.AssignmentResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.extensionCount++
	if c.spareForwarder == 0 {
		return &clusterpb.AssignmentResponse{Result: &clusterpb.AssignmentResponse_Refusal{Refusal: &clusterpb.Refusal{Code: string(signaling.CodeOverloaded), RetryAfterMs: c.retryAfterMs}}}, nil
	}
	assignment := c.commitAssignment(false, append(slices.Clone(c.assignment.Forwarders), assignForwarder(c.spareForwarder)))
	c.spareForwarder = 0
	return &clusterpb.AssignmentResponse{Result: &clusterpb.AssignmentResponse_Assignment{Assignment: assignment}}, nil
}

func (c *fakeCluster) ConfirmStopped(_ context.Context, request *clusterpb.ConfirmStoppedRequest, _ ...grpc.CallOption) (*clusterpb.AssignmentResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.forwarders[request.ForwarderIncarnation].isClosed {
		c.t.Error("ConfirmStopped named a forwarder that has not closed the meeting")
	}
	if request.Epoch != c.assignment.Epoch {
		return &clusterpb.AssignmentResponse{Result: &clusterpb.AssignmentResponse_Assignment{Assignment: c.assignment}}, nil
	}
	remaining := slices.DeleteFunc(slices.Clone(c.assignment.Forwarders), func(f *clusterpb.AssignedForwarder) bool { return f.Node.Incarnation == request.ForwarderIncarnation })
	return &clusterpb.AssignmentResponse{Result: &clusterpb.AssignmentResponse_Assignment{Assignment: c.commitAssignment(false, remaining)}}, nil
}

func (c *fakeCluster) EndMeeting(context.Context, *clusterpb.EndMeetingRequest, ...grpc.CallOption) (*clusterpb.EndMeetingResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.endCount++
	if c.isStoreDown {
		return nil, context.DeadlineExceeded
	}
	if !c.isLeaderDeposed {
		c.store.AdvanceEpoch(true)
	}
	return &clusterpb.EndMeetingResponse{}, nil
}

func (c *fakeCluster) GetAvailableSince(now time.Duration, _ string) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStoreDown {
		c.availableSince = now
	}
	return c.availableSince
}

func (c *fakeCluster) BeginJoin(int, bool) (isAllowed bool) {
	c.update(func() {
		if isAllowed = c.pendingJoinCount < c.maxJoinCount; isAllowed {
			c.pendingJoinCount++
		}
	})
	return isAllowed
}

func (c *fakeCluster) SelectShard(string) int { return int(c.shardNumber.Load()) }

func (c *fakeCluster) EndJoin(int) { c.update(func() { c.pendingJoinCount-- }) }
func (c *fakeCluster) ReportFailedPath(path lease.Path) {
	c.update(func() { c.failedPaths = append(c.failedPaths, path) })
}

func (c *fakeCluster) GetGatewayURLs() (urls, zones []string) {
	c.update(func() { urls = c.gatewayURLs })
	return urls, nil
}

func (c *fakeCluster) ObserveJoin(time.Duration, bool)                  {}
func (c *fakeCluster) ObserveRefusal(signaling.ErrorCode)               {}
func (c *fakeCluster) ObserveCommit(time.Duration, roster.CommitStatus) {}
func (c *fakeCluster) ObserveRehome(bool)                               {}
func (c *fakeCluster) AddMembers(int)                                   {}

func (c *fakeCluster) OpenChannel(node *clusterpb.Node, _ string, handler forwarderlink.Handler) forwarderlink.Channel {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	f := c.forwarders[node.Incarnation]
	if f == nil {
		f = &fakeForwarder{cluster: c, incarnation: node.Incarnation, capacity: signaling.MaxMeetingSize,
			transports: map[transportKey]bool{}, tiles: map[transportKey][]*clusterpb.Tile{}}
		c.forwarders[node.Incarnation] = f
	}
	f.handler = handler
	return f
}

func (f *fakeForwarder) Resume() {}
func (f *fakeForwarder) Close()  {}

func (f *fakeForwarder) Send(commands ...*clusterpb.Command) {
	for _, command := range commands {
		f.sendCommand(command)
	}
}

func (f *fakeForwarder) sendCommand(command *clusterpb.Command) {
	f.cluster.update(func() {
		if f.isSilent {
			return
		}
		if event := f.applyCommand(command); command.RequestId != 0 {
			event.RequestId = command.RequestId
			f.handler.HandleForwarderEvents(f.incarnation, event)
		}
	})
}

func convertKey(key *clusterpb.TransportKey) transportKey {
	return transportKey{key.MemberIndex, key.TransportId}
}

func (f *fakeForwarder) applyCommand(command *clusterpb.Command) *clusterpb.Event {
	switch kind := command.Kind.(type) {
	case *clusterpb.Command_SyncMeeting:
		return f.applySync(kind.SyncMeeting)
	case *clusterpb.Command_Admit:
		f.cluster.admitCount++
		if len(f.transports) >= f.capacity {
			return &clusterpb.Event{Kind: &clusterpb.Event_Refusal{Refusal: &clusterpb.Refusal{Code: string(signaling.CodeOverloaded)}}}
		}
		key := convertKey(kind.Admit.Transport)
		f.transports[key], f.tiles[key], f.lastAdmit = false, kind.Admit.Tiles, kind.Admit
		return &clusterpb.Event{Kind: &clusterpb.Event_Admitted{Admitted: &clusterpb.Admitted{IceUfrag: fmt.Sprint(command.RequestId)}}}
	case *clusterpb.Command_Commit:
		state, _ := f.cluster.store.ReadState()
		if !slices.ContainsFunc(state.Participants, func(p *roster.Participant) bool { return p.Index == kind.Commit.MemberIndex }) {
			f.cluster.t.Error("media was started for a participant who is not in the stored roster")
		}
		if slices.ContainsFunc(state.Participants, func(p *roster.Participant) bool {
			return p.Index == kind.Commit.MemberIndex && uint32(p.Room) != f.rooms[p.Index]
		}) {
			f.cluster.t.Error("media was started in another room than the stored one")
		}
		f.transports[convertKey(kind.Commit)] = true
	case *clusterpb.Command_Release:
		delete(f.transports, convertKey(kind.Release))
	case *clusterpb.Command_Subscribe:
		f.tiles[convertKey(kind.Subscribe.Transport)] = kind.Subscribe.Tiles
	case *clusterpb.Command_CloseMeeting:
		clear(f.transports)
		f.isClosed = true
	}
	return &clusterpb.Event{}
}

func (f *fakeForwarder) applySync(sync *clusterpb.SyncMeeting) *clusterpb.Event {
	f.isClosed, f.rooms = false, sync.Rooms
	if !sync.KeepPublishers {
		f.publishers, f.lowestPublisherCount = sync.Publishers, min(f.lowestPublisherCount, len(sync.Publishers))
	}
	synced := &clusterpb.MeetingSynced{}
	for key, isCommitted := range f.transports {
		if sync.Roster != nil && (!isCommitted || !slices.Contains(sync.Roster.MemberIndexes, key.memberIndex)) {
			delete(f.transports, key)
		} else {
			synced.Transports = append(synced.Transports, &clusterpb.TransportKey{MemberIndex: key.memberIndex, TransportId: key.transportID})
		}
	}
	return &clusterpb.Event{Kind: &clusterpb.Event_MeetingSynced{MeetingSynced: synced}}
}
