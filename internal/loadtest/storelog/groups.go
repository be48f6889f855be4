package storelog

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/galewood-learning/galemeet/internal/sharding"
	"github.com/galewood-learning/galemeet/internal/store"
)

// group follows one etcd group. The Recorder's mutex protects it.
type group struct {
	*Recorder
	shardNumber int
	// version is the last recorded one. shardCount and leaderEpoch are the group's own at that version.
	version     uint64
	shardCount  int
	leaderEpoch string
}

// followGroup records the group with shardNumber until ctx ends. With isNew, its log continues that of its sources without a snapshot.
func (r *Recorder) followGroup(ctx context.Context, shardNumber int, isNew bool) error {
	client, followed := r.shards.GetClient(shardNumber), &r.groups[shardNumber]
	if isNew {
		generation, generationErr := client.IdentifyGeneration(ctx)
		origin, version, err := client.ReadShardOrigin(ctx)
		err = cmp.Or(generationErr, err)
		for index, sourceVersion := range origin.GetSourceVersions() {
			err = cmp.Or(err, r.waitForVersion(ctx, sharding.ListShards(shardNumber - 1)[index], sourceVersion))
		}
		if err != nil {
			return err
		}
		if err := client.FollowChanges(ctx, "", generation.ID, version, followed.recordUpdate); err != nil {
			return err
		}
	}
	return client.Follow(ctx, "", followed.recordUpdate)
}

func (g *group) recordUpdate(update store.Update) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for entries := update.Entries; len(entries) > 0; {
		count := 1
		for count < len(entries) && (update.IsSnapshot || entries[count].Version == entries[0].Version) {
			count++
		}
		owned, err := g.checkFences(entries[:count], update.IsSnapshot)
		if err = cmp.Or(err, g.recordEntries(owned, update.IsSnapshot)); err != nil {
			return err
		}
		entries = entries[count:]
	}
	g.version = update.Version
	return nil
}

// checkFences returns the entries of the group's own meetings. It fails for a write to a moved meeting, for a lower leader epoch,
// and for the cancellation of a shard that has served.
func (g *group) checkFences(entries []store.Entry, isSnapshot bool) (owned []store.Entry, _ error) {
	for _, entry := range entries {
		if entry.Key == store.GetShardKey(g.shardCount+1) {
			g.shardCount++
		} else if entry.Key == store.GetShardKey(g.shardCount) && entry.IsDeleted {
			// followGroup records a new shard only after the earlier changes of its sources.
			if g.groups[g.shardCount].version != 0 && slices.Contains(sharding.ListShards(g.shardCount-1), g.shardNumber) {
				return nil, fmt.Errorf("shard %d deleted the record of shard %d, which has served", g.shardNumber, g.shardCount)
			}
			g.shardCount--
		} else if entry.Key == store.LeaderEpochKey {
			if string(entry.Value) < g.leaderEpoch {
				return nil, fmt.Errorf("the leader epoch of shard %d decreased from %s to %s", g.shardNumber, g.leaderEpoch, entry.Value)
			}
			g.leaderEpoch = string(entry.Value)
		}
	}
	for _, entry := range entries {
		switch lessonKey, isMeetingKey := store.ParseMeetingKey(entry.Key); {
		case !isMeetingKey:
		case sharding.SelectShard(lessonKey, g.shardCount) == g.shardNumber:
			owned = append(owned, entry)
		case !isSnapshot && !entry.IsDeleted:
			return nil, fmt.Errorf("shard %d wrote key %q at version %d, although its meeting belongs to another shard", g.shardNumber, entry.Key, entry.Version)
		}
	}
	return owned, nil
}
