package promisecheck

import (
	"context"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

const (
	// These start a step, whose faults follow while the operator's command runs.
	addShardChange   = "add-shard"
	moveMemberChange = "move-store-member"
	// spareControllerCount is the number of spare store members of each zone, and limits the moves of a script.
	spareControllerCount = 1
)

// startChange starts the operator's command. Its result repeats the command until it succeeds, as an operator does.
func (r *run) startChange(name string) (finish func()) {
	ctx, cancel := context.WithTimeout(r.t.Context(), featureTimeout)
	runChange := func() error { return r.AddShards(ctx, r.shardCount) }
	if name == addShardChange {
		r.shardCount++
	} else {
		members, zone := r.selectStoreMembers(r.random.IntN(r.shardCount+1)), zoneNames[r.moveCount%len(zoneNames)]
		memberName, isEdited := r.pickProcess(members)[0].FindName(r.topology), false
		r.moveCount++
		runChange = func() error {
			_, err := r.ChangeTopology(ctx, func(edit *localcluster.TopologyEdit) {
				if !isEdited {
					edit.MoveGlobalController(memberName, zone)
				}
				isEdited, r.topology = true, edit.Topology
			})
			return err
		}
	}
	result := make(chan error)
	go func() { result <- runChange() }()
	time.Sleep(r.drawDuration(2 * time.Second))
	return func() {
		defer cancel()
		err := <-result
		for ; err != nil && ctx.Err() == nil; err = runChange() {
			r.t.Logf("%v: %s failed and is repeated: %v", readClock().Round(time.Millisecond), name, err)
			time.Sleep(time.Second)
		}
		require.NoError(r.t, err)
		r.updateNodes()
	}
}

// updateNodes stops a removed member that a fault has restarted, and saves a stale disk for each new member.
func (r *run) updateNodes() {
	localcluster.KillAll(r.Select(func(process *localcluster.Process) bool { return process.FindName(r.topology) == "" }))
	previous := r.nodes
	r.nodes = r.Select(func(process *localcluster.Process) bool { return process.GetPID() != 0 })
	r.applyToProcesses(r.selectNodes(func(process *localcluster.Process) bool {
		return process.DataDirectory != "" && !slices.Contains(previous, process)
	}), (*localcluster.Process).SaveDisk)
}

// findShardNumber also knows the group of a spare process that has replaced a member.
func (r *run) findShardNumber(member *localcluster.Process) int {
	name := member.FindName(r.topology)
	return 1 + slices.IndexFunc(r.topology.Shards, func(shard config.Shard) bool {
		return slices.ContainsFunc(shard.Members, func(other config.GlobalController) bool { return other.Name == name })
	})
}
