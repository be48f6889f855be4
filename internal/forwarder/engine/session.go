package engine

import (
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

// silenceTimeout stops sending to a client that has sent nothing, as ICE consent expiry does (RFC 7675).
const silenceTimeout = 30 * time.Second

// session is one client transport: its lifecycle, its service, and one component for each other job. The components are
// stored by value and point back to it. The fields that every service reads come first, so that they share cache lines.
type session struct {
	// serviceTick is the tick of the session's valid entry in the timer wheel, or zero.
	serviceTick int64
	// mainSlot is the tile of highest priority, whose pictures trigger services, or nil.
	mainSlot *slot
	batching sessionBatching
	// hasNarrowLink selects the wheel of the serviceQueue.
	hasNarrowLink bool
	// prefetchStage is the index of the last of prefetchStages that has run for the next service.
	prefetchStage uint8
	// burstInterval is the least coalescing delay, which a link with jitter raises.
	burstInterval time.Duration
	sendQueue

	loop               *Loop
	meeting            *meeting
	nextAllocationTime time.Duration
	nextReportTime     time.Duration
	nextSlotStatusTime time.Duration
	// feedbackTime is when RTCP for the publisher is due, or zero if there is none.
	feedbackTime time.Duration

	// sendContext is nil until the handshake completes.
	sendContext *srtp.Context
	address     netip.AddrPort
	// consentDeadline is zero unless sending waits for the consent of address.
	consentDeadline time.Duration

	packetFormat
	// isCommitted means that the member's roster entry is durable.
	isCommitted bool
	isSilent    bool
	// isAdopted means that config.Adopted is set.
	isAdopted bool
	isClosed  bool

	receiveContext  *srtp.Context
	lastReceiveTime time.Duration
	rtcp            rtcpChannel
	repair          downlinkRepair
	// publishing is nil if the client sends no media.
	publishing *publishing
	viewing    viewing
	succession succession
	status     statusReporter

	// A service reads only parts of the following fields. Embedded, those parts share one memory page with the above.
	connection      connection
	association     association
	feedbackMonitor feedbackMonitor
	slotStatus      slotStatusReporter
	config          SessionConfig
	// contexts is the storage of sendContext and receiveContext.
	contexts  struct{ send, receive srtp.Context }
	bandwidth bandwidth
}

func (m *meeting) addSession(config SessionConfig) {
	parameters := config.Parameters
	s := &session{
		loop:            m.loop,
		meeting:         m,
		config:          config,
		packetFormat:    newPacketFormat(parameters, config.IsRecorder),
		lastReceiveTime: m.loop.now,
		isAdopted:       config.Adopted != nil,
	}
	s.initializeComponents()
	s.bandwidth.claim.Rank = m.computeSheddingRank(config.Key.MemberIndex)
	s.viewing.enterRoom(m.ensureRoom(config.Key.MemberIndex))
	s.viewing.newcomer.creationTime = m.loop.now
	s.succession.startSuccession()
	s.viewing.createSlots(int(parameters.VideoSlotCount), int(parameters.AudioSlotCount))
	s.createUplinks(parameters.UplinkStreams)
	m.sessions[config.Key] = s
	m.loop.sessions.byFragment[config.Credentials.UsernameFragment] = s
	if s.viewing.room.sessionCount == 1 {
		// A room's first session on a loop needs the audio sources, and the loop may have been idle.
		m.loop.nextMaintenanceTime = min(m.loop.nextMaintenanceTime, m.loop.now+maintenanceInterval)
		for _, source := range ordered.Entries(m.sources) {
			source.recomputeDemand()
		}
	}
}

func (s *session) initializeComponents() {
	s.sendQueue = sendQueue{session: s}
	s.connection.session, s.association.session, s.rtcp.session = s, s, s
	s.viewing.session, s.succession.session, s.status.session, s.feedbackMonitor.session = s, s, s, s
	s.batching.session, s.bandwidth.session, s.repair.session, s.slotStatus.session = s, s, s, s
}

func (s *session) isConnected() bool { return s.sendContext != nil && !s.isSilent && !s.isClosed }

// isWatching reports whether the session's tiles count as demand. They do during
// the handshake, so that relays and publishers are ready when it completes.
func (s *session) isWatching() bool {
	return s.isCommitted && !s.isSilent && !s.isClosed && !s.succession.isHandedOver
}

func (s *session) isFirstTransport() bool { return s.config.IsJoin || s.config.Key.TransportID == 1 }

func (s *session) commit() {
	s.isCommitted = true
	if s.isFirstTransport() {
		s.viewing.admissionTime = s.loop.now
	}
	for _, uplink := range s.getUplinks() {
		uplink.stream.updateForwarding()
	}
	s.viewing.applySubscriptions()
}

func (s *session) close() {
	s.isClosed = true
	s.viewing.applySubscriptions()
	s.connection.releaseConnection()
	s.bandwidth.leaveProviderGroup()
	for _, uplink := range s.getUplinks() {
		uplink.stream.uplink = nil
		uplink.stream.updateForwarding()
	}
	s.viewing.room.sessionCount--
	delete(s.meeting.sessions, s.config.Key)
}

// noteActivity records an authenticated datagram.
func (s *session) noteActivity() {
	s.lastReceiveTime = s.loop.now
	if s.isSilent {
		s.setSilent(false)
	}
}

func (s *session) checkSilence() {
	if !s.isSilent && s.loop.now-s.lastReceiveTime > silenceTimeout {
		s.setSilent(true)
	}
}

func (s *session) setSilent(isSilent bool) {
	s.isSilent = isSilent
	s.viewing.applySubscriptions()
	s.reportTransportState()
}

func (s *session) canSend() bool {
	return s.isConnected() && s.consentDeadline == 0
}

func (s *session) reportTransportState() {
	s.meeting.state.EmitEvent(&clusterpb.Event{Kind: &clusterpb.Event_TransportState{
		TransportState: &clusterpb.TransportState{Transport: s.config.Key.ConvertToProto(), Connected: s.isConnected(), Association: s.association.describeAssociation()},
	}})
}

// repeatEvents forgets what was reported, so that the current state is reported again.
func (s *session) repeatEvents() {
	if s.isConnected() {
		s.reportTransportState()
	}
	s.status.isStale = true
	for _, uplink := range s.getUplinks() {
		uplink.demand.isReported = false
		uplink.stream.source.startMaintenance()
	}
}

func (s *session) scheduleService(serviceTime time.Duration) {
	s.loop.wheel.scheduleSession(s, serviceTime)
}
