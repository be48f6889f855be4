package promisecheck

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

const (
	never = time.Duration(math.MaxInt64)
	// lossProbability applies to the SRTP datagrams of half of the sessions. It causes repairs.
	lossProbability        = 0.02
	maxQueuedDatagramCount = 256
)

// usedPorts has the local ports of all sessions. A forwarder keeps sending to a client that has vanished.
var usedPorts sync.Map

// session is the host and the observer of one client engine. Its meeting's mutex guards it.
type session struct {
	meeting       *meeting
	number        uint32
	participantID string
	role          signaling.Role

	engine     *client.Engine
	httpClient *http.Client
	socket     *net.UDPConn
	webSocket  *client.WebSocket
	timer      *time.Timer

	requests map[uint64]*request
	// join is nil and memberIndex is zero until the join is acknowledged.
	join        *request
	memberIndex uint32
	roster      *roster
	epoch       uint64
	lessonID    int64
	// firstRoster is the first that the session received.
	firstRoster roster
	// forwarder and ownerGateway are node names.
	forwarder, ownerGateway string
	forwarderNames          map[uint64]string
	transportCount          int
	isRequestPending        bool
	// lastAnswerTime is that of the last explicit refusal that permits a retry.
	lastAnswerTime time.Duration
	// abandonTime is when the client closed without a leave, and endTime when the session ended otherwise.
	abandonTime, endTime time.Duration
	endCause             error

	lastSent stamp
	streams  map[streamKey]*stream
	nonces   nonceRecord
}

func (m *meeting) addSession(participantID string, role signaling.Role) *session {
	s := &session{
		meeting: m, number: uint32(len(m.sessions)), participantID: participantID, role: role,
		requests: map[uint64]*request{}, roster: &roster{}, forwarderNames: map[uint64]string{}, streams: map[streamKey]*stream{},
		abandonTime: never, endTime: never, nonces: newNonceRecord(),
	}
	m.sessions = append(m.sessions, s)
	return s
}

func (s *session) String() string {
	return fmt.Sprintf("%s/%s (index %d, forwarder %s, owner %s)", s.meeting.id, s.participantID, s.memberIndex, s.forwarder, s.ownerGateway)
}

func (s *session) hasEnded() bool { return s.abandonTime != never || s.endTime != never }
func (s *session) isMember() bool { return s.join != nil && !s.hasEnded() }

func (s *session) startEngine(config client.Config, httpClient *http.Client) (err error) {
	if s.engine, err = client.NewEngine(config, s, s); err != nil {
		return err
	}
	if s.socket, err = listenOnUnusedPort(); err != nil {
		return err
	}
	s.httpClient, s.timer = httpClient, time.AfterFunc(time.Hour, func() { s.PostTask(s.engine.HandleTimer) })
	go s.readDatagrams()
	s.engine.Start(readClock())
	return nil
}

func listenOnUnusedPort() (*net.UDPConn, error) {
	for {
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return nil, err
		}
		if _, isUsed := usedPorts.LoadOrStore(socket.LocalAddr().String(), true); !isUsed {
			return socket, nil
		}
		_ = socket.Close()
	}
}

func (s *session) closeEngine() {
	if !s.hasEnded() {
		s.abandonTime = readClock()
	}
	s.engine.Close(readClock())
	s.timer.Stop()
	_ = s.socket.Close()
}

type datagram struct {
	remote  netip.AddrPort
	content []byte
}

func (s *session) readDatagrams() {
	queue := make(chan datagram, maxQueuedDatagramCount)
	defer close(queue)
	go s.handleDatagrams(queue)
	buffer := make([]byte, 2048)
	for {
		length, remote, err := s.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		queue <- datagram{remote, bytes.Clone(buffer[:length])}
	}
}

// handleDatagrams empties queue each time that it has the meeting's mutex. With one datagram
// per turn, the other sessions would space a burst, and the forwarder would measure a slow link.
func (s *session) handleDatagrams(queue chan datagram) {
	random := rand.New(rand.NewPCG(*seedFlag, uint64(s.number)))
	for received := range queue {
		s.PostTask(func(now time.Duration) {
			for ; ; received = <-queue {
				if isRTP := s.recordDatagram(received.remote, received.content); !isRTP || s.number%4 < 2 || random.Float64() >= lossProbability {
					s.engine.HandleDatagram(now, received.remote, received.content)
				}
				if len(queue) == 0 {
					return
				}
			}
		})
	}
}

// PostTask implements client.Host.
func (s *session) PostTask(task func(time.Duration)) {
	s.meeting.runLocked(func() { task(readClock()) })
}

// OpenConnection implements client.Host.
func (s *session) OpenConnection(connection client.ConnectionID, gatewayURL string) {
	if s.hasEnded() {
		return
	}
	s.traceValue("opened", gatewayURL)
	var opened *client.WebSocket
	opened = client.OpenWebSocket(gatewayURL, s.httpClient,
		func(message *signaling.ServerMessage, _ int) {
			s.PostTask(func(now time.Duration) {
				if s.webSocket == opened {
					s.handleMessage(now, connection, message)
				}
			})
		},
		func(cause error) {
			s.PostTask(func(now time.Duration) { s.engine.HandleConnectionClosed(now, connection, cause) })
		})
	s.webSocket = opened
}

// handleMessage hides a removal and a lesson's end from the engine, which then keeps its transport.
func (s *session) handleMessage(now time.Duration, connection client.ConnectionID, message *signaling.ServerMessage) {
	s.recordMessage(message)
	if refusal := message.Error; refusal != nil && refusal.RetryAfterMs != 0 {
		s.lastAnswerTime = now
	} else if refusal != nil && s.join != nil && (refusal.Code == signaling.CodeRemoved || refusal.Code == signaling.CodeBanned || refusal.Code == signaling.CodeMeetingEnded) {
		s.endTime, s.endCause = now, refusal
		s.CloseConnection(connection)
		return
	}
	s.engine.HandleMessage(now, connection, message)
}

// SendMessage implements client.Host.
func (s *session) SendMessage(_ client.ConnectionID, message *signaling.ClientMessage) {
	if s.webSocket != nil {
		s.recordRequest(message)
		s.webSocket.SendMessage(message)
	}
}

// CloseConnection implements client.Host.
func (s *session) CloseConnection(client.ConnectionID) {
	if s.webSocket != nil {
		s.traceValue("closed", nil)
		s.webSocket.Close()
		s.webSocket = nil
	}
}

// SendDatagram implements client.Host.
func (s *session) SendDatagram(remote netip.AddrPort, datagram []byte) {
	_, _ = s.socket.WriteToUDPAddrPort(datagram, remote)
}

// ScheduleTimer implements client.Host.
func (s *session) ScheduleTimer(deadline time.Duration) { s.timer.Reset(deadline - readClock()) }

// ObserveEvent implements client.Observer.
func (s *session) ObserveEvent(now time.Duration, event client.Event) {
	switch event := event.(type) {
	case client.JoinedEvent:
		s.ownerGateway = event.OwnerGateway
	case client.AssignmentEvent:
		for _, forwarder := range event.Forwarders {
			s.forwarderNames[forwarder.Incarnation] = forwarder.Name
		}
	case client.TransportEvent:
		s.traceValue("transport", fmt.Sprint(event))
		switch event.State {
		case client.TransportConnecting:
			s.forwarder = s.forwarderNames[event.Forwarder]
			s.transportCount++
			s.recordTransport(event.TransportID, event.Remote)
		case client.TransportClosed:
			s.transportCount--
		}
	case client.AttemptEndedEvent:
		if event.Final && event.Request.Join == nil && event.Request.Offer == nil {
			s.isRequestPending = false
		}
	case client.ClosedEvent:
		if !s.hasEnded() {
			s.endTime, s.endCause = now, event.Cause
		}
	}
}
