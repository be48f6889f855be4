package bench

import (
	"context"
	"strconv"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

// demoScenario is one class period of about 45 participants, which takes a fraction of one core.
// Its cluster is not used.
const demoScenario = `
name: demo
duration_s: 305
cluster:
  zones: [{name: any, role: home, forwarder_count: 1, origin_share: 1}]
meeting_groups:
- {name: class, meeting_count: 3, size: [8, 12, 20], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.5, speaker_only: 0.3, phone: 0.2}, arrival_cdf: [[0, 0], [3, 0.6], [15, 1]], departure_cdf: [[290, 0], [300, 1]]}
- {name: tutoring, meeting_count: 3, size: [2, 2, 2], publisher_share: 1, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [5, 1]], departure_cdf: [[290, 0], [300, 1]]}
churn: {rejoins_per_participant_minute: 0.05, rejoin_delay_s: [1, 5], mean_speaker_change_interval_s: 20}
link_changes:
- {type: random_steps, start_s: 15, end_s: 280, participant_share: 0.2, downlink_kbps: [400, 2500], hold_s: [5, 20], restore_hold_s: [10, 30]}
`

// RunDemo runs one period of synthetic classes after another on cluster, until ctx ends.
func RunDemo(ctx context.Context, cluster *localcluster.Cluster) error {
	for period := 1; ctx.Err() == nil; period++ {
		options, err := newInProcessOptions(getLocalSettings(cluster), cluster.SecretsDirectory, scenario.Source{FileName: "demo", Text: demoScenario}, uint64(period))
		if err != nil {
			return err
		}
		options.MeetingIDPrefix = "period-" + strconv.Itoa(period) + "-"
		classes, err := generator.New(options)
		if err != nil {
			return err
		}
		if err := classes.Run(ctx, time.Now()); err != nil {
			return err
		}
	}
	return nil
}
