package globalcontroller

import (
	"context"
	"time"

	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/provision"
)

// applyZoneActions starts and cancels the provisioner's calls. The caller holds the mutex.
func (t *term) applyZoneActions(effects core.Effects) {
	for _, action := range effects.ZoneActions {
		ctx, cancel := context.WithCancel(t.ctx)
		t.actionCancelFuncs[action] = cancel
		t.tasks.Go(func() {
			defer cancel()
			t.runZoneAction(ctx, action)
		})
	}
	for _, action := range effects.CanceledZoneActions {
		t.actionCancelFuncs[action]()
	}
}

func (t *term) stopZone(ctx context.Context, zoneName string) error {
	return provision.RunWhileLeading(ctx, t.confirmLeadership, func(ctx context.Context) error { return t.replica.provisioner.StopZone(ctx, zoneName) })
}

func (t *term) runZoneAction(ctx context.Context, action provision.Action) {
	run := t.stopZone
	if action.IsStart {
		run = t.replica.provisioner.StartZone
	}
	err := run(ctx, action.Zone)
	if err != nil && ctx.Err() == nil {
		t.replica.metrics.provisionerFailures.Inc()
		t.replica.environment.Logger.Error("provisioner failed", "zone", action.Zone, "is_start", action.IsStart, "error", err)
	}
	t.update(func(now time.Duration) { t.leader.CompleteZoneAction(now, action, err) })
}
