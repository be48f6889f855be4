package checkpoint

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// ErrCompacted means that a compaction has deleted revisions that a scan needs.
var ErrCompacted = errors.New("revision is compacted")

// Visitor receives one entry of the bucket in which etcd stores revisions: an encoded revision and
// an encoded mvccpb.KeyValue. Both stay valid until the View ends.
type Visitor func(revision, pair []byte) error

// Scan visits, in order, the last put of each key that exists at compactRevision, and all later revisions
// up to lastRevision. The result does not depend on how far the database's own compaction has progressed.
func (v View) Scan(compactRevision, lastRevision int64, visit Visitor) error {
	if scheduledRevision := int64(v.ReadNumber(schema.ScheduledCompactKeyName)); scheduledRevision > compactRevision {
		return fmt.Errorf("%w: %d is required, and the database starts at %d", ErrCompacted, compactRevision, scheduledRevision)
	}
	// Before the last finished compaction, each key has at most one revision.
	lastRevisions := map[string][]byte{}
	_ = v.scanRange(int64(v.ReadNumber(schema.FinishedCompactKeyName)), compactRevision, func(revision, pair []byte) error {
		lastRevisions[string(ParseKey(pair))] = revision
		return nil
	})
	historyStart := EncodeRevision(compactRevision + 1)
	return v.scanRange(0, lastRevision, func(revision, pair []byte) error {
		if bytes.Compare(revision, historyStart) < 0 && (mvcc.IsTombstone(revision) || bytes.Compare(revision, lastRevisions[string(ParseKey(pair))]) < 0) {
			return nil
		}
		return visit(revision, pair)
	})
}

func (v View) scanRange(firstRevision, lastRevision int64, visit Visitor) error {
	cursor, end := v.transaction.Bucket(schema.Key.Name()).Cursor(), EncodeRevision(lastRevision+1)
	var previous []byte
	for revision, pair := cursor.Seek(EncodeRevision(firstRevision)); revision != nil && bytes.Compare(revision, end) < 0; revision, pair = cursor.Next() {
		if bytes.Compare(revision, previous) <= 0 {
			return fmt.Errorf("%w: revision %.32x follows revision %.32x", ErrCorrupt, revision, previous)
		}
		if err := visit(revision, pair); err != nil {
			return err
		}
		previous = revision
	}
	return nil
}

// ParseKey returns the key of an encoded mvccpb.KeyValue, which is its first field, without a copy. It returns nil if pair is invalid.
func ParseKey(pair []byte) []byte {
	_, _, tagBytes := protowire.ConsumeTag(pair)
	key, _ := protowire.ConsumeBytes(pair[max(tagBytes, 0):])
	return key
}

// Hasher computes the hash of a scan. It detects faults, not forgery.
type Hasher struct{ digest *xxhash.Digest }

// NewHasher returns the hasher of an empty scan.
func NewHasher() Hasher { return Hasher{xxhash.New()} }

// AddRevision takes the arguments of a Visitor.
func (h Hasher) AddRevision(revision, pair []byte) {
	var lengths [8]byte
	binary.BigEndian.PutUint64(lengths[:], uint64(len(revision))<<32|uint64(len(pair)))
	for _, part := range [][]byte{lengths[:], revision, pair} {
		_, _ = h.digest.Write(part) // A hash returns no error.
	}
}

// Verify returns ErrCorrupt unless the added revisions are those of expected.
func (h Hasher) Verify(expected *clusterpb.StoreCheckpoint) error {
	return compareHash(h.digest.Sum64(), expected)
}

func compareHash(hash uint64, expected *clusterpb.StoreCheckpoint) error {
	if hash != expected.GetHash() {
		return fmt.Errorf("%w: its hash at revision %d is %016x, and the checkpoint has %016x", ErrCorrupt, expected.GetRevision(), hash, expected.GetHash())
	}
	return nil
}

// ComputeHash returns the hash of Scan.
func (v View) ComputeHash(ctx context.Context, compactRevision, lastRevision int64) (uint64, error) {
	hasher := NewHasher()
	err := v.Scan(compactRevision, lastRevision, func(revision, pair []byte) error {
		hasher.AddRevision(revision, pair)
		return ctx.Err()
	})
	return hasher.digest.Sum64(), err
}

// Verify returns ErrCorrupt unless the database has the content of expected.
func (v View) Verify(ctx context.Context, expected *clusterpb.StoreCheckpoint) error {
	hash, err := v.ComputeHash(ctx, expected.GetCompactRevision(), expected.GetRevision())
	if err != nil {
		return err
	}
	return compareHash(hash, expected)
}

// NewEmpty returns the checkpoint of a store before its first write.
func NewEmpty() *clusterpb.StoreCheckpoint {
	return &clusterpb.StoreCheckpoint{Revision: 1, Hash: NewHasher().digest.Sum64()}
}
