package eventstore

import (
	"context"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// addFutureReads extends reads, the result of listLogReads for endTime, by each later hour and day that has a record.
// A key has the time of its writer, whose clock may be ahead by any offset.
func addFutureReads(ctx context.Context, member *clientv3.Client, reads []clientv3.Op, meetingID string, endTime time.Time) ([]clientv3.Op, error) {
	// Records move only from the log to the archive, so this order misses none.
	hours, err := listKeyPeriods(ctx, member, logPrefix, getLogHourPrefix(endTime.Add(time.Hour)))
	if err != nil {
		return nil, err
	}
	days, err := listKeyPeriods(ctx, member, archivePrefix, getArchiveDayPrefix(endTime.Add(24*time.Hour)))
	if err != nil {
		return nil, err
	}
	addRead := func(prefix string) {
		if !slices.ContainsFunc(reads, func(read clientv3.Op) bool { return string(read.KeyBytes()) == prefix }) {
			reads = append(reads, clientv3.OpGet(prefix, clientv3.WithPrefix()))
		}
	}
	for _, hour := range hours {
		addRead(logPrefix + hour + "/" + meetingID + "/")
		// The hour may be archived before the reads run.
		date, _, _ := strings.Cut(hour, "T")
		days = append(days, date)
	}
	for _, date := range days {
		addRead(getArchiveKey(date, meetingID))
	}
	return reads, nil
}

// listKeyPeriods returns the distinct hours or days that follow prefix in the keys from startKey on. It reads one key of each.
func listKeyPeriods(ctx context.Context, member *clientv3.Client, prefix, startKey string) ([]string, error) {
	var periods []string
	for {
		response, err := member.Get(ctx, startKey, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(1), clientv3.WithKeysOnly())
		if err != nil {
			return nil, err
		}
		if len(response.Kvs) == 0 {
			return periods, nil
		}
		period, _, _ := strings.Cut(string(response.Kvs[0].Key[len(prefix):]), "/")
		periods, startKey = append(periods, period), clientv3.GetPrefixRangeEnd(prefix+period+"/")
	}
}
