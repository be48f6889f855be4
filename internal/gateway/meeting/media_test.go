package meeting

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lease"
)

func assignLeavingForwarder(incarnation uint64) *clusterpb.AssignedForwarder {
	assigned := assignForwarder(incarnation)
	assigned.Leaving = true
	return assigned
}

func (c *fakeCluster) addMemberWithoutMedia(participantID string) *participant {
	p := c.newParticipant(participantID, signaling.RoleStudent)
	p.join.Offer = nil
	require.Equal(c.t, uint64(1), p.sendJoin().Joined.Forwarder)
	return p
}

func TestFailoverRehomesPublishersFirstAndPacesViewers(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		viewers := make([]*participant, 150)
		for index := range viewers {
			viewers[index] = c.newParticipant(fmt.Sprint("viewer-", index), signaling.RoleViewer)
			viewers[index].connect(c.owner)
		}
		teacher, absent, listener := c.addTeacher(), c.addStudent("absent"), c.addMemberWithoutMedia("listener")
		absent.upstream.Detach()
		countRehomed := func() (count int) {
			for _, viewer := range viewers {
				if viewer.findRehome() != nil {
					count++
				}
			}
			return count
		}

		c.setForwarders(assignForwarder(2))
		c.advance(time.Millisecond)
		require.Equal(t, &signaling.Rehome{TransportID: 1}, teacher.findRehome())
		require.Less(t, countRehomed(), len(viewers))
		c.advance(50 * time.Millisecond)
		require.Equal(t, len(viewers), countRehomed())

		require.Equal(t, uint64(2), teacher.offerTransport().Answer.Forwarder)
		viewers[0].offerTransport()
		require.False(t, c.forwarders[2].lastAdmit.IsSuccessor, "a new transport's pictures may be replayed")
		require.Equal(t, uint32(2), c.forwarders[2].publishers[0].Transport.TransportId)
		require.Equal(t, uint64(2), listener.findLast(func(m *signaling.ServerMessage) bool { return m.Reservation != nil }).Reservation.Forwarder)
		absent.resume()
		require.NotNil(t, absent.findRehome(), "a member that was disconnected is told when it resumes")
	})
}

func TestJoinSurvivesFailureOfAdmittingForwarder(t *testing.T) {
	for _, delay := range []time.Duration{0, commitLatency / 2} {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			c.update(func() { c.forwarders[1].isSilent = delay == 0 })
			student := c.newParticipant("a", signaling.RoleStudent)
			student.connect(c.owner)
			c.advance(delay)
			c.setForwarders(assignForwarder(2))
			c.advance(stepDuration)
			require.Equal(t, uint64(2), student.findAnswer().Answer.Forwarder)
		})
	}
}

func TestCommittedJoinIsNeverReportedAsRefused(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student := c.newParticipant("a", signaling.RoleStudent)
		student.connect(c.owner)
		c.advance(commitLatency / 2)
		c.setForwarders()
		c.advance(stepDuration)
		require.Contains(t, c.readStoredRoster().Members, "a")
		require.Equal(t, signaling.CodeOutcomeUnknown, student.findErrorCode())
	})
}

func TestSilentForwarderIsReportedAndJoinGetsError(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		c.addTeacher()
		c.update(func() { c.forwarders[1].isSilent = true })
		student := c.newParticipant("a", signaling.RoleStudent)
		student.sendJoin()
		c.advance(4 * time.Second)
		require.Equal(t, signaling.CodeUnavailable, student.findErrorCode())
		require.Contains(t, c.failedPaths, lease.Path{Kind: lease.PathControl, Target: 1})
		require.Zero(t, c.extensionCount, "silence is not a lack of capacity")
	})
}

func TestOnlyCorrelatedSilenceReportsForwarder(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		for index, student := range []*participant{c.addStudent("a"), c.addStudent("b"), c.addStudent("c")}[:2] {
			require.Zero(t, c.silentForwarder, "after %d reports", index)
			student.notify(signaling.ClientMessage{ReportSilence: &student.transport})
			c.advance(tickInterval)
		}
		require.EqualValues(t, 1, c.silentForwarder)
		require.Empty(t, c.failedPaths)
	})
}

func TestFullForwarderExtendsAssignmentOrRefuses(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher := c.addTeacher()
		c.update(func() { c.forwarders[1].capacity = 1 })
		students := []*participant{c.newParticipant("a", signaling.RoleStudent), c.newParticipant("b", signaling.RoleStudent)}
		for _, student := range students {
			student.connect(c.owner)
			c.advance(time.Millisecond)
			require.Equal(t, signaling.CodeOverloaded, student.findErrorCode())
		}
		require.Equal(t, 1, c.extensionCount, "a refusal also answers the next join")
		require.Len(t, c.readStoredRoster().Members, 1)

		c.advance(stepDuration)
		c.update(func() { c.spareForwarder = 2 })
		require.Equal(t, uint64(2), students[0].sendJoin().Answer.Forwarder)
		require.Len(t, teacher.findLast(func(m *signaling.ServerMessage) bool { return m.Assignment != nil }).Assignment.Forwarders, 2)
		require.Len(t, c.forwarders[2].publishers, 1)

		c.setForwarders(assignForwarder(1), assignForwarder(3))
		students[0].offerTransport()
		require.True(t, c.forwarders[3].lastAdmit.IsSuccessor, "a surviving publisher is not replayed")
	})
}

func TestPlannedMoveEndsAlthoughOneClientIgnoresIt(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, stuck := c.addTeacher(), c.addStudent("stuck")
		c.addMemberWithoutMedia("listener")
		oldTransport := teacher.transport
		c.setForwarders(assignLeavingForwarder(1), assignForwarder(2))
		c.advance(stepDuration)
		require.Equal(t, &signaling.Rehome{TransportID: 1, Planned: true}, teacher.findRehome())
		require.Equal(t, uint64(2), teacher.offerTransport().Answer.Forwarder)
		require.Len(t, c.forwarders[1].publishers, 2, "both transports publish during the move")
		teacher.notify(signaling.ClientMessage{CloseTransport: &oldTransport})
		c.advance(stepDuration)
		require.Equal(t, map[transportKey]bool{stuck.getTransportKey(): true}, c.forwarders[1].transports)

		c.advance(5 * time.Second)
		require.True(t, c.forwarders[1].isClosed)
		require.Len(t, c.assignment.Forwarders, 1)
		require.False(t, stuck.findRehome().Planned)
		require.Len(t, c.forwarders[2].transports, 2)
	})
}

func TestForwarderWithoutMembersLeavesAlthoughOwnerMissedAnEpoch(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher := c.addTeacher()
		c.setForwarders(assignForwarder(1), assignForwarder(2))
		c.advance(stepDuration)
		require.Empty(t, c.forwarders[2].transports)
		forwarders := []*clusterpb.AssignedForwarder{assignForwarder(1), assignLeavingForwarder(2)}
		var outdated *clusterpb.Assignment
		c.update(func() {
			outdated = c.commitAssignment(false, forwarders)
			c.commitAssignment(false, forwarders)
		})
		c.owner.SetAssignment(outdated)
		c.advance(2 * time.Second)
		require.True(t, c.forwarders[2].isClosed)
		require.Equal(t, forwarders[:1], c.assignment.Forwarders)
		require.Nil(t, teacher.findRehome())
	})
}

func TestMemberKeepsLeavingForwarderWhileNoOtherHasCapacity(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		student := c.addStudent("a")
		c.setForwarders(assignLeavingForwarder(1))
		for range 10 {
			require.Equal(t, signaling.CodeOverloaded, student.offerTransport().Error.Code)
			c.advance(2 * time.Second)
		}
		require.True(t, c.forwarders[1].transports[student.getTransportKey()])
	})
}

func TestTakeoverLeavesMediaUninterrupted(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student, listener := c.addTeacher(), c.addStudent("a"), c.addMemberWithoutMedia("listener")
		forwarder := c.forwarders[1]
		c.update(func() {
			forwarder.lowestPublisherCount = 1
			forwarder.transports[transportKey{99, 1}] = true
		})
		c.replaceOwner()
		require.Equal(t, signaling.CodeOutcomeUnknown, teacher.findErrorCode())
		for _, member := range []*participant{teacher, student, listener} {
			require.NotNil(t, member.resume().Joined)
			require.Nil(t, member.findRehome())
		}
		require.Equal(t, 1, forwarder.lowestPublisherCount)
		require.Len(t, forwarder.transports, 3, "only the admission without a member is released")

		teacher.request(signaling.ClientMessage{Change: &signaling.Change{Microphone: new(true)}})
		require.True(t, forwarder.publishers[0].Microphone)
	})
}

func TestStreamResetRepairsLostCommands(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, leaver, viewer, lost := c.addTeacher(), c.addStudent("leaver"), c.addStudent("viewer"), c.addStudent("lost")
		forwarder := c.forwarders[1]
		c.update(func() { forwarder.isSilent = true })
		leaver.request(leave)
		viewer.notify(signaling.ClientMessage{Subscribe: &signaling.Subscribe{Tiles: []signaling.Tile{{SourceID: signaling.MakeSourceID(teacher.index, signaling.SourceCamera)}}}})
		teacher.request(signaling.ClientMessage{Change: &signaling.Change{Screen: new(true)}})
		c.update(func() {
			forwarder.isSilent = false
			delete(forwarder.transports, lost.getTransportKey())
		})
		c.owner.forwarders.HandleStreamReset(1)
		c.advance(stepDuration)

		require.Equal(t, map[transportKey]bool{teacher.getTransportKey(): true, viewer.getTransportKey(): true}, forwarder.transports)
		require.Len(t, forwarder.tiles[viewer.getTransportKey()], 1)
		require.True(t, forwarder.publishers[0].Screen)
		require.NotNil(t, lost.findRehome())
		require.Nil(t, viewer.findRehome())
	})
}

func TestPreviousSpeakerIsAnnouncedAgainAfterSpeakerLeft(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		reportSpeaker := func(index uint32) {
			c.owner.forwarders.HandleForwarderEvents(1, &clusterpb.Event{Kind: &clusterpb.Event_Speaker{Speaker: &clusterpb.Speaker{MemberIndex: index}}})
			c.advance(stepDuration)
		}
		reportSpeaker(teacher.index)
		reportSpeaker(student.index)
		student.request(leave)
		reportSpeaker(teacher.index)
		require.Equal(t, &signaling.Speaker{Current: teacher.index, CurrentID: "teacher", PreviousID: "a"}, teacher.findLast(func(m *signaling.ServerMessage) bool { return m.Speaker != nil }).Speaker)
	})
}

func TestNewcomerLearnsThePreviousSpeakerAfterARejoinAndANewOwner(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, previous, current := c.addTeacher(), c.addStudent("a"), c.addStudent("b")
		for _, index := range []uint32{previous.index, current.index} {
			c.owner.forwarders.HandleForwarderEvents(1, &clusterpb.Event{Kind: &clusterpb.Event_Speaker{Speaker: &clusterpb.Speaker{MemberIndex: index}}})
		}
		c.advance(stepDuration)
		teacher.join.Speaker = *teacher.findLast(func(m *signaling.ServerMessage) bool { return m.Speaker != nil }).Speaker
		previous.request(leave)
		current.request(leave)
		rejoined := c.newParticipant("a", signaling.RoleStudent)
		rejoined.join.SessionID = "second"
		require.NotNil(t, rejoined.sendJoin().Joined)
		c.replaceOwner()
		rejoined.join.Speaker = signaling.Speaker{CurrentID: "unknown"}
		require.Nil(t, rejoined.resume().Speaker)
		teacher.resume()
		expected := &signaling.Speaker{Previous: rejoined.index, CurrentID: "b", PreviousID: "a"}
		require.Equal(t, expected, c.newParticipant("c", signaling.RoleStudent).sendJoin().Speaker)
	})
}

func TestForwarderReportsReachClientsAlsoAfterResume(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addStudent("a")
		teacher.upstream.Detach()
		key := &clusterpb.TransportKey{MemberIndex: teacher.index, TransportId: 1}
		for _, event := range []*clusterpb.Event{
			{Kind: &clusterpb.Event_Speaker{Speaker: &clusterpb.Speaker{MemberIndex: student.index}}},
			{Kind: &clusterpb.Event_Speaker{Speaker: &clusterpb.Speaker{MemberIndex: teacher.index}}},
			{Kind: &clusterpb.Event_LayerDemand{LayerDemand: &clusterpb.LayerDemand{Transport: key, SourceId: 5, LayerCount: 2}}},
			{Kind: &clusterpb.Event_ViewerStatus{ViewerStatus: &clusterpb.ViewerStatus{Transport: key, SuspendedSourceIds: []uint32{9}}}},
		} {
			c.owner.forwarders.HandleForwarderEvents(1, event)
		}
		c.advance(stepDuration)
		expectedSpeaker := &signaling.Speaker{Current: teacher.index, Previous: student.index, CurrentID: "teacher", PreviousID: "a"}
		require.Equal(t, expectedSpeaker, teacher.resume().Speaker)
		require.Equal(t, expectedSpeaker, student.findLast(func(m *signaling.ServerMessage) bool { return m.Speaker != nil }).Speaker)
		require.Equal(t, []signaling.SourceID{9}, teacher.messages[1].ViewerStatus.Suspended)
		require.Equal(t, &signaling.LayerDemand{SourceID: 5, LayerCount: 2}, teacher.messages[2].LayerDemand)
	})
}

func TestAdoptedClientGetsOneMessageAndOthersGetAssignmentAtOnce(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		adopted, stalled, other := c.addStudent("adopted"), c.addStudent("stalled"), c.addMemberWithoutMedia("other")
		sendEvent := func(incarnation uint64, event *clusterpb.Event) {
			c.owner.forwarders.HandleForwarderEvents(incarnation, event)
			c.advance(stepDuration)
		}
		reportDemand := func(incarnation uint64, layerCount uint32) {
			key := &clusterpb.TransportKey{MemberIndex: adopted.index, TransportId: uint32(incarnation)}
			sourceID := uint32(signaling.MakeSourceID(adopted.index, signaling.SourceCamera))
			sendEvent(incarnation, &clusterpb.Event{Kind: &clusterpb.Event_LayerDemand{LayerDemand: &clusterpb.LayerDemand{Transport: key, SourceId: sourceID, LayerCount: layerCount}}})
		}
		reportKeys := func(p *participant, transportID uint32) {
			sendEvent(uint64(transportID), &clusterpb.Event{Kind: &clusterpb.Event_TransportState{TransportState: &clusterpb.TransportState{
				Transport: &clusterpb.TransportKey{MemberIndex: p.index, TransportId: transportID}, Connected: true,
				Association: &clusterpb.Association{Parameters: &clusterpb.TransportParameters{}},
			}}})
		}
		reportKeys(adopted, 1)
		reportKeys(stalled, 1)
		reportDemand(1, 1)
		adopted.receive().messages = nil

		c.setForwarders(assignForwarder(2))
		c.advance(stepDuration)
		reportDemand(2, 1)
		require.Len(t, adopted.receive().messages, 1)
		require.Equal(t, uint64(2), adopted.messages[0].Adopt.Forwarder)
		require.Equal(t, uint64(2), adopted.messages[0].Assignment.Forwarders[0].Incarnation)
		reportDemand(2, 3)
		require.EqualValues(t, 3, adopted.receive().messages[1].LayerDemand.LayerCount)

		findForwarder := func(p *participant) uint64 {
			return p.findLast(func(m *signaling.ServerMessage) bool { return m.Assignment != nil }).Assignment.Forwarders[0].Incarnation
		}
		reportKeys(stalled, 2)
		c.update(func() { c.forwarders[3] = &fakeForwarder{cluster: c, isSilent: true} })
		c.setForwarders(assignForwarder(3))
		c.advance(stepDuration)
		require.Equal(t, []uint64{3, 2}, []uint64{findForwarder(other), findForwarder(stalled)})
		c.advance(2500*time.Millisecond - stepDuration)
		require.Equal(t, uint64(3), findForwarder(stalled), "a successor that does not answer delays the assignment only until the admission's timeout")
	})
}
