package globalcontroller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/failover"
	"github.com/galewood-learning/galemeet/internal/store"
)

// maxFencesPerTransaction stays below the store's limit for nested transactions.
const maxFencesPerTransaction = 2048

// registry is a term's access to registrations and fences. It implements failover.Registry.
type registry term

// commit runs operations in a transaction of their own, under the leader epoch.
func (r *registry) commit(ctx context.Context, operations ...clientv3.Op) (response *clientv3.TxnResponse, err error) {
	err = r.replica.member.GetClient().Attempt(ctx, func(ctx context.Context, etcd *clientv3.Client) (err error) {
		response, err = etcd.Txn(ctx).If(r.guards...).Then(operations...).Commit()
		return err
	})
	if err == nil && !response.Succeeded {
		r.end(errEpochReplaced)
		return nil, errEpochReplaced
	}
	return response, err
}

// register commits a registration, or finds that of an earlier attempt. It is not
// grouped with other writes, because its revision is the incarnation.
func (r *registry) register(request *clusterpb.RegisterNodeRequest) (uint64, error) {
	key := getNodeKey(request.Node.Name, request.RequestId)
	value, err := store.EncodeRecord(&clusterpb.NodeRecord{Node: request.Node, Generation: store.GetGeneration(r.epoch)})
	if err != nil {
		return 0, err
	}
	response, err := r.commit(r.ctx, putIfAbsent(key, value), clientv3.OpGet(key))
	if err != nil {
		// The record may exist without the core knowing it. The next term reads it.
		r.end(fmt.Errorf("register a node: %w", err))
		return 0, err
	}
	pair := response.Responses[1].GetResponseRange().Kvs[0]
	registration, err := decodeNode(pair.Value, pair.ModRevision)
	if err != nil {
		return 0, err
	}
	(*term)(r).update(func(now time.Duration) {
		// A repeated request must not revive an incarnation that has expired meanwhile.
		if response.Responses[0].GetResponseTxn().Succeeded {
			r.nodeKeys[registration.Incarnation] = key
			r.leader.AddUnleasedNode(registration)
			r.leader.RecordFences(now, registration.Incarnation, int(request.RecentFenceCount))
		}
	})
	r.driver.NotifyRegistryChange()
	return registration.Incarnation, nil
}

func putIfAbsent(key, value string, guards ...clientv3.Cmp) clientv3.Op {
	return clientv3.OpTxn(append(guards, store.GuardVersion(key, 0)...), []clientv3.Op{clientv3.OpPut(key, value)}, nil)
}

// ReadSnapshot implements failover.Registry.
func (r *registry) ReadSnapshot(ctx context.Context) (failover.Snapshot, error) {
	return r.commitAndRead(ctx, nil)
}

// CommitFence implements failover.Registry.
func (r *registry) CommitFence(ctx context.Context, fence failover.Fence) (failover.Snapshot, error) {
	operations := r.listFenceOperations(fence.Incarnations)
	for len(operations) > maxFencesPerTransaction {
		if _, err := r.commit(ctx, operations[:maxFencesPerTransaction]...); err != nil {
			return failover.Snapshot{}, err
		}
		operations = operations[maxFencesPerTransaction:]
	}
	if fence.Zone != "" {
		operations = append(operations, clientv3.OpPut(store.ZoneFencePrefix+fence.Zone, ""))
	}
	for _, id := range fence.RetiredCommitteeIDs {
		operations = append(operations, clientv3.OpDelete(getCommitteeKey(id)))
	}
	if committee := fence.Committee; committee != nil {
		value, err := store.EncodeRecord(&clusterpb.CommitteeRecord{Id: committee.ID, Names: committee.Names, Hosts: committee.Hosts})
		if err != nil {
			return failover.Snapshot{}, err
		}
		operations = append(operations, putIfAbsent(getCommitteeKey(committee.ID), value))
	}
	return r.commitAndRead(ctx, operations)
}

func getCommitteeKey(id uint64) string { return store.CommitteePrefix + strconv.FormatUint(id, 10) }

// witnessDirectory serves the forwarders' polls on the leader.
type witnessDirectory struct {
	clusterpb.UnimplementedWitnessDirectoryServer
	replica *replica
}

func (w witnessDirectory) PollWitnesses(ctx context.Context, request *clusterpb.PollWitnessesRequest) (*clusterpb.PollWitnessesResponse, error) {
	current, err := w.replica.getTerm(ctx, forwarderRoles...)
	if err != nil {
		return nil, err
	}
	return current.driver.AnswerPoll(ctx, request)
}

// listFenceOperations writes no fence for a deleted registration, which nothing would remove.
func (r *registry) listFenceOperations(incarnations []uint64) []clientv3.Op {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var operations []clientv3.Op
	for _, incarnation := range incarnations {
		var guards []clientv3.Cmp
		if nodeKey, isKnown := r.nodeKeys[incarnation]; isKnown {
			guards = append(guards, clientv3.Compare(clientv3.ModRevision(nodeKey), "=", store.GetRevision(incarnation)))
		}
		operations = append(operations, putIfAbsent(getNodeFenceKey(incarnation), "", guards...))
	}
	return operations
}

func (r *registry) commitAndRead(ctx context.Context, operations []clientv3.Op) (failover.Snapshot, error) {
	response, err := r.commit(ctx, append(operations, clientv3.OpGet(store.MembershipPrefix, clientv3.WithPrefix()))...)
	if err != nil {
		return failover.Snapshot{}, err
	}
	version := store.NewVersion(store.GetGeneration(r.epoch), response.Header.Revision)
	snapshot, err := decodeSnapshot(version, response.Responses[len(operations)].GetResponseRange().Kvs)
	r.replica.mirror.addFenceTimes(snapshot.Members)
	if hold := r.restoreHold.Load(); hold != nil {
		snapshot.Members = append(snapshot.Members, hold.zoneMarkers...)
	}
	return snapshot, err
}

func decodeSnapshot(version uint64, pairs []*mvccpb.KeyValue) (failover.Snapshot, error) {
	generation := store.GetGeneration(version)
	snapshot := failover.Snapshot{Version: version, ZoneFences: map[string]uint64{}}
	fenceVersions := map[string]uint64{}
	slices.SortStableFunc(pairs, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	for _, pair := range pairs {
		key, keyVersion := string(pair.Key), store.NewVersion(generation, pair.ModRevision)
		if zone, isZoneFence := strings.CutPrefix(key, store.ZoneFencePrefix); isZoneFence {
			snapshot.ZoneFences[zone] = keyVersion
		} else if strings.HasPrefix(key, store.NodeFencePrefix) {
			fenceVersions[key] = keyVersion
		} else if key == store.TopologyKey {
			snapshot.Topology = &clusterpb.TopologyRecord{}
			if err := store.DecodeRecord(pair.Value, snapshot.Topology); err != nil {
				return failover.Snapshot{}, fmt.Errorf("store key %q: %w", key, err)
			}
		} else if strings.HasPrefix(key, store.CommitteePrefix) {
			var record clusterpb.CommitteeRecord
			if err := store.DecodeRecord(pair.Value, &record); err != nil {
				return failover.Snapshot{}, fmt.Errorf("store key %q: %w", key, err)
			}
			snapshot.Committees = append(snapshot.Committees, failover.Committee{ID: record.Id, Names: record.Names, Hosts: record.Hosts})
		} else {
			registration, err := decodeNode(pair.Value, pair.ModRevision)
			if err != nil {
				return failover.Snapshot{}, fmt.Errorf("store key %q: %w", key, err)
			}
			snapshot.Members = append(snapshot.Members, failover.Member{
				Incarnation: registration.Incarnation, Zone: registration.Zone, Name: registration.Name,
				IsGateway: registration.Role == clusterpb.NodeRole_NODE_ROLE_GATEWAY, RelayAddress: registration.RelayAddress,
				ControlAddress: registration.ControlAddress,
			})
		}
	}
	slices.SortFunc(snapshot.Committees, func(a, b failover.Committee) int { return cmp.Compare(a.ID, b.ID) })
	for index := range snapshot.Members {
		member := &snapshot.Members[index]
		if store.GetGeneration(member.Incarnation) < generation {
			member.FencedVersion = store.NewVersion(generation, 0) // A restore fences all earlier generations.
		} else if len(fenceVersions) > 0 {
			member.FencedVersion = fenceVersions[getNodeFenceKey(member.Incarnation)]
		}
	}
	return snapshot, nil
}
