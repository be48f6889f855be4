package meeting

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStopMeetingAfterPanicAndResumeFromStore(t *testing.T) {
	for name, corruptState := range map[string]func(*Meeting){
		"task":           func(*Meeting) { panic("injected defect") },
		"flush and stop": func(m *Meeting) { m.forwarders, m.media = nil, nil },
	} {
		t.Run(name, func(t *testing.T) {
			runMeeting(t, func(t *testing.T, c *fakeCluster) {
				student, owner, panicCount, stopCount := c.addStudent("student"), c.owner, 0, 0
				owner.services.OnPanic, owner.onStop = func(any) { panicCount++ }, func(*Meeting) { stopCount++ }
				owner.queueTask(func() { corruptState(owner) })
				c.advance(stepDuration)
				require.Positive(t, panicCount)
				require.Equal(t, 1, stopCount)
				require.Equal(t, ErrReconnect.Code, student.findErrorCode())

				c.update(func() { c.owner = Start(owner.services, c.assignment, false, func(*Meeting) {}) })
				c.advance(stepDuration)
				require.NotNil(t, student.resume().Joined)
			})
		})
	}
}

func TestPanicInDeliverClosesOnlyItsConnection(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		sender, other, panicCount := c.addStudent("sender"), c.addStudent("other"), 0
		c.owner.services.OnPanic = func(any) { panicCount++ }

		// No known payload makes ParseMessage panic, but a closed parseSlots does.
		require.NotPanics(t, func() {
			defer func(original chan struct{}) { parseSlots = original }(parseSlots)
			parseSlots = make(chan struct{})
			close(parseSlots)
			sender.upstream.Deliver(bytes.Repeat([]byte(" "), minPacedMessageBytes))
		})
		c.advance(stepDuration)

		require.Equal(t, 1, panicCount)
		require.Equal(t, ErrReconnect.Code, sender.findErrorCode())
		require.True(t, sender.connection.isClosed)
		require.False(t, other.connection.isClosed)
		require.NotNil(t, sender.resume().Joined)
	})
}
