package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarderlink"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/system"
)

var errVirtualLeaderLost = errors.New("the global leader did not answer")

// virtualGateway is a real router and registry with in-memory transports. It never deletes a cached route.
type virtualGateway struct {
	clusterpb.GlobalControllerClient
	cluster     *virtualCluster
	router      *router
	incarnation uint64
	isKilled    bool
}

func (c *virtualCluster) startGateway(index int) {
	name := fmt.Sprint("gateway-", index)
	g := &virtualGateway{cluster: c, incarnation: c.registerNode(clusterpb.NodeRole_NODE_ROLE_GATEWAY, name)}
	g.router = &router{gatewayName: name, keyring: c.keyring, cluster: g, resolver: newResolver(g, g.SelectShard), proxies: g, registry: newRegistry(&meeting.Services{
		System: system.Real{}, GatewayName: name, Rosters: c, Forwarders: g, Leader: g, Cluster: g, Observer: g, ReadClock: c.readClock,
		Logger: slog.New(slog.DiscardHandler), PromptMessages: meeting.NewPromptMessageLimiter(), ChatBudget: meeting.NewChatBudget(), InputLimiter: &meeting.InputLimiter{},
		GetHeartbeatInterval: func() time.Duration { return signaling.HeartbeatInterval },
		ReadAssignment:       c.readAssignment,
		ReadLeaderUnixMs:     func() int64 { return time.Now().UnixMilli() },
		CheckRevocation:      func(*auth.Claims) *signaling.Error { return nil },
	})}
	g.router.registry.setIncarnation(g.incarnation)
	c.gateways[index] = g
}

func (c *virtualCluster) restartGateway(index int) {
	const leaseDuration = 1500 * time.Millisecond
	killed := c.gateways[index]
	killed.isKilled = true
	killed.router.registry.setIncarnation(0)
	for _, client := range c.clients {
		if client.connection != nil && client.connection.gateway == killed {
			client.reconnectAfter(virtualRetryInterval)
		}
	}
	c.updateAfter(leaseDuration, func() {
		if c.expiredNodes = append(c.expiredNodes, killed.incarnation); c.leader != nil {
			c.leader.ExpireNodes(c.readClock(), c.expiredNodes)
		}
		c.startGateway(index)
	})
}

func (c *virtualCluster) findGateway(incarnation uint64) *virtualGateway {
	for _, g := range c.gateways {
		if g.incarnation == incarnation && !g.isKilled {
			return g
		}
	}
	return nil
}

// callLeader returns the reply that call gets, or errVirtualLeaderLost.
func (c *virtualCluster) callLeader(call func(core.Reply)) (*clusterpb.AssignmentResponse, error) {
	type outcome struct {
		response *clusterpb.AssignmentResponse
		err      error
	}
	outcomes := make(chan outcome, 1)
	c.update(func() {
		if c.leader != nil {
			c.leader.SetWallTime(time.Now())
			call(func(response *clusterpb.AssignmentResponse, err error) { outcomes <- outcome{response, err} })
		}
	})
	select {
	case result := <-outcomes:
		if errors.Is(result.err, core.ErrNotFound) {
			return nil, status.Error(codes.NotFound, result.err.Error())
		}
		return result.response, result.err
	case <-time.After(20 * virtualStoreLatency):
		return nil, errVirtualLeaderLost
	}
}

func (c *virtualCluster) reportRosterHeads(listKeys func() []string) error {
	_, err := c.callLeader(func(reply core.Reply) {
		heads := map[string]*clusterpb.RosterHeadRecord{}
		for _, key := range listKeys() {
			if stored := c.rosters[key]; stored != nil {
				state, _ := stored.ReadState()
				heads[key] = &clusterpb.RosterHeadRecord{
					LessonId: state.Head.Lesson.ID, Ended: state.Head.IsEnded, EmptySinceUnixMs: state.Head.EmptySinceUnixMs,
					LessonNumber: state.Head.LessonNumber, Stops: &clusterpb.StopVersionsRecord{Session: state.Head.Stops.Session},
				}
			}
		}
		c.leader.SetRosterHeads(heads, func() { reply(nil, nil) })
	})
	return err
}

// setSchedule makes the calls of the global controller's service.
func (c *virtualCluster) setSchedule(request *clusterpb.SetScheduleRequest) error {
	err := c.reportRosterHeads(func() []string { return c.leader.ListRosterKeys(request) })
	if err == nil {
		_, err = c.callLeader(func(reply core.Reply) { c.leader.SetSchedule(time.Now(), request, func(err error) { reply(nil, err) }) })
	}
	return err
}

func (g *virtualGateway) ResolveMeeting(_ context.Context, request *clusterpb.ResolveMeetingRequest, _ ...grpc.CallOption) (*clusterpb.AssignmentResponse, error) {
	if request.IsTeacher {
		if err := g.cluster.reportRosterHeads(func() []string { return g.cluster.leader.ListTerminableKeys(request.MeetingId) }); err != nil {
			return nil, err
		}
	}
	return g.cluster.callLeader(func(reply core.Reply) { g.cluster.leader.ResolveMeeting(g.cluster.readClock(), request, reply) })
}

func (g *virtualGateway) LookUpMeetings(ctx context.Context, request *clusterpb.LookUpMeetingsRequest, _ ...grpc.CallOption) (*clusterpb.LookUpMeetingsResponse, error) {
	batch := &clusterpb.LookUpMeetingsResponse{}
	for _, lookup := range request.Lookups {
		response, err := g.ResolveMeeting(ctx, lookup)
		batch.Results = append(batch.Results, &clusterpb.LookupResult{Response: response, ErrorCode: uint32(status.Code(err))})
	}
	return batch, nil
}

func (g *virtualGateway) EndMeeting(_ context.Context, request *clusterpb.EndMeetingRequest, _ ...grpc.CallOption) (*clusterpb.EndMeetingResponse, error) {
	_, err := g.cluster.callLeader(func(reply core.Reply) { g.cluster.leader.EndMeeting(request, func(err error) { reply(nil, err) }) })
	return &clusterpb.EndMeetingResponse{}, err
}

func (g *virtualGateway) Open(ctx context.Context, owner *clusterpb.Node, selected *clusterpb.Assignment, connection meeting.Connection, payload []byte, age time.Duration) (proxy.Upstream, error) {
	var callee *virtualGateway
	if g.cluster.update(func() { callee = g.cluster.findGateway(owner.Incarnation) }); callee != nil {
		open := &clusterpb.ProxyFrame{Payload: payload, AssignmentKey: selected.GetMeetingId(), AssignmentEpoch: selected.GetEpoch(), GatewayName: g.router.gatewayName, ConnectionAgeMs: uint32(age.Milliseconds())}
		if upstream := callee.router.attachProxied(ctx, connection, open); upstream != nil {
			return upstream, nil
		}
	}
	return nil, proxy.ErrRejected
}

func (g *virtualGateway) getIncarnation() uint64                              { return g.incarnation }
func (*virtualGateway) holdsLease() bool                                      { return true }
func (*virtualGateway) RetainLinks([]*clusterpb.Node)                         {}
func (*virtualGateway) GetAvailableSince(time.Duration, string) time.Duration { return 0 }
func (*virtualGateway) GetGatewayURLs() (urls, zones []string)                { return nil, nil }
func (*virtualGateway) ReportFailedPath(lease.Path)                           {}
func (*virtualGateway) BeginJoin(int, bool) bool                              { return true }
func (*virtualGateway) SelectShard(string) int                                { return 0 }
func (*virtualGateway) EndJoin(int)                                           {}
func (*virtualGateway) ObserveJoin(time.Duration, bool)                       {}
func (*virtualGateway) ObserveRefusal(signaling.ErrorCode)                    {}
func (*virtualGateway) ObserveCommit(time.Duration, roster.CommitStatus)      {}
func (*virtualGateway) ObserveRehome(bool)                                    {}
func (*virtualGateway) AddMembers(int)                                        {}

func (*virtualGateway) OpenChannel(node *clusterpb.Node, _ string, handler forwarderlink.Handler) forwarderlink.Channel {
	return &virtualForwarder{node.Incarnation, handler}
}

// virtualForwarder accepts every command.
type virtualForwarder struct {
	incarnation uint64
	handler     forwarderlink.Handler
}

func (*virtualForwarder) Resume() {}
func (*virtualForwarder) Close()  {}

func (f *virtualForwarder) Send(commands ...*clusterpb.Command) {
	for _, command := range commands {
		f.sendCommand(command)
	}
}

func (f *virtualForwarder) sendCommand(command *clusterpb.Command) {
	event := &clusterpb.Event{RequestId: command.RequestId}
	if command.GetSyncMeeting() != nil {
		event.Kind = &clusterpb.Event_MeetingSynced{MeetingSynced: &clusterpb.MeetingSynced{}}
	} else if command.GetAdmit() != nil {
		event.Kind = &clusterpb.Event_Admitted{Admitted: &clusterpb.Admitted{}}
	}
	if command.RequestId != 0 {
		f.handler.HandleForwarderEvents(f.incarnation, event)
	}
}

func (*virtualGateway) readStoredOwners(context.Context, string) []*clusterpb.Node { return nil }
