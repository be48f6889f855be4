package generator

import (
	"crypto/tls"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	// displayNamePrefix precedes the session ID in a member's name, by which the other members
	// attribute a source to a session.
	displayNamePrefix = "Student "
	// leaveTimeout is how long a client retries its leave before it just stops.
	leaveTimeout = 20 * time.Second
	// noDeadline marks an engine timer that is not set.
	noDeadline = time.Duration(math.MaxInt64)
)

// session is one participant-session: the client.Host and client.Observer of one engine.
// All its methods run on its loop, except PostTask.
type session struct {
	sessionHeader
	// workingSet is updated once per second.
	workingSet client.WorkingSet
	downlink   scheduledLink
	linkSample history.LinkSample
	uplink     scheduledLink
	viewer

	plan          *scenario.Session
	seed          uint64
	sourceAddress netip.Addr
	// tlsConfig is nil until the first connection.
	tlsConfig *tls.Config
	// connection is nil, or has connectionID. The same holds for backup and backupID.
	connection, backup     gatewayConnection
	connectionID, backupID client.ConnectionID
	// deferredMessageCount signaling events and the datagrams of handshakeInput wait in loop.deferredTasks.
	deferredMessageCount int
	handshakeInput       []*packet
	churn                rosterChurn
	publisher
	observations
}

// sessionHeader has the fields of a session that every event uses.
type sessionHeader struct {
	loop   *loop
	engine *client.Engine
	// now is the time of the latest event. It never decreases.
	now time.Duration
	// endpoint is nil without media and after the session has closed.
	endpoint *endpoint
	// sharedLinkIndex is the index of the provider whose queue the downlink passes, or -1.
	sharedLinkIndex int
	arrivals        arrivalQueue
	// timerDeadline is the engine's deadline. queuedDeadline is that of the one wheel entry that
	// counts, and is never later.
	timerDeadline, queuedDeadline time.Duration

	isJoined, isLeaving, isClosed bool
}

func startSession(owner *loop, planned *scenario.Session) (err error) {
	participant := planned.Participant
	seed := participant.DeriveSeed("session " + strconv.Itoa(slices.Index(participant.Sessions, planned)))
	s := &session{
		sessionHeader: sessionHeader{
			loop: owner, now: planned.Start, sharedLinkIndex: -1, arrivals: newArrivalQueue(participant),
			timerDeadline: noDeadline, queuedDeadline: noDeadline,
		},
		plan: planned, seed: seed,
		uplink: newScheduledLink(participant, true, seed), downlink: newScheduledLink(participant, false, seed+1),
	}
	if participant.UsesSharedLink() {
		s.sharedLinkIndex = participant.Provider.Index
	}
	config, err := s.buildConfig()
	if err != nil {
		return err
	}
	s.requestedState = config.State
	if s.engine, err = client.NewEngine(config, s, s); err != nil {
		return err
	}
	if err := s.moveToAddress(participant.GetAddress(planned.Start)); err != nil {
		return err
	}
	owner.sessions[s] = struct{}{}
	owner.updateStatus(func(status *Status) { status.StartedCount++ })
	s.scheduleAddressChanges()
	s.startPublisher()
	s.startViewer()
	s.startRosterChurn()
	s.scheduleBreakout()
	if planned.End < owner.plan.Scenario.Duration {
		s.scheduleTask(planned.End, s.leaveMeeting)
	}
	s.engine.Start(s.now)
	return nil
}

func (s *session) getMediaMode() string { return s.plan.Participant.Meeting.Group.MediaMode }

func (s *session) buildConfig() (client.Config, error) {
	participant, options := s.plan.Participant, &s.loop.generator.options
	media := &options.Plan.Scenario.Media
	// Like the browser client, every session negotiates all senders and all audio slots.
	config := client.Config{
		GatewayURLs:     options.OrderGatewayURLs(participant.Meeting.OriginZone, int(s.seed>>33)),
		SlotLayers:      make([]uint32, 1+participant.Layout.ThumbnailCount),
		Senders:         signaling.MemberState{Microphone: true, Camera: true, Screen: true},
		AudioSlotCount:  signaling.MaxAudioSlotCount,
		DisableMedia:    s.getMediaMode() == scenario.MediaNone,
		MaxPayloadBytes: media.MaxPayloadBytes,
		Random:          rand.NewPCG(s.seed, 2),
	}
	config.OmitCameraSSRCs = media.OmitCameraSSRCs
	config.SlotLayers[0] = uint32(participant.Layout.MainMaxLayer)
	config.State = signaling.MemberState{
		Microphone: participant.HasOpenMicrophone, Camera: participant.Camera.Contains(s.plan.Start),
	}
	claims := auth.Claims{
		ParticipantID: participant.GetIdentity(), MeetingID: options.MeetingIDPrefix + participant.Meeting.ID,
		Name: displayNamePrefix + strconv.Itoa(int(s.plan.ID)), Role: signaling.RoleStudent,
		ExpiresAt:    s.loop.generator.system.ReadWallClock().Add(s.plan.GetDuration() + time.Hour),
		DeclaredSize: uint32(participant.Meeting.Group.DeclaredSize), PinnedZone: options.PinnedZone,
	}
	if participant.IsHost() {
		claims.Role = signaling.RoleTeacher
	}
	issueToken := options.Keyring.IssueToken
	if options.Virtual != nil {
		issueToken = options.Virtual.IssueToken
	}
	var err error
	config.Token, err = issueToken(claims)
	return config, err
}

// OrderGatewayURLs returns the origin zone's gateways in a rotation that spreads the clients, and
// then one gateway of each other zone.
func (s Settings) OrderGatewayURLs(origin string, rotation int) []string {
	zoneURLs := s.GatewayURLs
	var urls []string
	for index := range zoneURLs[origin] {
		urls = append(urls, zoneURLs[origin][(rotation+index)%len(zoneURLs[origin])])
	}
	for _, zone := range slices.Sorted(maps.Keys(zoneURLs)) {
		if others := zoneURLs[zone]; zone != origin && len(others) > 0 {
			urls = append(urls, others[rotation%len(others)])
		}
	}
	return urls
}

// moveToAddress replaces the session's local address.
func (s *session) moveToAddress(address netip.Addr) (err error) {
	if s.loop.generator.options.UsesSharedSockets() {
		s.sourceAddress = address
	}
	s.closeEndpoint()
	if s.getMediaMode() != scenario.MediaNone {
		s.endpoint, err = s.loop.network.openEndpoint(s, address)
	}
	return err
}

func (s *session) closeEndpoint() {
	if s.endpoint != nil {
		s.loop.network.closeEndpoint(s.endpoint)
		s.endpoint = nil
		s.discardArrivals()
	}
}

// scheduleAddressChanges emulates NAT rebinding: as in a browser, nothing tells the client.
func (s *session) scheduleAddressChanges() {
	for _, phase := range s.plan.Participant.Addresses[1:] {
		if s.plan.Contains(phase.Start) {
			s.scheduleTask(phase.Start, func(time.Duration) {
				s.disconnectSignaling()
				if err := s.moveToAddress(phase.Address); err != nil {
					s.loop.reportError(err)
				}
			})
		}
	}
}

func (s *session) disconnectSignaling() {
	if s.connection != nil {
		s.connection.disconnect()
	}
	if s.backup != nil {
		s.backup.disconnect()
	}
}

func (s *session) leaveMeeting(now time.Duration) {
	s.isLeaving = true
	if s.plan.IsAbruptLeave {
		s.disconnectSignaling()
		s.closeEndpoint()
		s.closeEngine(now)
		return
	}
	if !s.isJoined {
		// A retry that succeeded later would replace the participant's next session.
		s.closeEngine(now)
		return
	}
	s.engine.Leave(now)
	deadline, sessions := now+leaveTimeout, s.plan.Participant.Sessions
	if next := slices.Index(sessions, s.plan) + 1; next < len(sessions) {
		deadline = min(deadline, sessions[next].Start)
	}
	s.scheduleTask(deadline, s.closeEngine)
}

func (s *session) closeEngine(now time.Duration) {
	s.isLeaving, s.now = true, max(s.now, now)
	s.verifyRosterDigest()
	s.engine.Close(s.now)
}

// releaseSession runs after the engine's last event.
func (s *session) releaseSession() {
	s.isClosed = true
	s.closeEndpoint()
	s.writeLinkSample()
	s.flushStreams()
	s.writeSentBytes()
	s.setForwarder("")
	s.setOwnerGateway("")
	delete(s.loop.sessions, s)
	s.loop.updateStatus(func(status *Status) {
		status.StartedCount--
		if s.isJoined {
			status.JoinedCount--
		}
	})
}

// scheduleTask runs task at deadline, unless the session has closed by then.
func (s *session) scheduleTask(deadline time.Duration, task func(now time.Duration)) {
	s.loop.wheel.schedule(deadline, event{kind: eventTask, session: s, task: task})
}

// PostTask implements client.Host.
func (s *session) PostTask(task func(now time.Duration)) { s.loop.postTask(s, 0, task) }

// ScheduleTimer implements client.Host. A later deadline adds no wheel entry until the earlier one expires.
func (s *session) ScheduleTimer(deadline time.Duration) {
	if s.timerDeadline = max(deadline, s.now); s.timerDeadline < s.queuedDeadline {
		s.queuedDeadline = s.timerDeadline
		s.loop.wheel.schedule(s.timerDeadline, event{kind: eventEngineTimer, session: s})
	}
}

func (s *session) handleEngineTimer(entryDeadline time.Duration) {
	if s.isClosed || entryDeadline != s.queuedDeadline {
		return
	}
	s.queuedDeadline = noDeadline
	if s.timerDeadline > s.now {
		s.ScheduleTimer(s.timerDeadline)
	} else {
		s.runEngineTimer()
	}
}

func (s *session) runEngineTimer() {
	s.timerDeadline = noDeadline
	s.engine.HandleTimer(s.now)
}

func (s *session) writeRecord(record history.SessionRecord) {
	s.loop.writer.WriteSession(s.plan, record)
}
