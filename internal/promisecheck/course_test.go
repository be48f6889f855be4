package promisecheck

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
)

const (
	// relayedID receives its media through TURN. It and teacherID stay in the main room.
	relayedID = "relayed"
	// captionerID may type captions, and publishes audio that no recording may have.
	captionerID = "captioner"
	// portalID names the HTTP API as a sender.
	portalID = "portal"
)

// movedIDs are the participants whom the teacher moves between rooms.
var movedIDs = []string{captionerID, "pupil-1", "pupil-2"}

// course is a scheduled lesson with a lobby, in which the members use every feature. They stay until the final checks.
type course struct {
	*portal
	meetingID string
	lessonID  int64
	members   map[string]*courseMember
	// rooms has the moves of each member. The empty value is the main room.
	rooms           map[string]writeLog
	chats, captions []*sentText
	polls           []*sentPoll
	visits          []*visit
	bans            writeLog
	lobbyIDs        []string
	recorded        recordedCourse
}

// courseMember has the events of one session.
type courseMember struct {
	*client.Client
	// chats and captions have the received texts in order.
	chats, captions []string
	poll            *signaling.Poll
	lastAudioTime   time.Duration
	closeCause      error
	isClosed        bool
}

func hasErrorCode(err error, code signaling.ErrorCode) bool {
	refusal, isRefused := errors.AsType[*signaling.Error](err)
	return isRefused && refusal.Code == code
}

func (p *portal) joinMeeting(config client.Config) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(p.sessionContext, 2*featureTimeout)
	defer cancel()
	config.GatewayURLs = p.cluster.GetGatewayURLs("")
	rand.Shuffle(len(config.GatewayURLs), func(left, right int) {
		config.GatewayURLs[left], config.GatewayURLs[right] = config.GatewayURLs[right], config.GatewayURLs[left]
	})
	return client.Join(ctx, config, p.cluster.httpClient)
}

// waitForClose returns the cause with which the session of member ends.
func (p *portal) waitForClose(member *client.Client) error {
	ctx, cancel := context.WithTimeout(p.sessionContext, featureTimeout)
	defer cancel()
	for {
		if _, err := member.ReadEvent(ctx); err != nil {
			return err
		}
	}
}

// issueToken uses name to identify the session in the attendance.
func (c *course) issueToken(participantID, name string) string {
	claims := auth.Claims{ParticipantID: participantID, Name: name, MeetingID: c.meetingID, Role: signaling.RoleStudent, ExpiresAt: time.Now().Add(24 * time.Hour)}
	if participantID == teacherID {
		claims.Role = signaling.RoleTeacher
	}
	token, err := c.cluster.keyring.IssueToken(claims)
	if err != nil {
		panic(fmt.Sprintf("issue the token of %s: %v", participantID, err))
	}
	return token
}

func (p *portal) startCourse(r *run, number int) *course {
	c := &course{portal: p, meetingID: fmt.Sprintf("course-%d", number), members: map[string]*courseMember{}, rooms: map[string]writeLog{}}
	c.lessonID = p.createSchedule(c.meetingID, time.Now(), object{"lobby": true, "automatic_captions": true})
	for _, id := range slices.Concat([]string{teacherID, relayedID}, movedIDs) {
		config := client.Config{Token: c.issueToken(id, id), DisableMedia: true}
		switch id {
		case teacherID, captionerID:
			config.DisableMedia, config.Senders.Microphone, config.State.Microphone = false, true, true
		case relayedID:
			config.DisableMedia, config.AudioSlotCount, config.RequireTURN = false, 1, true
		}
		if id != teacherID {
			require.Equal(r.t, outcomeApplied, c.moderate(signaling.Moderate{Action: signaling.ActionAdmit, ParticipantID: id}))
		}
		joined, err := p.joinMeeting(config)
		require.NoError(r.t, err)
		r.t.Cleanup(joined.Close)
		member := &courseMember{Client: joined}
		c.runLocked(func() { c.members[id] = member })
		go c.readEvents(id, member)
		if config.Senders.Microphone {
			go c.publishAudio(id, member)
		}
	}
	require.Equal(r.t, outcomeApplied, c.moderate(signaling.Moderate{Action: signaling.ActionAllowCaptions, ParticipantID: captionerID}))
	for _, id := range slices.Concat([]string{teacherID, portalID}, movedIDs) {
		c.startLoop(3*time.Second, func(iteration int) { c.sendChat(id, iteration) })
		c.startLoop(1500*time.Millisecond, func(iteration int) { c.sendCaption(id, iteration) })
	}
	c.startLoop(6*time.Second, c.changeRooms)
	c.startLoop(4*time.Second, c.runPoll)
	c.startLoop(time.Second, c.runVisit)
	c.startLoop(3*time.Second, c.runBan)
	c.startLoop(time.Second, c.runRecording)
	p.finalChecks = append(p.finalChecks, c.checkChat, c.checkCaptions, c.checkPolls, c.checkBans, c.checkAttendance, c.checkRecordings)
	return c
}

func (c *course) readEvents(id string, member *courseMember) {
	for isOpen := true; isOpen; {
		event, err := member.ReadEvent(c.sessionContext)
		c.runLocked(func() {
			switch event := event.(type) {
			case nil:
				isOpen, member.isClosed, member.closeCause = false, true, err
				c.requireLocked(c.loopContext.Err() != nil, "member stays", "the session of %s in %s ended with %v", id, c.meetingID, err)
			case client.ChatEvent:
				member.chats = append(member.chats, event.Text)
			case client.CaptionEvent:
				member.captions = append(member.captions, event.Text)
			case client.PollEvent:
				member.poll = event.Poll
				isHidden := !event.Closed && (id != teacherID || event.Anonymous)
				c.requireLocked((len(event.Votes) == 0 || id == teacherID && !event.Anonymous) && (!isHidden || len(event.Counts) == 0), "poll secrecy", "%s in %s got %+v", id, c.meetingID, event.Poll)
			case client.LobbyEvent:
				c.lobbyIDs = nil
				for _, waiting := range event.Participants {
					c.lobbyIDs = append(c.lobbyIDs, waiting.ID)
				}
			case client.AudioEvent:
				member.lastAudioTime = readClock()
			case client.RosterEvent:
				if id == teacherID {
					c.recorded.observeStatus(member.GetRoster().Settings.Recording)
				}
			}
		})
	}
}

// waitForRelayedAudio requires that TURN works after a recovery.
func (p *portal) waitForRelayedAudio() {
	since := readClock()
	for _, c := range p.courses {
		p.waitUntilLocked(relayedID+" of "+c.meetingID+" receives audio", func() bool { return c.members[relayedID].lastAudioTime > since })
	}
}

func (c *course) moderate(moderate signaling.Moderate) outcome {
	return classifyClientError(c.members[teacherID].Moderate(c.sessionContext, moderate))
}

func (c *course) formatPath(resource string) string {
	return fmt.Sprintf("/v1/meetings/%s/%s?lesson_id=%d", c.meetingID, resource, c.lessonID)
}

// changeRooms opens the rooms with random groups, or closes them.
func (c *course) changeRooms(iteration int) {
	moderate, values := signaling.Moderate{Action: signaling.ActionCloseRooms}, map[string]string{}
	if iteration%2 == 0 {
		moderate = signaling.Moderate{Action: signaling.ActionOpenRooms, Rooms: &signaling.RoomPlan{Count: 2, Groups: make([][]string, 2)}}
		for _, id := range movedIDs {
			groupIndex := rand.N(2)
			moderate.Rooms.Groups[groupIndex], values[id] = append(moderate.Rooms.Groups[groupIndex], id), fmt.Sprint(groupIndex+1)
		}
	}
	var writes []*operation
	result := c.recordOperation("rooms", "", func(started *operation) {
		for _, id := range movedIDs {
			writes = append(writes, &operation{startTime: started.startTime, endTime: never, value: values[id]})
			c.rooms[id] = append(c.rooms[id], writes[len(writes)-1])
		}
	}, func() outcome { return c.moderate(moderate) })
	c.runLocked(func() {
		for _, write := range writes {
			write.endTime, write.outcome = readClock(), result
		}
	})
	if moderate.Action == signaling.ActionCloseRooms {
		_ = c.members[captionerID].Change(c.sessionContext, signaling.Change{Microphone: new(true)})
	}
}

// runBan bans a new participant through the HTTP API, and tries that participant's join.
func (c *course) runBan(iteration int) {
	id := fmt.Sprint("banned-", iteration)
	if c.recordOperation("ban", id, func(ban *operation) { c.bans = append(c.bans, ban) }, func() outcome {
		return c.writeAPI(http.MethodPost, c.formatPath("moderation"), object{"action": "ban", "participant_id": id})
	}) != outcomeApplied {
		return
	}
	joined, err := c.joinMeeting(client.Config{Token: c.issueToken(id, id), DisableMedia: true})
	if c.require(hasErrorCode(err, signaling.CodeBanned), "join after a ban", "%s in %s got %v", id, c.meetingID, err); err == nil {
		joined.Close()
	}
}

func (c *course) checkBans() {
	var stored struct{ Bans signaling.Bans }
	var audit struct{ Events []webhookEvent }
	c.callUntilSuccess(http.MethodGet, "/v1/meetings/"+c.meetingID, nil, &stored)
	c.callUntilSuccess(http.MethodGet, "/v1/meetings/"+c.meetingID+"/audit", nil, &audit)
	for _, ban := range c.bans {
		isBanned := slices.ContainsFunc(stored.Bans.Participants, func(banned signaling.LobbyParticipant) bool { return banned.ID == ban.value })
		recordCount := countMatches(audit.Events, func(event webhookEvent) bool { return event.Action == "ban" && event.ParticipantID == ban.value })
		c.require(ban.permitsCount(recordCount) && isBanned == (recordCount > 0), "stored ban", "%s: %+v has %d audit records, and isBanned is %v", c.meetingID, *ban, recordCount, isBanned)
	}
}

// permitsCount reports whether the operation may have had effectCount effects.
func (o *operation) permitsCount(effectCount int) bool {
	return effectCount == 0 && o.outcome != outcomeApplied || effectCount == 1 && o.outcome != outcomeRefused
}

func countMatches[Item any](items []Item, isMatch func(Item) bool) int {
	return len(slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return !isMatch(item) }))
}
