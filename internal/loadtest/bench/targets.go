package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	// targetTimeout is how long a fault waits for its target to exist, for example during an election.
	targetTimeout      = 5 * time.Second
	targetPollInterval = 50 * time.Millisecond
)

type processList = []*localcluster.Process

func isActive(process *localcluster.Process) bool {
	return process.GetPID() != 0 && !process.IsPaused()
}

// isControlNode matches the processes that control_core_count pins: controllers and gateways.
func isControlNode(process *localcluster.Process) bool { return process.Role != pki.RoleForwarder }

func filterProcesses(processes processList, matches func(*localcluster.Process) bool) processList {
	return slices.DeleteFunc(slices.Clone(processes), func(process *localcluster.Process) bool { return !matches(process) })
}

func selectRole(processes processList, role pki.Role) processList {
	return filterProcesses(processes, func(process *localcluster.Process) bool { return process.Role == role })
}

func selectFirst(processes processList) processList { return processes[:min(1, len(processes))] }

func listNames(processes processList) []string {
	names := make([]string, len(processes))
	for index, process := range processes {
		names[index] = process.Name
	}
	return names
}

func describeProcesses(processes processList) string {
	const maxNameCount = 3
	description := strings.Join(listNames(processes[:min(maxNameCount, len(processes))]), ", ")
	if len(processes) > maxNameCount {
		description += fmt.Sprintf(" and %d more", len(processes)-maxNameCount)
	}
	return description
}

// waitForTarget returns the processes that fault.Target denotes now, or as soon as there are any.
func (r *run) waitForTarget(ctx context.Context, fault scenario.Fault, previous processList) (processList, error) {
	for deadline := time.Now().Add(targetTimeout); ; {
		if processes := r.resolveTarget(fault, previous); len(processes) > 0 {
			return processes, nil
		}
		if time.Now().After(deadline) || !clock.Sleep(ctx, targetPollInterval) {
			return nil, fmt.Errorf("no running process matches the target %s", fault.Target)
		}
	}
}

func (r *run) resolveTarget(fault scenario.Fault, previous processList) processList {
	target, active := fault.Target, r.cluster.Select(isActive)
	isInZone := func(process *localcluster.Process) bool { return process.Zone == target.Name }
	switch target.Kind {
	case scenario.TargetPrevious:
		return previous
	case scenario.TargetZone:
		return r.cluster.Select(func(process *localcluster.Process) bool { return isInZone(process) && process.GetPID() != 0 })
	case scenario.TargetControlNodes:
		return r.cluster.Select(func(process *localcluster.Process) bool { return isControlNode(process) && process.GetPID() != 0 })
	case scenario.TargetAllNodes:
		return r.cluster.Select(func(process *localcluster.Process) bool { return process.GetPID() != 0 })
	case scenario.TargetForwarderRack:
		return r.selectBusiestForwarders(filterProcesses(selectRole(active, pki.RoleForwarder), isInZone), fault.RackSize)
	case scenario.TargetZoneController:
		return selectFirst(filterProcesses(selectRole(active, pki.RoleZoneController), isInZone))
	case scenario.TargetGlobalControllerLeader, scenario.TargetGlobalControllerFollower:
		return r.selectStoreMember(r.cluster.FindGlobalLeader(), target.Kind == scenario.TargetGlobalControllerLeader)
	case scenario.TargetShardLeader, scenario.TargetShardFollower:
		return r.selectStoreMember(r.cluster.FindShardLeader(parseShardNumber(target.String())), target.Kind == scenario.TargetShardLeader)
	case scenario.TargetShard, scenario.TargetGlobalControllers:
		return r.cluster.SelectShard(parseShardNumber(target.String()))
	}
	return selectFirst(r.rankProcesses(target, active))
}

// parseShardNumber takes a validated target or peer. It returns sharding.GlobalGroup for one without a name.
func parseShardNumber(target string) int {
	_, name, _ := strings.Cut(target, ":")
	shardNumber, _ := strconv.Atoi(name)
	return shardNumber
}

// selectStoreMember returns leader, which may be nil, or one of its followers.
func (r *run) selectStoreMember(leader *localcluster.Process, isLeader bool) processList {
	return selectFirst(filterProcesses(r.cluster.SelectRole(pki.RoleGlobalController), func(process *localcluster.Process) bool {
		return leader != nil && isActive(process) && process.ShardNumber == leader.ShardNumber && (process == leader) == isLeader
	}))
}

// selectBusiestForwarders returns the count of forwarders that have the most viewers, or nil if there are fewer.
func (r *run) selectBusiestForwarders(forwarders processList, count int) processList {
	if len(forwarders) < count {
		return nil
	}
	ranked := r.rankProcesses(scenario.Target{Kind: scenario.TargetForwarderWithMostViewers}, forwarders)
	idle := filterProcesses(forwarders, func(forwarder *localcluster.Process) bool { return !slices.Contains(ranked, forwarder) })
	return slices.Concat(ranked, idle)[:count]
}

// rankProcesses returns those of processes that the clients count for target, the highest count first.
func (r *run) rankProcesses(target scenario.Target, processes processList) processList {
	status := r.workers.getStatus()
	var ranked processList
	for _, name := range status.RankCandidates(target) {
		if index := slices.IndexFunc(processes, func(process *localcluster.Process) bool { return process.Name == name }); index >= 0 {
			ranked = append(ranked, processes[index])
		}
	}
	if target.Kind == scenario.TargetForwarderWithMostViewers {
		// Otherwise a fault would rarely reach the few browsers.
		slices.SortStableFunc(ranked, func(a, b *localcluster.Process) int {
			return r.browsers.CountBrowsers(b.Name) - r.browsers.CountBrowsers(a.Name)
		})
	}
	return ranked
}

// selectPeers returns the processes on the other side of a partition.
func (r *run) selectPeers(peer string, targets processList) processList {
	if peer != scenario.PeerControlNodes && peer != scenario.PeerOtherZones {
		return filterProcesses(r.cluster.SelectShard(parseShardNumber(peer)), func(process *localcluster.Process) bool { return !slices.Contains(targets, process) })
	}
	return r.cluster.Select(func(process *localcluster.Process) bool {
		if peer == scenario.PeerControlNodes {
			return isControlNode(process) && !slices.Contains(targets, process)
		}
		return !slices.ContainsFunc(targets, func(target *localcluster.Process) bool { return target.Zone == process.Zone })
	})
}
