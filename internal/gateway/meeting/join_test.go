package meeting

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

var leave = signaling.ClientMessage{Leave: &signaling.Empty{}}

// Regression case: a reconnected client lists participants who left.
func TestReconcileRosterAfterReconnect(t *testing.T) {
	for name, interrupt := range map[string]func(*fakeCluster, *participant){
		"same owner":      func(*fakeCluster, *participant) {},
		"new owner":       func(c *fakeCluster, _ *participant) { c.replaceOwner() },
		"unknown version": func(_ *fakeCluster, a *participant) { a.replica.Version += 1 << 40 },
	} {
		t.Run(name, func(t *testing.T) {
			runMeeting(t, func(t *testing.T, c *fakeCluster) {
				a, b := c.addStudent("a"), c.addStudent("b")
				a.receive().upstream.Detach()
				require.NotNil(t, b.request(leave).Acknowledgement)
				newcomer := c.addStudent("c")
				interrupt(c, a)

				answer := a.resume()
				require.Equal(t, name == "unknown version", answer.Roster != nil, "a delta suffices for a known version")
				newcomer.resume()
				require.Equal(t, []string{"a", "c"}, slices.Sorted(maps.Keys(a.replica.Members)))
				require.Equal(t, c.readStoredRoster(), a.replica)
				require.Equal(t, a.replica, newcomer.replica)
			})
		})
	}
}

// Regression case: a retry or reconnect creates a duplicate identity.
func TestDeduplicateRetriedJoin(t *testing.T) {
	for _, changesOwner := range []bool{false, true} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher := c.addTeacher()
			firstAnswer, firstConnection, firstOwner := teacher.findAnswer(), teacher.upstream, c.owner
			if changesOwner {
				// The first owner is not told, so it still serves the first connection.
				c.startOwner()
			}
			require.Equal(t, firstAnswer.Joined, teacher.sendJoin().Joined)
			firstConnection.Deliver(encodeRequest(signaling.ClientMessage{RequestID: 100, Leave: &signaling.Empty{}}))
			firstConnection.Detach()
			c.advance(2 * roster.DefaultMemberTimeout)

			expected := signaling.Member{ID: "teacher", Index: teacher.index, Role: signaling.RoleTeacher, MemberState: signaling.MemberState{Camera: true}}
			require.Equal(t, map[string]signaling.Member{"teacher": expected}, c.readStoredRoster().Members)
			require.False(t, teacher.connection.isClosed)
			require.Equal(t, map[transportKey]bool{teacher.getTransportKey(): true}, c.forwarders[1].transports)
			require.Equal(t, changesOwner, firstOwner.isRejecting.Load())
		})
	}
}

func TestDelayedConnectionCannotDisplaceNewerOne(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student := c.addStudent("a")
		delayed := *student
		student.resume()
		student.resume()
		require.Equal(t, signaling.CodeSessionReplaced, delayed.resume().Error.Code)
		require.False(t, student.connection.isClosed)
	})
}

func TestDelayedJoinOfOlderConnectionCannotEvictSession(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		current, delayed := c.addStudent("a"), c.newParticipant("a", signaling.RoleStudent)
		delayed.join.SessionID, delayed.connectionAge = "before-reload", 2*time.Second
		delayed.sendJoin()
		require.Equal(t, signaling.CodeOutcomeUnknown, delayed.findErrorCode())
		require.Empty(t, current.findErrorCode())

		delayed.connectionAge = 0
		require.NotNil(t, delayed.sendJoin().Joined, "a client that is alive reconnects and wins")
	})
}

func TestConnectionAttachedTwiceDoesNotEndSession(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		live := c.addStudent("a")
		duplicate := *live
		duplicate.join.ConnectionSequence--
		duplicate.sendJoin()
		duplicate.upstream.Detach()
		require.Equal(t, signaling.CodeOutcomeUnknown, live.findErrorCode())
		require.NotNil(t, live.resume().Joined)
	})
}

func TestNewSessionReplacesOldOne(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		first, second := c.addStudent("a"), c.newParticipant("a", signaling.RoleStudent)
		second.join.SessionID = "second"
		require.NotNil(t, second.sendJoin().Joined)
		require.Equal(t, signaling.CodeSessionReplaced, first.findErrorCode())
		require.Equal(t, signaling.CodeSessionReplaced, first.resume().Error.Code)
		require.Equal(t, map[transportKey]bool{second.getTransportKey(): true}, c.forwarders[1].transports)
	})
}

func TestStoreOutageGivesRetryableErrorsAndDropsNobody(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		present, absent := c.addStudent("present"), c.addStudent("absent")
		c.update(func() { c.isStoreDown = true })
		absent.upstream.Detach()
		submitted, queued := c.newParticipant("submitted", signaling.RoleStudent), c.newParticipant("queued", signaling.RoleStudent)
		submitted.sendJoin()
		queued.sendJoin()
		c.advance(3 * time.Second)
		require.Equal(t, signaling.CodeOutcomeUnknown, submitted.findErrorCode())
		require.Equal(t, signaling.CodeUnavailable, queued.findErrorCode())
		require.Positive(t, queued.findAnswer().Error.RetryAfterMs)
		require.Len(t, c.forwarders[1].transports, 2, "the failed joins release their admissions")
		require.NotNil(t, present.resume().Joined, "a resume needs no store")

		c.advance(3 * roster.DefaultMemberTimeout)
		// This attempt reserves a second index. The first attempt's commit then applies.
		submitted.sendJoin()
		c.update(func() { c.isStoreDown = false })
		c.advance(time.Second)
		require.NotNil(t, submitted.findAnswer().Joined)
		require.NotNil(t, absent.resume().Joined)
		require.Equal(t, []string{"absent", "present", "submitted"}, slices.Sorted(maps.Keys(c.readStoredRoster().Members)))
		require.Equal(t, c.readStoredRoster().Members["submitted"].Index, submitted.index)
		require.Len(t, c.forwarders[1].transports, 3)
	})
}

func TestJoinIsRefusedWhileRosterCannotBeLoaded(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student := c.addStudent("a")
		c.update(func() { c.isStoreDown = true })
		c.replaceOwner()
		student.resume()
		c.advance(3 * time.Second)
		require.Equal(t, signaling.CodeUnavailable, student.findAnswer().Error.Code)
		c.update(func() { c.isStoreDown = false })
		require.NotNil(t, student.request(signaling.ClientMessage{Join: &student.join}).Joined)
	})
}

func TestSessionOutlivesTokenButNotMemberTimeout(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student, late := c.addTeacher(), c.addStudent("a"), c.newParticipant("late", signaling.RoleStudent)
		c.advance(2 * time.Hour)
		require.Equal(t, signaling.CodeTokenExpired, late.sendJoin().Error.Code)
		require.NotNil(t, student.resume().Joined)

		student.upstream.Detach()
		c.advance(roster.DefaultMemberTimeout + time.Second)
		require.NotContains(t, teacher.receive().replica.Members, "a")
		require.NotContains(t, c.forwarders[1].transports, student.getTransportKey())
		require.Equal(t, signaling.CodeSessionEnded, student.resume().Error.Code)
		require.True(t, late.connection.isClosed, "a connection without a join times out")
	})
}

func TestRepeatedLeaveIsAcknowledgedWithSameVersion(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student := c.addStudent("a")
		first := student.request(leave)
		student.lastRequestID--
		student.messages = nil
		require.Equal(t, first.Acknowledgement, student.request(leave).Acknowledgement)
		require.Equal(t, c.readStoredRoster().Version, first.Acknowledgement.RosterVersion)
	})
}

func TestEndingMeetingTakesNoJoinEvenIfItsDeletionTimesOut(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.addStudent("a").request(leave)
		for c.owner.runningID.Load() != 0 {
			c.advance(commitLatency)
		}
		c.update(func() { c.isStoreDown = true })
		c.advance(2 * time.Second)
		require.True(t, c.forwarders[1].isClosed)
		require.Greater(t, c.endCount, 1)
		late := c.newParticipant("late", signaling.RoleStudent)
		late.connect(c.owner)
		require.Nil(t, late.upstream)

		c.update(func() { c.isStoreDown, c.isLeaderDeposed = false, true })
		c.advance(time.Second)
		require.NoError(t, c.owner.ctx.Err(), "the store has not confirmed the deletion")

		c.update(func() { c.isLeaderDeposed = false })
		c.advance(time.Second)
		require.Error(t, c.owner.ctx.Err())
	})
}

func TestExcessIsRefusedPerIdentityAndPerGateway(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		noisy, quiet := c.addStudent("noisy"), c.addStudent("quiet")
		for range 2 * maxTokenCount / snapshotCost {
			noisy.prepareResume()
			noisy.connect(c.owner)
		}
		c.advance(time.Millisecond)
		require.Equal(t, signaling.CodeRateLimited, noisy.findAnswer().Error.Code, "the limit spans connections")
		require.NotNil(t, quiet.request(signaling.ClientMessage{Change: &signaling.Change{Hand: new(true)}}).Acknowledgement)

		c.update(func() { c.maxJoinCount = 0 })
		require.Equal(t, signaling.CodeOverloaded, c.newParticipant("new", signaling.RoleStudent).sendJoin().Error.Code)
		require.NotNil(t, noisy.resume().Joined, "members are not shed")
	})
}

func TestRepeatedJoinDoesNotPostponeItsRefusal(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.setStoreOutage(true)
		c.replaceOwner()
		student := c.newParticipant("a", signaling.RoleStudent)
		student.connect(c.owner)
		c.advance(roster.DefaultRequestTimeout - tickInterval)
		student.notify(signaling.ClientMessage{RequestID: student.lastRequestID, Join: &student.join})
		c.advance(2 * tickInterval)
		require.Equal(t, signaling.CodeUnavailable, student.findErrorCode())
	})
}

// maxAnswerDelay is the documented 2.5 s without a margin for the network and late timers.
const maxAnswerDelay = 2400 * time.Millisecond

func TestSlowReadAndSlowAdmissionTogetherEndBeforeTheClientsTimeout(t *testing.T) {
	for offset := time.Millisecond; offset < tickInterval; offset += 90 * time.Millisecond {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			c.addTeacher()
			c.update(func() {
				c.forwarders[1].isSilent = true
				c.owner.services.ReadAssignment = func(_ string, handleResult func(*clusterpb.Assignment, error)) {
					time.AfterFunc(1800*time.Millisecond, func() { handleResult(nil, nil) })
				}
			})
			c.advance(offset)
			student := c.newParticipant("a", signaling.RoleStudent)
			student.connect(c.owner)
			for attempt := range 3 {
				c.advance(firstJoinTimeout + time.Millisecond)
				require.NotNil(t, student.findAnswer(), "join %d at offset %v", attempt, offset)
				require.Equal(t, signaling.CodeUnavailable, student.findAnswer().Error.Code)
				student.lastRequestID++
				student.notify(signaling.ClientMessage{RequestID: student.lastRequestID, Join: &student.join})
			}
			c.advance(firstJoinTimeout)
		})
	}
}

func TestRequestsAreRefusedInTimeDuringStoreOutage(t *testing.T) {
	for offset := time.Millisecond; offset < tickInterval; offset += 90 * time.Millisecond {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher := c.addTeacher()
			c.update(func() { c.owner.services.ReadAssignment = func(string, func(*clusterpb.Assignment, error)) {} })
			c.setStoreOutage(true)
			c.advance(offset)
			student := c.newParticipant("a", signaling.RoleStudent)
			student.connect(c.owner)
			for attempt := range 3 {
				teacher.lastRequestID++
				teacher.notify(signaling.ClientMessage{RequestID: teacher.lastRequestID, Change: &signaling.Change{Hand: new(true)}})
				c.advance(maxAnswerDelay)
				require.NotNil(t, teacher.findAnswer().Error, "change %d at offset %v", attempt, offset)
				require.NotNil(t, student.findAnswer().Error, "join %d at offset %v", attempt, offset)
				student.lastRequestID++
				student.notify(signaling.ClientMessage{RequestID: student.lastRequestID, Join: &student.join})
			}
		})
	}
}
