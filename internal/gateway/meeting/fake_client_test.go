package meeting

import (
	"encoding/json"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rostertest"
)

var offerSDP = "a=group:BUNDLE 0\r\na=ice-ufrag:client\r\na=fingerprint:sha-256 00" + strings.Repeat(":00", 31) +
	"\r\nm=audio 9 UDP/TLS/RTP/SAVPF 111\r\na=mid:0\r\na=recvonly\r\na=rtpmap:111 opus/48000/2\r\n"

type fakeConnection struct {
	cluster  *fakeCluster
	mutex    sync.Mutex
	payloads [][]byte
	isClosed bool
}

func (c *fakeConnection) Send(payload []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.payloads = append(c.payloads, payload)
	if len(payload) > 0 && c.cluster.lastPayload.Swap(&payload[0]) != &payload[0] {
		c.cluster.proxiedByteCount.Add(int64(len(payload)))
	}
}

func (c *fakeConnection) Close(lastPayload []byte) {
	c.Send(lastPayload)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isClosed = true
}

func (c *fakeConnection) takePayloads() [][]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	payloads := c.payloads
	c.payloads = nil
	return payloads
}

// participant is one session's client. It acts only when the test says so.
type participant struct {
	cluster    *fakeCluster
	claims     auth.Claims
	join       signaling.Join
	connection *fakeConnection
	upstream   *Client
	// connectionAge is how long the next join waits in its gateway.
	connectionAge time.Duration

	lastRequestID uint64
	// messages has what the current connection has received, up to the last call of receive.
	messages  []*signaling.ServerMessage
	replica   rostertest.Replica
	index     uint32
	transport signaling.TransportReference
}

func (c *fakeCluster) newParticipant(participantID string, role signaling.Role) *participant {
	return &participant{
		cluster: c,
		claims:  auth.Claims{ParticipantID: participantID, Role: role, ExpiresAt: time.Now().Add(time.Hour)},
		join:    signaling.Join{SessionID: "session", SlotLayers: []uint32{2}, Offer: &signaling.Offer{TransportID: 1, SDP: offerSDP}},
	}
}

// addMember returns a participant who has joined with state.
func (c *fakeCluster) addMember(participantID string, role signaling.Role, state signaling.MemberState) *participant {
	p := c.newParticipant(participantID, role)
	p.join.State = state
	require.NotNil(c.t, p.sendJoin().Joined)
	return p
}

func (c *fakeCluster) addStudent(participantID string) *participant {
	return c.addMember(participantID, signaling.RoleStudent, signaling.MemberState{})
}

func (c *fakeCluster) addTeacher() *participant {
	return c.addMember("teacher", signaling.RoleTeacher, signaling.MemberState{Camera: true})
}

func (c *fakeCluster) readStoredRoster() rostertest.Replica {
	state, _ := c.store.ReadState()
	return rostertest.NewReplica(roster.New(state, roster.Options{}, 0).GetSnapshot())
}

func encodeRequest(message signaling.ClientMessage) []byte {
	payload, _ := json.Marshal(message)
	return payload
}

// connect opens a connection to owner and sends the join, without waiting.
func (p *participant) connect(owner *Meeting) {
	p.join.ConnectionSequence++
	p.lastRequestID++
	message, err := new(JoinCache).ParseMessage(p.cluster.t.Context(), encodeRequest(signaling.ClientMessage{RequestID: p.lastRequestID, Join: &p.join}))
	require.Nil(p.cluster.t, err)
	p.connection, p.messages = &fakeConnection{cluster: p.cluster}, nil
	p.upstream = owner.Attach(p.connection, Source{GatewayName: "edge", OpenTime: time.Since(p.cluster.startTime) - p.connectionAge}, p.claims, message)
}

// sendJoin joins on a new connection and returns the answer.
func (p *participant) sendJoin() *signaling.ServerMessage {
	p.connect(p.cluster.owner)
	p.cluster.advance(stepDuration)
	return p.findAnswer()
}

func (p *participant) prepareResume() {
	p.join.Resume, p.join.Offer, p.join.RosterVersion, p.join.Transports = true, nil, p.replica.Version, nil
	if p.transport.TransportID != 0 {
		p.join.Transports = []signaling.TransportReference{p.transport}
	}
}

func (p *participant) resume() *signaling.ServerMessage {
	p.receive()
	p.prepareResume()
	return p.sendJoin()
}

func (p *participant) notify(message signaling.ClientMessage) {
	p.upstream.Deliver(encodeRequest(message))
}

// request sends message with the next request ID and returns the answer.
func (p *participant) request(message signaling.ClientMessage) *signaling.ServerMessage {
	p.lastRequestID++
	message.RequestID = p.lastRequestID
	p.notify(message)
	p.cluster.advance(stepDuration)
	return p.findAnswer()
}

func (p *participant) moderate(action signaling.Action, participantID string) {
	answer := p.request(signaling.ClientMessage{Moderate: &signaling.Moderate{Action: action, ParticipantID: participantID}})
	require.NotNil(p.cluster.t, answer.Acknowledgement, "%v", answer.Error)
}

func (p *participant) offerTransport() *signaling.ServerMessage {
	return p.request(signaling.ClientMessage{Offer: &signaling.Offer{TransportID: p.transport.TransportID + 1, SDP: offerSDP}})
}

// receive applies the messages that have arrived, and fails the test on a gap between deltas.
func (p *participant) receive() *participant {
	for _, payload := range p.connection.takePayloads() {
		message := &signaling.ServerMessage{}
		require.NoError(p.cluster.t, json.Unmarshal(payload, message))
		p.messages = append(p.messages, message)
		if message.Roster != nil {
			p.replica = rostertest.NewReplica(message.Roster)
		}
		if message.Delta != nil {
			require.NoError(p.cluster.t, p.replica.ApplyDelta(message.Delta))
		}
		if message.Joined != nil {
			p.index = message.Joined.MemberIndex
		}
		if answer := message.Answer; answer != nil {
			p.transport = signaling.TransportReference{TransportID: answer.TransportID, Forwarder: answer.Forwarder}
		}
	}
	return p
}

// findLast returns the last received message that matches, or an empty one.
func (p *participant) findLast(matches func(*signaling.ServerMessage) bool) *signaling.ServerMessage {
	last := &signaling.ServerMessage{}
	for _, message := range p.receive().messages {
		if matches(message) {
			last = message
		}
	}
	return last
}

func (p *participant) findAnswer() *signaling.ServerMessage {
	return p.findLast(func(message *signaling.ServerMessage) bool { return message.RequestID == p.lastRequestID })
}

func (p *participant) findRehome() *signaling.Rehome {
	return p.findLast(func(message *signaling.ServerMessage) bool { return message.Rehome != nil }).Rehome
}

// findErrorCode returns the code of the last error on the connection, or "".
func (p *participant) findErrorCode() signaling.ErrorCode {
	if err := p.findLast(func(message *signaling.ServerMessage) bool { return message.Error != nil }).Error; err != nil {
		return err.Code
	}
	return ""
}

func (p *participant) getTransportKey() transportKey {
	return transportKey{p.index, uint32(p.transport.TransportID)}
}
