package promisecheck

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/sharding"
)

type processList = []*localcluster.Process

// faultTarget selects processes when a fault starts.
type faultTarget struct {
	name            string
	selectProcesses func(*run) processList
	// isRedundant means that the service must recover while the fault lasts.
	isRedundant bool
}

// faultAction starts a fault and returns the function that ends it.
type faultAction struct {
	name   string
	inject func(*run, processList) (heal func())
}

type fault struct {
	action faultAction
	target faultTarget
}

func (f fault) String() string { return f.action.name + ":" + f.target.name }

var faultTargets = []faultTarget{
	{"forwarder", (*run).findForwarder, true},
	{"owner", (*run).findOwner, true},
	{"gateway", func(r *run) processList { return r.pickProcess(r.selectRole(pki.RoleGateway)) }, true},
	{"leader", (*run).findLeader, true},
	{"store-member", func(r *run) processList { return r.pickProcess(r.selectRole(pki.RoleGlobalController)) }, true},
	{"zone-controller", func(r *run) processList { return r.pickProcess(r.selectZoneControllers()) }, true},
	{"zone", func(r *run) processList {
		zone := r.findOwner()[0].Zone
		return r.selectNodes(func(process *localcluster.Process) bool { return process.Zone == zone })
	}, true},
	{"zone-controllers", (*run).selectZoneControllers, false},
	{"store", func(r *run) processList { return r.selectRole(pki.RoleGlobalController) }, false},
	{"gateways", func(r *run) processList { return r.selectRole(pki.RoleGateway) }, false},
	{"forwarders", func(r *run) processList { return r.selectRole(pki.RoleForwarder) }, false},
	{"control-plane", func(r *run) processList {
		return r.selectNodes(func(process *localcluster.Process) bool { return process.Role != pki.RoleForwarder })
	}, false},
	{"all", func(r *run) processList { return r.nodes }, false},
}

var shardTargets = []faultTarget{
	{"shard-leader", func(r *run) processList {
		shardNumber := 1 + r.random.IntN(*shardCountFlag)
		if leader := r.FindShardLeader(shardNumber); leader != nil {
			return processList{leader}
		}
		return r.pickProcess(r.selectStoreMembers(shardNumber))
	}, true},
	{"shard", func(r *run) processList { return r.selectStoreMembers(1 + r.random.IntN(*shardCountFlag)) }, false},
	{"global-group", func(r *run) processList { return r.selectStoreMembers(sharding.GlobalGroup) }, false},
}

var featureTargets = []faultTarget{
	{"recorders", func(r *run) processList { return r.selectRole(pki.RoleRecorder) }, true},
	{"turn-servers", func(r *run) processList { return r.selectRole(pki.RoleTURN) }, true},
}

var faultActions = []faultAction{
	{"kill", func(r *run, targets processList) func() { return r.killProcesses(targets, nil) }},
	{"empty-disk", func(r *run, targets processList) func() {
		return r.killProcesses(targets, (*localcluster.Process).EraseDisk)
	}},
	{"stale-disk", func(r *run, targets processList) func() {
		return r.killProcesses(targets, (*localcluster.Process).RestoreSavedDisk)
	}},
	{"pause", func(r *run, targets processList) func() {
		r.applyToProcesses(targets, (*localcluster.Process).Pause)
		return func() { r.applyToProcesses(targets, (*localcluster.Process).Resume) }
	}},
	{"terminate", func(r *run, targets processList) func() {
		for _, target := range targets {
			r.terminations.Go(func() { target.Terminate(5 * time.Second) })
		}
		return func() {
			r.terminations.Wait()
			r.applyToProcesses(targets, (*localcluster.Process).Start)
		}
	}},
	createPartitionAction("isolate", localcluster.DirectionBoth),
	createPartitionAction("drop-inbound", localcluster.DirectionInbound),
	createPartitionAction("drop-outbound", localcluster.DirectionOutbound),
	createPartitionAction("cut-from-store", localcluster.DirectionBoth, pki.RoleGlobalController),
	createPartitionAction("cut-from-gateways", localcluster.DirectionBoth, pki.RoleGateway),
	createPartitionAction("cut-from-forwarders", localcluster.DirectionBoth, pki.RoleForwarder),
	createPartitionAction("cut-from-voters", localcluster.DirectionBoth, pki.RoleZoneController),
}

// createPartitionAction separates the targets from the other processes with peerRoles, or from all others.
func createPartitionAction(name string, direction localcluster.Direction, peerRoles ...pki.Role) faultAction {
	return faultAction{name, func(r *run, targets processList) func() {
		return r.Partition(targets, r.Select(func(peer *localcluster.Process) bool {
			return !slices.Contains(targets, peer) && (peerRoles == nil || slices.Contains(peerRoles, peer.Role))
		}), direction)
	}}
}

func (r *run) applyToProcesses(targets processList, action func(*localcluster.Process) error) {
	var err error
	for _, target := range targets {
		err = errors.Join(err, action(target))
	}
	require.NoError(r.t, err)
}

// killProcesses damages at most one disk between two recoveries, which is what three replicas tolerate.
func (r *run) killProcesses(targets processList, damageDisk func(*localcluster.Process) error) (restart func()) {
	localcluster.KillAll(targets)
	members := slices.DeleteFunc(slices.Clone(targets), func(target *localcluster.Process) bool { return target.DataDirectory == "" })
	if *powerLossFlag {
		r.applyToProcesses(members, (*localcluster.Process).DropUnsyncedWrites)
	}
	if damageDisk != nil && len(members) > 0 && !r.hasDamagedDisk {
		r.hasDamagedDisk = true
		r.applyToProcesses(r.pickProcess(members), damageDisk)
	}
	return func() { r.applyToProcesses(targets, (*localcluster.Process).Start) }
}

func (r *run) selectNodes(isMatch func(*localcluster.Process) bool) processList {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(process *localcluster.Process) bool { return !isMatch(process) })
}

func (r *run) selectRole(role pki.Role) processList {
	return r.selectNodes(func(process *localcluster.Process) bool { return process.Role == role })
}

func (r *run) selectStoreMembers(shardNumber int) processList {
	return slices.DeleteFunc(r.selectRole(pki.RoleGlobalController), func(member *localcluster.Process) bool { return r.findShardNumber(member) != shardNumber })
}

func (r *run) pickProcess(candidates processList) processList {
	return processList{candidates[r.random.IntN(len(candidates))]}
}

// findServer returns a node that serves the teacher of the first meeting.
func (r *run) findServer(getName func(*session) string) (found processList) {
	w := r.workloads[0]
	w.runLocked(func() {
		for _, s := range w.sessions {
			if s.participantID == teacherID && getName(s) != "" {
				found = processList{r.Find(getName(s))}
			}
		}
	})
	return found
}

func (r *run) findForwarder() processList {
	return r.findServer(func(s *session) string { return s.forwarder })
}

func (r *run) findOwner() processList {
	return r.findServer(func(s *session) string { return s.ownerGateway })
}

func (r *run) findLeader() processList {
	if leader := r.FindGlobalLeader(); leader != nil {
		return processList{leader}
	}
	return r.pickProcess(r.selectRole(pki.RoleGlobalController))
}

// selectZoneControllers returns those of the zone of the first meeting's owner.
func (r *run) selectZoneControllers() processList {
	zone := r.findOwner()[0].Zone
	return r.selectNodes(func(process *localcluster.Process) bool {
		return process.Zone == zone && process.Role == pki.RoleZoneController
	})
}

func (r *run) runCommand(arguments ...string) []byte {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(r.t.Context(), r.binary, append(arguments, "--config", r.ConfigPath)...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(r.t, err, "galemeet %v: %s", arguments, &errorOutput)
	return output
}

// restoreBackup replaces the store with a backup that is some seconds old, as docs/store.md describes.
// With isErased, all members first run with empty disks, and must not create a store.
func (r *run) restoreBackup(isErased bool) {
	path, members := filepath.Join(r.t.TempDir(), "backup"), r.selectRole(pki.RoleGlobalController)
	loss := dataLoss{backupTime: readClock()}
	r.runCommand("backup", path)
	// The failover makes the backup's assignments outdated, as the workload does its rosters.
	r.killProcesses(r.findForwarder(), nil)()
	time.Sleep(3 * time.Second)
	localcluster.KillAll(members)
	if isErased {
		r.applyToProcesses(members, (*localcluster.Process).EraseDisk)
		r.applyToProcesses(members, (*localcluster.Process).Start)
		ctx, cancel := context.WithTimeout(r.t.Context(), emptyStoreTimeout)
		defer cancel()
		require.Error(r.t, members[0].WaitUntilReady(ctx), "members with empty disks created a store without a bootstrap")
		localcluster.KillAll(members)
	}
	for _, w := range r.workloads {
		w.runLocked(func() {
			loss.firstVersion = (w.highestVersion>>generationShift + 1) << generationShift
			w.loss = loss
		})
	}
	for shardNumber := range r.shardCount + 1 {
		group, groupPath := r.selectStoreMembers(shardNumber), path
		if shardNumber != sharding.GlobalGroup {
			groupPath = fmt.Sprintf("%s.shard-%d", path, shardNumber)
		}
		r.runCommand("restore", groupPath, "--name", group[0].Name, "--data-directory", group[0].DataDirectory)
		r.applyToProcesses(group, (*localcluster.Process).Start)
	}
	// A restored store serves nothing until the permits of the earlier generation have ended.
	time.Sleep(r.Config.Lease.OutageDuration)
}

const (
	// generationShift is the position of the cluster generation in a version.
	generationShift = 40
	// emptyStoreTimeout is several times the duration of a bootstrap.
	emptyStoreTimeout = 8 * time.Second
)
