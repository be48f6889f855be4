package clusteradmin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/store"
)

// voterReadTimeout outlasts an election.
const voterReadTimeout = 3 * time.Second

// compareVoters adds the repair of each group that next leaves unchanged, and whose voters are not its members.
func (p *Plan) compareVoters(ctx context.Context, next *config.StoredTopology) {
	ctx, cancel := context.WithTimeout(ctx, voterReadTimeout)
	defer cancel()
	groups := next.ListStoreGroups()
	isDifferent, errs := make([]bool, len(groups)), make([]error, len(groups))
	var reads sync.WaitGroup
	for number, members := range groups {
		if !slices.Contains(next.ListChangingGroups(), number) {
			reads.Go(func() { isDifferent[number], errs[number] = p.hasOtherVoters(ctx, number, *members) })
		}
	}
	reads.Wait()
	for number := range groups {
		if name := store.FormatGroupName(number); errs[number] != nil {
			p.Warnings = append(p.Warnings, fmt.Sprintf("%s does not answer, so its voters are unverified: %v", name, errs[number]))
		} else if isDifferent[number] {
			p.Steps = append(p.Steps, fmt.Sprintf("repair %s, whose voters differ from its listed members", name))
			p.target.AddUnconfirmedGroups([]int{number})
		}
	}
}

// hasOtherVoters reports whether the voters of the group with shardNumber differ from members.
func (p *Plan) hasOtherVoters(ctx context.Context, shardNumber int, members []config.GlobalController) (bool, error) {
	options := store.NewClientOptions(p.environment)
	options.GroupName = store.FormatGroupName(shardNumber)
	var expected []string
	for _, member := range members {
		options.Addresses, expected = append(options.Addresses, member.StoreClientAddress), append(expected, member.StorePeerAddress)
	}
	client, err := store.NewClient(options)
	if err != nil {
		return false, err
	}
	defer client.Close()
	voters, err := client.ListVoters(ctx)
	slices.Sort(expected)
	slices.Sort(voters)
	return !slices.Equal(voters, expected), err
}
