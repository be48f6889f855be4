package store

import (
	"fmt"
	"hash/crc32"
	"sync"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// verifiedBackend keeps a checksum of each revision in memory, and compares every revision that etcd reads for a request, a guard
// or a watch. etcd's database has no checksums, and a checkpoint finds a corrupt revision only after the member has served it.
type verifiedBackend struct {
	backend.Backend
	// refuseRead gets the corruption that a request without writes has found. exitProcess gets
	// that of a write or a watch, and must not return: neither can fail or be repeated.
	refuseRead, exitProcess func(error)
	batch                   *verifiedBatch

	mutex sync.RWMutex
	// checksums lacks the revisions that addRevision has not got yet, and the compacted ones that an earlier transaction can still read.
	checksums map[mvcc.Revision]uint32
}

func newVerifiedBackend(unverified backend.Backend, refuseRead, exitProcess func(error)) *verifiedBackend {
	b := &verifiedBackend{Backend: unverified, refuseRead: refuseRead, exitProcess: exitProcess, checksums: map[mvcc.Revision]uint32{}}
	b.batch = &verifiedBatch{unverified.BatchTx(), b}
	return b
}

// computeChecksum includes encodedRevision, which also marks a deletion.
func computeChecksum(encodedRevision, pair []byte) uint32 {
	return crc32.Update(crc32.Checksum(encodedRevision, castagnoliTable), castagnoliTable, pair)
}

// addRevision takes an entry of the bucket schema.Key. It never replaces a checksum.
func (b *verifiedBackend) addRevision(encodedRevision, pair []byte) {
	revision, checksum := mvcc.BytesToRev(encodedRevision), computeChecksum(encodedRevision, pair)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if _, isKnown := b.checksums[revision]; !isKnown {
		b.checksums[revision] = checksum
	}
}

func (b *verifiedBackend) readVerifiedRange(reader backend.UnsafeReader, reportCorruption func(error), bucket backend.Bucket, key, endKey []byte, limit int64) (encodedRevisions, pairs [][]byte) {
	encodedRevisions, pairs = reader.UnsafeRange(bucket, key, endKey, limit)
	if bucket.ID() != schema.Key.ID() {
		return encodedRevisions, pairs
	}
	for index, encodedRevision := range encodedRevisions {
		revision := mvcc.BytesToRev(encodedRevision)
		b.mutex.RLock()
		expected, isKnown := b.checksums[revision]
		b.mutex.RUnlock()
		if actual := computeChecksum(encodedRevision, pairs[index]); isKnown && actual != expected {
			reportCorruption(fmt.Errorf("database is corrupt: revision %d has the checksum %08x, and was written with %08x", revision.Main, actual, expected))
		}
	}
	return encodedRevisions, pairs
}

// ReadTx implements backend.Backend. etcd uses it for the guards of a write, and for a watch that catches up.
func (b *verifiedBackend) ReadTx() backend.ReadTx {
	return verifiedRead{b.Backend.ReadTx(), b, b.exitProcess}
}

// ConcurrentReadTx implements backend.Backend.
func (b *verifiedBackend) ConcurrentReadTx() backend.ReadTx {
	return verifiedRead{b.Backend.ConcurrentReadTx(), b, b.refuseRead}
}

// BatchTx implements backend.Backend.
func (b *verifiedBackend) BatchTx() backend.BatchTx { return b.batch }

type verifiedRead struct {
	backend.ReadTx
	verifier         *verifiedBackend
	reportCorruption func(error)
}

func (r verifiedRead) UnsafeRange(bucket backend.Bucket, key, endKey []byte, limit int64) ([][]byte, [][]byte) {
	return r.verifier.readVerifiedRange(r.ReadTx, r.reportCorruption, bucket, key, endKey, limit)
}

type verifiedBatch struct {
	backend.BatchTx
	verifier *verifiedBackend
}

func (t *verifiedBatch) UnsafeRange(bucket backend.Bucket, key, endKey []byte, limit int64) ([][]byte, [][]byte) {
	// Only a compaction reads several revisions at once here. It serves none of them, and delays commits.
	if endKey != nil {
		return t.BatchTx.UnsafeRange(bucket, key, endKey, limit)
	}
	return t.verifier.readVerifiedRange(t.BatchTx, t.verifier.exitProcess, bucket, key, endKey, limit)
}

func (t *verifiedBatch) UnsafeSeqPut(bucket backend.Bucket, key, value []byte) {
	if bucket.ID() == schema.Key.ID() {
		t.verifier.addRevision(key, value)
	}
	t.BatchTx.UnsafeSeqPut(bucket, key, value)
}

func (t *verifiedBatch) UnsafeDelete(bucket backend.Bucket, key []byte) {
	if bucket.ID() == schema.Key.ID() {
		revision := mvcc.BytesToRev(key)
		t.verifier.mutex.Lock()
		delete(t.verifier.checksums, revision)
		t.verifier.mutex.Unlock()
	}
	t.BatchTx.UnsafeDelete(bucket, key)
}
