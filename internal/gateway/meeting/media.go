package meeting

import (
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarding"
)

// SetAssignment applies a committed assignment, unless the meeting has seen a newer one.
// An assignment with another owner epoch stops the meeting.
func (m *Meeting) SetAssignment(assignment *clusterpb.Assignment) {
	m.queueTask(func() { m.applyAssignment(assignment) })
}

func (m *Meeting) applyAssignment(assignment *clusterpb.Assignment) {
	if assignment.Epoch <= m.assignment.Epoch {
		return
	}
	if assignment.OwnerEpoch != m.ownerEpoch {
		m.stop()
		return
	}
	if m.media != nil {
		m.recordForwarderChanges(assignment)
	}
	m.setAssignment(assignment)
	m.clearCapacityRefusal()
	if m.media != nil {
		m.announceAssignment()
		m.forwarders.updateChannels(m.assignment)
		m.media.SetAssignment(m.now, m.assignment)
		m.applySchedule()
		m.reviewLobby()
	}
}

// setAssignment separates the lessons, whose titles and participant IDs the forwarders do not need.
func (m *Meeting) setAssignment(assignment *clusterpb.Assignment) {
	if known := m.lessons.Load(); known == nil || known.epoch < assignment.Epoch {
		m.lessons.Store(decodeLessons(assignment))
	}
	if m.assignment = assignment; len(assignment.Lessons) > 0 {
		m.assignment = proto.CloneOf(assignment)
		m.assignment.Lessons = nil
	}
}

func describeAssignment(assignment *clusterpb.Assignment) *signaling.Assignment {
	description := &signaling.Assignment{Epoch: assignment.Epoch, Zone: assignment.Zone, Forwarders: make([]signaling.Forwarder, len(assignment.Forwarders))}
	for index, assigned := range assignment.Forwarders {
		description.Forwarders[index] = signaling.Forwarder{Incarnation: assigned.Node.Incarnation, Name: assigned.Node.Name, Zone: assigned.Node.Zone}
	}
	return description
}

func (m *Meeting) notifyMember(notification forwarding.MemberMessage) {
	client := m.sessions.findClient(notification.MemberIndex)
	if client == nil || !client.isJoined {
		return
	}
	m.sendNotification(client, notification.Message)
	if rehome := notification.Message.Rehome; rehome != nil {
		m.services.Observer.ObserveRehome(rehome.Planned)
		m.observePublisherMove(client, rehome.Planned)
	} else if adopt := notification.Message.Adopt; adopt != nil {
		client.status.releaseTime = m.now + statusHoldTime
		m.services.Observer.ObserveRehome(adopt.Planned)
		m.observePublisherMove(client, adopt.Planned)
	}
}
