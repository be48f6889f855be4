package meeting

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func (c *fakeCluster) callModeration(action signaling.Action, participantID string) {
	require.NotNil(c.t, c.owner.RunCall(&Call{CallerID: "portal", Moderate: &signaling.Moderate{Action: action, ParticipantID: participantID}}).Acknowledgement)
}

func (c *fakeCluster) setPolicy(policy *clusterpb.LessonPolicy) {
	own := makeLesson(ownLessonID, 0)
	own.Policy = policy
	c.setLessons(own)
}

func TestTimeoutOfEmptyLessonWritesResultOfAnonymousPoll(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		definition := &signaling.PollDefinition{Question: "Was it clear?", Options: []string{"yes", "no"}, Anonymous: true}
		teacher.request(signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.ActionOpenPoll, Poll: definition}})
		pollID := student.findLast(func(message *signaling.ServerMessage) bool { return message.Poll != nil }).Poll.ID
		require.NotNil(t, student.request(signaling.ClientMessage{Vote: &signaling.Vote{PollID: pollID, Option: 1}}).Acknowledgement)
		student.leave()
		teacher.leave()
		c.advance(restrictedTimeout + 2*time.Second)
		require.Equal(t, 1, c.endCount)
		last, result := c.events[len(c.events)-1], signaling.Poll{}
		require.Equal(t, roster.EventPoll, last.Kind)
		require.NoError(t, json.Unmarshal([]byte(last.Detail), &result))
		require.Equal(t, []uint32{0, 1}, result.Counts)
	})
}

func TestModerationBeforeStartOverridesPolicy(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		c.setPolicy(&clusterpb.LessonPolicy{Lobby: true, MuteAll: true, ChatDisabled: true, Record: string(signaling.ScopeEveryone), BannedIds: []string{"unbanned", "banned"}})
		waiting := c.addWaitingStudent("waiting")
		c.callModeration(signaling.ActionUnban, "unbanned")
		for _, action := range []signaling.Action{signaling.ActionDisableLobby, signaling.ActionStopRecording, signaling.ActionUnmuteAll} {
			c.callModeration(action, "")
		}
		unbanned := c.addWaitingStudent("unbanned")
		for _, isMuted := range []bool{false, true} {
			c.setPolicy(&clusterpb.LessonPolicy{Lobby: true, MuteAll: isMuted, ChatDisabled: true, Record: string(signaling.ScopeEveryone), BannedIds: []string{"unbanned", "banned"}})
		}
		teacher := c.addTeacher()
		require.Equal(t, signaling.Settings{ChatDisabled: true, MuteAll: true}, teacher.receive().replica.Settings, "only an edit that adds an action again repeats it")
		require.NotNil(t, waiting.findAnswer().Joined)
		require.NotNil(t, unbanned.findAnswer().Joined)
		require.Equal(t, signaling.CodeBanned, c.newParticipant("banned", signaling.RoleStudent).sendJoin().Error.Code)
	})
}

func TestBanBeforeFirstMemberLastsUntilScheduledStart(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		c.setLessons(makeLesson(ownLessonID, 30*time.Minute))
		student := c.addWaitingStudent("a")
		c.callModeration(signaling.ActionBan, "a")
		c.advance(30*time.Minute + restrictedTimeout/2)
		require.Zero(t, c.endCount)
		require.Equal(t, signaling.CodeBanned, student.rejoin().Error.Code)
		c.advance(restrictedTimeout)
		require.Equal(t, 1, c.endCount)
	})
}

func TestAcknowledgedChatPrecedesRemovalAndEnd(t *testing.T) {
	for _, moderate := range []*signaling.Moderate{{Action: signaling.ActionRemove, ParticipantID: "a"}, {Action: signaling.ActionEnd}} {
		for _, isConcurrent := range []bool{false, true} {
			runMeeting(t, func(t *testing.T, c *fakeCluster) {
				student := c.addStudent("a")
				// With these members, the interval between two broadcasts exceeds three commits.
				for index := range 4 * int(commitLatency/intervalPerMember) {
					c.newParticipant(fmt.Sprint("s", index), signaling.RoleStudent).connect(c.owner)
				}
				c.advance(5 * time.Second)
				sendChat := func(text string) { c.owner.RunCall(&Call{CallerID: "portal", Chat: &signaling.Chat{Text: text}}) }
				if sendChat("first"); isConcurrent {
					c.owner.VerifyOwnership()
					c.advance(commitLatency / 4)
					go sendChat("last")
					c.advance(commitLatency / 4)
				} else {
					sendChat("last")
				}
				c.callModeration(moderate.Action, moderate.ParticipantID)
				c.advance(stepDuration)
				require.Equal(t, []string{"first", "last"}, student.listChat(), "action is %s, isConcurrent is %v", moderate.Action, isConcurrent)
			})
		}
	}
}

func TestOpenRoomsMovesNoOtherTeacher(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher := c.addTeacher()
		c.addMember("other", signaling.RoleTeacher, signaling.MemberState{})
		openRooms := func(participantID string) *signaling.ServerMessage {
			plan := &signaling.RoomPlan{Count: 1, Groups: [][]string{{participantID}}}
			return teacher.request(signaling.ClientMessage{Moderate: &signaling.Moderate{Action: signaling.ActionOpenRooms, Rooms: plan}})
		}
		openRooms("other")
		require.Equal(t, signaling.CodeForbidden, teacher.findErrorCode())
		require.NotNil(t, openRooms("teacher").Acknowledgement)
	})
}

func TestEndedOnDemandLessonTakesNoJoin(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		own := makeLesson(ownLessonID, 0)
		own.IsOnDemand = true
		c.setLessons(own)
		teacher := c.addTeacher()
		teacher.moderate(signaling.ActionEnd, "")
		teacher.claims.LessonID = ownLessonID
		teacher.rejoin()
		require.Equal(t, signaling.CodeMeetingEnded, teacher.findErrorCode())
	})
}

func TestDeposedOwnerDescribesNoRoster(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.addTeacher()
		call := &Call{}
		require.NoError(t, json.Unmarshal([]byte(`{"caller_id": "platform", "may_be_stale": true}`), call))
		require.Nil(t, c.startOwner().RunCall(call).Meeting)
	})
}

func TestDecisionsOfPreparedLessonSurviveDeletionAndImport(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		own := makeLesson(ownLessonID, time.Hour)
		own.Policy = &clusterpb.LessonPolicy{Lobby: true}
		c.setLessons(own)
		teacher := c.addTeacher()
		teacher.moderate(signaling.ActionDisableLobby, "")
		teacher.moderate(signaling.ActionDisableChat, "")
		teacher.leave()
		c.advance(2 * restrictedTimeout)
		c.setLessons()
		c.advance(lesson.CancellationTimeout / 2)
		c.setLessons(own)
		require.Zero(t, c.endCount)
		teacher.rejoin()
		require.Equal(t, signaling.Settings{ChatDisabled: true}, teacher.replica.Settings)
	})
}
