package globalcontroller

import (
	"context"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
)

// clockReportInterval is also the time by which a deletion by age may be late.
const clockReportInterval = 2 * time.Second

// exchangeClocks reports this machine's wall time and deletes the expired schedules, until ctx ends.
func (r *replica) exchangeClocks(ctx context.Context) error {
	client, startTime, startBootTime := r.member.GetClient(), time.Now(), clock.ReadBootTime()
	reportStep := sync.OnceFunc(func() {
		r.environment.Logger.Warn("the wall clock has stepped forward; if it is right, restart this controller so that events and schedules expire by it")
	})
	for isActive := true; isActive; isActive = clock.Sleep(ctx, clockReportInterval) {
		// A forward step is not reported, because all controllers may share one machine or one time server.
		wallTime := time.UnixMilli(min(time.Now().UnixMilli(), startTime.Add(clock.ReadBootTime()-startBootTime).UnixMilli()))
		if time.Since(wallTime) > time.Minute {
			reportStep()
		}
		if err := client.ReportClock(ctx, r.environment.Name, wallTime); err != nil {
			return err
		}
		confirmedTime, err := client.ConfirmTime(ctx, wallTime)
		if err != nil {
			return err
		}
		if current := r.term.Load(); current != nil && current.restoreHold.Load() == nil {
			current.update(func(time.Duration) { current.leader.ExpireSchedules(confirmedTime) })
		}
	}
	return ctx.Err()
}
