package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// ClockPrefix holds each global controller's last reported wall time, as a decimal number of Unix milliseconds.
const ClockPrefix = "clocks/"

// ClockReportInterval separates a controller's reports. It is also the time by which a deletion by age may be late.
const ClockReportInterval = 2 * time.Second

// PeakTimeKey holds a time in the same form, to which the reports may return at once. It was reported before a clock
// went back or a restore replaced the store.
const PeakTimeKey = "clock-peak"

// timeConfirmationKey holds the last argument of RecordTimeConfirmation in the same form.
const timeConfirmationKey = "clock-confirmation"

// RecordTimeConfirmation tells the running global controllers that pastTime has passed. It retries until ctx ends.
func (c *Client) RecordTimeConfirmation(ctx context.Context, pastTime time.Time) error {
	return c.putTime(ctx, timeConfirmationKey, pastTime)
}

// ReadTimeConfirmation returns the last argument of RecordTimeConfirmation and the version of that write, or zero values.
func (c *Client) ReadTimeConfirmation(ctx context.Context) (pastTime time.Time, version uint64, _ error) {
	entry, err := c.ReadEntry(ctx, timeConfirmationKey)
	if err == nil && entry.Key != "" {
		pastTime, err = SelectReportedTime([]Entry{entry})
	}
	return pastTime, entry.Version, err
}

// RecordPeakTime keeps reportedTime for ReadPeakTime, before an earlier one replaces it. It retries until ctx ends.
func (c *Client) RecordPeakTime(ctx context.Context, reportedTime time.Time) error {
	return c.putTime(ctx, PeakTimeKey, reportedTime)
}

// ReadPeakTime returns the later one of ReadReportedTime and the argument of RecordPeakTime.
func (c *Client) ReadPeakTime(ctx context.Context) (time.Time, error) {
	reportedTime, err := c.ReadReportedTime(ctx)
	if err != nil {
		return time.Time{}, err
	}
	peakTime, err := c.readSecondLatestTime(ctx, PeakTimeKey)
	return slices.MaxFunc([]time.Time{reportedTime, peakTime}, time.Time.Compare), err
}

// ReportClock stores the wall time of a global controller. It retries until ctx ends.
func (c *Client) ReportClock(ctx context.Context, controllerName string, wallTime time.Time) error {
	return c.putTime(ctx, ClockPrefix+controllerName, wallTime)
}

func (c *Client) putTime(ctx context.Context, key string, wallTime time.Time) error {
	return c.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
		_, err := member.Put(ctx, key, strconv.FormatInt(wallTime.UnixMilli(), 10))
		return err
	})
}

// ConfirmTime returns the latest time up to wallTime that two global controllers, or the only one, have reported
// as past. Every deletion by age uses it, so that one machine's wrong clock deletes nothing.
func (c *Client) ConfirmTime(ctx context.Context, wallTime time.Time) (time.Time, error) {
	reportedTime, err := c.ReadReportedTime(ctx)
	if err != nil {
		return time.Time{}, err
	}
	if reportedTime.IsZero() {
		return time.Time{}, errors.New("no global controller has reported its clock yet")
	}
	return time.UnixMilli(min(wallTime.UnixMilli(), reportedTime.UnixMilli())), nil
}

// ReadReportedTime returns the latest time that two global controllers, or the only one, have reported as past,
// or the zero time. They may share one wrong clock, so the result alone must delete nothing.
func (c *Client) ReadReportedTime(ctx context.Context) (time.Time, error) {
	return c.readSecondLatestTime(ctx, ClockPrefix)
}

func (c *Client) readSecondLatestTime(ctx context.Context, prefix string) (time.Time, error) {
	reports, err := c.Read(ctx, prefix)
	if err != nil {
		return time.Time{}, err
	}
	return SelectReportedTime(reports.Entries)
}

// SelectReportedTime is ReadReportedTime for the entries of ClockPrefix.
func SelectReportedTime(reports []Entry) (_ time.Time, err error) {
	if len(reports) == 0 {
		return time.Time{}, nil
	}
	unixMs := make([]int64, len(reports))
	for index, report := range reports {
		if unixMs[index], err = strconv.ParseInt(string(report.Value), 10, 64); err != nil {
			return time.Time{}, fmt.Errorf("store key %q: %w", report.Key, err)
		}
	}
	slices.Sort(unixMs)
	return time.UnixMilli(unixMs[max(0, len(unixMs)-2)]), nil
}

// NewClockDeletion returns the operation that deletes the report of a removed global controller.
func NewClockDeletion(controllerName string) clientv3.Op {
	return clientv3.OpDelete(ClockPrefix + controllerName)
}
