package events

import (
	"context"
	"crypto/rand"
	"errors"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/sharding"
)

// ErrOtherDatabase keeps a process with a wrong cluster file from splitting the history.
var ErrOtherDatabase = errors.New("the cluster's history is in another database than the one that this cluster file selects; " +
	"correct the section history and restart, copy an embedded database with galemeet history import, or start anew with galemeet history attach")

// Attachment names the one database that takes the records of a store.
type Attachment struct {
	// DatabaseID is empty until the first use of a database.
	DatabaseID string
	// IsMoved excludes every embedded database.
	IsMoved bool
}

// ReadAttachment returns the store's Attachment, and changes nothing.
func (o *Outbox) ReadAttachment(ctx context.Context) (attachment Attachment, _ error) {
	response, err := NewOutbox(o.global).commitTransaction(ctx, nil, []clientv3.Op{clientv3.OpGet(DatabaseIDKey), clientv3.OpGet(movedKey)})
	if err != nil {
		return attachment, err
	}
	for _, pair := range response.Responses[0].GetResponseRange().Kvs {
		attachment.DatabaseID = string(pair.Value)
	}
	attachment.IsMoved = len(response.Responses[1].GetResponseRange().Kvs) > 0
	return attachment, nil
}

// RecordMove sets Attachment.IsMoved, unless another database than that with databaseID is attached by now.
func (o *Outbox) RecordMove(ctx context.Context, databaseID string) error {
	guards := []clientv3.Cmp{clientv3.Compare(clientv3.Value(DatabaseIDKey), "=", databaseID)}
	_, err := NewOutbox(o.global).commitTransaction(ctx, guards, []clientv3.Op{clientv3.OpPut(movedKey, "")})
	return err
}

// ReadID returns the ID of the outbox. The first call attaches the database with databaseID, and any other then gets ErrOtherDatabase.
func (o *Outbox) ReadID(ctx context.Context, databaseID string) (string, error) {
	attachedID, err := NewOutbox(o.global).readOrCreateValue(ctx, DatabaseIDKey, databaseID)
	if err != nil {
		return "", err
	}
	if attachedID != databaseID {
		return "", ErrOtherDatabase
	}
	storeID, err := o.ReadStoreID(ctx)
	return FormatOutboxID(storeID, o.shardNumber), err
}

// ReadStoreID returns the random ID that all groups of the store share, and that its backups keep.
func (o *Outbox) ReadStoreID(ctx context.Context) (string, error) {
	return NewOutbox(o.global).readOrCreateValue(ctx, outboxIDKey, rand.Text())
}

// FormatOutboxID returns the ID of the outbox of one group.
func FormatOutboxID(storeID string, shardNumber int) string {
	if shardNumber == sharding.GlobalGroup {
		return storeID
	}
	return storeID + "/" + strconv.Itoa(shardNumber)
}

// GetStoreID returns the part of outboxID that all groups of one store share.
func GetStoreID(outboxID string) string {
	storeID, _, _ := strings.Cut(outboxID, "/")
	return storeID
}

// AttachDatabase replaces the attached database.
func (o *Outbox) AttachDatabase(ctx context.Context, databaseID string) error {
	_, err := o.commitTransaction(ctx, nil, []clientv3.Op{clientv3.OpPut(DatabaseIDKey, databaseID), clientv3.OpDelete(movedKey)})
	return err
}
