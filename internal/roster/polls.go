package roster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// ballotOverheadBytes bounds what the store adds to a ballot's participant ID and name.
const ballotOverheadBytes = 60

// Poll is the record of one poll. A committed one is immutable.
type Poll struct {
	ID int64
	signaling.PollDefinition
	IsClosed bool
	// Counts has the votes for each option.
	Counts []uint32
}

// Ballot says that a participant has voted. In an anonymous poll, its Name and Option are zero.
type Ballot struct {
	PollID int64
	// RequestKey tells a retry from a second vote.
	RequestKey string
	// Version is that of its commit, once that has applied.
	Version uint64
	signaling.NamedVote
}

type voterKey struct {
	pollID        int64
	participantID string
}

// pollLog has the committed polls of the running lesson, or in a draft the changed polls and the new ballots.
type pollLog struct {
	// polls and ballots are in the order of their requests. Only the last poll can be open.
	polls   []*Poll
	ballots []Ballot
	// requestKeys has each Ballot.RequestKey.
	requestKeys map[voterKey]string
	// versions has the Version of each committed Ballot, by its RequestKey.
	versions map[string]uint64
}

func (l *pollLog) findLatestPoll() *Poll {
	if len(l.polls) == 0 {
		return nil
	}
	return l.polls[len(l.polls)-1]
}

func (l *pollLog) indexBallot(ballot *Ballot) {
	if l.requestKeys == nil {
		l.requestKeys, l.versions = map[voterKey]string{}, map[string]uint64{}
	}
	l.requestKeys[voterKey{ballot.PollID, ballot.ParticipantID}], l.versions[ballot.RequestKey] = ballot.RequestKey, ballot.Version
}

// getVoteVersion returns the commit of the vote that request repeats, or zero.
func (l *pollLog) getVoteVersion(voter *Participant, request *Request) uint64 {
	return l.versions[formatRequestKey(voter.Index, request.ID)]
}

func (l *pollLog) applyCommit(commit *Commit, version uint64) {
	if l.polls, l.ballots = commit.ApplyPolls(l.polls, l.ballots, version); commit.DeletesPolls {
		l.requestKeys, l.versions = nil, nil
	}
	for index := len(l.ballots) - len(commit.Ballots); index < len(l.ballots); index++ {
		l.indexBallot(&l.ballots[index])
	}
}

// ApplyPolls returns a lesson's polls and ballots after the commit has applied with version. It may modify the slices.
func (c *Commit) ApplyPolls(polls []*Poll, ballots []Ballot, version uint64) ([]*Poll, []Ballot) {
	if c.DeletesPolls {
		return nil, nil
	}
	for _, written := range c.Polls {
		polls = append(slices.DeleteFunc(polls, func(poll *Poll) bool { return poll.ID == written.ID }), written)
	}
	for _, ballot := range c.Ballots {
		ballot.Version = cmp.Or(ballot.Version, version)
		ballots = append(ballots, ballot)
	}
	return polls, ballots
}

// FindLatestPoll returns the record of the lesson's last poll, or nil. Each change replaces the record.
func (r *Roster) FindLatestPoll() *Poll { return r.polls.findLatestPoll() }

// HasVoted reports whether poll has a committed vote of participantID.
func (r *Roster) HasVoted(poll *Poll, participantID string) bool {
	return r.polls.requestKeys[voterKey{poll.ID, participantID}] != ""
}

// DescribeForVoter returns what everybody may know of the poll.
func (p *Poll) DescribeForVoter(hasVoted bool) *signaling.Poll {
	description := &signaling.Poll{ID: p.ID, PollDefinition: p.PollDefinition, Closed: p.IsClosed, Voted: hasVoted}
	if p.IsClosed {
		description.VoteCount, description.Counts = p.countVotes(), p.Counts
	}
	return description
}

func (p *Poll) countVotes() (voteCount int) {
	for _, count := range p.Counts {
		voteCount += int(count)
	}
	return voteCount
}

// DescribePollForTeacher returns what a teacher may know of the latest poll, or nil.
func (r *Roster) DescribePollForTeacher() *signaling.Poll {
	poll := r.FindLatestPoll()
	if poll == nil {
		return nil
	}
	description := poll.DescribeForVoter(false)
	if description.VoteCount = poll.countVotes(); poll.Anonymous {
		return description
	}
	description.Counts = poll.Counts
	ballots := r.polls.ballots[len(r.polls.ballots)-description.VoteCount:]
	for _, ballot := range ballots[:min(len(ballots), signaling.MaxListedVoteCount)] {
		description.Votes = append(description.Votes, ballot.NamedVote)
	}
	return description
}

func validatePollParameters(moderate *signaling.Moderate) error {
	definition := moderate.Poll
	switch {
	case (moderate.Action == signaling.ActionOpenPoll) != (definition != nil):
		return errors.New("action open_poll requires poll, and no other action takes it")
	case definition == nil:
		return nil
	case len(definition.Options) < signaling.MinPollOptionCount || len(definition.Options) > signaling.MaxPollOptionCount:
		return fmt.Errorf("poll.options has %d entries; expected %d to %d", len(definition.Options), signaling.MinPollOptionCount, signaling.MaxPollOptionCount)
	}
	for index, option := range definition.Options {
		if err := ValidateText(fmt.Sprintf("poll.options[%d]", index), option, signaling.MaxPollOptionBytes); err != nil {
			return err
		}
		if slices.Contains(definition.Options[:index], option) {
			return fmt.Errorf("poll.options[%d] repeats an earlier option", index)
		}
	}
	return ValidateText("poll.question", definition.Question, signaling.MaxPollQuestionBytes)
}

// ValidateText checks the length of a user's text in the field with name.
func ValidateText(name, text string, maxBytes int) error {
	if strings.TrimSpace(text) == "" || len(text) > maxBytes {
		return fmt.Errorf("%s has %d bytes; expected 1 to %d, not all white space", name, len(text), maxBytes)
	}
	return nil
}

// findLatestPoll returns the last poll for reading, or nil.
func (d *draft) findLatestPoll() *Poll {
	return cmp.Or(d.polls.findLatestPoll(), d.roster.polls.findLatestPoll())
}

func (d *draft) editLatestPoll() *Poll {
	if len(d.polls.polls) == 0 {
		edited := *d.findLatestPoll()
		edited.Counts, d.polls.polls = slices.Clone(edited.Counts), []*Poll{&edited}
	}
	return d.findLatestPoll()
}

func (d *draft) isCommittedPoll(poll *Poll) bool {
	committed := d.roster.polls.findLatestPoll()
	return committed != nil && committed.ID == poll.ID
}

func (d *draft) checkOpenPoll() *signaling.Error {
	switch addedPolls := slices.DeleteFunc(slices.Clone(d.polls.polls), d.isCommittedPoll); {
	case d.head.Lesson.ID == 0:
		return rejectRequest("action open_poll requires a running lesson")
	case len(d.roster.polls.polls)+len(addedPolls) >= signaling.MaxPollCount:
		return rejectRequest("the lesson has reached its limit of %d polls", signaling.MaxPollCount)
	}
	return d.checkVoteCapacity(d.memberCount)
}

func (d *draft) checkVoteCapacity(addedCount int) *signaling.Error {
	if len(d.roster.polls.ballots)+len(d.polls.ballots)+addedCount > signaling.MaxVoteCount {
		return rejectRequest("the lesson would exceed its limit of %d votes", signaling.MaxVoteCount)
	}
	return nil
}

func (d *draft) openPoll(request *Request) {
	opened := &Poll{ID: d.unixMs, PollDefinition: *request.Moderate.Poll, Counts: make([]uint32, len(request.Moderate.Poll.Options))}
	if previous := d.findLatestPoll(); previous != nil {
		opened.ID = max(opened.ID, previous.ID+1)
	}
	d.closePoll(request)
	d.polls.polls = append(d.polls.polls, opened)
	d.logPollEvent(Event{Kind: EventPoll}, opened.DescribeForVoter(false))
}

func (d *draft) closePoll(*Request) {
	if poll := d.findLatestPoll(); poll != nil && !poll.IsClosed {
		d.editLatestPoll().IsClosed = true
		d.logPollEvent(Event{Kind: EventPoll}, d.findLatestPoll().DescribeForVoter(false))
	}
}

// applyVote writes no participant's record, because a delta would then name the voter.
func (d *draft) applyVote(voter *Participant, request *Request) *signaling.Error {
	vote, poll := request.Vote, d.findLatestPoll()
	ballot := Ballot{PollID: vote.PollID, RequestKey: formatRequestKey(voter.Index, request.ID), NamedVote: signaling.NamedVote{ParticipantID: voter.ID}}
	key := voterKey{vote.PollID, voter.ID}
	switch storedKey := cmp.Or(d.polls.requestKeys[key], d.roster.polls.requestKeys[key]); {
	case storedKey == ballot.RequestKey:
		return nil
	case storedKey != "":
		return &signaling.Error{Code: signaling.CodeForbidden, Message: "the participant has already voted in this poll"}
	case !voter.isStudentOrViewer():
		return &signaling.Error{Code: signaling.CodeForbidden, Message: "only students and viewers may vote"}
	case poll == nil || poll.ID != vote.PollID || poll.IsClosed:
		return &signaling.Error{Code: signaling.CodeForbidden, Message: "the poll with vote.poll_id is not open"}
	case vote.Option < 0 || vote.Option >= len(poll.Options):
		return rejectRequest("vote.option is %d; expected 0 to %d", vote.Option, len(poll.Options)-1)
	}
	if err := d.checkVoteCapacity(1); err != nil {
		return err
	}
	if !poll.Anonymous {
		ballot.Name, ballot.Option = voter.Name, vote.Option
		d.logPollEvent(Event{Kind: EventVoted, ParticipantID: voter.ID, Name: voter.Name, Role: voter.Role}, vote)
	}
	d.editLatestPoll().Counts[vote.Option]++
	d.polls.ballots = append(d.polls.ballots, ballot)
	d.polls.indexBallot(&ballot)
	d.byteCount += ballotOverheadBytes + len(voter.ID) + len(ballot.Name)
	return nil
}

func (d *draft) logPollEvent(event Event, detail any) {
	// The message types have no field that JSON cannot represent.
	encoded, _ := json.Marshal(detail)
	event.UnixMs, event.LessonID, event.Detail = d.unixMs, d.head.Lesson.ID, string(encoded)
	d.events = append(d.events, event)
	d.byteCount += eventOverheadBytes + len(encoded) + len(event.ParticipantID) + len(event.Name)
}
