package gateway

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// The global leader acknowledges a schedule once the assignments are stored, whether or not their owners are notified.
// An owner that has lost the leader still serves its meetings, so it takes their lessons from the store meanwhile.

const (
	// lessonWatchDelay is the silence of the global leader that starts the watch. It bounds the delay of an edit.
	lessonWatchDelay     = 2 * clusternet.LeaderHeartbeatInterval
	silenceCheckInterval = lessonWatchDelay / 10
)

// followLessonsWithoutLeader runs followStoredLessons for each shard while the global leader is silent, until ctx ends.
func (g *gateway) followLessonsWithoutLeader(ctx context.Context) {
	isNeeded := func() bool { return g.cluster.getLeaderSilence() > lessonWatchDelay && g.registry.getCount() > 0 }
	for clock.Sleep(ctx, silenceCheckInterval) {
		if !isNeeded() {
			continue
		}
		followContext, cancel := context.WithCancel(ctx)
		var followers sync.WaitGroup
		shardCount := g.cluster.shards.GetCount()
		for _, shardNumber := range sharding.ListShards(shardCount) {
			followers.Go(func() {
				for isActive := true; isActive; isActive = clock.Sleep(followContext, time.Second) {
					err := g.followStoredLessons(followContext, shardNumber)
					g.environment.Logger.Debug("stored assignment watch ended", "shard", shardNumber, "error", err)
				}
			})
		}
		for isNeeded() && g.cluster.shards.GetCount() == shardCount && clock.Sleep(ctx, silenceCheckInterval) {
		}
		cancel()
		followers.Wait()
	}
}

// followStoredLessons reads the assignment of each owned meeting of a shard once, and again after each write. It has one read in flight.
func (g *gateway) followStoredLessons(ctx context.Context, shardNumber int) error {
	client := g.cluster.shards.GetClient(shardNumber)
	generation, err := client.IdentifyGeneration(ctx)
	if err != nil {
		return err
	}
	start, err := client.Read(ctx, store.GenerationKey)
	if err != nil {
		return err
	}
	for _, owned := range g.registry.listMeetings() {
		if g.cluster.SelectShard(owned.GetID()) == shardNumber {
			if err := g.reloadLessons(ctx, owned); err != nil {
				return err
			}
		}
	}
	return client.FollowChanges(ctx, store.AssignmentPrefix, generation.ID, start.Version, func(update store.Update) error {
		for _, entry := range update.Entries {
			if owned := g.registry.findMeeting(strings.TrimPrefix(entry.Key, store.AssignmentPrefix)); owned != nil {
				if err := g.reloadLessons(ctx, owned); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (g *gateway) reloadLessons(ctx context.Context, owned *meeting.Meeting) error {
	stored, err := g.cluster.findStoredAssignment(ctx, owned.GetID())
	owned.SetStoredLessons(stored)
	return err
}
