package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// addWaitingStudent returns a student whose join is in the lobby.
func (c *fakeCluster) addWaitingStudent(participantID string) *participant {
	student := c.newParticipant(participantID, signaling.RoleStudent)
	require.NotNil(c.t, student.sendJoin().Waiting)
	return student
}

// runLobby runs test against a lesson whose lobby has the student "waiting".
func runLobby(t *testing.T, test func(t *testing.T, c *fakeCluster, teacher, waiting *participant)) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher := c.addTeacher()
		teacher.moderate(signaling.ActionEnableLobby, "")
		test(t, c, teacher, c.addWaitingStudent("waiting"))
	})
}

// repeatRequestID sends message with the ID of the last request, and returns the answer.
func (p *participant) repeatRequestID(message signaling.ClientMessage) *signaling.ServerMessage {
	p.lastRequestID--
	return p.request(message)
}

func (p *participant) setAbsencePolicy(policy signaling.AbsencePolicy) {
	answer := p.request(signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.ActionSetTeacherAbsence, Policy: policy}})
	require.NotNil(p.cluster.t, answer.Acknowledgement)
}

func (c *fakeCluster) setStoreOutage(isStoreDown bool) {
	c.update(func() { c.isStoreDown = isStoreDown })
}

var lobbyRefusals = map[signaling.ErrorCode]*signaling.Moderate{
	signaling.CodeRemoved:      {Action: signaling.ActionRemove, ParticipantID: "waiting"},
	signaling.CodeMeetingEnded: {Action: signaling.ActionEnd},
}

func TestRepeatedRequestIDWithModerationBodyHasNoEffect(t *testing.T) {
	runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
		teacher.moderate(signaling.ActionAdmit, "a")
		student := c.addStudent("a")
		first := student.request(signaling.ClientMessage{Change: &signaling.Change{Hand: new(true)}})
		messageCount := len(teacher.receive().messages)
		for _, moderate := range lobbyRefusals {
			require.Equal(t, first, student.repeatRequestID(signaling.ClientMessage{Moderate: moderate}))
			require.NotNil(t, waiting.findAnswer().Waiting)
		}
		require.Len(t, teacher.receive().messages, messageCount)
	})
}

func TestLobbyRefusalAppliesAfterRequestTimeout(t *testing.T) {
	for expectedCode, moderate := range lobbyRefusals {
		runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
			c.setStoreOutage(true)
			teacher.request(signaling.ClientMessage{Moderate: moderate})
			c.advance(2 * roster.DefaultRequestTimeout)
			require.Equal(t, signaling.CodeOutcomeUnknown, teacher.findErrorCode())
			c.setStoreOutage(false)
			c.advance(5 * time.Second)
			require.Equal(t, expectedCode, waiting.findErrorCode())
		})
	}
}

func TestLobbyRefusalReachesDisconnectedJoinUnderNewOwner(t *testing.T) {
	for expectedCode, moderate := range lobbyRefusals {
		runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
			waiting.upstream.Detach()
			teacher.moderate(moderate.Action, moderate.ParticipantID)
			c.replaceOwner()
			require.NotNil(t, teacher.rejoin().Joined)
			teacher.moderate(signaling.ActionDisableLobby, "")
			teacher.leave()
			c.advance(restrictedTimeout / 2)
			require.Zero(t, c.endCount)

			waiting.sendJoin()
			require.Equal(t, expectedCode, waiting.findErrorCode())
			waiting.renewJoin()
			require.Equal(t, expectedCode, waiting.findErrorCode(), "a renewed session ID continues the same join")
			waiting.join.SessionID = "second"
			require.NotNil(t, waiting.sendJoin().Joined)
		})
	}
}

func TestDisconnectedWaitingJoinDoesNotReplaceLaterSession(t *testing.T) {
	runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
		waiting.upstream.Detach()
		teacher.moderate(signaling.ActionAdmit, "waiting")
		secondDevice := c.newParticipant("waiting", signaling.RoleStudent)
		secondDevice.join.SessionID = "second"
		require.NotNil(t, secondDevice.sendJoin().Joined)
		waiting.sendJoin()
		require.Equal(t, signaling.CodeSessionReplaced, waiting.findErrorCode())
		require.Empty(t, secondDevice.findErrorCode())
	})
}

func TestAdmitAllOmitsJoinThatEarlierRequestRemoves(t *testing.T) {
	runLobby(t, func(t *testing.T, _ *fakeCluster, teacher, waiting *participant) {
		teacher.lastRequestID++
		teacher.notify(signaling.ClientMessage{RequestID: teacher.lastRequestID, Moderate: lobbyRefusals[signaling.CodeRemoved]})
		teacher.moderate(signaling.ActionAdmitAll, "")
		require.Equal(t, signaling.CodeRemoved, waiting.findErrorCode())
		waiting.join.SessionID = "second"
		require.NotNil(t, waiting.sendJoin().Waiting)
	})
}

func TestRetryOfAdmitAllOmitsLaterArrivals(t *testing.T) {
	runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
		admitAll := teacher.buildAdmitAll()
		c.setStoreOutage(true)
		c.owner.VerifyOwnership()
		c.advance(stepDuration)
		teacher.request(admitAll)
		c.advance(2 * roster.DefaultRequestTimeout)
		require.Equal(t, signaling.CodeUnavailable, teacher.findErrorCode())
		c.setStoreOutage(false)
		c.advance(5 * time.Second)
		later := c.addWaitingStudent("later")
		require.NotNil(t, teacher.repeatRequestID(admitAll).Acknowledgement)
		require.NotNil(t, waiting.findAnswer().Joined)
		require.NotNil(t, later.findAnswer().Waiting)
	})
}

func TestWaitingJoinIsRefusedWhenItsTokenExpires(t *testing.T) {
	runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
		c.advance(time.Until(waiting.claims.ExpiresAt) - time.Second)
		require.NotNil(t, waiting.findAnswer().Waiting)
		c.advance(2 * time.Second)
		require.Equal(t, signaling.CodeTokenExpired, waiting.findErrorCode())
		require.Zero(t, teacher.findLobby().Count)
	})
}

func TestAbsencePolicyEndRefusesLobby(t *testing.T) {
	runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
		teacher.moderate(signaling.ActionAdmit, "a")
		c.addStudent("a")
		teacher.setAbsencePolicy(signaling.AbsenceEnd)
		teacher.leave()
		require.Equal(t, signaling.CodeMeetingEnded, waiting.findErrorCode())
	})
}

func TestEndedLessonRefusesRejoinAfterLaterEmptyLesson(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		student.join.LessonID = student.findAnswer().Joined.LessonID
		student.upstream.Detach()
		teacher.moderate(signaling.ActionEnd, "")
		emptyLessonID := teacher.rejoin().Joined.LessonID
		teacher.leave()
		c.advance(restrictedTimeout - time.Minute)
		require.Zero(t, c.endCount)
		require.Equal(t, signaling.CodeMeetingEnded, student.rejoin().Error.Code)
		require.Greater(t, teacher.rejoin().Joined.LessonID, emptyLessonID, "a lesson without state still ends after emptyTimeout")
		teacher.leave()
		c.advance(restrictedTimeout + time.Second)
		require.Equal(t, 1, c.endCount)
	})
}

func TestRetryOfAdmitAllOmitsArrivalsAfterItsLobbyVersion(t *testing.T) {
	for takeoverCount := range 3 {
		runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
			c.advance(lobbyInterval)
			lobby := teacher.findLast(func(message *signaling.ServerMessage) bool { return message.Lobby != nil }).Lobby
			teacher.lastRequestID++
			request := signaling.ClientMessage{RequestID: teacher.lastRequestID, Moderate: &signaling.Moderate{Action: signaling.ActionAdmitAll}, LobbyVersion: lobby.Version}
			if takeoverCount == 2 {
				c.replaceOwner()
				teacher.resume()
			}
			later := c.addWaitingStudent("later")
			if takeoverCount > 0 {
				c.replaceOwner()
				require.NotNil(t, waiting.sendJoin().Waiting)
				require.NotNil(t, later.sendJoin().Waiting)
			}
			teacher.resume()
			teacher.notify(request)
			c.advance(stepDuration)
			require.NotNil(t, waiting.findAnswer().Joined, "%d takeovers", takeoverCount)
			require.NotNil(t, later.findAnswer().Waiting, "%d takeovers", takeoverCount)
			request.LobbyVersion = teacher.findLast(func(message *signaling.ServerMessage) bool { return message.Lobby != nil }).Lobby.Version
			unannounced := c.addWaitingStudent("unannounced")
			teacher.request(request)
			require.NotNil(t, later.findAnswer().Joined)
			require.NotNil(t, unannounced.findAnswer().Waiting, "a prompt request admits an arrival after its lobby_version")
		})
	}
}

func TestDelayedFirstAttemptOfAdmitAllOmitsLaterArrivals(t *testing.T) {
	for _, isResumed := range []bool{true, false} {
		runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
			c.advance(lobbyInterval)
			lobby := teacher.findLast(func(message *signaling.ServerMessage) bool { return message.Lobby != nil }).Lobby
			later := c.addWaitingStudent("later")
			if isResumed {
				teacher.resume()
			} else {
				c.advance(2 * signaling.HeartbeatTimeout)
			}
			teacher.request(signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.ActionAdmitAll}, LobbyVersion: lobby.Version})
			require.NotNil(t, waiting.findAnswer().Joined, "isResumed is %v", isResumed)
			require.NotNil(t, later.findAnswer().Waiting, "isResumed is %v", isResumed)
		})
	}
}

func TestAdmitAllOmitsArrivalDuringShortOutage(t *testing.T) {
	runLobby(t, func(t *testing.T, c *fakeCluster, teacher, _ *participant) {
		c.advance(lobbyInterval)
		lobby := teacher.findLast(func(message *signaling.ServerMessage) bool { return message.Lobby != nil }).Lobby
		later := c.addWaitingStudent("later")
		c.advance(time.Second)
		teacher.request(signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.ActionAdmitAll}, LobbyVersion: lobby.Version})
		require.NotNil(t, later.findAnswer().Waiting, "the later arrival is admitted")
		teacher.moderate(signaling.ActionAdmitAll, "")
		require.NotNil(t, later.findAnswer().Joined, "a request without lobby_version admits the whole lobby")
	})
}

// buildAdmitAll returns the request for the teacher's last list.
func (p *participant) buildAdmitAll() signaling.ClientMessage {
	return signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.ActionAdmitAll}, LobbyVersion: p.findLast(func(message *signaling.ServerMessage) bool { return message.Lobby != nil }).Lobby.Version}
}

func TestAdmitAllIncludesListedStudentWhoReconnectsAfterIt(t *testing.T) {
	for _, changesOwner := range []bool{false, true} {
		for _, outage := range []time.Duration{0, 2 * roster.DefaultMemberTimeout} {
			runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
				admitAll := teacher.buildAdmitAll()
				waiting.upstream.Detach()
				if c.advance(outage); changesOwner {
					c.replaceOwner()
					teacher.resume()
				}
				require.NotNil(t, teacher.request(admitAll).Acknowledgement)
				require.NotNil(t, waiting.sendJoin().Joined, "changesOwner is %v, outage is %v", changesOwner, outage)
			})
		}
	}
}

func TestAdmitAllOmitsStudentWhoDepartedBeforeItsVersion(t *testing.T) {
	for name, depart := range map[string]func(*participant){
		"leave": (*participant).leave,
		"timeout": func(p *participant) {
			p.upstream.Detach()
			p.cluster.advance(roster.DefaultMemberTimeout + time.Second)
		},
	} {
		runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
			listingRequest := teacher.buildAdmitAll()
			depart(waiting)
			require.Zero(t, teacher.findLobby().Count, name)
			omittingRequest := teacher.buildAdmitAll()
			c.replaceOwner()
			require.Zero(t, teacher.resume().Lobby.Count, name)
			require.NotNil(t, waiting.sendJoin().Waiting, name)
			teacher.request(omittingRequest)
			require.NotNil(t, waiting.findAnswer().Waiting, name)
			teacher.request(listingRequest)
			require.NotNil(t, waiting.findAnswer().Joined, name)
		})
	}
}

func TestNewOwnerListsStoredLobbyUntilMemberTimeout(t *testing.T) {
	runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
		c.addWaitingStudent("absent")
		c.replaceOwner()
		require.Equal(t, []signaling.LobbyParticipant{{ID: "waiting"}, {ID: "absent"}}, teacher.resume().Lobby.Participants)
		waiting.sendJoin()
		c.advance(roster.DefaultMemberTimeout + time.Second)
		require.Equal(t, []signaling.LobbyParticipant{{ID: "waiting"}}, teacher.findLobby().Participants)
	})
}

func TestLockKeepsLobbyAndRefusesNewcomers(t *testing.T) {
	runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
		teacher.moderate(signaling.ActionLock, "")
		teacher.moderate(signaling.ActionDisableLobby, "")
		require.NotNil(t, waiting.sendJoin().Waiting)
		require.Equal(t, signaling.CodeLocked, c.newParticipant("newcomer", signaling.RoleStudent).sendJoin().Error.Code)
		teacher.moderate(signaling.ActionAdmitAll, "")
		require.NotNil(t, waiting.findAnswer().Joined)
	})
}

func TestAdmitAllIncludesListedStudentAfterReconnection(t *testing.T) {
	for _, changesOwner := range []bool{false, true} {
		for _, repeatJoin := range []func(*participant) *signaling.ServerMessage{(*participant).sendJoin, (*participant).renewJoin} {
			runLobby(t, func(t *testing.T, c *fakeCluster, teacher, waiting *participant) {
				c.advance(lobbyInterval)
				lobby := teacher.findLast(func(message *signaling.ServerMessage) bool { return message.Lobby != nil }).Lobby
				waiting.upstream.Detach()
				if c.advance(time.Second); changesOwner {
					c.replaceOwner()
					teacher.resume()
				}
				require.NotNil(t, repeatJoin(waiting).Waiting)
				teacher.request(signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.ActionAdmitAll}, LobbyVersion: lobby.Version})
				require.NotNil(t, waiting.findAnswer().Joined, "changesOwner is %v", changesOwner)
			})
		}
	}
}
