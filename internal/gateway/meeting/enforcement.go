package meeting

import "github.com/galewood-learning/galemeet/api/signaling"

// beginEnforcement follows the commit of a moderation and precedes its acknowledgement, which
// therefore does not wait for a forwarder that is unreachable.
func (m *Meeting) beginEnforcement(mayRestrictMedia bool) {
	m.media.RequestEnforcement(mayRestrictMedia)
	m.announceEnforcement()
}

func (m *Meeting) announceEnforcement() {
	if isEnforcing := m.media.IsEnforcing(); isEnforcing != m.isEnforcing {
		m.isEnforcing = isEnforcing
		m.broadcast.sendToTeachers(&signaling.ServerMessage{Enforcement: &signaling.Enforcement{Pending: isEnforcing}})
	}
}
