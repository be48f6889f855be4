package gateway

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
	"github.com/galewood-learning/galemeet/internal/roster/rostertest"
)

const virtualRetryInterval = 300 * time.Millisecond

// virtualClient is one session that follows docs/protocol.md. Its methods require the cluster's mutex.
type virtualClient struct {
	t       *testing.T
	cluster *virtualCluster
	join    signaling.Join
	// omitsLessonID makes a resume name no lesson, as in the released protocol.
	omitsLessonID bool
	connection    *virtualConnection
	lastRequestID uint64
	// request is the unanswered one, or nil. requestCode is the error of the last answer, or empty.
	request     *signaling.ClientMessage
	requestCode signaling.ErrorCode

	// status is "joining", "waiting", "joined", "left" or the code of a final error.
	status    string
	lessonID  int64
	timetable signaling.Timetable
	replica   rostertest.Replica
	lobby     signaling.Lobby
	bans      signaling.Bans
	chat      []string
}

type virtualConnection struct {
	client        *virtualClient
	gateway       *virtualGateway
	upstream      proxy.Upstream
	joinRequestID uint64
}

func (p *virtualClient) encodeMessage(message *signaling.ClientMessage) []byte {
	payload, err := json.Marshal(message)
	assert.NoError(p.t, err)
	return payload
}

func (p *virtualClient) openConnection() {
	c := p.cluster
	p.lastRequestID++
	p.join.ConnectionSequence++
	p.status, p.connection = "joining", &virtualConnection{client: p, gateway: c.gateways[c.random.IntN(len(c.gateways))], joinRequestID: p.lastRequestID}
	if p.connection.gateway.isKilled {
		p.reconnectAfter(virtualRetryInterval)
		return
	}
	go p.connection.routeJoin(p.encodeMessage(&signaling.ClientMessage{RequestID: p.lastRequestID, Join: &p.join}))
}

func (p *virtualClient) closeConnection(status string) {
	if p.connection != nil && p.connection.upstream != nil {
		p.connection.upstream.Detach()
	}
	if p.connection, p.status = nil, status; status != "joining" {
		p.request = nil
	}
}

func (p *virtualClient) reconnectAfter(delay time.Duration) {
	if p.connection != nil {
		p.closeConnection("joining")
		p.cluster.updateAfter(delay, p.openConnection)
	}
}

func (p *virtualClient) startRequest(message signaling.ClientMessage) {
	p.lastRequestID++
	message.RequestID, p.request, p.requestCode = p.lastRequestID, &message, ""
	p.transmitRequest()
}

func (p *virtualClient) transmitRequest() {
	if p.request != nil && p.status != "joining" {
		p.connection.upstream.Deliver(p.encodeMessage(p.request))
	}
}

func (p *virtualClient) handleMessage(message *signaling.ServerMessage) {
	p.updateView(message)
	isLeaving := p.request != nil && p.request.Leave != nil
	switch err := message.Error; {
	case err != nil && err.RetryAfterMs > 0:
		p.reconnectAfter(virtualRetryInterval)
	case isLeaving && (err != nil || message.RequestID == p.request.RequestID):
		p.closeConnection("left")
	case err != nil && (message.RequestID == 0 || message.RequestID == p.connection.joinRequestID):
		p.closeConnection(string(err.Code))
	case message.Waiting != nil:
		p.status = "waiting"
		p.cluster.updateAfter(time.Millisecond, p.transmitRequest)
	case message.Joined != nil:
		if p.join.Resume {
			assert.Equal(p.t, p.lessonID, message.Joined.LessonID, "a resume changed lesson_id")
		}
		p.status, p.lessonID, p.join.Resume, p.join.RequestedLessonID, p.join.LessonID = "joined", message.Joined.LessonID, true, 0, 0
		if !p.omitsLessonID {
			p.join.LessonID = p.lessonID
		}
		p.cluster.updateAfter(time.Millisecond, p.transmitRequest)
	case p.request != nil && message.RequestID == p.request.RequestID:
		if p.request = nil; err != nil {
			p.requestCode = err.Code
		}
	}
}

func (p *virtualClient) updateView(message *signaling.ServerMessage) {
	if message.Timetable != nil {
		p.timetable = *message.Timetable
	} else if message.Joined != nil {
		p.timetable = signaling.Timetable{}
	}
	if message.Timetable != nil && !p.join.Resume {
		p.join.RequestedLessonID = message.Timetable.Lesson.ID
	}
	if message.Roster != nil {
		p.replica = rostertest.NewReplica(message.Roster)
	}
	if message.Delta != nil {
		assert.NoError(p.t, p.replica.ApplyDelta(message.Delta))
	}
	p.join.RosterVersion = max(p.join.RosterVersion, p.replica.Version)
	if message.Lobby != nil {
		p.lobby = *message.Lobby
	}
	if message.Bans != nil {
		p.bans = *message.Bans
	}
	for _, chat := range message.Chat {
		p.chat = append(p.chat, chat.Text)
	}
	if message.ChatPosition != nil {
		p.join.ChatPosition = message.ChatPosition
	}
}

// routeJoin makes the calls of relay.routeJoin.
func (v *virtualConnection) routeJoin(payload []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), routeTimeout)
	defer cancel()
	c, r := v.client.cluster, v.gateway.router
	join, _, refusal := r.parseJoin(ctx, payload)
	var upstream proxy.Upstream
	if refusal == nil {
		join.source, join.silentForwarder = meeting.Source{GatewayName: r.gatewayName, OpenTime: c.readClock()}, new(atomic.Uint64)
		upstream, refusal = r.attach(ctx, v, join)
	}
	if refusal != nil {
		v.Send(meeting.EncodeError(v.joinRequestID, refusal))
		return
	}
	c.update(func() {
		if v.upstream = upstream; v.client.connection != v {
			upstream.Detach()
		}
	})
}

func (v *virtualConnection) Send(payload []byte) {
	message := &signaling.ServerMessage{}
	assert.NoError(v.client.t, json.Unmarshal(payload, message))
	v.client.cluster.update(func() {
		if v.client.connection == v {
			v.client.handleMessage(message)
		}
	})
}

// Close needs no step of its own, because the client closes the connection at the error in lastPayload.
func (v *virtualConnection) Close(lastPayload []byte) { v.Send(lastPayload) }
