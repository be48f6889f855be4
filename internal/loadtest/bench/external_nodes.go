package bench

import (
	"context"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/store"
)

// recordControllers records the store's members and the home zones' controllers of an existing cluster as running.
func (r *run) recordControllers(cluster *config.Cluster) {
	for _, controller := range cluster.ListStoreMembers() {
		r.writer.WriteRun(&history.Node{At: -startDelay, Name: controller.Name, Role: history.RoleGlobalController, Zone: controller.Zone})
	}
	for _, zone := range cluster.Zones {
		for _, controller := range zone.Controllers {
			if zone.Role == config.ZoneRoleHome {
				r.writer.WriteRun(&history.Node{At: -startDelay, Name: controller.Name, Role: history.RoleZoneController, Zone: zone.Name})
			}
		}
	}
}

// followRegistrations records each registration of a forwarder or gateway as its start.
func (r *run) followRegistrations(ctx context.Context, client *store.Client) {
	r.followStore(ctx, client, store.NodePrefix, func(entry store.Entry) error {
		var record clusterpb.NodeRecord
		if entry.IsDeleted {
			return nil
		}
		if err := store.DecodeRecord(entry.Value, &record); err != nil {
			return err
		}
		role := history.RoleForwarder
		if record.Node.GetRole() == clusterpb.NodeRole_NODE_ROLE_GATEWAY {
			role = history.RoleGateway
		}
		r.writer.WriteRun(&history.Node{At: r.readClock(), Name: record.Node.GetName(), Role: role, Zone: record.Node.GetZone()})
		return nil
	})
}

// followOverflowZones reports the commit that precedes each request to start an overflow zone.
func (r *run) followOverflowZones(ctx context.Context, client *store.Client, requests chan<- overflowRequest) {
	isRequested := map[string]bool{}
	r.followStore(ctx, client, store.OverflowPrefix, func(entry store.Entry) error {
		zone := strings.TrimPrefix(entry.Key, store.OverflowPrefix)
		if !entry.IsDeleted && !isRequested[zone] {
			requests <- overflowRequest{zone, time.Now()}
		}
		isRequested[zone] = !entry.IsDeleted
		return nil
	})
}

func (r *run) followStore(ctx context.Context, client *store.Client, prefix string, handleEntry func(store.Entry) error) {
	err := client.Follow(ctx, prefix, func(update store.Update) error {
		for _, entry := range update.Entries {
			if err := handleEntry(entry); err != nil {
				return err
			}
		}
		return nil
	})
	if ctx.Err() == nil {
		r.reportError(err)
	}
}
