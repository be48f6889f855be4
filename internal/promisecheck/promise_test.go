package promisecheck

import (
	"context"
	"crypto/tls"
	"errors"
	"flag"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
)

var (
	seedFlag       = flag.Uint64("seed", 1, "seed of the workload and of the faults")
	faultCountFlag = flag.Int("faults", 0, "number of random faults, followed by two outages and a restore; it selects the long run")
	scriptFlag     = flag.String("script", "", `steps of a long run, such as "kill:owner+pause:leader,isolate:zone,restore"`)
	relaysFlag     = flag.Bool("relays", false, "make the forwarders of a long run so small that every meeting spans several")
	powerLossFlag  = flag.Bool("power-loss", false, "make a killed store member lose its unsynchronized writes")
	shardCountFlag = flag.Int("shards", 0, "number of shards at the start of a long run")
	changesFlag    = flag.Bool("changes", false, "add two shards and move two store members during random faults, instead of the restore")
	featuresFlag   = flag.Bool("features", false, "add courses, a portal and a learning platform that use every feature to a long run")
	logsFlag       = flag.String("logs", "", "directory that receives the nodes' logs and the clients' traces")
)

const (
	defaultScript = "kill:forwarder+kill:owner,empty-disk:all"
	restoreStep   = "restore"
	// erasedRestoreStep restores after the loss of all disks.
	erasedRestoreStep = "erase-and-restore"
	// recoveryTimeout is far above any expected duration, so that a loaded machine fails no test.
	recoveryTimeout = 60 * time.Second
	// maxExposure bounds the time without a fault in which a mute or a removal takes effect.
	maxExposure = 5 * time.Second
)

var zoneNames = []string{"north", "south", "west"}

type testCluster struct {
	*localcluster.Cluster
	binary     string
	keyring    *auth.Keyring
	httpClient *http.Client
}

// run is one execution of a script. Only the test's goroutine uses it.
type run struct {
	*testCluster
	t         *testing.T
	random    *rand.Rand
	workloads []*workload
	// lessons is a further meeting, in which lessons end. stopLessons may be called repeatedly.
	lessons     *workload
	stopLessons func()
	// faultPeriods has the time from each injection to the recovery.
	faultPeriods [][2]time.Duration
	terminations sync.WaitGroup
	// nodes has the processes that belong to the cluster now, as topology describes it.
	nodes                 processList
	topology              *config.Topology
	shardCount, moveCount int
	// portal is nil without featuresFlag.
	portal         *portal
	isLong         bool
	hasDamagedDisk bool
}

func TestKeepPromisesDuringFaults(t *testing.T) {
	r := &run{t: t, random: rand.New(rand.NewPCG(*seedFlag, 0))}
	script, isLong := r.buildScript()
	r.isLong = isLong
	require.NotContains(t, script, restoreStep+",", "restore must be the last step, because rosters are not compared with the requests after it")
	r.startCluster(script)
	passiveCounts := []int{0, 0}
	if isLong && !*relaysFlag {
		passiveCounts = []int{0, 0, 0, 0, 0, 0, passiveMemberCount}
	}
	t.Logf("the clock starts at %s", processStartTime.Format(time.StampMilli))
	defer r.checkRecords()
	for number, passiveCount := range passiveCounts {
		w := r.newWorkload(number, passiveCount)
		r.workloads = append(r.workloads, w)
		defer w.start(w.runStep)()
	}
	r.lessons = r.newWorkload(len(passiveCounts), 0)
	r.stopLessons = r.lessons.start(r.lessons.runLessonStep)
	defer r.stopLessons()
	r.waitUntil("start", (*workload).findMissingService)
	r.updateNodes()
	finishFeatures := func() {}
	if r.portal != nil {
		defer r.reportFeatures(&r.portal.featureRecord)
		r.startFeatures(r.portal)
		finishFeatures = sync.OnceFunc(func() { r.finishFeatures(r.portal) })
	}
	for step := range strings.SplitSeq(script, ",") {
		time.Sleep(r.drawDuration(2 * time.Second))
		if step == restoreStep || step == erasedRestoreStep {
			finishFeatures()
		}
		r.runStep(step)
	}
	finishFeatures()
	for _, w := range r.workloads {
		w.runLocked(func() { w.isEnding, w.requestInterval = true, classRequestInterval })
	}
	if isLong {
		r.waitUntil("departure", (*workload).findRemainingMember)
		r.checkFinalConvergence()
	}
}

func (r *run) buildScript() (script string, isLong bool) {
	if *scriptFlag != "" {
		return *scriptFlag, true
	}
	if *faultCountFlag == 0 {
		return defaultScript, false
	}
	targets := faultTargets
	if *shardCountFlag > 0 {
		targets = slices.Concat(targets, shardTargets)
	}
	if *featuresFlag {
		targets = slices.Concat(targets, featureTargets)
	}
	drawFault := func() string {
		return fault{faultActions[r.random.IntN(len(faultActions))], targets[r.random.IntN(len(targets))]}.String()
	}
	// A cluster file with a moved member must have no shard that is still to be added.
	changes := []string{addShardChange, addShardChange, moveMemberChange, moveMemberChange}
	for index := range *faultCountFlag {
		if interval := max(*faultCountFlag/len(changes), 1); *changesFlag && index%interval == 0 && index/interval < len(changes) {
			script += changes[index/interval] + "+"
		}
		if script += drawFault(); r.random.IntN(2) == 0 {
			script += "+" + drawFault()
		}
		script += ","
	}
	script += outagePrefix + "zone-controllers," + outagePrefix + "control-plane"
	if !*changesFlag {
		script += "," + []string{restoreStep, erasedRestoreStep}[r.random.IntN(2)]
	}
	return script, true
}

func (r *run) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}

func (r *run) startCluster(script string) {
	t := r.t
	options := localcluster.Options{Configure: func(c *config.Cluster) {
		c.Lease.NodeDuration = 1500 * time.Millisecond
	}}
	if r.isLong {
		options = r.buildLongOptions(script)
	}
	options.VolatileDisks = *powerLossFlag
	cluster := &testCluster{binary: clustertest.BuildBinary(t)}
	t.Setenv("GALEMEET_TEST_BINARY", cluster.binary)
	cluster.Cluster = clustertest.Start(t, options)
	cluster.httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{RootCAs: cluster.RootCAs}}}
	var err error
	cluster.keyring, err = auth.LoadClusterKeyring(cluster.SecretsDirectory)
	require.NoError(t, err)
	if *logsFlag != "" {
		t.Cleanup(func() { require.NoError(t, os.CopyFS(*logsFlag, os.DirFS(filepath.Dir(cluster.Processes[0].LogPath)))) })
	}
	r.testCluster, r.topology, r.shardCount = cluster, &cluster.Config.Topology, options.ShardCount
}

func (r *run) buildLongOptions(script string) localcluster.Options {
	options := localcluster.Options{InterZoneRTT: 20 * time.Millisecond, ShardCount: *shardCountFlag, DeferredShardCount: strings.Count(script, addShardChange)}
	if strings.Contains(script, moveMemberChange) {
		options.SpareControllerCount = spareControllerCount
	}
	zone, configureFeatures := localcluster.Zone{ForwarderCount: 2, GatewayCount: 2}, func(*config.Cluster) {}
	if *relaysFlag {
		zone.ForwarderCount = 4
	}
	if *featuresFlag {
		zone.RecorderCount, zone.TURNCount = 1, 1
		r.portal, configureFeatures = r.newPortal()
	}
	options.Configure = func(c *config.Cluster) {
		if configureFeatures(c); *relaysFlag {
			c.Forwarder.EgressLimitMbps = 8
		}
	}
	for _, zone.Name = range zoneNames {
		options.Zones = append(options.Zones, zone)
	}
	return options
}

func (r *run) newWorkload(number, passiveCount int) *workload {
	w := &workload{
		meeting: newMeeting(uint32(number)), cluster: r.testCluster, random: rand.New(rand.NewPCG(*seedFlag, uint64(number)+1)),
		current: map[string]*session{}, passiveCount: passiveCount, requestInterval: classRequestInterval,
	}
	if passiveCount > 0 {
		w.requestInterval = largeMeetingRequestInterval
	}
	return w
}

// start calls runStep every pictureInterval until stop, which closes the sessions.
func (w *workload) start(runStep func(now time.Duration)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(pictureInterval) {
			w.runLocked(func() { runStep(readClock()) })
		}
		for _, s := range w.sessions {
			w.runLocked(s.closeEngine)
		}
	})
	return func() {
		cancel()
		goroutine.Wait()
	}
}

func (r *run) parseFault(description string) fault {
	actionName, targetName, _ := strings.Cut(description, ":")
	actionIndex := slices.IndexFunc(faultActions, func(action faultAction) bool { return action.name == actionName })
	targets := slices.Concat(faultTargets, shardTargets, featureTargets)
	targetIndex := slices.IndexFunc(targets, func(target faultTarget) bool { return target.name == targetName })
	require.True(r.t, actionIndex >= 0 && targetIndex >= 0, "fault %q is unknown", description)
	return fault{faultActions[actionIndex], targets[targetIndex]}
}

func (r *run) runStep(step string) {
	startTime := readClock()
	isRestore := step == restoreStep || step == erasedRestoreStep
	if target, isOutage := strings.CutPrefix(step, outagePrefix); isOutage {
		r.injectOutage(target)
	} else if isRestore {
		// A restore may bring back a lesson that has ended.
		r.stopLessons()
		r.restoreBackup(step == erasedRestoreStep)
	} else if change, faults, _ := strings.Cut(step, "+"); change == addShardChange || change == moveMemberChange {
		finishChange := r.startChange(change)
		r.injectFaults(faults)
		finishChange()
	} else {
		r.injectFaults(step)
	}
	r.waitUntil("recovery from "+step, (*workload).findMissingService)
	ctx, cancel := context.WithTimeout(r.t.Context(), recoveryTimeout)
	defer cancel()
	r.applyToProcesses(r.nodes, func(process *localcluster.Process) error { return process.WaitUntilReady(ctx) })
	r.faultPeriods, r.hasDamagedDisk = append(r.faultPeriods, [2]time.Duration{startTime, readClock()}), false
	if !isRestore && r.isLong {
		r.waitForMeetings([]*workload{r.lessons}, "end of a lesson after "+step, (*workload).findUnfinishedLesson)
		if r.portal != nil {
			r.portal.waitForRelayedAudio()
		}
	}
}

// injectFaults starts the overlapping faults of one step, and ends them.
func (r *run) injectFaults(step string) {
	var faults []fault
	var heals []func()
	for description := range strings.SplitSeq(step, "+") {
		current := r.parseFault(description)
		targets := current.target.selectProcesses(r)
		r.t.Logf("%v: %v, first of %d targets: %s", readClock().Round(time.Millisecond), current, len(targets), targets[0].Name)
		faults, heals = append(faults, current), append(heals, current.action.inject(r, targets))
		time.Sleep(r.drawDuration(time.Second))
	}
	// Short faults end during the detection or the failover, and long ones outlast the member timeout.
	limits := []time.Duration{time.Second, 3 * time.Second, 8 * time.Second, 24 * time.Second}
	if !r.isLong {
		limits = limits[:2]
	}
	duration := r.drawDuration(limits[r.random.IntN(len(limits))])
	isStopped := slices.Contains([]string{"kill", "empty-disk", "stale-disk", "pause"}, faults[0].action.name)
	switch {
	case len(faults) == 1 && faults[0].target.isRedundant && (duration > time.Second || *scriptFlag != ""):
		r.waitUntil("failover during "+step, (*workload).findMissingService)
	case len(faults) == 1 && faults[0].target.name == "store" && isStopped:
		time.Sleep(duration)
		r.waitUntil("media and refusals during "+step, (*workload).findMissingRefusal)
	default:
		time.Sleep(duration)
	}
	for _, heal := range slices.Backward(heals) {
		heal()
	}
}

// waitUntil fails the test unless findMissing returns nothing for every meeting within recoveryTimeout.
func (r *run) waitUntil(description string, findMissing func(*workload, time.Duration) string) {
	since := readClock()
	if lastMissing, isComplete := r.waitForMeetings(r.workloads, description, findMissing); isComplete {
		r.t.Logf("%v: %s took %v (until then: %s)", since.Round(time.Millisecond), description, (readClock() - since).Round(time.Millisecond), lastMissing)
	}
}

func (r *run) waitForMeetings(workloads []*workload, description string, findMissing func(*workload, time.Duration) string) (lastMissing string, isComplete bool) {
	since := readClock()
	for _, w := range workloads {
		for {
			var missing string
			if w.runLocked(func() { missing = findMissing(w, since) }); missing == "" {
				break
			}
			if readClock() > since+recoveryTimeout {
				r.t.Errorf("no %s between %v and %v: %s", description, since, readClock(), missing)
				return missing, false
			}
			lastMissing = missing
			time.Sleep(pictureInterval)
		}
	}
	return lastMissing, true
}

func (r *run) getFaultFreeDuration(start, end time.Duration) time.Duration {
	duration := end - start
	for _, period := range r.faultPeriods {
		duration -= max(0, min(end, period[1])-max(start, period[0]))
	}
	return duration
}

func (r *run) checkRecords() {
	for _, w := range append(r.workloads, r.lessons) {
		w.runLocked(func() {
			if *logsFlag != "" {
				require.NoError(r.t, errors.Join(os.MkdirAll(*logsFlag, 0o755), os.WriteFile(filepath.Join(*logsFlag, w.id+".trace"), w.trace, 0o644)))
			}
			if w.checkLessons(); w != r.lessons {
				w.checkRosters()
			}
			w.checkExposure(r.getFaultFreeDuration)
			exposure, cause := w.measureExposure(func(start, end time.Duration) time.Duration { return end - start })
			if cause != nil {
				r.t.Logf("%s: longest exposure %v, after %+v at %v", w.id, exposure, *cause.message.Moderate, cause.endTime)
			}
			r.t.Logf("%s: %d sessions, %d requests, %d roster versions, %d previews, %d epochs, %d packets (%d relayed), %d adoptions, %d repeated datagrams, %d ended lessons",
				w.id, len(w.sessions), len(w.requests), len(w.rosters), w.previewCount, len(w.assignments), w.packetCount, w.relayedPacketCount,
				w.adoptionCount, w.repeatedDatagramCount, len(w.findLessonEndTimes()))
			for kind, description := range w.violations {
				r.t.Errorf("%s: %s: %s", w.id, kind, description)
			}
		})
	}
}
