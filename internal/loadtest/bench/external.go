package bench

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// defaultStartDelay leaves a single generator the time to build the largest plan.
const defaultStartDelay = 3 * time.Second

// ExternalCluster describes an existing cluster and this machine's part in driving it.
type ExternalCluster struct {
	// Config names the secrets directory and the store's members.
	Config *config.Cluster
	// GatewayURLs has the base URLs of each zone's gateways.
	GatewayURLs map[string][]string
	// Shard selects this machine's meetings.
	Shard generator.Part
	// StartTime is time 0 of the plan. All shards need the same one; a single shard may leave it zero.
	StartTime time.Time
	// ClockTolerance bounds the difference between the machines' clocks.
	ClockTolerance time.Duration
	// SkipStoreLog stops shard 0 from following the store, which needs the operator's certificate.
	SkipStoreLog bool
}

func (c *ExternalCluster) validate(plan *scenario.Plan) error {
	switch {
	case c.Shard.Index < 0 || c.Shard.Index >= c.Shard.Count:
		return fmt.Errorf("shard index is %d; expected 0 to %d", c.Shard.Index, c.Shard.Count-1)
	case c.Shard.Count > 1 && c.StartTime.IsZero():
		return errors.New("several shards need a common start time")
	}
	for _, zone := range plan.Scenario.Cluster.Zones {
		if zone.OriginShare > 0 && len(c.GatewayURLs[zone.Name]) == 0 {
			return fmt.Errorf("meetings start in the scenario's zone %s, which has no gateway URL", zone.Name)
		}
	}
	return nil
}

// Generate runs one shard of the scenario's participants against an existing cluster and records
// its history. It injects no fault and scores nothing.
func Generate(ctx context.Context, options Options, cluster ExternalCluster) error {
	r, err := newRun(options)
	if err != nil {
		return err
	}
	if err := cluster.validate(r.plan); err != nil {
		return err
	}
	r.manifest.IsExternalCluster, r.manifest.ClockTolerance = cluster.SkipStoreLog, cluster.ClockTolerance
	if err := r.createHistory("shard-" + strconv.Itoa(cluster.Shard.Index)); err != nil {
		return err
	}
	return errors.Join(r.driveExternalCluster(ctx, cluster), r.writer.Close())
}

func (r *run) driveExternalCluster(ctx context.Context, cluster ExternalCluster) (err error) {
	if cluster.StartTime.IsZero() {
		cluster.StartTime = time.Now().Add(defaultStartDelay).Truncate(time.Millisecond)
	}
	r.secretsDirectory = cluster.Config.ResolvePath(cluster.Config.SecretsDirectory)
	r.settings = generator.Settings{
		Shard: cluster.Shard, GatewayURLs: cluster.GatewayURLs,
		MeetingIDPrefix: "bench-" + strconv.FormatInt(cluster.StartTime.UnixMilli(), 36) + "-",
	}
	if r.workers, err = r.startWorkers(ctx); err != nil {
		return err
	}
	defer r.workers.stop()
	if lateness := time.Since(cluster.StartTime); lateness > 0 {
		return fmt.Errorf("the generator was ready %v after the start time %s", lateness.Round(time.Millisecond), cluster.StartTime.Format(time.RFC3339))
	}
	if err := r.setStartTime(cluster.StartTime); err != nil {
		return err
	}
	r.printProgress("Shard %d of %d starts at %s", cluster.Shard.Index, cluster.Shard.Count, cluster.StartTime.Format(time.RFC3339Nano))
	if cluster.Shard.Index > 0 || cluster.SkipStoreLog {
		return r.runWorkers(ctx)
	}
	storeClient, disconnect, err := connectToStore(ctx, cluster.Config)
	if err != nil {
		return err
	}
	defer disconnect()
	r.recordControllers(cluster.Config)
	overflowRequests := make(chan overflowRequest, maxPendingOverflowRequestCount)
	return r.recordStoreLog(ctx, storeClient, func() error {
		err := r.runWorkers(ctx,
			func(ctx context.Context) { r.followRegistrations(ctx, storeClient) },
			func(ctx context.Context) { r.followOverflowZones(ctx, storeClient, overflowRequests) },
			func(ctx context.Context) { r.probeOverflowZones(ctx, overflowRequests) })
		if err == nil && cluster.Shard.Count > 1 {
			// The log must include the last commit that a client of another shard saw.
			r.sleepUntil(ctx, r.plan.Scenario.Duration+generator.JoinGracePeriod+cluster.ClockTolerance)
		}
		return err
	})
}

// RecordFault adds to the history in directory that the scenario's fault with faultIndex was
// injected into the named nodes at injectionTime.
func RecordFault(directory string, faultIndex int, nodeNames []string, injectionTime time.Time) error {
	manifest, err := history.ReadManifest(directory)
	if err != nil {
		return err
	}
	parsed, err := scenario.Parse(manifest.Scenario)
	if err != nil {
		return err
	}
	at := injectionTime.Sub(manifest.StartTime)
	switch {
	case faultIndex < 0 || faultIndex >= len(parsed.Faults):
		return fmt.Errorf("fault index is %d, but scenario %s has %d faults", faultIndex, parsed.Name, len(parsed.Faults))
	case at < 0 || at > parsed.Duration:
		return fmt.Errorf("the fault's time %s is outside the run, which starts at %s and lasts %v",
			injectionTime.Format(time.RFC3339), manifest.StartTime.Format(time.RFC3339), parsed.Duration)
	}
	writer, err := history.NewWriter(directory, fmt.Sprintf("fault-%d-at-%d", faultIndex, at.Microseconds()))
	if err != nil {
		return err
	}
	writer.WriteRun(&history.Fault{Index: faultIndex, At: at, Nodes: nodeNames})
	return writer.Close()
}
