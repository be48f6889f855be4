package meeting

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

const overloadRetryInterval = 10 * time.Second

// runFullMeeting runs test against a meeting whose only member fills its forwarder.
func runFullMeeting(t *testing.T, test func(t *testing.T, c *fakeCluster, member *participant)) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		member := c.addStudent("member")
		c.update(func() { c.forwarders[1].capacity, c.retryAfterMs = 1, uint32(overloadRetryInterval.Milliseconds()) })
		test(t, c, member)
	})
}

func (c *fakeCluster) addRefusedParticipant(participantID string, role signaling.Role) *participant {
	p := c.newParticipant(participantID, role)
	require.Equal(c.t, signaling.CodeOverloaded, p.sendJoin().Error.Code)
	return p
}

// retryJoin repeats the join on the same connection and returns the answer.
func (p *participant) retryJoin() *signaling.ServerMessage {
	p.receive().messages = nil
	p.notify(signaling.ClientMessage{RequestID: p.lastRequestID, Join: &p.join})
	p.cluster.advance(stepDuration)
	return p.findAnswer()
}

func TestRetriesOfFullMeetingReachForwarderAndLeaderTwicePerRetryInterval(t *testing.T) {
	runFullMeeting(t, func(t *testing.T, c *fakeCluster, _ *participant) {
		const roundCount = 4
		students := make([]*participant, overloadRetryInterval/stepDuration)
		for index := range students {
			students[index] = c.addRefusedParticipant(fmt.Sprint("student-", index), signaling.RoleStudent)
		}
		c.update(func() { c.admitCount, c.extensionCount = 0, 0 })
		for range roundCount {
			for _, student := range students {
				refusal := student.retryJoin().Error
				require.Equal(t, signaling.CodeOverloaded, refusal.Code)
				require.Equal(t, c.retryAfterMs, refusal.RetryAfterMs)
			}
		}
		require.InDelta(t, 2*roundCount, c.admitCount, 1)
		require.InDelta(t, 2*roundCount, c.extensionCount, 1)
	})
}

func TestCapacityRefusalAnswersOnlyRetriesOfStudents(t *testing.T) {
	cases := map[string]func(c *fakeCluster, member, teacher *participant) bool{
		"teacher's retry": func(_ *fakeCluster, _, teacher *participant) bool { return teacher.retryJoin().Joined != nil },
		"first attempt": func(c *fakeCluster, _, _ *participant) bool {
			return c.newParticipant("newcomer", signaling.RoleStudent).sendJoin().Joined != nil
		},
		"resume": func(_ *fakeCluster, member, _ *participant) bool { return member.resume().Joined != nil },
		"re-homing": func(_ *fakeCluster, member, _ *participant) bool {
			return member.receive().offerTransport().Answer != nil
		},
	}
	for name, isAdmitted := range cases {
		t.Run(name, func(t *testing.T) {
			runFullMeeting(t, func(t *testing.T, c *fakeCluster, member *participant) {
				teacher, student := c.addRefusedParticipant("teacher", signaling.RoleTeacher), c.addRefusedParticipant("student", signaling.RoleStudent)
				c.update(func() { c.forwarders[1].capacity = 3 })
				require.NotNil(t, student.retryJoin().Error, "the refusal has not expired")
				require.True(t, isAdmitted(c, member, teacher))
			})
		})
	}
}

func TestRetryIsAdmittedOnceCapacityHasReturned(t *testing.T) {
	cases := map[string]func(c *fakeCluster, member *participant){
		"expiry": func(c *fakeCluster, _ *participant) {
			c.update(func() { c.spareForwarder = 2 })
			c.advance(overloadRetryInterval / 2)
		},
		"leave": func(_ *fakeCluster, member *participant) {
			member.request(signaling.ClientMessage{Leave: &signaling.Empty{}})
		},
		"new assignment": func(c *fakeCluster, _ *participant) { c.setForwarders(assignForwarder(1), assignForwarder(2)) },
		"admission of another": func(c *fakeCluster, _ *participant) {
			c.update(func() { c.forwarders[1].capacity = 3 })
			c.addStudent("newcomer")
		},
	}
	for name, returnCapacity := range cases {
		t.Run(name, func(t *testing.T) {
			runFullMeeting(t, func(t *testing.T, c *fakeCluster, member *participant) {
				student := c.addRefusedParticipant("student", signaling.RoleStudent)
				require.NotNil(t, student.retryJoin().Error)
				returnCapacity(c, member)
				require.NotNil(t, student.retryJoin().Joined)
			})
		})
	}
}

func TestCapacityRefusalAnswersRetryWithoutReadOfAssignment(t *testing.T) {
	runFullMeeting(t, func(t *testing.T, c *fakeCluster, _ *participant) {
		student := c.addRefusedParticipant("student", signaling.RoleStudent)
		c.update(func() {
			c.owner.services.ReadAssignment = func(string, func(*clusterpb.Assignment, error)) { t.Error("the retry has read the store") }
		})
		require.Equal(t, signaling.CodeOverloaded, student.retryJoin().Error.Code)
	})
}

func TestCapacityRefusalHidesNoDecisionOfThePolicy(t *testing.T) {
	for expectedCode, moderate := range map[signaling.ErrorCode]signaling.Moderate{
		signaling.CodeBanned: {Action: signaling.ActionBan, ParticipantID: "student"},
		signaling.CodeLocked: {Action: signaling.ActionLock},
	} {
		t.Run(string(expectedCode), func(t *testing.T) {
			runFullMeeting(t, func(t *testing.T, c *fakeCluster, _ *participant) {
				c.update(func() {
					c.owner.services.ReadAssignment = func(_ string, handleResult func(*clusterpb.Assignment, error)) { handleResult(nil, nil) }
				})
				student := c.addRefusedParticipant("student", signaling.RoleStudent)
				require.Nil(t, c.owner.RunCall(&Call{CallerID: "portal", Moderate: &moderate}).Error)
				// This refusal renews the cached one.
				c.addRefusedParticipant("teacher", signaling.RoleTeacher)
				require.Equal(t, expectedCode, student.retryJoin().Error.Code)
			})
		})
	}
}
