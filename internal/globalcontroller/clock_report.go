package globalcontroller

import (
	"context"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/store"
)

// reportLimiter keeps a clock that is wrong from the start from deleting anything at once. Nothing on one host tells
// that from a long downtime, so a report gains only one further second per second on the latest earlier one.
type reportLimiter struct {
	// peakTime is the latest time that the cluster has reported, or zero for a new store.
	peakTime time.Time
	// bootTime is that of the last call of limitReport, of the last raised peak, or of the start.
	bootTime time.Duration
}

func (l *reportLimiter) computeLimit(bootTime time.Duration) time.Time {
	return l.peakTime.Add(2 * (bootTime - l.bootTime))
}

// raisePeak continues from storedTime if that exceeds the limit.
func (l *reportLimiter) raisePeak(storedTime time.Time, bootTime time.Duration) {
	if !l.peakTime.IsZero() && storedTime.After(l.computeLimit(bootTime)) {
		l.peakTime, l.bootTime = storedTime, bootTime
	}
}

func (l *reportLimiter) limitReport(wallTime time.Time, bootTime time.Duration) time.Time {
	if limit := l.computeLimit(bootTime); !l.peakTime.IsZero() && wallTime.After(limit) {
		wallTime = limit
	}
	if l.bootTime = bootTime; wallTime.After(l.peakTime) {
		l.peakTime = wallTime
	}
	return wallTime
}

// exchangeClocks reports this machine's wall time and deletes the expired schedules, until ctx ends.
func (r *replica) exchangeClocks(ctx context.Context) error {
	client, startTime, startBootTime := r.member.GetClient(), time.Now(), clock.ReadBootTime()
	reportStep := sync.OnceFunc(func() {
		r.environment.Logger.Warn("the wall clock has stepped forward; if it is right, restart this controller so that events and schedules expire by it")
	})
	if err := client.CorrectTokenCutoff(ctx, startTime); err != nil {
		return err
	}
	storedTime, err := client.ReadPeakTime(ctx)
	if err != nil {
		return err
	}
	// An earlier confirmation may be the future time of a command that failed.
	_, appliedVersion, err := client.ReadTimeConfirmation(ctx)
	if err != nil {
		return err
	}
	if !storedTime.IsZero() && time.Since(storedTime) > time.Hour {
		r.environment.Logger.Warn("the wall clock is far ahead of the store's last time; if it is right, events, recordings and schedules expire late "+
			"until the cluster has run for as long, or until galemeet history confirm-time", "stored_time", storedTime)
	}
	limiter := reportLimiter{peakTime: storedTime, bootTime: startBootTime}
	var recordedPeakTime time.Time
	for isActive := true; isActive; isActive = clock.Sleep(ctx, store.ClockReportInterval) {
		// A forward step is not reported, because all controllers may share one machine or one time server.
		wallTime := time.UnixMilli(min(time.Now().UnixMilli(), startTime.Add(clock.ReadBootTime()-startBootTime).UnixMilli()))
		if time.Since(wallTime) > time.Minute {
			reportStep()
		}
		if storedTime, err = client.ReadPeakTime(ctx); err != nil {
			return err
		}
		pastTime, version, err := client.ReadTimeConfirmation(ctx)
		if err != nil {
			return err
		}
		if version != appliedVersion && pastTime.After(storedTime) {
			storedTime = pastTime
		}
		appliedVersion = version
		limiter.raisePeak(time.UnixMilli(min(storedTime.UnixMilli(), wallTime.UnixMilli())), clock.ReadBootTime())
		reportedTime := limiter.limitReport(wallTime, clock.ReadBootTime())
		// After a slow clock, the next start may return to the peak at once.
		if reportedTime.Before(limiter.peakTime) && !limiter.peakTime.Equal(recordedPeakTime) {
			if err := client.RecordPeakTime(ctx, limiter.peakTime); err != nil {
				return err
			}
			recordedPeakTime = limiter.peakTime
		}
		if err := client.ReportClock(ctx, r.environment.Name, reportedTime); err != nil {
			return err
		}
		confirmedTime, err := client.ConfirmTime(ctx, reportedTime)
		if err != nil {
			return err
		}
		if current := r.term.Load(); current != nil && current.restoreHold.Load() == nil {
			current.update(func(time.Duration) { current.leader.ExpireSchedules(confirmedTime) })
		}
	}
	return ctx.Err()
}
