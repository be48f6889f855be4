package simulator

import (
	"log/slog"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/loadtest/virtual"
	"github.com/galewood-learning/galemeet/internal/membership"
	"github.com/galewood-learning/galemeet/internal/roster"
	productionstore "github.com/galewood-learning/galemeet/internal/store"
)

const (
	gatewayURLPrefix = "https://"
	// flowHeartbeatInterval spaces the deferred roster updates, which no member reads in flow mode.
	flowHeartbeatInterval = 15 * time.Second
	// meetingIdleMargin is added to the member timeout, the longest timer of a meeting without restrictions.
	meetingIdleMargin = 2 * time.Second
)

// gateway runs real meetings. It implements meeting.Cluster and meeting.Observer, and its CPU is unlimited.
type gateway struct {
	*node
	services    meeting.Services
	meetings    map[string]*ownedMeeting
	links       map[uint64]*controlLink
	resolver    *resolver
	memberCount int
	joinCount   uint64
}

// ownedMeeting has its own process, so that it can be idle while others are not.
type ownedMeeting struct {
	*meeting.Meeting
	gateway *gateway
	process *virtual.Process
}

func startGateway(n *node) {
	c := n.cluster
	g := &gateway{node: n, meetings: map[string]*ownedMeeting{}, links: map[uint64]*controlLink{}, resolver: newResolver(n)}
	n.gateway, n.registration = g, &clusterpb.Node{Role: clusterpb.NodeRole_NODE_ROLE_GATEWAY, Name: n.name, Zone: n.zone.Name, PublicUrl: gatewayURLPrefix + n.name}
	heartbeatInterval := signaling.HeartbeatInterval
	if !c.hasMedia {
		heartbeatInterval = flowHeartbeatInterval
	}
	g.services = meeting.Services{
		GatewayName: n.name, RosterOptions: roster.Options{MemberTimeout: c.config.Gateway.MemberTimeout}, ChatBudget: meeting.NewChatBudget(), InputLimiter: &meeting.InputLimiter{},
		Rosters: c.store.newCommitter(n.Process, productionstore.DefaultGroupInterval, productionstore.DefaultRequestTimeout),
		Leader:  leaderClient{caller: n}, Cluster: g, Observer: g, Logger: slog.New(slog.DiscardHandler),
		PromptMessages: meeting.NewPromptMessageLimiter(), GetHeartbeatInterval: func() time.Duration { return heartbeatInterval },
	}
	n.Repeat(membership.LoadReportInterval, func() {
		n.sendLoadReport(&clusterpb.LoadReport{Gateway: &clusterpb.GatewayLoad{
			Incarnation: n.registration.Incarnation, OwnedMeetingCount: uint32(len(g.meetings)), OwnedMemberCount: uint32(g.memberCount), JoinCount: g.joinCount,
		}})
	})
}

// sendLoadReport models the way through the zone controllers.
func (n *node) sendLoadReport(report *clusterpb.LoadReport) {
	age := n.zone.reportDelay
	n.Schedule(age+leaderLatency, func() {
		n.cluster.control.updateLeader(func(now time.Duration, leader *core.Leader) {
			leader.ApplyLoad(now, n.registration.Incarnation, age, report)
		})
	})
}

// applyAssignment starts, updates or stops a meeting. It returns the meeting if assignment gives it to this gateway.
func (g *gateway) applyAssignment(assignment *clusterpb.Assignment) *ownedMeeting {
	id := assignment.MeetingId
	if owned := g.meetings[id]; owned != nil {
		owned.process.NoteInput()
		if owned.SetAssignment(assignment); assignment.OwnerEpoch <= owned.GetOwnerEpoch() {
			return owned
		}
		delete(g.meetings, id)
	}
	if assignment.Owner.GetIncarnation() != g.registration.Incarnation {
		return nil
	}
	owned, services := &ownedMeeting{gateway: g, process: g.NewChild()}, g.services
	if !g.cluster.hasMedia {
		owned.process.SetIdleTimeout(services.RosterOptions.MemberTimeout + meetingIdleMargin)
	}
	services.System, services.ReadClock, services.Forwarders = owned.process, owned.process.ReadClock, owned
	isNew := assignment.IsCreation && g.cluster.store.attendance[id].CreatedAt == 0
	owned.Meeting = meeting.Start(&services, assignment, isNew, func(*meeting.Meeting) {
		if g.meetings[id] == owned {
			delete(g.meetings, id)
		}
	})
	g.meetings[id] = owned
	return owned
}

// GetAvailableSince converts the time of the last election to the clock of now.
func (g *gateway) GetAvailableSince(now time.Duration, _ string) time.Duration {
	if g.cluster.control.leader == nil {
		return now
	}
	return now - (g.GetTime() - g.cluster.control.electionTime)
}

func (g *gateway) GetGatewayURLs() (urls, zones []string)           { return nil, nil }
func (g *gateway) BeginJoin(int, bool) bool                         { return true }
func (g *gateway) SelectShard(string) int                           { return 0 }
func (g *gateway) EndJoin(int)                                      {}
func (g *gateway) ObserveRefusal(signaling.ErrorCode)               {}
func (g *gateway) ObserveCommit(time.Duration, roster.CommitStatus) {}
func (g *gateway) ObserveRehome(bool)                               {}
func (g *gateway) AddMembers(count int)                             { g.memberCount += count }

func (g *gateway) ObserveJoin(_ time.Duration, isResume bool) {
	if !isResume {
		g.joinCount++
	}
}
