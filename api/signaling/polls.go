package signaling

// The limits of polls. MaxPollCount and MaxVoteCount apply to a whole lesson.
const (
	MaxPollQuestionBytes = 500
	MaxPollOptionBytes   = 200
	MinPollOptionCount   = 2
	MaxPollOptionCount   = 10
	MaxPollCount         = 50
	MaxVoteCount         = 10 * MaxMeetingSize
	// MaxListedVoteCount is the most entries of Poll.Votes in a ServerMessage. An export has all.
	MaxListedVoteCount = 100
)

const (
	// ActionOpenPoll puts Moderate.Poll to the students and viewers of all rooms. It closes the previous poll.
	ActionOpenPoll Action = "open_poll"
	// ActionClosePoll ends the voting, and shows everybody Poll.Counts.
	ActionClosePoll Action = "close_poll"
)

// PollDefinition is the parameter of ActionOpenPoll.
type PollDefinition struct {
	Question string   `json:"question"`
	Options  []string `json:"options"`
	// Anonymous stores no voter's option, and shows nobody who has voted.
	Anonymous bool `json:"anonymous,omitempty"`
}

// Poll is what its receiver may know of a poll.
type Poll struct {
	// ID increases with each poll of the meeting. It is about the opening time in Unix milliseconds.
	ID int64 `json:"id"`
	PollDefinition
	Closed bool `json:"closed,omitempty"`
	// Voted says that the receiver's vote is stored.
	Voted bool `json:"voted,omitempty"`
	// VoteCount is for teachers, and after the close for everybody.
	VoteCount int `json:"vote_count,omitempty"`
	// Counts has the votes for each option, like VoteCount. Nobody gets those of an open anonymous poll,
	// because a teacher who sees a student vote would also see which count rises.
	Counts []uint32 `json:"counts,omitempty"`
	// Votes is for teachers, in order of arrival. It is empty in an anonymous poll.
	Votes []NamedVote `json:"votes,omitempty"`
}

// NamedVote is one entry of Poll.Votes.
type NamedVote struct {
	ParticipantID string `json:"participant_id"`
	Name          string `json:"name,omitempty"`
	Option        int    `json:"option"`
}

// Vote is a student's or a viewer's request. Each participant has one vote per poll, which is final.
type Vote struct {
	PollID int64 `json:"poll_id"`
	// Option is an index of PollDefinition.Options.
	Option int `json:"option"`
}
