package migration

import (
	"cmp"
	"fmt"
	"net/netip"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

// migrateCommittees adds the witnesses' hosts, which 476af7e does not store, from their last registrations.
// It drops the unknown field with which 1bae2d4 makes a committee readable for cbde377.
func migrateCommittees(source Source, target *Target) error {
	hostsByName, versionsByName := map[string]string{}, map[string]uint64{}
	for entry := range source.List(store.NodePrefix) {
		var record clusterpb.NodeRecord
		if err := store.DecodeRecord(entry.Value, &record); err != nil {
			return fmt.Errorf("key %q: %w", entry.Key, err)
		}
		name := record.GetNode().GetName()
		if address, err := netip.ParseAddrPort(record.GetNode().GetRelayAddress()); err == nil && entry.Version > versionsByName[name] {
			hostsByName[name], versionsByName[name] = address.Addr().String(), entry.Version
		}
	}
	for entry := range source.List(store.CommitteePrefix) {
		var old clusterpb.CommitteeRecord
		if err := store.DecodeRecord(entry.Value, &old); err != nil {
			return fmt.Errorf("key %q: %w", entry.Key, err)
		}
		committee := &clusterpb.CommitteeRecord{Id: old.Id, Names: old.Names, Hosts: map[string]string{}}
		for _, name := range old.Names {
			if host := cmp.Or(old.Hosts[name], hostsByName[name]); host != "" {
				committee.Hosts[name] = host
			}
		}
		if err := target.PutRecord(entry.Key, committee, entry.Version); err != nil {
			return err
		}
	}
	return nil
}

// migrateRestoreHold deletes the key of a hold that has ended: a leader before 1bae2d4 leaves it in place.
func migrateRestoreHold(source Source, target *Target) error {
	hold, _ := source.Get(store.RestoreHoldKey)
	for assignment := range source.List(store.AssignmentPrefix) {
		if assignment.Version > hold.Version {
			target.Delete(store.RestoreHoldKey)
			break
		}
	}
	return nil
}
