// Package checkpoint commits hashes of the store's database through Raft.
//
// etcd's log has checksums, and its database has none. A checkpoint covers the database up to one revision, and the
// log covers the rest, so a single member's disk can be verified without a second one:
//
//  1. The leader commits a marker.
//  2. Each member hashes its database at the marker's revision, and commits the result as its vote.
//  3. The leader commits the hash that a majority has voted for, and only then compacts the database.
package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime/debug"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// ErrCorrupt means that a database differs from what the store has written to it.
var ErrCorrupt = errors.New("database is corrupt")

// bucketReader is the part of a *bbolt.Tx that a View needs.
type bucketReader interface {
	Bucket(name []byte) *bbolt.Bucket
}

// View is a read transaction on a database file or on a running member.
type View struct {
	transaction bucketReader
	// LastRevision is the highest revision that Scan may be asked for.
	LastRevision int64
}

// RecoverCorruption calls read, which reads a database, and converts its panic to ErrCorrupt.
func RecoverCorruption(read func() error) (err error) {
	// bbolt panics on an invalid page header, and follows an invalid offset beyond its memory mapping.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrCorrupt, cause)
		}
	}()
	return read()
}

// NewView returns the view of transaction, a *bbolt.Tx. The caller needs RecoverCorruption.
func NewView(transaction bucketReader) View {
	view := View{transaction: transaction}
	// An empty store has revision 1, and a compaction may have deleted the last revisions.
	view.LastRevision = max(1, int64(view.ReadNumber(schema.ScheduledCompactKeyName)))
	// A bootstrap creates the buckets one by one.
	if bucket := transaction.Bucket(schema.Key.Name()); bucket != nil {
		// Cursor.Last does not return if all of several leaf pages are empty.
		if first, _ := bucket.Cursor().First(); first != nil {
			last, _ := bucket.Cursor().Last()
			view.LastRevision = max(view.LastRevision, mvcc.BytesToRev(last).Main)
		}
	}
	return view
}

// ViewServer calls read with the database of a running member, within RecoverCorruption.
func ViewServer(server *etcdserver.EtcdServer, read func(View) error) error {
	if isStopping(server) {
		return errors.New("store member is stopping")
	}
	// etcd's other read transactions can return a revision twice, from the file and from a stale copy of the write buffer.
	// Snapshot commits that buffer. KV().Commit would deadlock with a concurrent write and a watch's progress notification.
	snapshot := server.Backend().Snapshot()
	defer snapshot.Close()
	transaction, isBucketReader := snapshot.(bucketReader)
	if !isBucketReader {
		return errors.New("backend.Snapshot does not embed a *bbolt.Tx in this version of etcd")
	}
	return RecoverCorruption(func() error { return read(NewView(transaction)) })
}

func isStopping(server *etcdserver.EtcdServer) bool {
	select {
	case <-server.StoppingNotify():
		return true
	default:
		return false
	}
}

// ReadMetadata returns the value of key in etcd's metadata bucket, or nil.
func (v View) ReadMetadata(key []byte) []byte {
	if bucket := v.transaction.Bucket(schema.Meta.Name()); bucket != nil {
		return bucket.Get(key)
	}
	return nil
}

// ReadNumber returns the number or the main revision at key in etcd's metadata bucket, or zero.
func (v View) ReadNumber(key []byte) uint64 {
	if value := v.ReadMetadata(key); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// EncodeRevision returns the lowest bucket key of mainRevision.
func EncodeRevision(mainRevision int64) []byte {
	return mvcc.RevToBytes(mvcc.Revision{Main: mainRevision}, mvcc.NewRevBytes())
}
