package promisecheck

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// sentText is a chat message or a caption. Its value is unique, and no substring of another.
type sentText struct {
	*operation
	senderID, recipientID string
	isForAllRooms         bool
}

func (c *course) sendChat(senderID string, iteration int) {
	chat := signaling.Chat{Text: fmt.Sprintf("[chat %s %d]", senderID, iteration)}
	switch choice := rand.N(4); {
	case choice == 0 && senderID == teacherID:
		chat.To = movedIDs[rand.N(len(movedIDs))]
	case senderID == portalID:
		chat.Room = new(uint8(signaling.MainRoom))
	case choice == 0:
		chat.To = teacherID
	case choice == 1 && senderID == teacherID:
		chat.AllRooms = true
	}
	c.recordOperation("chat", chat.Text, func(started *operation) {
		c.chats = append(c.chats, &sentText{started, senderID, chat.To, chat.AllRooms})
	}, func() outcome {
		if senderID == portalID {
			return c.writeAPI(http.MethodPost, c.formatPath("chat"), chat)
		}
		return classifyClientError(c.members[senderID].SendAddressedChat(c.sessionContext, chat))
	})
}

// sendCaption sends an utterance if senderID may not type, and otherwise every second time.
func (c *course) sendCaption(senderID string, iteration int) {
	text := fmt.Sprintf("[caption %s %d]", senderID, iteration)
	c.recordOperation("caption", text, func(started *operation) {
		c.captions = append(c.captions, &sentText{operation: started, senderID: senderID})
	}, func() outcome {
		caption := signaling.Caption{Audio: []byte(text), AudioFormat: "webm"}
		if senderID == portalID {
			return c.writeAPI(http.MethodPost, c.formatPath("captions"), object{"text": text, "speaker_id": teacherID})
		} else if iteration%2 == 0 && (senderID == teacherID || senderID == captionerID) {
			caption = signaling.Caption{Text: text}
		}
		return classifyClientError(c.members[senderID].SendCaption(c.sessionContext, caption))
	})
}

// findAudience reports whether receiverID may, and whether it must, get text.
func (c *course) findAudience(text *sentText, receiverID string) (isPermitted, isRequired bool) {
	if text.isForAllRooms || text.recipientID != "" || text.senderID == receiverID {
		isPermitted = text.isForAllRooms || receiverID == text.senderID || receiverID == text.recipientID
		return isPermitted && text.outcome != outcomeRefused, isPermitted && text.outcome == outcomeApplied
	}
	endTime := text.endTime
	if text.outcome == outcomeUnknown {
		endTime = never
	}
	senderRooms, receiverRooms := c.rooms[text.senderID].listPossibleValues(text.startTime, endTime), c.rooms[receiverID].listPossibleValues(text.startTime, endTime)
	isPermitted = text.outcome != outcomeRefused && slices.ContainsFunc(senderRooms, func(room string) bool { return slices.Contains(receiverRooms, room) })
	return isPermitted, isPermitted && text.outcome == outcomeApplied && len(senderRooms) == 1 && len(receiverRooms) == 1
}

// checkChat compares each member's messages with their audiences, and their order with the teacher's.
func (c *course) checkChat() {
	const lastText = "[last chat]"
	c.require(c.members[teacherID].SendAddressedChat(c.sessionContext, signaling.Chat{Text: lastText, AllRooms: true}) == nil, "last chat", "%s refused it", c.meetingID)
	for id, member := range c.members {
		c.waitUntilLocked(id+" of "+c.meetingID+" has the last chat", func() bool { return slices.Contains(member.chats, lastText) })
	}
	c.runLocked(func() {
		listCommonChats := func(member, other *courseMember) []string {
			return slices.DeleteFunc(slices.Clone(member.chats), func(text string) bool { return !slices.Contains(other.chats, text) })
		}
		for id, member := range c.members {
			teacher := c.members[teacherID]
			c.requireLocked(slices.Equal(listCommonChats(member, teacher), listCommonChats(teacher, member)), "chat order", "%s and the teacher of %s differ", id, c.meetingID)
			for _, chat := range c.chats {
				isPermitted, isRequired := c.findAudience(chat, id)
				count := countMatches(member.chats, func(text string) bool { return text == chat.value })
				c.requireLocked(count == 0 && !isRequired || count == 1 && isPermitted, "chat audience", "%s of %s got %+v to %q %d times", id, c.meetingID, *chat.operation, chat.recipientID, count)
			}
		}
	})
}

// checkCaptions does not require a delivery, because a resumed session gets only recent captions.
func (c *course) checkCaptions() {
	exports := map[string][]byte{}
	for roomIndex, room := range []string{"", "1", "2"} {
		exports[room] = c.callUntilSuccess(http.MethodGet, fmt.Sprintf("%s&room=%d", c.formatPath("captions.vtt"), roomIndex), nil, nil)
	}
	c.runLocked(func() {
		for _, caption := range c.captions {
			totalCount := 0
			for room, export := range exports {
				count := bytes.Count(export, []byte(caption.value))
				totalCount += count
				isPermitted := caption.outcome == outcomeUnknown || slices.Contains(c.rooms[caption.senderID].listPossibleValues(caption.startTime, caption.endTime), room)
				c.requireLocked(count == 0 || isPermitted, "exported caption's room", "%s: %+v is in room %q", c.meetingID, *caption.operation, room)
			}
			c.requireLocked(caption.permitsCount(totalCount), "exported caption", "%s: %+v is exported %d times", c.meetingID, *caption.operation, totalCount)
			for id, member := range c.members {
				isPermitted, _ := c.findAudience(caption, id)
				count := countMatches(member.captions, func(text string) bool { return text == caption.value })
				c.requireLocked(count == 0 || count == 1 && isPermitted && totalCount == 1, "caption audience", "%s of %s got %+v %d times, and it is exported %d times", id, c.meetingID, *caption.operation, count, totalCount)
			}
		}
	})
}

// sentPoll has the votes by participant ID. Each participant votes for the option with its index in movedIDs.
type sentPoll struct {
	*operation
	votes map[string]*operation
}

func (c *course) runPoll(iteration int) {
	if iteration >= signaling.MaxPollCount {
		return
	}
	poll := &sentPoll{votes: map[string]*operation{}}
	definition := &signaling.PollDefinition{Question: fmt.Sprint("question-", iteration), Options: movedIDs, Anonymous: iteration%2 == 1}
	if c.recordOperation("poll", definition.Question, func(started *operation) { poll.operation, c.polls = started, append(c.polls, poll) }, func() outcome {
		return c.moderate(signaling.Moderate{Action: signaling.ActionOpenPoll, Poll: definition})
	}) != outcomeApplied {
		return
	}
	var voters sync.WaitGroup
	for option, id := range movedIDs {
		voters.Go(func() {
			member, vote := c.members[id], signaling.Vote{Option: option}
			if !c.waitUntilLocked(id+" of "+c.meetingID+" sees "+definition.Question, func() bool { return member.poll != nil && member.poll.Question == definition.Question }) {
				return
			}
			c.runLocked(func() { vote.PollID = member.poll.ID })
			c.recordOperation("vote", id, func(started *operation) { poll.votes[id] = started }, func() outcome { return classifyClientError(member.Vote(c.sessionContext, vote)) })
			// The first vote is final, whatever the answer to this one.
			_ = member.Vote(c.sessionContext, signaling.Vote{PollID: vote.PollID, Option: (option + 1) % len(movedIDs)})
		})
	}
	voters.Wait()
	c.moderate(signaling.Moderate{Action: signaling.ActionClosePoll})
}

func (c *course) checkPolls() {
	var stored struct{ Polls []signaling.Poll }
	c.callUntilSuccess(http.MethodGet, c.formatPath("polls"), nil, &stored)
	for _, poll := range c.polls {
		matches := slices.DeleteFunc(slices.Clone(stored.Polls), func(other signaling.Poll) bool { return other.Question != poll.value })
		c.require(poll.permitsCount(len(matches)), "stored poll", "%s: %+v is stored %d times", c.meetingID, *poll.operation, len(matches))
		for _, result := range matches {
			for id, vote := range poll.votes {
				option := slices.Index(movedIDs, id)
				isNamed := slices.Contains(result.Votes, signaling.NamedVote{ParticipantID: id, Name: id, Option: option})
				isCorrect := option < len(result.Counts) && vote.permitsCount(int(result.Counts[option])) && isNamed == (!result.Anonymous && result.Counts[option] == 1)
				c.require(isCorrect, "stored vote", "%s: %+v has the result %+v", c.meetingID, *vote, result)
			}
		}
	}
}
