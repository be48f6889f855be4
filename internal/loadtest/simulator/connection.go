package simulator

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarding"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// These follow the gateway's router and its WebSockets.
const (
	routeTimeout          = 2500 * time.Millisecond
	routeRetryInterval    = 50 * time.Millisecond
	silenceReportInterval = 200 * time.Millisecond
	// pingTimeout is the mean time in which a gateway notices a vanished client.
	pingTimeout = 15 * time.Second
)

var (
	errNoOwner       = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the global controller or the meeting's owner gateway is unreachable", RetryAfterMs: 300}
	errOwnerEnded    = &signaling.Error{Code: meeting.ErrReconnect.Code, Message: meeting.ErrReconnect.Message, SameGateway: true, RetryAfterMs: 100}
	heartbeatPayload = []byte("{}")
)

type connectionTable struct {
	open   map[uint64]*connection
	lastID uint64
	// unflushed has the connections with an outbox.
	unflushed []*connection
}

// connection is the gateways' side of a client's WebSocket. It implements generator.VirtualPeer and meeting.Connection.
type connection struct {
	*cluster
	id        uint64
	entry     *gateway
	clientEnd generator.VirtualPeer
	getClaims func(token string) auth.Claims
	openTime  time.Duration
	// owner and upstream are set once a meeting has taken the connection. latency separates entry from the owner.
	owner    *ownedMeeting
	upstream *meeting.Client
	latency  time.Duration
	// isRouting means that a join looks for its meeting. heldPayloads arrive meanwhile.
	isRouting    bool
	heldPayloads [][]byte
	// silentForwarder is that of the last held report_silence.
	silentForwarder       uint64
	nextSilenceReportTime time.Duration
	// A nil payload in outbox closes the client's end.
	outbox   [][]byte
	sendTime time.Duration
	isClosed bool
}

func (g *gateway) acceptConnection(clientEnd generator.VirtualPeer, getClaims func(token string) auth.Claims) *connection {
	table := &g.cluster.connections
	table.lastID++
	c := &connection{cluster: g.cluster, id: table.lastID, entry: g, clientEnd: clientEnd, getClaims: getClaims, openTime: g.GetTime(), sendTime: g.GetTime()}
	table.open[c.id] = c
	if c.hasMedia {
		c.sendHeartbeats()
	}
	return c
}

func (c *connection) sendHeartbeats() {
	if c.GetTime() >= c.sendTime+signaling.HeartbeatInterval {
		c.Send(heartbeatPayload)
	}
	if !c.isClosed {
		c.entry.Post(c.sendTime+signaling.HeartbeatInterval-c.GetTime(), c.sendHeartbeats)
	}
}

func (c *connection) HandlePayload(payload []byte) {
	c.entry.Post(0, func() {
		switch {
		case c.isClosed:
		case c.upstream != nil:
			if meeting.IsHeartbeat(payload) {
				c.Send(heartbeatPayload)
			}
			c.postToOwner(func() { c.upstream.Deliver(payload) })
		case c.isRouting:
			c.heldPayloads = append(c.heldPayloads, payload)
			if message, _ := meeting.ParseMessage(payload); message.ReportSilence != nil {
				c.silentForwarder = message.ReportSilence.Forwarder
			}
		default:
			if join, _ := meeting.ParseMessage(payload); join.Join != nil {
				c.isRouting = true
				c.routeJoin(join, c.GetTime()+routeTimeout)
			}
		}
	})
}

func (c *connection) HandleClose(isSilent bool) {
	var delay time.Duration
	if isSilent {
		delay = pingTimeout
	}
	c.entry.Post(delay, func() { c.Close(nil) })
}

func (c *connection) postToOwner(run func()) {
	c.owner.process.NoteInput()
	c.owner.process.Post(c.latency, run)
}

// routeJoin finds the owner of join's meeting. The store's assignment stands for the gateway's cache of routes.
func (c *connection) routeJoin(join *meeting.Message, deadline time.Duration) {
	claims := c.getClaims(join.Join.Token)
	if owner := c.nodes[c.store.assignments[claims.MeetingID].GetOwner().GetIncarnation()]; c.isClosed || owner != nil && c.attach(owner.gateway.meetings[claims.MeetingID], claims, join) {
		return
	}
	request := &clusterpb.ResolveMeetingRequest{
		MeetingId: claims.MeetingID, GatewayIncarnation: c.entry.registration.Incarnation, DeclaredSize: claims.DeclaredSize,
		SlotLayers: join.Join.SlotLayers, PinnedZone: claims.PinnedZone, LookupOnly: join.Join.Resume,
	}
	if forwarder := cmp.Or(c.silentForwarder, join.Join.SilentForwarder); forwarder != 0 && c.GetTime() >= c.nextSilenceReportTime {
		request.SilentForwarder, request.SilentParticipantId, c.nextSilenceReportTime = forwarder, claims.ParticipantID, c.GetTime()+silenceReportInterval
	}
	c.entry.resolver.resolveMeeting(request, func(response *clusterpb.AssignmentResponse, err error) {
		switch owner := c.nodes[response.GetAssignment().GetOwner().GetIncarnation()]; {
		case c.isClosed || owner != nil && c.attach(owner.gateway.applyAssignment(response.GetAssignment()), claims, join):
		case errors.Is(err, core.ErrNotFound):
			c.refuseJoin(join, roster.ReasonExpired.ToError())
		case response.GetRefusal() != nil && response.GetRefusal().Code != string(signaling.CodeUnavailable):
			c.refuseJoin(join, forwarding.ConvertRefusal(response.GetRefusal()))
		case c.GetTime() >= deadline:
			c.refuseJoin(join, errNoOwner)
		default:
			c.entry.Post(routeRetryInterval, func() { c.routeJoin(join, deadline) })
		}
	})
}

func (c *connection) attach(owned *ownedMeeting, claims auth.Claims, join *meeting.Message) (isAttached bool) {
	if owned == nil || owned.gateway.isSilent {
		return false
	}
	owned.process.NoteInput()
	source := meeting.Source{GatewayName: c.entry.name, OpenTime: owned.process.ReadClock() - (c.GetTime() - c.openTime)}
	var downstream meeting.Connection = c
	if !c.hasMedia {
		downstream = flowConnection{c}
	}
	if c.upstream = owned.Attach(downstream, source, claims, join); c.upstream == nil {
		return false
	}
	c.owner, c.latency = owned, c.getLatency(c.entry.zone, owned.gateway.zone)
	for _, payload := range c.heldPayloads {
		c.HandlePayload(payload)
	}
	c.isRouting, c.heldPayloads = false, nil
	return true
}

func (c *connection) refuseJoin(join *meeting.Message, refusal *signaling.Error) {
	c.isRouting, c.heldPayloads, c.silentForwarder = false, nil, 0
	c.Send(meeting.Encode(&signaling.ServerMessage{RequestID: join.RequestID, Error: refusal}))
}

func (c *connection) Send(payload []byte) {
	if c.isClosed {
		return
	}
	if table := &c.connections; len(c.outbox) == 0 {
		if table.unflushed = append(table.unflushed, c); len(table.unflushed) == 1 {
			c.Schedule(0, table.flushOutboxes)
		}
	}
	c.outbox, c.sendTime = append(c.outbox, payload), c.GetTime()
}

func (c *connection) Close(lastPayload []byte) {
	if c.isClosed {
		return
	}
	if lastPayload != nil {
		c.Send(lastPayload)
	}
	c.Send(nil)
	c.isClosed = true
	delete(c.connections.open, c.id)
	if c.upstream != nil {
		c.postToOwner(c.upstream.Detach)
	}
}

// flushOutboxes orders the connections, because a broadcast visits them in the order of a map.
func (t *connectionTable) flushOutboxes() {
	slices.SortFunc(t.unflushed, func(a, b *connection) int { return cmp.Compare(a.id, b.id) })
	for _, c := range t.unflushed {
		outbox := c.outbox
		c.outbox = nil
		c.Schedule(c.latency, func() {
			for _, payload := range outbox {
				if payload == nil {
					c.clientEnd.HandleClose(false)
				} else {
					c.clientEnd.HandlePayload(payload)
				}
			}
		})
	}
	t.unflushed = t.unflushed[:0]
}

// breakConnections closes the connections that pass through ended.
func (t *connectionTable) breakConnections(ended *gateway) {
	for _, c := range ordered.Entries(t.open) {
		if c.entry == ended {
			c.Close(nil)
		} else if c.owner != nil && c.owner.gateway == ended {
			c.Close(meeting.EncodeError(0, errOwnerEnded))
		}
	}
}
