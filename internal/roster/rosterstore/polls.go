package rosterstore

import (
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// Below votingPrefix, a roster has one record per poll and one per commit with ballots. Their keys sort in the order of their creation.
const (
	votingPrefix  = "v/"
	pollPrefix    = votingPrefix + "p/"
	ballotsPrefix = votingPrefix + "b/"
)

func (b *putBatch) addPolls(prefix string, commit *roster.Commit) {
	if commit.DeletesPolls {
		b.operations = append(b.operations, clientv3.OpDelete(prefix+votingPrefix, clientv3.WithPrefix()))
	}
	for _, poll := range commit.Polls {
		b.addRecord(fmt.Sprintf("%s%s%016x", prefix, pollPrefix, poll.ID), &clusterpb.PollRecord{
			Id: poll.ID, Question: poll.Question, Options: poll.Options, Anonymous: poll.Anonymous, Closed: poll.IsClosed, Counts: poll.Counts,
		})
	}
	if len(commit.Ballots) == 0 {
		return
	}
	record := &clusterpb.BallotsRecord{}
	for _, ballot := range commit.Ballots {
		record.Ballots = append(record.Ballots, &clusterpb.BallotsRecord_Ballot{
			PollId: ballot.PollID, ParticipantId: ballot.ParticipantID, RequestKey: ballot.RequestKey, Name: ballot.Name, Option: uint32(ballot.Option),
		})
	}
	b.addRecord(fmt.Sprintf("%s%s%016x", prefix, ballotsPrefix, commit.ExpectedVersion), record)
}

// decodeVotingRecord adds a record below votingPrefix to state.
func decodeVotingRecord(state *roster.State, suffix string, value []byte, version uint64) error {
	if strings.HasPrefix(suffix, pollPrefix) {
		record := &clusterpb.PollRecord{}
		err := store.DecodeRecord(value, record)
		state.Polls = append(state.Polls, &roster.Poll{
			ID: record.Id, IsClosed: record.Closed, Counts: record.Counts,
			PollDefinition: signaling.PollDefinition{Question: record.Question, Options: record.Options, Anonymous: record.Anonymous},
		})
		return err
	}
	record := &clusterpb.BallotsRecord{}
	err := store.DecodeRecord(value, record)
	for _, ballot := range record.Ballots {
		state.Ballots = append(state.Ballots, roster.Ballot{
			PollID: ballot.PollId, RequestKey: ballot.RequestKey, Version: version,
			NamedVote: signaling.NamedVote{ParticipantID: ballot.ParticipantId, Name: ballot.Name, Option: int(ballot.Option)},
		})
	}
	return err
}
