package globalcontroller

import (
	"fmt"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/lesson"
	"github.com/galewood-learning/galemeet/internal/provision"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	nodeDrainPrefix = store.DrainPrefix + "nodes/"
	zoneDrainPrefix = store.DrainPrefix + "zones/"
)

func getNodeKey(nodeName, requestID string) string {
	return store.NodePrefix + nodeName + "/" + requestID
}

func getNodeFenceKey(incarnation uint64) string {
	return store.NodeFencePrefix + strconv.FormatUint(incarnation, 10)
}

func getDrainKey(target core.DrainTarget) string {
	if target.Zone != "" {
		return zoneDrainPrefix + target.Zone
	}
	return nodeDrainPrefix + target.NodeName
}

func parseDrainKey(key string) core.DrainTarget {
	if zone, isZone := strings.CutPrefix(key, zoneDrainPrefix); isZone {
		return core.DrainTarget{Zone: zone}
	}
	return core.DrainTarget{NodeName: strings.TrimPrefix(key, nodeDrainPrefix)}
}

// decodeNode returns a stored registration with its incarnation. The record names
// its own generation, so that a restore does not change the incarnation.
func decodeNode(value []byte, revision int64) (*clusterpb.Node, error) {
	var record clusterpb.NodeRecord
	if err := store.DecodeRecord(value, &record); err != nil {
		return nil, err
	}
	if record.Node == nil {
		return nil, fmt.Errorf("node record at revision %d has no node", revision)
	}
	record.Node.Incarnation = store.NewVersion(record.Generation, revision)
	return record.Node, nil
}

// encodeChange returns the transaction for a core.Write's change, without guards.
// nodeKeys maps each incarnation to the key of its registration.
func encodeChange(change any, nodeKeys map[uint64]string) (store.Transaction, error) {
	switch change := change.(type) {
	case core.AssignmentChange:
		return encodeAssignment(change)
	case core.MeetingDeletion:
		key := store.GetAssignmentKey(change.MeetingID)
		return newTransaction(key, clientv3.OpDelete(key), clientv3.OpDelete(store.GetOwnerKey(change.MeetingID)),
			clientv3.OpDelete(store.GetMemberCountKey(change.MeetingID)),
			clientv3.OpDelete(store.GetRosterPrefix(change.MeetingID), clientv3.WithPrefix())), nil
	case core.NodeDeletion:
		key := nodeKeys[change.Incarnation]
		return newTransaction(key, clientv3.OpDelete(key), clientv3.OpDelete(getNodeFenceKey(change.Incarnation))), nil
	case core.DrainChange:
		key := getDrainKey(change.Target)
		if change.IsDraining {
			return newTransaction(key, clientv3.OpPut(key, "")), nil
		}
		return newTransaction(key, clientv3.OpDelete(key)), nil
	case core.ScheduleChange:
		key := store.GetScheduleKey(lesson.FormatKey(change.Schedule.MeetingId, change.Schedule.LessonId))
		if change.IsRemoved {
			return newTransaction(key, clientv3.OpDelete(key)), nil
		}
		value, err := store.EncodeRecord(change.Schedule)
		return newTransaction(key, clientv3.OpPut(key, value)), err
	case provision.Transition:
		key := store.OverflowPrefix + change.Zone
		if change.State == provision.StateStopped {
			return newTransaction(key, clientv3.OpDelete(key)), nil
		}
		value, err := store.EncodeRecord(&clusterpb.OverflowRecord{State: string(change.State)})
		return newTransaction(key, clientv3.OpPut(key, value)), err
	default:
		return store.Transaction{}, fmt.Errorf("change has the unknown type %T", change)
	}
}

func encodeAssignment(change core.AssignmentChange) (store.Transaction, error) {
	meetingID := change.Assignment.MeetingId
	key := store.GetAssignmentKey(meetingID)
	value, err := store.EncodeRecord(change.Assignment)
	transaction := newTransaction(key, clientv3.OpPut(key, value))
	if change.IsOwnerChanged {
		transaction.Operations = append(transaction.Operations, clientv3.OpPut(store.GetOwnerKey(meetingID), change.Assignment.Owner.Name))
		// The barrier fences the roster commits of the previous owner.
		transaction.RaisesBarrier = !change.Assignment.IsCreation
	}
	return transaction, err
}

func newTransaction(conflictKey string, operations ...clientv3.Op) store.Transaction {
	return store.Transaction{ConflictKey: conflictKey, Operations: operations}
}

// decodeState converts the entries under store.ControlPrefix. It also returns the
// key of each incarnation's registration.
func decodeState(entries map[string]store.Entry) (core.State, map[uint64]string, error) {
	state, nodeKeys := core.State{Overflow: map[string]provision.State{}}, map[uint64]string{}
	for key, entry := range entries {
		var err error
		switch {
		case strings.HasPrefix(key, store.NodePrefix):
			var registration *clusterpb.Node
			registration, err = decodeNode(entry.Value, store.GetRevision(entry.Version))
			state.Nodes, nodeKeys[registration.GetIncarnation()] = append(state.Nodes, registration), key
		case strings.HasPrefix(key, store.DrainPrefix):
			state.Drains = append(state.Drains, parseDrainKey(key))
		case strings.HasPrefix(key, store.OverflowPrefix):
			var record clusterpb.OverflowRecord
			err = store.DecodeRecord(entry.Value, &record)
			state.Overflow[strings.TrimPrefix(key, store.OverflowPrefix)] = provision.State(record.State)
		}
		if err != nil {
			return core.State{}, nil, fmt.Errorf("store key %q: %w", key, err)
		}
	}
	return state, nodeKeys, nil
}
