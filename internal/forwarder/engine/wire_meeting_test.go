package engine

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/forwarder/relay"
	"github.com/galewood-learning/galemeet/internal/system"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

const (
	wireMeetingKey   relay.MeetingKey = 1
	wireStepDuration                  = 5 * time.Millisecond
)

// wireMeeting runs one meeting on idle loops in virtual time. Unlike those of simulation, its
// clients exchange only SRTP datagrams with the loops, and check the media by their senders' own numbers.
type wireMeeting struct {
	recordsOnlyTeachers, recordsEveryone bool

	system.Real
	Host
	t      *testing.T
	now    time.Duration
	random *rand.Rand
	loops  []*Loop
	// clients is indexed by the port of the client's address.
	clients []*wireClient
	tasks   map[time.Duration][]func()
	// isChained makes each loop after the first subscribe to its predecessor instead of the publisher's loop.
	isChained bool
	// rooms is MeetingState.Rooms. outdatedLoop, if set, gets no MeetingState.
	rooms        map[uint32]uint32
	outdatedLoop *Loop
}

type wireSocket struct {
	udp.Socket
	meeting  *wireMeeting
	received []udp.Message
}

func (s *wireSocket) Wake()                         {}
func (s *wireSocket) GetStatistics() udp.Statistics { return udp.Statistics{} }

func (s *wireSocket) Receive() ([]udp.Message, error) {
	messages := s.received[:min(len(s.received), udp.BatchSize)]
	s.received = s.received[len(messages):]
	return messages, nil
}

func (s *wireSocket) Send(messages []udp.Message) int {
	for _, message := range messages {
		client := s.meeting.clients[message.Remote.Port()]
		for datagram := range slices.Chunk(bytes.Clone(message.Payload), cmp.Or(message.SegmentBytes, len(message.Payload))) {
			s.meeting.scheduleTask(client.downlinkDelay, func() { client.handleDatagram(datagram) })
		}
	}
	return len(messages)
}

func newWireMeeting(t *testing.T, seed uint64) *wireMeeting {
	return newWireMeetingWithLoops(t, seed, 2)
}

func newWireMeetingWithLoops(t *testing.T, seed uint64, loopCount int) *wireMeeting {
	m := &wireMeeting{t: t, now: time.Hour, random: rand.New(rand.NewPCG(seed, 0)), tasks: map[time.Duration][]func(){}}
	var sockets []udp.Socket
	for range loopCount {
		sockets = append(sockets, &wireSocket{meeting: m})
	}
	m.loops = NewLoops(Config{System: m, Host: m}, sockets)
	m.syncRoutes()
	return m
}

func (m *wireMeeting) HoldsLease() bool                  { return true }
func (m *wireMeeting) ReadClock() time.Duration          { return m.now }
func (m *wireMeeting) ReadProcessCPUTime() time.Duration { return m.now }
func (m *wireMeeting) Uint64() uint64                    { return m.random.Uint64() }

func (m *wireMeeting) scheduleTask(delay time.Duration, task func()) {
	dueTime := m.now + max(delay.Truncate(wireStepDuration), wireStepDuration)
	m.tasks[dueTime] = append(m.tasks[dueTime], task)
}

func (m *wireMeeting) advanceTime(duration time.Duration) {
	for endTime := m.now + duration; m.now < endTime; {
		m.now += wireStepDuration
		for _, task := range m.tasks[m.now] {
			task()
		}
		delete(m.tasks, m.now)
		for _, client := range m.clients {
			client.sendDuePackets()
		}
		for _, loop := range m.loops {
			loop.governor.ObserveWait(wireStepDuration, wireStepDuration)
			if _, err := loop.receiveInput(); err != nil {
				require.NoError(m.t, err)
			}
			loop.sendOutput()
		}
	}
}

// syncRoutes gives each loop the sources that are on, on all transports of their publishers.
func (m *wireMeeting) syncRoutes() {
	state := MeetingState{Key: wireMeetingKey, EmitEvent: m.handleEvent, Usage: &Usage{}, Rooms: m.rooms, RecordsOnlyTeachers: m.recordsOnlyTeachers, RecordsEveryone: m.recordsEveryone}
	for _, client := range m.clients {
		for _, source := range client.sources {
			for _, s := range client.sessions {
				if source.isOn && !s.isClosed {
					stream := relay.StreamID{SourceID: source.id, Generation: s.config.Key.TransportID}
					state.Routes = append(state.Routes, Route{Stream: stream, Upstream: Peer{LoopIndex: s.loop.index}, IsTeacher: client.isTeacher})
				}
			}
		}
	}
	for _, loop := range m.loops {
		if loop == m.outdatedLoop {
			continue
		}
		if m.isChained && loop.index > 0 {
			state.Routes = slices.Clone(state.Routes)
			for index := range state.Routes {
				state.Routes[index].Upstream.LoopIndex = loop.index - 1
			}
		}
		loop.SyncMeeting(state)
		loop.drainInbox()
	}
}

func (m *wireMeeting) handleEvent(event *clusterpb.Event) {
	if status := event.GetViewerStatus(); status != nil {
		client := m.clients[status.Transport.MemberIndex-1]
		client.suspendedSourceIDs, client.reportedTiles = status.SuspendedSourceIds, status.Tiles
	} else if state := event.GetTransportState(); state != nil {
		client := m.clients[state.Transport.MemberIndex-1]
		if client.isConnected = state.Connected; int(state.Transport.TransportId) == len(client.sessions) {
			client.association = state.Association
		}
	}
}

func getWireAddress(clientIndex int) netip.AddrPort {
	return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(clientIndex))
}
