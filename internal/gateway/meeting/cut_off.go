package meeting

import "github.com/galewood-learning/galemeet/api/signaling"

// ErrZoneCutOff ends the connection of a client without media. Its resume in another zone
// takes its report of silence to the global leader, and finds the meeting if that has moved.
var ErrZoneCutOff = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "this gateway's zone is cut off from the others; use a gateway of another zone"}

func (m *Meeting) closeSilentClients() {
	for client := range sortClients(m.clients) {
		if client.hasReportedSilence && client.isJoined && m.media.IsSilent(m.now, client.session.index) {
			m.closeClient(client, ErrZoneCutOff)
		}
	}
}
