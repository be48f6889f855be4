package meeting

import (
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
