package bench

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// coreAssignment divides the machine's CPUs. A nil list means no pinning.
type coreAssignment struct {
	forwarders, control, harness []int
	// coresPerForwarder is 0 if all forwarders share their CPUs.
	coresPerForwarder int
	// note says why the scenario's pinning was dropped.
	note string
}

// assignCores gives the forwarders, the control nodes and the harness consecutive parts of
// available. A harness that the scenario does not size gets the CPUs that the others leave.
func assignCores(cluster scenario.Cluster, available []int) coreAssignment {
	forwarderCoreCount := cluster.ForwarderCoreCount
	for _, zone := range cluster.Zones {
		forwarderCoreCount += cluster.CoresPerForwarder * zone.ForwarderCount
	}
	counts := []int{forwarderCoreCount, cluster.ControlCoreCount, cluster.HarnessCoreCount}
	requiredCount := counts[0] + counts[1] + counts[2]
	if requiredCount == 0 {
		return coreAssignment{}
	}
	if requiredCount > len(available) {
		return coreAssignment{note: fmt.Sprintf("CPU pinning was dropped: the scenario pins %d cores and %d are available for pinning", requiredCount, len(available))}
	}
	parts := make([][]int, len(counts))
	for index, count := range counts {
		if count > 0 {
			parts[index], available = available[:count], available[count:]
		}
	}
	assignment := coreAssignment{forwarders: parts[0], control: parts[1], harness: parts[2], coresPerForwarder: cluster.CoresPerForwarder}
	if assignment.harness == nil && len(available) > 0 {
		assignment.harness = available
	}
	return assignment
}

func (a coreAssignment) getForwarderCPUs(forwarderIndex int) []int {
	if a.coresPerForwarder == 0 {
		return a.forwarders
	}
	return a.forwarders[forwarderIndex*a.coresPerForwarder:][:a.coresPerForwarder]
}

// listForwarderCPUSets returns the distinct results of getForwarderCPUs.
func (a coreAssignment) listForwarderCPUSets() [][]int {
	return slices.Collect(slices.Chunk(a.forwarders, cmp.Or(a.coresPerForwarder, len(a.forwarders), 1)))
}

// isComplete reports whether every process has CPUs that the other parts do not use.
func (a coreAssignment) isComplete() bool {
	return a.harness != nil && a.forwarders != nil && a.control != nil
}

// divideHarnessCPUs gives each of loopCount event loops CPUs of its own, so that the kernel cannot
// put two busy loops on one. It returns nil if the harness has fewer CPUs, or shares them with servers.
func (a coreAssignment) divideHarnessCPUs(loopCount int) [][]int {
	if !a.isComplete() || loopCount > len(a.harness) {
		return nil
	}
	parts := make([][]int, loopCount)
	for index, cpu := range a.harness {
		parts[index%loopCount] = append(parts[index%loopCount], cpu)
	}
	return parts
}
