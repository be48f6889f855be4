package bench

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	// maxPendingOverflowRequestCount is far more start requests than arrive at once.
	maxPendingOverflowRequestCount = 1024
	// probeInterval is how long a probe meeting waits for admission before a new one replaces it.
	probeInterval = 500 * time.Millisecond
)

type overflowRequest struct {
	zone string
	time time.Time
}

// probeOverflowZones records each start request, and when the zone first serves a meeting.
func (r *run) probeOverflowZones(ctx context.Context, requests <-chan overflowRequest) {
	for requestCount := 0; ; requestCount++ {
		select {
		case <-ctx.Done():
			return
		case request := <-requests:
			r.writer.WriteRun(&history.OverflowEvent{At: request.time.Sub(r.start), Zone: request.zone, Step: history.OverflowStartRequested})
			r.printEvent("start of overflow zone %s requested", request.zone)
			r.tasks.Go(func() { r.reportError(r.probeZone(ctx, request.zone, requestCount)) })
		}
	}
}

// probeZone starts meetings that are pinned to zone until one renders a picture.
func (r *run) probeZone(ctx context.Context, zone string, requestIndex int) error {
	options, err := newInProcessOptions(r.settings, r.secretsDirectory, scenario.OverflowProbe, 1)
	if err != nil {
		return err
	}
	var hasRendered atomic.Bool
	options.PinnedZone = zone
	for attempt := 0; ctx.Err() == nil && !hasRendered.Load(); attempt++ {
		probeContext, cancel := context.WithCancel(ctx)
		options.MeetingIDPrefix = r.settings.MeetingIDPrefix + "overflow-" + strconv.Itoa(requestIndex) + "-" + strconv.Itoa(attempt) + "-"
		options.OnPicture = func() {
			if !hasRendered.Swap(true) {
				r.writer.WriteRun(&history.OverflowEvent{At: r.readClock(), Zone: zone, Step: history.OverflowProbeRendered})
				r.printEvent("overflow zone %s rendered a picture", zone)
			}
			cancel()
		}
		err := runProbe(probeContext, cancel, options)
		if cancel(); err != nil {
			return fmt.Errorf("probe overflow zone %s: %w", zone, err)
		}
	}
	return nil
}

func runProbe(ctx context.Context, cancel context.CancelFunc, options generator.Options) error {
	probe, err := generator.New(options)
	if err != nil {
		return err
	}
	defer time.AfterFunc(probeInterval, func() {
		if probe.CollectStatus().JoinedCount == 0 {
			cancel()
		}
	}).Stop()
	return probe.Run(ctx, time.Now())
}

// newInProcessOptions returns the options of a generator in this process that records nothing.
func newInProcessOptions(settings generator.Settings, secretsDirectory string, source scenario.Source, seed uint64) (generator.Options, error) {
	return newGeneratorOptions(generator.Settings{GatewayURLs: settings.GatewayURLs, IsLoopback: settings.IsLoopback},
		secretsDirectory, history.Manifest{Scenario: source, Seed: seed, Scale: 1})
}
