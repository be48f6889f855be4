package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

func (p *participant) listSessionChecks() (checks []signaling.SessionCheck) {
	for _, message := range p.receive().messages {
		if message.SessionCheck != nil {
			checks = append(checks, *message.SessionCheck)
		}
	}
	return checks
}

func TestLastSessionCheckEndsAtTheStartOfASlowCommit(t *testing.T) {
	for delay, expectedTimeMs := range map[time.Duration]int64{200 * time.Millisecond: 7200, maxCheckExtension + time.Millisecond: 7000, 2 * time.Second: 7000} {
		runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
			c.scheduleRecordedLesson()
			teacher := c.addTeacher()
			recorder := c.addMember(signaling.RecorderID, signaling.RoleRecorder, signaling.MemberState{})
			recorder.notify(signaling.ClientMessage{SessionCheck: &signaling.SessionCheck{TimeMs: 7000}})
			c.advance(delay)
			c.update(func() { c.dropsCommitResults = true })
			teacher.notify(signaling.ClientMessage{RequestID: 100, Moderate: &signaling.Moderate{Action: signaling.ActionPauseRecording}})
			c.advance(stepDuration)
			recorder.notify(signaling.ClientMessage{SessionCheck: &signaling.SessionCheck{TimeMs: 9500}})
			c.advance(time.Millisecond)
			c.update(func() { c.dropsCommitResults = false })
			c.advance(stepDuration)
			require.Equal(t, []signaling.SessionCheck{{TimeMs: 7000}, {TimeMs: expectedTimeMs, IsLast: true}}, recorder.listSessionChecks())
			require.Equal(t, signaling.CodeRemoved, recorder.findErrorCode())
		})
	}
}

func TestRecorderLearnsOfPublisherFailoversAfterItResumes(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		c.scheduleRecordedLesson()
		c.addTeacher()
		speaker := c.addMember("speaker", signaling.RoleStudent, signaling.MemberState{Microphone: true})
		c.addMember("listener", signaling.RoleStudent, signaling.MemberState{})
		recorder := c.addMember(signaling.RecorderID, signaling.RoleRecorder, signaling.MemberState{})
		recorder.upstream.Detach()
		c.setForwarders(assignForwarder(2))
		c.advance(stepDuration)
		recorder.resume()
		failover := recorder.findLast(func(message *signaling.ServerMessage) bool { return message.PublisherFailover != nil })
		require.NotNil(t, failover)
		require.Contains(t, failover.PublisherFailover.MemberIndexes, speaker.index)
		require.NotContains(t, failover.PublisherFailover.MemberIndexes, speaker.index+1)
	})
}

func TestRecorderLearnsOfTheUplinkOutageOfADisconnectedTeacher(t *testing.T) {
	runScheduledLesson(t, func(t *testing.T, c *fakeCluster) {
		c.scheduleRecordedLesson()
		teacher := c.addMember("teacher", signaling.RoleTeacher, signaling.MemberState{Microphone: true})
		recorder := c.addMember(signaling.RecorderID, signaling.RoleRecorder, signaling.MemberState{})
		teacher.upstream.Detach()
		key := &clusterpb.TransportKey{MemberIndex: teacher.index, TransportId: 1}
		c.owner.forwarders.HandleForwarderEvents(1, &clusterpb.Event{Kind: &clusterpb.Event_UplinkOutage{UplinkOutage: key}})
		c.advance(stepDuration)
		failover := recorder.findLast(func(message *signaling.ServerMessage) bool { return message.PublisherFailover != nil })
		require.NotNil(t, failover)
		require.Equal(t, []uint32{teacher.index}, failover.PublisherFailover.MemberIndexes)
	})
}
