package meeting

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestCompactStudentsGiveTheSameRosterInFewerBytes(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		const studentCount = 100
		connectStudents := func(prefix string) {
			for index := range studentCount {
				c.newParticipant(fmt.Sprint(prefix, index), signaling.RoleStudent).connect(c.owner)
			}
			c.advance(2 * c.heartbeatInterval)
		}
		c.addTeacher()
		c.addMember("speaker", signaling.RoleStudent, signaling.MemberState{Microphone: true})
		connectStudents("early-")
		receivers := []*participant{c.newParticipant("plain", signaling.RoleStudent), c.newParticipant("compact", signaling.RoleStudent)}
		receivers[1].join.CompactStudents = true
		for _, receiver := range receivers {
			receiver.connect(c.owner)
		}
		c.advance(2 * c.heartbeatInterval)
		connectStudents("late-")
		var byteCounts [2]int
		for index, receiver := range receivers {
			received := bytes.Join(receiver.connection.payloads, nil)
			require.Equal(t, receiver.join.CompactStudents, bytes.Contains(received, []byte(`"students"`)))
			require.Equal(t, c.readStoredRoster(), receiver.receive().replica)
			byteCounts[index] = len(received)
		}
		require.Len(t, c.readStoredRoster().Members, 2*studentCount+4)
		require.Less(t, byteCounts[1], byteCounts[0]*6/10)
	})
}
