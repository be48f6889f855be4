package recovery

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	etcdlease "go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

// readRevocations returns the revocations of tokens in the stopped member that has log, and its store.Client.ReadReportedTime.
// It uses the staging directory.
func (d dataDirectory) readRevocations(ctx context.Context, log raftState) (revocations []*mvccpb.KeyValue, reportedTime time.Time, _ error) {
	stagedPath, err := d.createStaging()
	if err != nil {
		return nil, reportedTime, err
	}
	export := func(send sendFunc) error {
		return exportDatabase(func(read func(checkpoint.View) error) error { return viewDatabase(d.findDatabase(log), read) }, log, send)
	}
	var reports []*mvccpb.KeyValue
	err = viewExport(ctx, stagedPath, export, func(view checkpoint.View) error {
		return view.Scan(view.LastRevision, view.LastRevision, func(_, encoded []byte) error {
			pair := &mvccpb.KeyValue{}
			switch key := string(checkpoint.ParseKey(encoded)); {
			case strings.HasPrefix(key, store.ClockPrefix):
				reports = append(reports, pair)
			case strings.HasPrefix(key, store.RevocationPrefix) && key != store.TokenCutoffKey && key != store.CorrectedTokenCutoffKey && key != store.MeetingTokenCutoffKey:
				revocations = append(revocations, pair)
			default:
				return nil
			}
			return proto.Unmarshal(encoded, pair)
		})
	})
	if err != nil {
		return nil, reportedTime, err
	}
	reportedTime, err = selectReportedTime(reports)
	return revocations, reportedTime, err
}

func selectReportedTime(reports []*mvccpb.KeyValue) (time.Time, error) {
	entries := make([]store.Entry, len(reports))
	for index, pair := range reports {
		entries[index] = store.Entry{Key: string(pair.Key), Value: pair.Value}
	}
	return store.SelectReportedTime(entries)
}

// revokeEarlierTokens writes the cutoff to the keys of a backup. replacedTime is the reportedTime of readRevocations.
func revokeEarlierTokens(ctx context.Context, keys mvcc.KV, replacedTime time.Time) error {
	reports, err := keys.Range(ctx, []byte(store.ClockPrefix), []byte(clientv3.GetPrefixRangeEnd(store.ClockPrefix)), mvcc.RangeOptions{})
	if err != nil {
		return err
	}
	backupTime, err := selectReportedTime(reports.KVs)
	if err != nil {
		return err
	}
	wallTime := time.Now()
	cutoff := store.NewTokenCutoff(wallTime, slices.MaxFunc([]time.Time{backupTime, replacedTime}, time.Time.Compare))
	// Without the replaced store's revocations, a controller's slow clock must not revive the tokens since the backup.
	if replacedTime.IsZero() {
		cutoff.Min = wallTime.Unix()
	}
	writeTokenCutoff(keys, cutoff)
	return nil
}

func writeTokenCutoff(keys mvcc.KV, cutoff store.TokenCutoff) {
	write := keys.Write(traceutil.TODO())
	defer write.End()
	write.Put([]byte(store.TokenCutoffKey), strconv.AppendInt(nil, cutoff.Initial, 10), etcdlease.NoLease)
	write.Put([]byte(store.CorrectedTokenCutoffKey), []byte(cutoff.FormatValue()), etcdlease.NoLease)
}

func writeRevocations(keys mvcc.KV, revocations []*mvccpb.KeyValue) {
	write := keys.Write(traceutil.TODO())
	defer write.End()
	for _, pair := range revocations {
		write.Put(pair.Key, pair.Value, etcdlease.NoLease)
	}
}
