package gate

import (
	"bytes"
	"encoding/binary"
	"math"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// databaseView is a read transaction on a database file or on a running member.
type databaseView struct {
	// readRange returns the entries from start to before end, or only start if end is nil. A limit of 0 means none.
	readRange func(bucket backend.Bucket, start, end []byte, limit int64) (keys, values [][]byte)
	// lastRevision was written by a log entry whose index is at most maxIndex.
	lastRevision int64
	maxIndex     uint64
}

func newFileView(transaction *bbolt.Tx) databaseView {
	view := databaseView{readRange: func(bucket backend.Bucket, start, end []byte, limit int64) (keys, values [][]byte) {
		if end == nil {
			end, limit = append(bytes.Clone(start), 0), 1
		}
		cursor := transaction.Bucket(bucket.Name()).Cursor()
		for key, value := cursor.Seek(start); key != nil && bytes.Compare(key, end) < 0; key, value = cursor.Next() {
			if keys, values = append(keys, key), append(values, value); int64(len(keys)) == limit {
				break
			}
		}
		return keys, values
	}}
	view.maxIndex = view.readMetadata(schema.MetaConsistentIndexKeyName)
	// Cursor.Last does not return if all of several leaf pages are empty.
	if view.hasRevisionFrom(0) {
		revision, _ := transaction.Bucket(schema.Key.Name()).Cursor().Last()
		view.lastRevision = mvcc.BytesToRev(revision).Main
	}
	return view
}

// viewServer calls read with the database of server, including the writes that its file lacks yet.
func viewServer(server *etcdserver.EtcdServer, read func(databaseView)) {
	lastRevision := server.KV().Rev()
	transaction := server.Backend().ConcurrentReadTx()
	defer transaction.RUnlock()
	view := databaseView{readRange: transaction.UnsafeRange, lastRevision: lastRevision}
	// The stored index omits buffered writes, and the committed index is zero directly after a start.
	view.maxIndex = max(server.CommittedIndex(), view.readMetadata(schema.MetaConsistentIndexKeyName))
	read(view)
}

// readValue returns nil if key is absent.
func (v databaseView) readValue(bucket backend.Bucket, key []byte) []byte {
	if _, values := v.readRange(bucket, key, nil, 0); len(values) > 0 {
		return values[0]
	}
	return nil
}

// readMetadata returns the number or the main revision at key, or zero if key is absent.
func (v databaseView) readMetadata(key []byte) uint64 {
	if value := v.readValue(schema.Meta, key); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func (v databaseView) hasRevisionFrom(mainRevision int64) bool {
	revisions, _ := v.readRange(schema.Key, encodeRevision(mainRevision), encodeRevision(math.MaxInt64), 1)
	return len(revisions) > 0
}

// encodeRevision returns the lowest bucket key of mainRevision.
func encodeRevision(mainRevision int64) []byte {
	return mvcc.RevToBytes(mvcc.Revision{Main: mainRevision}, mvcc.NewRevBytes())
}
