package meeting

import (
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// announceAssignment makes the current assignment part of each joined client's next own message.
func (m *Meeting) announceAssignment() {
	description := describeAssignment(m.assignment)
	m.outdatedClients = m.outdatedClients[:0]
	for client := range m.clients {
		if client.isJoined {
			client.unsentAssignment, m.outdatedClients = description, append(m.outdatedClients, client)
		}
	}
}

// flushAssignment sends the assignment to the clients that lack it, except those that are about to get it with an
// adopt. A second message would cost a failover as much again, and an early one starts the client's timeout for an offer.
func (m *Meeting) flushAssignment() {
	var description *signaling.Assignment
	m.outdatedClients = slices.DeleteFunc(m.outdatedClients, func(client *Client) bool {
		if client.unsentAssignment == nil || client.isClosed || !client.isJoined {
			return true
		}
		if m.media.IsAwaitingAdoption(client.session.index) {
			return false
		}
		description, client.unsentAssignment = client.unsentAssignment, nil
		m.broadcast.receivers = append(m.broadcast.receivers, client)
		return true
	})
	if description != nil {
		m.broadcast.sendToReceivers(&signaling.ServerMessage{Assignment: description})
	}
}
