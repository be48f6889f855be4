package bench

import (
	"cmp"
	"context"
	"fmt"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

// addedGlobalControllerCount makes five of three.
const addedGlobalControllerCount = 2

// changeCluster makes the scenario's cluster changes in order. One that is unfinished at the end of the run is an error.
func (r *run) changeCluster(ctx context.Context) {
	for index, change := range r.plan.Scenario.ClusterChanges {
		r.sleepUntil(ctx, change.At)
		r.printEvent("%s %s", change.Type, change.Zone)
		leaders, err := r.waitForTarget(ctx, scenario.Fault{Target: scenario.Target{Kind: scenario.TargetGlobalControllerLeader}}, nil)
		if err == nil {
			_, err = r.cluster.ChangeTopology(ctx, func(edit *localcluster.TopologyEdit) { editTopology(edit, change, leaders[0]) })
		}
		if err != nil {
			r.reportError(fmt.Errorf("cluster_changes[%d] (%s at %v): %w", index, change.Type, change.At, err))
			return
		}
		r.printEvent("%s is complete", change.Type)
	}
}

func editTopology(edit *localcluster.TopologyEdit, change scenario.ClusterChange, leader *localcluster.Process) {
	switch change.Type {
	case scenario.ClusterAddZone:
		edit.AddZone(change.Zone)
	case scenario.ClusterRemoveZone:
		edit.RemoveZone(change.Zone)
	case scenario.ClusterRemoveLostZone:
		edit.RemoveZone(change.Zone)
		edit.LostNames = []string{change.Zone}
	case scenario.ClusterMoveZoneController:
		edit.MoveZoneController(change.Zone, 0)
	case scenario.ClusterMoveGlobalLeader:
		edit.MoveGlobalController(leader.FindName(edit.Topology), leader.Zone)
	case scenario.ClusterAddGlobalControllers:
		homeZones := edit.GetLeaseConfig().HomeZones
		for range addedGlobalControllerCount {
			edit.AddGlobalController(homeZones[len(edit.GlobalControllers)%len(homeZones)])
		}
	case scenario.ClusterSetLeaseDurations:
		edit.Lease.NodeDuration, edit.Lease.ZoneDuration = cmp.Or(change.NodeLease, edit.Lease.NodeDuration), cmp.Or(change.ZoneLease, edit.Lease.ZoneDuration)
	}
}
