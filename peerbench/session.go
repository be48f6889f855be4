package main

import (
	"slices"
	"strconv"
	"time"

	"github.com/coder/websocket"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	// outgoingQueueLength is far above the messages that a session sends in a run.
	outgoingQueueLength = 256
	maxMessageBytes     = 1 << 20
)

type outgoingMessage struct {
	kind    websocket.MessageType
	content []byte
}

// session is one participant. Its methods run on the loop, except runWebSocket.
type session struct {
	loop     *loop
	plan     *scenario.Session
	protocol protocol
	outgoing chan outgoingMessage
	isJoined bool
	tiles    []scenario.Tile
	// onNewStream, if set, is called with the first packet of each incoming SSRC.
	onNewStream func(now time.Duration, stream *receiver)
	recorders   map[history.Stream]*history.StreamRecorder
}

func newSession(owner *loop, planned *scenario.Session) *session {
	s := &session{
		loop: owner, plan: planned, outgoing: make(chan outgoingMessage, outgoingQueueLength),
		recorders: map[history.Stream]*history.StreamRecorder{},
	}
	s.protocol = owner.options.peer.newProtocol(s)
	return s
}

func formatIdentity(planned *scenario.Session) string { return strconv.Itoa(int(planned.ID)) }

func (s *session) isPublisher() bool { return len(s.plan.Participant.Camera) > 0 }

func (s *session) startSession(now time.Duration) {
	url, err := s.protocol.getURL()
	if err != nil {
		s.loop.reportError(now, err)
		return
	}
	// The TCP handshake takes one round trip, and the HTTP request one more one-way delay.
	s.loop.scheduleTask(now+3*s.loop.oneWayDelay, func(time.Duration) { go s.runWebSocket(url) })
	for _, at := range s.plan.Participant.Meeting.ListTileChangeTimes() {
		if at > now && at < s.plan.End {
			s.loop.scheduleTask(at, s.updateTiles)
		}
	}
}

// runWebSocket has no TLS and does not reconnect.
func (s *session) runWebSocket(url string) {
	ctx, delay := s.loop.ctx, s.loop.oneWayDelay
	defer s.loop.postTask(delay, s.handleClose)
	connection, _, err := websocket.Dial(ctx, url, nil)
	if err != nil {
		return
	}
	defer func() { _ = connection.CloseNow() }()
	connection.SetReadLimit(maxMessageBytes)
	go s.writeMessages(connection)
	s.loop.postTask(delay, s.protocol.handleOpen)
	for {
		_, message, err := connection.Read(ctx)
		if err != nil {
			return
		}
		s.loop.postTask(delay, func(now time.Duration) { s.loop.reportError(now, s.protocol.handleMessage(now, message)) })
	}
}

func (s *session) writeMessages(connection *websocket.Conn) {
	for {
		select {
		case <-s.loop.ctx.Done():
			return
		case message := <-s.outgoing:
			_ = connection.Write(s.loop.ctx, message.kind, message.content) // The reader reports a broken connection.
		}
	}
}

// sendMessage drops a message if the server has stopped reading.
func (s *session) sendMessage(now time.Duration, kind websocket.MessageType, content []byte) {
	s.loop.scheduleTask(now+s.loop.oneWayDelay, func(time.Duration) {
		select {
		case s.outgoing <- outgoingMessage{kind, content}:
		default:
		}
	})
}

func (s *session) handleJoin(now time.Duration) {
	s.isJoined = true
	s.writeRecord(&history.Attempt{Operation: history.OperationJoin, Start: s.plan.Start, End: now, Outcome: history.OutcomeAcknowledged})
	s.updateTiles(now)
}

func (s *session) handleClose(now time.Duration) {
	if s.isJoined {
		s.writeRecord(&history.Eviction{At: now})
	}
}

func (s *session) handleNewStream(now time.Duration, stream *receiver) {
	if s.onNewStream != nil {
		s.onNewStream(now, stream)
	}
}

func (s *session) updateTiles(now time.Duration) {
	if !s.isJoined || now >= s.plan.End {
		return
	}
	tiles := s.plan.Participant.SelectTiles(now, nil, s.protocol.isPublishing)
	if slices.Equal(tiles, s.tiles) {
		return
	}
	record := history.Subscription{At: now}
	for _, tile := range tiles {
		record.Tiles = append(record.Tiles, history.Tile{Source: tile.Source.ID, MaxLayer: tile.MaxLayer})
	}
	s.writeRecord(&record)
	s.protocol.subscribeToTiles(now, s.tiles, tiles)
	s.tiles = tiles
}

func (s *session) findRecorder(stream history.Stream) *history.StreamRecorder {
	if s.recorders[stream] == nil {
		s.recorders[stream] = s.loop.writer.NewStreamRecorder(s.plan, stream)
	}
	return s.recorders[stream]
}

func (s *session) flushRecords() {
	for _, recorder := range s.recorders {
		recorder.Flush()
	}
}

func (s *session) writeRecord(record history.SessionRecord) {
	s.loop.writer.WriteSession(s.plan, record)
}
