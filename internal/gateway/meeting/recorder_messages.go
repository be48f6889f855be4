package meeting

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// maxCheckExtension is twice the interval of a recorder's checks. A recorder that is silent for longer may have stalled and missed media.
const maxCheckExtension = 500 * time.Millisecond

// answeredCheck relates a recorder's clock to the owner's: the check with clientTimeMs was sent before answerTime.
type answeredCheck struct {
	sessionID    string
	clientTimeMs int64
	answerTime   time.Duration
}

// findRecorderClient returns nil unless the recorder is joined on a connection.
func (m *Meeting) findRecorderClient() *Client {
	if recorder := m.roster.FindRecorder(); recorder != nil {
		if client := m.sessions.findClient(recorder.Index); client != nil && client.isJoined {
			return client
		}
	}
	return nil
}

// answerSessionCheck is silent during the commit of a pause or a stop, whose time in the roster is that commit's start.
func (m *Meeting) answerSessionCheck(client *Client, clientTimeMs int64) {
	if client == m.findRecorderClient() && !m.roster.IsEndingRecorderSession() {
		// The answer implies that the recorder has every earlier failover.
		m.flushPublisherFailovers()
		m.recorder.lastCheck = answeredCheck{client.origin.SessionID, clientTimeMs, m.now}
		client.send(&signaling.ServerMessage{SessionCheck: &signaling.SessionCheck{TimeMs: clientTimeMs}})
	}
}

// sendLastSessionCheck confirms the recorder's media between its latest check and the commit that ends its session.
func (m *Meeting) sendLastSessionCheck() {
	client := m.findRecorderClient()
	if client == nil {
		return
	}
	check := &signaling.SessionCheck{IsLast: true}
	if last := m.recorder.lastCheck; last.sessionID == client.origin.SessionID {
		// An extension into a stall would count as stored, and so shorten or hide its gap.
		if check.TimeMs = last.clientTimeMs; m.now-last.answerTime <= maxCheckExtension {
			check.TimeMs += (m.now - last.answerTime).Milliseconds()
		}
	}
	client.send(&signaling.ServerMessage{SessionCheck: check})
}

// observePublisherMove follows a rehome or an adopt. The recorder cannot tell lost speech from silence, or a lost screen from an unchanged one.
func (m *Meeting) observePublisherMove(client *Client, isPlanned bool) {
	if !isPlanned {
		m.queuePublisherFailover(client.origin.ParticipantID)
	}
}

// observeUplinkOutage takes the index of a member, who may have no connection.
func (m *Meeting) observeUplinkOutage(index uint32) {
	if s := m.sessions.byIndex[index]; s != nil {
		m.queuePublisherFailover(s.key.participantID)
	}
}

func (m *Meeting) queuePublisherFailover(participantID string) {
	if m.roster.FindRecorder() == nil {
		return
	}
	member := m.roster.FindParticipant(participantID)
	if member.IsListed() && (member.Microphone || member.Screen) && !slices.Contains(m.recorder.failoverIndexes, member.Index) {
		m.recorder.failoverIndexes = append(m.recorder.failoverIndexes, member.Index)
	}
}

// flushPublisherFailovers keeps the indexes while the recorder has no connection, as after the loss of a zone.
func (m *Meeting) flushPublisherFailovers() {
	if len(m.recorder.failoverIndexes) == 0 {
		return
	}
	if client := m.findRecorderClient(); client != nil {
		client.send(&signaling.ServerMessage{PublisherFailover: &signaling.PublisherFailover{MemberIndexes: m.recorder.failoverIndexes}})
	} else if m.roster.FindRecorder() != nil {
		return
	}
	m.recorder.failoverIndexes = nil
}
