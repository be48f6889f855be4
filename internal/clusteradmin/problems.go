package clusteradmin

import (
	"cmp"
	"context"
	"slices"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/node"
)

// ListProblems returns why each controller is not ready, and how the cluster differs from the cluster file of environment.
// It asks the controllers directly, and the global leader only if hasLeader.
func ListProblems(ctx context.Context, environment *node.Environment, hasLeader bool) (problems []string) {
	topology := environment.GetTopology()
	if hasLeader {
		if stored, waitReasons, err := ReadTopology(ctx, environment); err == nil {
			topology, problems = stored, describeDifference(stored, waitReasons, &environment.Config.Topology)
		}
	}
	members := config.MergeGlobalControllers(topology.ListStoreMembers(), cmp.Or(topology.Target, &topology.Topology).ListStoreMembers())
	statuses := environment.ProbeControllers(ctx, &config.Topology{GlobalControllers: members, Zones: topology.Zones})
	checkController := func(name, address string) {
		if err := statuses.CheckReady(name, address); err != nil {
			problems = append(problems, err.Error())
		}
	}
	for _, controller := range members {
		checkController(controller.Name, controller.Address)
	}
	for _, zone := range topology.Zones {
		isRunning := slices.ContainsFunc(zone.Controllers, func(controller config.ZoneController) bool { return statuses[controller.Address] != nil })
		if zone.Role == config.ZoneRoleHome || isRunning {
			for _, controller := range zone.Controllers {
				checkController(controller.Name, controller.Address)
			}
		}
	}
	return problems
}

func describeDifference(stored *config.StoredTopology, waitReasons []string, configured *config.Topology) (problems []string) {
	for _, reason := range waitReasons {
		problems = append(problems, "a change of the cluster waits: "+reason)
	}
	if stored.IsChanging() {
		return problems
	}
	if next, err := stored.WithTarget(configured, nil); err != nil || len(stored.DescribeChanges(next.Target)) > 0 {
		problems = append(problems, "this cluster file differs from the running cluster; see galemeet cluster show, or galemeet cluster apply")
	}
	return problems
}
