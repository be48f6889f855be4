package virtualrun

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const maxQueuedMessageCount = 256

// ServeHTTP serves one client's WebSocket.
func (c *cluster) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	connection, err := websocket.Accept(response, request, &websocket.AcceptOptions{Subprotocols: []string{signaling.Subprotocol}})
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	outbox := make(chan *signaling.ServerMessage, maxQueuedMessageCount)
	go writeMessages(ctx, connection, outbox)
	var sender *member
	for {
		var message signaling.ClientMessage
		if wsjson.Read(ctx, connection, &message) != nil {
			return
		}
		c.runLocked(func() {
			if message.Join != nil {
				sender, err = c.connectMember(message.Join, outbox)
			}
			if err == nil && sender.outbox == outbox {
				err = sender.handleMessage(&message)
			}
			c.firstError = cmp.Or(c.firstError, err)
		})
	}
}

func writeMessages(ctx context.Context, connection *websocket.Conn, outbox <-chan *signaling.ServerMessage) {
	defer connection.CloseNow() //nolint:errcheck // The connection may have closed already.
	for {
		message := &signaling.ServerMessage{}
		select {
		case message = <-outbox:
		case <-time.After(signaling.HeartbeatInterval):
		case <-ctx.Done():
			return
		}
		if wsjson.Write(ctx, connection, message) != nil {
			return
		}
	}
}

// connectMember returns the member of a join, which it adds unless the session has one.
func (c *cluster) connectMember(join *signaling.Join, outbox chan *signaling.ServerMessage) (*member, error) {
	claims, err := c.keyring.VerifyToken(join.Token, time.Now())
	if err != nil {
		return nil, err
	}
	if c.meetings[claims.MeetingID] == nil {
		c.meetings[claims.MeetingID] = newMeeting(c, claims.MeetingID)
	}
	m := c.meetings[claims.MeetingID]
	joined := m.members[claims.ParticipantID]
	if joined == nil || joined.sessionID != join.SessionID {
		joined = m.addMember(signaling.Member{ID: claims.ParticipantID, Name: claims.Name, Role: claims.Role, MemberState: join.State}, join.SessionID)
	}
	if join.ConnectionSequence >= joined.connectionSequence {
		joined.connectionSequence, joined.outbox = join.ConnectionSequence, outbox
	}
	return joined, nil
}

func (m *member) sendMessage(message *signaling.ServerMessage) {
	select {
	case m.outbox <- message:
	default: // The client has gone. A resume restores its state.
	}
}

func (m *member) handleMessage(message *signaling.ClientMessage) (err error) {
	answer, offer, subscription := &signaling.ServerMessage{RequestID: message.RequestID}, message.Offer, message.Subscribe
	switch {
	case message.Join != nil:
		offer, subscription = message.Join.Offer, message.Join.Subscribe
		answer.Joined = &signaling.Joined{RosterVersion: m.meeting.rosterVersion, ParticipantID: m.ID, MemberIndex: m.Index}
		answer.Roster, answer.Speaker, answer.ViewerStatus, answer.LayerDemand = m.meeting.buildSnapshot(), m.meeting.speaker, m.status, m.demand
		for _, t := range slices.Clone(m.transports) {
			reference := signaling.TransportReference{TransportID: t.key.TransportID, Forwarder: t.forwarder.Incarnation}
			if message.Join.Resume && !slices.Contains(message.Join.Transports, reference) {
				m.closeTransport(reference.TransportID)
			}
		}
		if offer == nil && len(m.transports) == 0 {
			answer.Rehome = &signaling.Rehome{}
		}
	case message.Leave != nil:
		m.meeting.removeMember(m)
		answer.Acknowledgement = &signaling.Acknowledgement{}
	case message.Change != nil:
		m.Camera = *message.Change.Camera
		m.meeting.announceChange(signaling.RosterDelta{Updated: []signaling.Member{m.Member}})
		m.meeting.syncLoops()
		answer.Acknowledgement = &signaling.Acknowledgement{}
	case message.Resync != nil:
		m.sendMessage(&signaling.ServerMessage{Roster: m.meeting.buildSnapshot()})
	case message.CloseTransport != nil:
		m.closeTransport(message.CloseTransport.TransportID)
	}
	if offer != nil {
		answer.Answer, err = m.answerOffer(offer)
		subscription = &offer.Subscribe
	}
	if subscription != nil {
		m.setTiles(subscription)
	}
	if answer.RequestID != 0 {
		answer.Assignment = m.meeting.assignment
		m.sendMessage(answer)
	}
	return err
}
