package meeting

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// disconnectionDelay exceeds the time of a reload or a change of gateways.
	disconnectionDelay = 3 * time.Second
	// maxFullyListedMemberCount bounds the traffic after a gateway's crash, which would grow with the square of the member count.
	maxFullyListedMemberCount = 100
)

// announceDisconnections lets the members tell a crashed member from a silent one before it expires.
func (m *Meeting) announceDisconnections() {
	var indexes []uint32
	for _, member := range m.roster.ListDisconnected(m.now - disconnectionDelay) {
		if member.Role == signaling.RoleTeacher || member.Role != signaling.RoleRecorder && m.roster.GetMemberCount() <= maxFullyListedMemberCount {
			indexes = append(indexes, member.Index)
		}
	}
	if slices.Sort(indexes); !slices.Equal(indexes, m.disconnectedIndexes) {
		m.disconnectedIndexes = indexes
		m.broadcast.sendToMembers(&signaling.ServerMessage{Disconnections: &signaling.Disconnections{Indexes: indexes}})
	}
}

// getDisconnections returns the value for a message with Joined.
func (m *Meeting) getDisconnections() *signaling.Disconnections {
	if len(m.disconnectedIndexes) == 0 {
		return nil
	}
	return &signaling.Disconnections{Indexes: m.disconnectedIndexes}
}
