package generator

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// observations is the state that a session needs to turn the engine's events into records.
type observations struct {
	rosterView
	attemptLog
	assignment *signaling.Assignment
	// isMovePlanned means that the next transport answers a planned re-homing.
	isMovePlanned bool
	// hasReducedFrameRate and isDegraded describe the latest viewer status.
	hasReducedFrameRate, isDegraded bool
	// reservation is the forwarder incarnation of a session without media.
	reservation uint64
	// forwarder and ownerGateway are the node names under which Status.Candidates counts the session.
	forwarder, ownerGateway string
}

type transportView struct {
	id uint16
	// sendIndex is the extended transport-wide sequence number of the latest arrival.
	sendIndex uint64
}

// ObserveEvent implements client.Observer.
func (s *session) ObserveEvent(now time.Duration, observed client.Event) {
	switch observed := observed.(type) {
	case client.AttemptStartedEvent:
		s.observeAttemptStart(now, observed)
	case client.AttemptEndedEvent:
		s.observeAttemptEnd(now, observed)
	case client.JoinedEvent:
		s.observeJoin(now, observed.Joined)
	case client.DisconnectedEvent:
		s.writeRecord(&history.Connection{At: now})
	case client.RosterEvent:
		s.observeRoster(now, observed)
	case client.ChatEvent:
		s.writeRecord(&history.ChatView{At: now, Digest: history.HashChat(observed.ParticipantID, observed.Text)})
	case client.ChatGapEvent:
		s.writeRecord(&history.ChatView{At: now})
	case client.AssignmentEvent:
		s.observeAssignment(now, observed.Assignment)
	case client.ReservationEvent:
		s.observeReservation(now, observed.Forwarder)
	case client.SpeakerEvent:
		s.observeSpeaker(now, observed.Speaker)
	case client.ViewerStatusEvent:
		s.observeViewerStatus(now, observed.ViewerStatus)
	case client.LayerDemandEvent:
		s.resumeCapture(now)
	case client.RehomeEvent:
		s.isMovePlanned = observed.Planned
		s.setPaused(now, false)
	case client.TransportEvent:
		s.observeTransport(now, observed)
	case client.ClosedEvent:
		s.observeClose(now, observed.Cause)
	}
}

func (s *session) observeJoin(now time.Duration, joined *signaling.Joined) {
	if !s.isJoined {
		s.isJoined = true
		s.loop.updateStatus(func(status *Status) { status.JoinedCount++ })
	}
	s.writeRecord(&history.Connection{At: now, IsOpen: true, Gateway: joined.Gateway, OwnerGateway: joined.OwnerGateway})
	s.setOwnerGateway(joined.OwnerGateway)
	s.observeReservation(now, joined.Forwarder)
	s.updateTiles(now)
	if s.loop.meter.isFinished {
		s.scheduleTask(now, s.closeEngine)
	}
}

func (s *session) observeSpeaker(now time.Duration, announced signaling.Speaker) {
	if speaker := s.loop.plan.FindParticipant(announced.CurrentID); speaker != nil {
		s.writeRecord(&history.SpeakerView{At: now, ParticipantIndex: speaker.Index})
	}
	s.updateTiles(now)
}

func (s *session) observeReservation(now time.Duration, incarnation uint64) {
	if s.getMediaMode() == scenario.MediaNone && incarnation != 0 && incarnation != s.reservation {
		s.reservation = incarnation
		s.writeRecord(&history.TransportOpened{At: now, Forwarder: incarnation})
		s.setForwarder(s.findForwarderName(incarnation))
	}
}

func (s *session) observeAssignment(now time.Duration, assignment *signaling.Assignment) {
	if s.assignment == nil || assignment.Epoch >= s.assignment.Epoch {
		s.assignment = assignment
	}
	s.writeRecord(&history.AssignmentView{At: now, Epoch: assignment.Epoch, Forwarders: assignment.Forwarders})
}

func (s *session) findForwarderName(incarnation uint64) string {
	if s.assignment != nil {
		for _, forwarder := range s.assignment.Forwarders {
			if forwarder.Incarnation == incarnation {
				return forwarder.Name
			}
		}
	}
	return ""
}

func (s *session) observeViewerStatus(now time.Duration, status *signaling.ViewerStatus) {
	suspended := s.listSourceSessions(status.Suspended)
	s.writeRecord(&history.Suspension{At: now, Sources: suspended, EstimateKbps: int(status.EstimateKbps)})
	if s.hasReducedFrameRate || len(status.ReducedFrameRate) > 0 {
		s.writeRecord(&history.FrameRateReduction{TileLimit: history.TileLimit{At: now, Sources: s.listSourceSessions(status.ReducedFrameRate)}})
	}
	if status.Overloaded {
		s.writeRecord(&history.Degradation{TileLimit: history.TileLimit{At: now, Sources: suspended}})
	} else if s.isDegraded {
		s.writeRecord(&history.Degradation{TileLimit: history.TileLimit{At: now}})
	}
	s.hasReducedFrameRate, s.isDegraded = len(status.ReducedFrameRate) > 0, status.Overloaded
}

func (s *session) listSourceSessions(sourceIDs []signaling.SourceID) (sessionIDs []history.SessionID) {
	for _, sourceID := range sourceIDs {
		if source := s.sourceSessions[sourceID.GetMemberIndex()]; source != nil {
			sessionIDs = append(sessionIDs, source.ID)
		}
	}
	return sessionIDs
}

func (s *session) observeTransport(now time.Duration, transport client.TransportEvent) {
	switch transport.State {
	case client.TransportConnecting:
		name := s.findForwarderName(transport.Forwarder)
		s.loop.registerForwarder(transport.Remote, name)
		s.setForwarder(name)
		// The offset leaves room for packets that were sent before the first one to arrive.
		s.transports = append(s.transports, transportView{id: transport.TransportID, sendIndex: 1 << 16})
		s.writeRecord(&history.TransportOpened{At: now, TransportID: transport.TransportID, Forwarder: transport.Forwarder, IsPlanned: s.isMovePlanned})
		s.isMovePlanned = false
		s.setPaused(now, false)
	case client.TransportConnected:
		s.writeRecord(&history.TransportConnected{At: now})
		s.resumeCapture(now)
	case client.TransportClosed:
		if !s.isLeaving {
			s.writeRecord(&history.TransportClosed{At: now, TransportID: transport.TransportID})
		}
	}
}

// extendSendIndex extends a packet's transport-wide sequence number to 64 bits.
func (s *session) extendSendIndex(packet *client.Packet) uint64 {
	for index := range slices.Backward(s.transports) {
		if transport := &s.transports[index]; transport.id == packet.TransportID {
			transport.sendIndex += uint64(int16(packet.TransportSequence - uint16(transport.sendIndex)))
			return transport.sendIndex
		}
	}
	return 0
}

func (s *session) observeClose(now time.Duration, cause error) {
	if s.isJoined && !s.isLeaving {
		eviction := history.Eviction{At: now}
		if refusal, isExplicit := errors.AsType[*signaling.Error](cause); isExplicit {
			eviction.Code = refusal.Code
		}
		s.writeRecord(&eviction)
		if eviction.Code == signaling.CodeInvalidRequest {
			// No scenario causes this, and the history keeps only the code.
			slog.Warn("a session was evicted", "session", s.plan.ID, "error", cause)
		}
	}
	if s.isJoined {
		s.writeRecord(&history.Connection{At: now})
	}
	s.releaseSession()
}

func (s *session) setForwarder(name string) {
	s.moveCandidate(scenario.Target{Kind: scenario.TargetForwarderWithMostViewers}, s.forwarder, name)
	if participant := s.plan.Participant; participant.IsHost() {
		s.moveCandidate(scenario.Target{Kind: scenario.TargetForwarderReceivingHost, Name: participant.Meeting.Group.Name}, s.forwarder, name)
	}
	s.forwarder = name
}

// setOwnerGateway counts each meeting once, through its host.
func (s *session) setOwnerGateway(name string) {
	if s.plan.Participant.IsHost() {
		s.moveCandidate(scenario.Target{Kind: scenario.TargetGatewayWithMostMeetings}, s.ownerGateway, name)
	}
	s.ownerGateway = name
}

func (s *session) moveCandidate(target scenario.Target, previousName, name string) {
	s.loop.updateStatus(func(status *Status) {
		status.addCandidate(target.String(), previousName, -1)
		status.addCandidate(target.String(), name, 1)
	})
}
