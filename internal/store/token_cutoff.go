package store

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// TokenCutoff is the value of CorrectedTokenCutoffKey, in Unix seconds. The cutoff of a restore is the median of three
// times, so that one wrong clock does not decide it: the command's, the store's last report, and a controller's start.
type TokenCutoff struct {
	// Initial is the value of TokenCutoffKey. It identifies the restore, and is the later one of the first two times.
	Initial int64
	// Current replaces Initial. Min, the earlier one of the first two times, bounds its corrections.
	Current, Min int64
}

// NewTokenCutoff returns the cutoff of a restore at wallTime. reportedTime is the last ReadReportedTime of the earlier store, or zero.
func NewTokenCutoff(wallTime, reportedTime time.Time) TokenCutoff {
	earlierTime, laterTime := reportedTime, wallTime
	if reportedTime.IsZero() {
		earlierTime = wallTime
	} else if wallTime.Before(reportedTime) {
		// The store has run until its next report was due, and the cutoff must exceed that second.
		earlierTime, laterTime = wallTime, reportedTime.Add(ClockReportInterval+time.Second)
	}
	return TokenCutoff{Initial: laterTime.Unix(), Current: laterTime.Unix(), Min: earlierTime.Unix()}
}

// ParseTokenCutoff is the inverse of FormatValue.
func ParseTokenCutoff(value []byte) (cutoff TokenCutoff, _ error) {
	_, err := fmt.Sscan(string(value), &cutoff.Initial, &cutoff.Current, &cutoff.Min)
	return cutoff, err
}

// FormatValue returns the three fields as decimal numbers.
func (c TokenCutoff) FormatValue() string { return fmt.Sprint(c.Initial, c.Current, c.Min) }

// CorrectTokenCutoff lowers a cutoff that follows wallTime, the time of a controller's start, and would thus revoke new tokens.
// It changes nothing once the restore's hold has ended. It retries until ctx ends.
func (c *Client) CorrectTokenCutoff(ctx context.Context, wallTime time.Time) error {
	return c.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
		stored, err := member.Get(ctx, CorrectedTokenCutoffKey)
		if err != nil || len(stored.Kvs) == 0 {
			return err
		}
		cutoff, err := ParseTokenCutoff(stored.Kvs[0].Value)
		correctedUnixSeconds := max(wallTime.Unix(), cutoff.Min)
		if err != nil || correctedUnixSeconds >= cutoff.Current {
			return err
		}
		cutoff.Current = correctedUnixSeconds
		// If another controller has corrected it meanwhile, its clock applies.
		_, err = member.Txn(ctx).If(
			clientv3.Compare(clientv3.CreateRevision(RestoreHoldKey), ">", 0),
			clientv3.Compare(clientv3.ModRevision(CorrectedTokenCutoffKey), "=", stored.Kvs[0].ModRevision),
		).Then(clientv3.OpPut(CorrectedTokenCutoffKey, cutoff.FormatValue())).Commit()
		return err
	})
}
