package recovery

import (
	"context"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	etcdlease "go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

// readRevocations returns the revocations of tokens in the stopped member that has log. It uses the staging directory.
func (d dataDirectory) readRevocations(ctx context.Context, log raftState) (revocations []*mvccpb.KeyValue, _ error) {
	stagedPath, err := d.createStaging()
	if err != nil {
		return nil, err
	}
	export := func(send sendFunc) error {
		return exportDatabase(func(read func(checkpoint.View) error) error { return viewDatabase(d.findDatabase(log), read) }, log, send)
	}
	err = viewExport(ctx, stagedPath, export, func(view checkpoint.View) error {
		return view.Scan(view.LastRevision, view.LastRevision, func(_, encoded []byte) error {
			key := string(checkpoint.ParseKey(encoded))
			if !strings.HasPrefix(key, store.RevocationPrefix) || key == store.TokenCutoffKey || key == store.MeetingTokenCutoffKey {
				return nil
			}
			pair := &mvccpb.KeyValue{}
			revocations = append(revocations, pair)
			return proto.Unmarshal(encoded, pair)
		})
	})
	if err != nil {
		return nil, err
	}
	return revocations, nil
}

func writeRevocations(keys mvcc.KV, revocations []*mvccpb.KeyValue) {
	write := keys.Write(traceutil.TODO())
	defer write.End()
	for _, pair := range revocations {
		write.Put(pair.Key, pair.Value, etcdlease.NoLease)
	}
}
