package recovery

import (
	"context"
	"net"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/store"
)

// hasOnlyOtherControllers reports whether keys has a readable topology, none of whose global controllers has an address of those in configured.
func hasOnlyOtherControllers(ctx context.Context, keys mvcc.KV, configured *config.Topology) bool {
	var record clusterpb.TopologyRecord
	found, err := keys.Range(ctx, []byte(store.TopologyKey), nil, mvcc.RangeOptions{})
	if err != nil || len(found.KVs) == 0 || store.DecodeRecord(found.KVs[0].Value, &record) != nil {
		return false
	}
	stored, err := config.DecodeTopology(&record)
	return err == nil && !slices.ContainsFunc(configured.Resolve(net.DefaultResolver.LookupNetIP).GlobalControllers, func(own config.GlobalController) bool {
		return slices.ContainsFunc(stored.GlobalControllers, func(other config.GlobalController) bool { return other.Address == own.Address })
	})
}
