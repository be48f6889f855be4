package recovery

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

const (
	// databaseLockTimeout ends the wait for a database that a running member has open.
	databaseLockTimeout = time.Second
	// baseKey, in etcd's metadata bucket, holds the clusterpb.StoreBase with which the file was built. Only a bootstrap's file has none.
	baseKey = "galemeetBase"
)

// viewFunc calls read with a database.
type viewFunc func(read func(checkpoint.View) error) error

// viewDatabase verifies the page structure of the database file at path, and calls read with it.
// bbolt's cursor would never return from a cycle of pages.
func viewDatabase(path string, read func(checkpoint.View) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	information, err := file.Stat()
	if err != nil {
		return err
	}
	return runReadTransaction(path, func(transaction *bbolt.Tx) error {
		if fileBytes := information.Size(); fileBytes < transaction.Size() {
			return fmt.Errorf("%w: the file has %d of %d bytes", checkpoint.ErrCorrupt, fileBytes, transaction.Size())
		}
		// bbolt's mapping has no readahead, so a sequential read fills the page cache first.
		if _, err := io.CopyN(io.Discard, file, transaction.Size()); err != nil {
			return err
		}
		if err := verifyPages(file, transaction); err != nil {
			return fmt.Errorf("%w: %w", checkpoint.ErrCorrupt, err)
		}
		return read(checkpoint.NewView(transaction))
	})
}

// viewVerifiedDatabase is viewDatabase for a file that has already passed it.
func viewVerifiedDatabase(path string, read func(checkpoint.View) error) error {
	return runReadTransaction(path, func(transaction *bbolt.Tx) error { return read(checkpoint.NewView(transaction)) })
}

func runReadTransaction(path string, read func(*bbolt.Tx) error) error {
	err := checkpoint.RecoverCorruption(func() error {
		database, err := bbolt.Open(path, fileMode, &bbolt.Options{ReadOnly: true, Timeout: databaseLockTimeout})
		if err != nil {
			return err
		}
		defer database.Close()
		return database.View(read)
	})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// readBase returns the record at baseKey, or nil.
func readBase(view checkpoint.View) (*clusterpb.StoreBase, error) {
	return decodeBase(view.ReadMetadata([]byte(baseKey)))
}

func decodeBase(value []byte) (*clusterpb.StoreBase, error) {
	if value == nil {
		return nil, nil
	}
	base := &clusterpb.StoreBase{}
	if err := store.DecodeRecord(value, base); err != nil {
		return nil, fmt.Errorf("%w: %w", checkpoint.ErrCorrupt, err)
	}
	return base, nil
}

// databaseSummary is the result of the verification of a stopped member's database.
type databaseSummary struct {
	membership *clusterpb.StoreMembership
	restoreID  uint64
	// unmigratedRevision is as in memberStatus.
	unmigratedRevision int64
}

// verificationCache keeps a waiting member from reading its whole database for every status. It is safe for concurrent use.
type verificationCache struct {
	mutex   sync.Mutex
	file    os.FileInfo
	summary databaseSummary
	err     error
}

// verifyDatabase repeats the last verdict of verify while the file at path is unchanged. Another error, such as a full disk, is no verdict.
func (c *verificationCache) verifyDatabase(path string, verify func() (databaseSummary, error)) (databaseSummary, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file, err := os.Stat(path)
	if err != nil {
		return databaseSummary{}, err
	}
	if c.file == nil || !isFileUnchanged(file, c.file) || c.err != nil && !errors.Is(c.err, checkpoint.ErrCorrupt) {
		c.file = file
		c.summary, c.err = verify()
	}
	return c.summary, c.err
}

// replaceVerdict makes err, which wraps checkpoint.ErrCorrupt, the result for the last verified file.
func (c *verificationCache) replaceVerdict(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = err
}
