package meeting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

// requireCode sends a request. An expectedCode of "" is an acknowledgement.
func (p *participant) requireCode(expectedCode signaling.ErrorCode, message signaling.ClientMessage) {
	answer := p.request(message)
	if expectedCode == "" {
		require.NotNil(p.cluster.t, answer.Acknowledgement, "%v", answer.Error)
	} else {
		require.NotNil(p.cluster.t, answer.Error)
		require.Equal(p.cluster.t, expectedCode, answer.Error.Code)
	}
}

func (p *participant) openRooms(durationSeconds int, groups ...[]string) {
	p.requireCode("", signaling.ClientMessage{Moderate: &signaling.Moderate{
		Action: signaling.ActionOpenRooms, DurationSeconds: durationSeconds, Rooms: &signaling.RoomPlan{Count: len(groups), Groups: groups},
	}})
}

// requireChats checks what each participant has received, and what a new owner replays to it.
func (c *fakeCluster) requireChats(expected map[*participant][]string) {
	for reader, texts := range expected {
		require.Equal(c.t, texts, reader.listChat(), reader.claims.ParticipantID)
	}
	c.replaceOwner()
	for reader, texts := range expected {
		reader.join.ChatPosition = &signaling.ChatPosition{}
		reader.resume()
		require.Equal(c.t, texts, reader.listChat(), "replay to %s", reader.claims.ParticipantID)
	}
}

func TestForwardersFollowRoomsAcrossFailoversUntilTimerEnds(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, student := c.addTeacher(), c.addMember("a", signaling.RoleStudent, signaling.MemberState{Microphone: true, Screen: true})
		teacher.openRooms(10, []string{"a"}, []string{"late"})
		require.Equal(t, signaling.MemberState{Microphone: true}, student.receive().replica.Members["a"].MemberState)
		late := c.addStudent("late")
		expected := map[uint32]uint32{student.index: 1, late.index: 2}
		require.Equal(t, expected, c.forwarders[1].rooms)

		c.replaceOwner()
		c.setForwarders(assignForwarder(2))
		for _, member := range []*participant{teacher, student, late} {
			member.resume()
			member.offerTransport()
		}
		c.advance(time.Until(time.UnixMilli(student.receive().replica.Rooms.EndUnixMs)) - time.Millisecond)
		require.Equal(t, expected, c.forwarders[2].rooms)
		c.advance(2 * commitLatency)
		require.Empty(t, c.forwarders[2].rooms)
		require.Zero(t, student.receive().replica.Rooms)
		require.Equal(t, signaling.Member{ID: "a", Index: student.index, Role: signaling.RoleStudent}, student.replica.Members["a"])
	})
}

func TestChangeOfRoomIsPendingUntilForwarderConfirmsIt(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher := c.addTeacher()
		teacher.openRooms(0, nil)
		c.update(func() { c.forwarders[1].isSilent = true })
		teacher.requireCode("", signaling.ClientMessage{Change: &signaling.Change{Room: new(uint8(1))}})
		c.advance(time.Second)
		require.True(t, teacher.findLast(func(message *signaling.ServerMessage) bool { return message.Enforcement != nil }).Enforcement.Pending)
		require.NotEmpty(t, c.failedPaths)
	})
}

func TestChatStaysWithThoseWhoWereInItsRoom(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, a, b, other := c.addTeacher(), c.addStudent("a"), c.addStudent("b"), c.addStudent("c")
		a.sendChat("before")
		teacher.openRooms(0, []string{"a", "b"}, []string{"c"})
		a.sendChat("first group")
		teacher.sendChat("main room")
		teacher.requireCode("", signaling.ClientMessage{Chat: &signaling.Chat{Text: "all", AllRooms: true}})
		a.requireCode(signaling.CodeForbidden, signaling.ClientMessage{Chat: &signaling.Chat{Text: "refused", AllRooms: true}})
		teacher.openRooms(0, []string{"a", "c"}, []string{"b"})
		b.requireCode(signaling.CodeForbidden, signaling.ClientMessage{Chat: &signaling.Chat{Text: "refused", Room: new(uint8(1))}})
		teacher.requireCode("", signaling.ClientMessage{Change: &signaling.Change{Room: new(uint8(1))}})
		a.sendChat("second group")
		teacher.moderate(signaling.ActionCloseRooms, "")
		b.sendChat("after")
		c.requireChats(map[*participant][]string{
			teacher: {"before", "main room", "all", "second group", "after"},
			a:       {"before", "first group", "all", "second group", "after"},
			b:       {"before", "first group", "all", "after"},
			other:   {"before", "all", "second group", "after"},
		})
	})
}

func TestPrivateMessageIsOnlyForTeacherAndOneMember(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, a, b := c.addTeacher(), c.addStudent("a"), c.addStudent("b")
		colleague := c.addMember("colleague", signaling.RoleTeacher, signaling.MemberState{})
		teacher.openRooms(0, []string{"a", "b"})
		a.requireCode("", signaling.ClientMessage{Chat: &signaling.Chat{Text: "question", To: "teacher"}})
		teacher.requireCode("", signaling.ClientMessage{Chat: &signaling.Chat{Text: "answer", To: "a"}})
		a.requireCode(signaling.CodeForbidden, signaling.ClientMessage{Chat: &signaling.Chat{Text: "refused", To: "b"}})
		teacher.requireCode(signaling.CodeForbidden, signaling.ClientMessage{Chat: &signaling.Chat{Text: "refused", To: "absent"}})
		teacher.requireCode(signaling.CodeInvalidRequest, signaling.ClientMessage{Chat: &signaling.Chat{Text: "refused", To: "a", AllRooms: true}})
		c.requireChats(map[*participant][]string{teacher: {"question", "answer"}, a: {"question", "answer"}, b: nil, colleague: nil})
	})
}

func TestEachRoomHasItsOwnSpeaker(t *testing.T) {
	runMeeting(t, func(t *testing.T, c *fakeCluster) {
		teacher, a, b := c.addTeacher(), c.addStudent("a"), c.addStudent("b")
		reportSpeaker := func(speaker *participant) {
			c.owner.forwarders.HandleForwarderEvents(1, &clusterpb.Event{Kind: &clusterpb.Event_Speaker{Speaker: &clusterpb.Speaker{MemberIndex: speaker.index}}})
			c.advance(stepDuration)
		}
		listSpeakerIDs := func() (speakerIDs []string) {
			for _, member := range []*participant{teacher, a, b} {
				speakerIDs = append(speakerIDs, member.findLast(func(message *signaling.ServerMessage) bool { return message.Speaker != nil }).Speaker.CurrentID)
			}
			return speakerIDs
		}
		reportSpeaker(teacher)
		teacher.openRooms(0, []string{"a"}, []string{"b"})
		reportSpeaker(a)
		require.Equal(t, []string{"teacher", "a", ""}, listSpeakerIDs())
		teacher.requireCode("", signaling.ClientMessage{Change: &signaling.Change{Room: new(uint8(1))}})
		reportSpeaker(b)
		require.Equal(t, []string{"a", "a", "b"}, listSpeakerIDs())
	})
}
