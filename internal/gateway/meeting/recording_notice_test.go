package meeting

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func (c *fakeCluster) scheduleRecordedLesson() {
	recorded := makeLesson(ownLessonID, 0)
	recorded.Policy = &clusterpb.LessonPolicy{Record: string(signaling.ScopeEveryone)}
	c.setLessons(recorded)
}

func (c *fakeCluster) addConfirmingStudent(participantID string) *participant {
	p := c.newParticipant(participantID, signaling.RoleStudent)
	p.join.ConfirmsRecording = true
	require.NotNil(c.t, p.sendJoin().Joined)
	return p
}

func (p *participant) findNotice() *signaling.RecordingNotice {
	return p.findLast(func(message *signaling.ServerMessage) bool { return message.RecordingNotice != nil }).RecordingNotice
}

// listPendingIndexes returns the members whose media the recorder p may not store, according to its current connection.
func (p *participant) listPendingIndexes() (indexes []uint32) {
	for _, message := range p.receive().messages {
		if progress := message.NoticeProgress; progress != nil {
			indexes = slices.DeleteFunc(append(indexes, progress.Pending...), func(index uint32) bool { return slices.Contains(progress.Confirmed, index) })
		}
	}
	return indexes
}

func TestRecorderLearnsWhoHasNotConfirmedTheNotice(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		c.scheduleRecordedLesson()
		teacher, attentive, stalled := c.addTeacher(), c.addConfirmingStudent("a"), c.addConfirmingStudent("b")
		recorder := c.addMember(signaling.RecorderID, signaling.RoleRecorder, signaling.MemberState{})
		require.NotNil(t, teacher.findNotice())
		require.ElementsMatch(t, []uint32{attentive.index, stalled.index}, recorder.listPendingIndexes())

		notice := attentive.findNotice()
		require.Equal(t, signaling.RecordingRunning, attentive.replica.Settings.Recording.Status)
		attentive.notify(signaling.ClientMessage{ConfirmRecording: notice})
		stalled.notify(signaling.ClientMessage{ConfirmRecording: &signaling.RecordingNotice{ID: notice.ID - 1}})
		require.Nil(t, c.addConfirmingStudent("late").findNotice())
		require.Equal(t, []uint32{stalled.index}, recorder.listPendingIndexes())

		c.replaceOwner()
		require.Contains(t, recorder.resume().NoticeProgress.Pending, stalled.index)
		notice = stalled.resume().RecordingNotice
		stalled.notify(signaling.ClientMessage{ConfirmRecording: notice})
		c.advance(stepDuration)
		require.NotContains(t, recorder.listPendingIndexes(), stalled.index)
	})
}

func TestConfirmationInTheFirstBatchOfANewOwnerReachesTheRecorder(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		c.scheduleRecordedLesson()
		teacher := c.addTeacher()
		recorder := c.addMember(signaling.RecorderID, signaling.RoleRecorder, signaling.MemberState{})
		c.startOwner().Stop()
		for _, p := range []*participant{recorder, teacher} {
			p.receive().prepareResume()
			p.connect(c.owner)
		}
		c.advance(10 * stepDuration)
		require.NotNil(t, recorder.findAnswer().Joined)
		require.Empty(t, recorder.listPendingIndexes())
	})
}

func TestTypedCaptionIsRecordedOnlyAfterItsSpeakerHasTheNotice(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		c.scheduleRecordedLesson()
		teacher, student := c.addTeacher(), c.addConfirmingStudent("a")
		recorder := c.addMember(signaling.RecorderID, signaling.RoleRecorder, signaling.MemberState{})
		typeCaption := func(text, speakerID string) {
			teacher.requireCode("", signaling.ClientMessage{Caption: &signaling.Caption{Text: text, SpeakerID: speakerID}})
		}
		typeCaption("unconfirmed", "a")
		student.notify(signaling.ClientMessage{ConfirmRecording: student.findNotice()})
		typeCaption("confirmed", "a")
		c.addConfirmingStudent("late")
		typeCaption("joined later", "late")
		require.Equal(t, []string{"confirmed", "joined later"}, recorder.listCaptionTexts())
		require.Equal(t, []string{"unconfirmed", "confirmed", "joined later"}, student.listCaptionTexts())

		c.replaceOwner()
		teacher.resume()
		recorder.resume()
		typeCaption("after the takeover", "a")
		require.Contains(t, recorder.listCaptionTexts(), "after the takeover")
	})
}

func TestTypedCaptionIsNotRecordedWithoutNoticeAfterTakeover(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		c.scheduleRecordedLesson()
		teacher, attentive := c.addTeacher(), c.addConfirmingStudent("confirmed")
		c.addConfirmingStudent("unconfirmed")
		c.addMember("implicit", signaling.RoleStudent, signaling.MemberState{})
		recorder := c.addMember(signaling.RecorderID, signaling.RoleRecorder, signaling.MemberState{})
		attentive.notify(signaling.ClientMessage{ConfirmRecording: attentive.findNotice()})
		c.advance(stepDuration)
		c.replaceOwner()
		teacher.resume()
		recorder.resume()
		for _, speakerID := range []string{"unconfirmed", "confirmed", "implicit"} {
			teacher.requireCode("", signaling.ClientMessage{Caption: &signaling.Caption{Text: speakerID, SpeakerID: speakerID}})
		}
		require.Equal(t, []string{"confirmed", "implicit"}, recorder.listCaptionTexts())
	})
}
