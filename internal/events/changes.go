package events

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

// AddChanges stores events of KindChanged in one transaction, and sets their RosterVersion and Index.
func (o *Outbox) AddChanges(ctx context.Context, changes []StoredEvent) error {
	version, err := o.addChangeRecord(ctx, "~change", clusterpb.EventOrigin_EVENT_ORIGIN_COMMIT, changes)
	for index := range changes {
		changes[index].RosterVersion, changes[index].Index = version, index
	}
	return err
}

// RetractChanges cancels all events of one call of AddChanges. Its record sorts after theirs, both by key and by version.
func (o *Outbox) RetractChanges(ctx context.Context, changes []StoredEvent) error {
	_, err := o.addChangeRecord(ctx, "~retraction", clusterpb.EventOrigin_EVENT_ORIGIN_RETRACTION, changes)
	return err
}

func (o *Outbox) addChangeRecord(ctx context.Context, name string, origin clusterpb.EventOrigin, changes []StoredEvent) (version uint64, _ error) {
	record := &clusterpb.EventsRecord{Origin: origin}
	for _, change := range changes {
		encoded := encodeEvent(&change.Event)
		encoded.RosterKey, encoded.RosterVersion, encoded.TokenId = change.RosterKey, change.RosterVersion, change.TokenID
		record.Events = append(record.Events, encoded)
	}
	value, encodeErr := store.EncodeRecord(record)
	generation, guards, err := o.guardGeneration(ctx)
	if err := errors.Join(encodeErr, err); err != nil {
		return 0, err
	}
	key := formatKey(name+"-"+rand.Text(), store.NewVersion(generation, 0))
	// An attempt with an unknown outcome may have applied.
	putOnce := clientv3.OpTxn(store.GuardVersion(key, 0), []clientv3.Op{clientv3.OpPut(key, value)}, nil)
	response, err := o.commitTransaction(ctx, guards, []clientv3.Op{putOnce, clientv3.OpGet(key, clientv3.WithKeysOnly())})
	if err != nil || !response.Succeeded {
		return 0, cmp.Or(err, ErrRestored)
	}
	return store.NewVersion(generation, response.Responses[1].GetResponseRange().Kvs[0].ModRevision), nil
}
