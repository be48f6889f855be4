package meeting

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func (p *participant) findDisconnections() *signaling.Disconnections {
	return p.receive().findLast(func(message *signaling.ServerMessage) bool { return message.Disconnections != nil }).Disconnections
}

func TestAnnounceDisconnectionUntilMemberResumes(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		student.upstream.Detach()
		c.advance(disconnectionDelay - tickInterval)
		require.Nil(t, teacher.findDisconnections())
		c.advance(2 * tickInterval)
		require.Equal(t, []uint32{student.index}, teacher.findDisconnections().Indexes)
		require.Equal(t, []uint32{student.index}, c.addStudent("b").findDisconnections().Indexes)
		student.resume()
		c.advance(tickInterval)
		require.Empty(t, teacher.findDisconnections().Indexes)
	})
}

func TestLargeMeetingAnnouncesOnlyDisconnectedTeachers(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, viewer := c.addTeacher(), c.addStudent("viewer")
		disconnected := []*participant{teacher}
		for index := range maxFullyListedMemberCount {
			disconnected = append(disconnected, c.addStudent(fmt.Sprint("s", index)))
		}
		for _, member := range disconnected {
			member.upstream.Detach()
		}
		c.advance(disconnectionDelay + tickInterval)
		require.Equal(t, []uint32{teacher.index}, viewer.findDisconnections().Indexes)
	})
}
