package globalcontroller

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/store"
)

// reportRosterHeads gives the core the stored heads on which the effect of request depends.
func (t *term) reportRosterHeads(ctx context.Context, request *clusterpb.SetScheduleRequest) error {
	var keys []string
	t.update(func(time.Duration) { keys = t.leader.ListRosterKeys(request) })
	if len(keys) == 0 {
		return nil
	}
	reads := make([]clientv3.Op, len(keys))
	for index, key := range keys {
		reads[index] = clientv3.OpGet(store.GetRosterPrefix(key) + store.RosterHeadSuffix)
	}
	response, err := (*registry)(t).commit(ctx, reads...)
	if err != nil {
		return errNotLeader
	}
	heads := map[string]*clusterpb.RosterHeadRecord{}
	for index, key := range keys {
		var head clusterpb.RosterHeadRecord
		for _, pair := range response.Responses[index].GetResponseRange().Kvs {
			if err := store.DecodeRecord(pair.Value, &head); err != nil {
				return status.Errorf(codes.Internal, "store key %q: %v", pair.Key, err)
			}
		}
		heads[key] = &head
	}
	_, err = callTerm(ctx, t, func(_ time.Duration, leader *core.Leader, reply func(*struct{}, error)) {
		leader.SetRosterHeads(heads, func() { reply(nil, nil) })
	})
	return err
}
