package gate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/store"
)

// databaseLockTimeout ends the wait for a database that a running member has open.
const databaseLockTimeout = time.Second

var (
	errDamaged     = errors.New("database is damaged")
	errInvalidPage = errors.New("invalid page")
)

// recoverDamage calls read, which reads the database file at path, and converts its panic to errDamaged.
func recoverDamage(path string, read func() error) (err error) {
	// bbolt panics on an invalid page header, and follows an invalid offset beyond its memory mapping.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s: %w: %v", path, errDamaged, cause)
		}
	}()
	return read()
}

// viewDatabase calls read with the database file at path. An error or a panic of read wraps errDamaged.
func viewDatabase(path string, read func(*bbolt.Tx) error) error {
	return recoverDamage(path, func() error { return runReadTransaction(path, read) })
}

func runReadTransaction(path string, read func(*bbolt.Tx) error) error {
	information, err := os.Stat(path)
	if err != nil {
		return err
	}
	database, err := bbolt.Open(path, fileMode, &bbolt.Options{ReadOnly: true, Timeout: databaseLockTimeout})
	if err != nil {
		return fmt.Errorf("open database %s: %w", path, err)
	}
	defer database.Close()
	err = database.View(func(transaction *bbolt.Tx) error {
		if information.Size() < transaction.Size() {
			return fmt.Errorf("the file has %d of %d bytes", information.Size(), transaction.Size())
		}
		return read(transaction)
	})
	if err != nil {
		return fmt.Errorf("%s: %w: %w", path, errDamaged, err)
	}
	return nil
}

// databaseMetadata identifies the content of a database.
type databaseMetadata struct {
	// base is the last log entry that the database includes.
	base      position
	restoreID uint64
}

func readDatabaseMetadata(path string) (metadata databaseMetadata, err error) {
	err = viewDatabase(path, func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(schema.Meta.Name())
		if bucket == nil {
			return errors.New("it has no metadata")
		}
		if index, term := bucket.Get(schema.MetaConsistentIndexKeyName), bucket.Get(schema.MetaTermKeyName); index != nil && term != nil {
			metadata.base = position{term: binary.BigEndian.Uint64(term), index: binary.BigEndian.Uint64(index)}
		}
		if id := bucket.Get([]byte(restoreIDKey)); id != nil {
			metadata.restoreID = binary.BigEndian.Uint64(id)
		}
		return nil
	})
	return metadata, err
}

// verifyDatabase checks every page in use, bucket name and record of the database file at path.
// A start, a Raft snapshot, a backup and a restore accept no database without it.
func verifyDatabase(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// bbolt's mapping has no readahead, so a sequential read fills the page cache first.
	if _, err := io.Copy(io.Discard, file); err != nil {
		return err
	}
	return viewDatabase(path, func(transaction *bbolt.Tx) error {
		if err := verifyPages(file, transaction); err != nil {
			return fmt.Errorf("%w: %w", errInvalidPage, err)
		}
		return transaction.ForEach(verifyBucket)
	})
}

func verifyBucket(name []byte, bucket *bbolt.Bucket) error {
	if bytes.Equal(name, schema.Key.Name()) {
		return verifyRevisions(bucket)
	}
	index := slices.IndexFunc(schema.AllBuckets, func(known backend.Bucket) bool { return bytes.Equal(name, known.Name()) })
	if index < 0 {
		return fmt.Errorf("bucket name %.32q is unknown", name)
	}
	return bucket.ForEach(func(key, value []byte) error {
		if !isValidMetadata(bucket.Tx(), schema.AllBuckets[index], key, value) {
			return fmt.Errorf("bucket %q has the invalid record %.32q: %.256q", name, key, value)
		}
		return nil
	})
}

// verifyRevisions checks each revision in bucket, and that those after the compaction revision are consecutive.
// A damaged page ID can select a free page that is well-formed and lacks some of them.
func verifyRevisions(bucket *bbolt.Bucket) error {
	// An empty store has revision 1.
	compactRevision := max(int64(newFileView(bucket.Tx()).readMetadata(schema.ScheduledCompactKeyName)), 1)
	previous := mvcc.Revision{Main: compactRevision}
	return bucket.ForEach(func(key, value []byte) error {
		if revision := mvcc.BytesToRev(key); revision.Main > compactRevision {
			if revision != (mvcc.Revision{Main: previous.Main + 1}) && revision != (mvcc.Revision{Main: previous.Main, Sub: previous.Sub + 1}) {
				return fmt.Errorf("the revisions between %+v and %+v are absent", previous, revision)
			}
			previous = revision
		}
		return verifyRevision(key, value)
	})
}

// verifyRevision checks one entry of the bucket in which etcd keeps every revision of every key.
func verifyRevision(key, value []byte) error {
	var pair mvccpb.KeyValue
	revision := mvcc.BytesToRev(key).Main
	if err := proto.Unmarshal(value, &pair); err != nil {
		return fmt.Errorf("revision %d: %w", revision, err)
	}
	if !mvcc.IsTombstone(key) && pair.ModRevision != revision {
		return fmt.Errorf("revision %d holds key %q of revision %d", revision, pair.Key, pair.ModRevision)
	}
	if err := store.VerifyValue(pair.Value); err != nil {
		return fmt.Errorf("key %q: %w", pair.Key, err)
	}
	return nil
}

// verificationCache keeps a waiting member from reading its whole database for every status. It is safe for concurrent use.
type verificationCache struct {
	mutex sync.Mutex
	file  os.FileInfo
	err   error
}

// verifyDatabase repeats its last result while the file at path has the same identity, mode and modification time.
func (c *verificationCache) verifyDatabase(path string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file, err := os.Stat(path)
	if err != nil {
		return err
	}
	if c.file == nil || !os.SameFile(c.file, file) || c.file.Mode() != file.Mode() || !c.file.ModTime().Equal(file.ModTime()) {
		c.file, c.err = file, verifyDatabase(path)
	}
	return c.err
}
