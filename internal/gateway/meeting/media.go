package meeting

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarding"
)

// leaderCallTimeout lets a call pass over one replica that does not answer.
const leaderCallTimeout = 2 * time.Second

// SetAssignment applies a committed assignment, unless the meeting has seen a newer one.
// An assignment with another owner epoch stops the meeting.
func (m *Meeting) SetAssignment(assignment *clusterpb.Assignment) {
	m.queueTask(func() { m.applyAssignment(assignment) })
}

// HandleForwarderEvent implements forwarderlink.Handler.
func (m *Meeting) HandleForwarderEvent(incarnation uint64, event *clusterpb.Event) {
	if m.isQueueFull() {
		m.HandleStreamReset(incarnation)
		return
	}
	m.queueTask(func() { m.media.HandleEvent(m.now, incarnation, event) })
}

// HandleStreamReset implements forwarderlink.Handler.
func (m *Meeting) HandleStreamReset(incarnation uint64) {
	if _, isQueued := m.resettingStreams.LoadOrStore(incarnation, struct{}{}); isQueued {
		return
	}
	m.queueTask(func() {
		m.resettingStreams.Delete(incarnation)
		// The commands up to here belong to the old stream.
		m.flushMedia()
		if channel := m.channels[incarnation]; channel != nil {
			channel.Resume()
			m.media.HandleStreamReset(m.now, incarnation)
		}
	})
}

func (m *Meeting) applyAssignment(assignment *clusterpb.Assignment) {
	if assignment.Epoch <= m.assignment.Epoch {
		return
	}
	if assignment.OwnerEpoch != m.ownerEpoch {
		m.stop()
		return
	}
	m.setAssignment(assignment)
	if m.media != nil {
		m.sendToMembers(&signaling.ServerMessage{Assignment: describeAssignment(assignment)})
		m.updateChannels()
		m.media.SetAssignment(m.now, m.assignment)
		if m.roster.SetSchedule(m.scheduledLesson) {
			m.reviewLobby()
		}
	}
}

// setAssignment separates the schedule, whose participant IDs the forwarders do not need.
func (m *Meeting) setAssignment(assignment *clusterpb.Assignment) {
	if m.assignment, m.scheduledLesson = assignment, assignment.ScheduledLesson; m.scheduledLesson != nil {
		m.assignment = proto.CloneOf(assignment)
		m.assignment.ScheduledLesson = nil
	}
}

func describeAssignment(assignment *clusterpb.Assignment) *signaling.Assignment {
	description := &signaling.Assignment{Epoch: assignment.Epoch, Zone: assignment.Zone, Forwarders: make([]signaling.Forwarder, len(assignment.Forwarders))}
	for index, assigned := range assignment.Forwarders {
		description.Forwarders[index] = signaling.Forwarder{Incarnation: assigned.Node.Incarnation, Name: assigned.Node.Name, Zone: assigned.Node.Zone}
	}
	return description
}

// updateChannels keeps one channel per forwarder of the assignment.
func (m *Meeting) updateChannels() {
	for incarnation, channel := range m.channels {
		if !slices.ContainsFunc(m.assignment.Forwarders, func(assigned *clusterpb.AssignedForwarder) bool { return assigned.Node.Incarnation == incarnation }) {
			channel.Close()
			delete(m.channels, incarnation)
		}
	}
	for _, assigned := range m.assignment.Forwarders {
		if m.channels[assigned.Node.Incarnation] == nil {
			m.channels[assigned.Node.Incarnation] = m.services.Forwarders.OpenChannel(assigned.Node, m.id, m)
		}
	}
}

// flushMedia performs the coordinator's effects, including those that its admissions cause.
func (m *Meeting) flushMedia() {
	for {
		effects := m.media.Flush(m.now)
		m.performEffects(&effects)
		if len(effects.Admissions) == 0 {
			return
		}
		for _, result := range effects.Admissions {
			m.finishAdmission(result)
		}
	}
}

func (m *Meeting) performEffects(effects *forwarding.Effects) {
	for _, command := range effects.Commands {
		if channel := m.channels[command.ForwarderIncarnation]; channel != nil {
			channel.Send(command)
		}
	}
	for _, notification := range effects.Messages {
		if client := m.sessions.findClient(notification.MemberIndex); client != nil && client.isJoined {
			m.sendNotification(client, notification.Message)
			if rehome := notification.Message.Rehome; rehome != nil {
				m.services.Observer.ObserveRehome(rehome.Planned)
			} else if adopt := notification.Message.Adopt; adopt != nil {
				client.status.releaseTime = m.now + statusHoldTime
				m.services.Observer.ObserveRehome(adopt.Planned)
			}
		}
	}
	for _, index := range effects.Speakers {
		m.announceSpeaker(index)
	}
	if effects.Extension != nil {
		request := effects.Extension
		m.services.System.StartTask(func() { m.extendAssignment(request) })
	}
	for _, incarnation := range effects.Stopped {
		epoch := m.assignment.Epoch
		m.services.System.StartTask(func() { m.confirmStopped(incarnation, epoch) })
	}
	for _, incarnation := range effects.Suspects {
		m.services.Cluster.ReportSuspicion(incarnation)
	}
	for _, incarnation := range effects.Silent {
		if channel := m.channels[incarnation]; channel != nil && channel.ReportSilence() {
			m.services.Cluster.ReportSuspicion(incarnation)
		}
	}
	for _, incarnation := range effects.Unreachable {
		m.services.System.StartTask(func() { m.reportSilentForwarder(incarnation) })
	}
	if effects.WakeTime != 0 {
		m.requestWake(effects.WakeTime)
	}
}

func (m *Meeting) extendAssignment(request *clusterpb.ExtendAssignmentRequest) {
	ctx, cancel := context.WithTimeout(m.ctx, leaderCallTimeout)
	defer cancel()
	response, err := m.services.Leader.ExtendAssignment(ctx, request)
	m.queueTask(func() {
		if assignment := response.GetAssignment(); assignment != nil {
			m.applyAssignment(assignment)
		}
		m.media.HandleExtension(m.now, err == nil, response.GetRefusal())
	})
}

// reportSilentForwarder ignores a failure, because the coordinator repeats the report.
func (m *Meeting) reportSilentForwarder(incarnation uint64) {
	ctx, cancel := context.WithTimeout(m.ctx, leaderCallTimeout)
	defer cancel()
	response, _ := m.services.Leader.ResolveMeeting(ctx, &clusterpb.ResolveMeetingRequest{MeetingId: m.id, LookupOnly: true, SilentForwarder: incarnation})
	if assignment := response.GetAssignment(); assignment != nil {
		m.SetAssignment(assignment)
	}
}

// confirmStopped ignores a failure, because the coordinator repeats the confirmation
// while the assignment has the forwarder.
func (m *Meeting) confirmStopped(incarnation, epoch uint64) {
	ctx, cancel := context.WithTimeout(m.ctx, leaderCallTimeout)
	defer cancel()
	response, _ := m.services.Leader.ConfirmStopped(ctx, &clusterpb.ConfirmStoppedRequest{MeetingId: m.id, Epoch: epoch, OwnerEpoch: m.ownerEpoch, ForwarderIncarnation: incarnation})
	if assignment := response.GetAssignment(); assignment != nil {
		m.SetAssignment(assignment)
	}
}
