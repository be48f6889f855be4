package gate

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

var flipsAllBits = flag.Bool("all-bits", false, "flip every bit of the database, not one bit of each byte near a nonzero byte")

// createSmallDatabase returns the path of a database with a compaction, a tombstone, a branch page and an overflow page.
func (s *testStore) createSmallDatabase() string {
	record, err := store.EncodeRecord(wrapperspb.String(strings.Repeat("\x00", os.Getpagesize())))
	require.NoError(s.t, err)
	require.NoError(s.t, s.memberClients[0].Retry(s.ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		response, err := etcd.Txn(ctx).Then(clientv3.OpPut(largeRecordKey, record), clientv3.OpPut("deleted", "")).Commit()
		if err == nil {
			_, err = etcd.Compact(ctx, response.Header.Revision, clientv3.WithCompactPhysical())
		}
		if err == nil {
			_, err = etcd.Delete(ctx, "deleted")
		}
		return err
	}))
	s.writeKeys(5)
	directory := dataDirectory(s.t.TempDir())
	require.NoError(s.t, stageBackup(directory, s.writeBackup()))
	s.killMembers(s.listMembers()...)
	return directory.getDatabasePath(stagingDirectory)
}

// describeDatabase returns the page statistics and entries of the database at path. It has only the length of
// what is compared with other members or the log, and omits the attributes that a member publishes at each start.
func describeDatabase(path string) (string, error) {
	var description strings.Builder
	err := viewDatabase(path, func(transaction *bbolt.Tx) error {
		fmt.Fprintf(&description, "%+v\n", transaction.Cursor().Bucket().Stats())
		return transaction.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			fmt.Fprintf(&description, "bucket %q\n", name)
			return bucket.ForEach(func(key, value []byte) (err error) {
				switch {
				case bytes.Equal(name, schema.Key.Name()):
					fmt.Fprintln(&description, len(key), value != nil)
				case bytes.Equal(name, schema.Members.Name()):
					var member membership.Member
					err = json.Unmarshal(value, &member)
					fmt.Fprintln(&description, string(key), member.ID, len(member.PeerURLs), member.IsLearner)
				case bytes.Equal(name, schema.Meta.Name()) && !bytes.Equal(key, schema.MetaConfStateName) && !bytes.Equal(key, schema.MetaStorageVersionName):
					fmt.Fprintf(&description, "%q %q\n", key, value[8:])
				default:
					fmt.Fprintf(&description, "%q %q\n", key, value)
				}
				return err
			})
		})
	})
	return description.String(), err
}

// rewriteEveryEntry makes bbolt rebuild its free list, replace every page of the database content, and check the result.
func rewriteEveryEntry(t *testing.T, path string, content []byte) {
	require.NoError(t, os.WriteFile(path, content, fileMode))
	defer os.Remove(path)
	database, err := bbolt.Open(path, fileMode, &bbolt.Options{NoSync: true, NoGrowSync: true, NoFreelistSync: true})
	require.NoError(t, err)
	defer database.Close()
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		return transaction.ForEach(func(_ []byte, bucket *bbolt.Bucket) error { return bucket.ForEach(bucket.Put) })
	}))
	require.NoError(t, database.View(func(transaction *bbolt.Tx) (lastErr error) {
		for err := range transaction.Check() {
			lastErr = err
		}
		return lastErr
	}))
}

// findPageIDOffsets returns the offsets in content, the database at path, of the page IDs that lead to revisions.
func findPageIDOffsets(t *testing.T, path string, content []byte) map[int]bool {
	offsets := map[int]bool{}
	require.NoError(t, viewDatabase(path, func(transaction *bbolt.Tx) error {
		name, rootOffset := schema.Key.Name(), int(transaction.Cursor().Bucket().Root())*os.Getpagesize()
		offsets[rootOffset+bytes.Index(content[rootOffset:], name)+len(name)] = true
		branchOffset := int(transaction.Bucket(name).Root()) * os.Getpagesize()
		for index := range int(binary.NativeEndian.Uint16(content[branchOffset+10:])) {
			offsets[branchOffset+pageHeaderBytes+index*elementBytes+8] = true
		}
		return nil
	}))
	return offsets
}

func TestFlippedBitAnywhereIsDetectedOrLeavesDatabaseUsable(t *testing.T) {
	path, copyPath := startTestStore(t, 3).createSmallDatabase(), filepath.Join(t.TempDir(), "db")
	expected, err := describeDatabase(path)
	require.NoError(t, err)
	require.NotRegexp(t, "(BranchPageN|LeafOverflowN):0", expected)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	var flipCount, detectedCount int
	var missedBits []int
	// A page ID that changes only compacted revisions or omits the last ones gives the intact database of another
	// history. See TestPageIDThatSkipsCompactedRevisionsIsDetected and TestOfflineBackupDetectsAbsentLastRevisions.
	isPageID, expectedRevisions := findPageIDOffsets(t, path, content), concatenateUncompactedRevisions(t, path)
	selectsValidHistory := func(offset int) bool {
		return isPageID[offset] && bytes.HasPrefix(expectedRevisions, concatenateUncompactedRevisions(t, path))
	}
	for bitIndex := range 8 * len(content) {
		offset := bitIndex / 8
		isPadding := len(bytes.Trim(content[max(offset-16, 0):min(offset+16, len(content))], "\x00")) == 0
		// The period of 7 bytes selects different bits in equal fields of consecutive elements.
		if !*flipsAllBits && (isPadding || bitIndex%8 != offset%7) {
			continue
		}
		flipBit := func() {
			content[offset] ^= 1 << (bitIndex % 8)
			_, err := file.WriteAt(content[offset:offset+1], int64(offset))
			require.NoError(t, err)
		}
		flipBit()
		flipCount++
		if err := verifyDatabase(path); err != nil {
			require.ErrorIs(t, err, errDamaged)
			detectedCount++
		} else if actual, err := describeDatabase(path); err != nil || actual != expected && !selectsValidHistory(offset) {
			missedBits = append(missedBits, bitIndex)
		} else if offset >= 2*os.Getpagesize() { // Only Tx.Check reads the headers of the two meta pages.
			rewriteEveryEntry(t, copyPath, content)
		}
		flipBit()
	}
	t.Logf("%d bytes, %d flips, %d detected, %d missed", len(content), flipCount, detectedCount, len(missedBits))
	require.Empty(t, missedBits)
	require.NoError(t, verifyDatabase(path))
}

// bbolt's cursor never returns from such a page, and a start reads the member's own database for the comparison.
func TestMemberWithCyclicBranchPageCatchesUp(t *testing.T) {
	s := startTestStore(t, 3)
	s.writeLargeRecord()
	s.writeKeys(5)
	s.writeBackup() // This export makes member 0 flush its database.
	s.killMembers(0)
	content, err := os.ReadFile(s.getDatabasePath(0))
	require.NoError(t, err)
	require.NoError(t, viewDatabase(s.getDatabasePath(0), func(transaction *bbolt.Tx) error {
		rootID := uint64(transaction.Bucket(schema.Key.Name()).Root())
		page := content[rootID*uint64(os.Getpagesize()):]
		require.EqualValues(t, branchPageType, binary.NativeEndian.Uint16(page[8:]))
		binary.NativeEndian.PutUint64(page[pageHeaderBytes+8:], rootID)
		return nil
	}))
	require.NoError(t, os.WriteFile(s.getDatabasePath(0), content, fileMode))
	_, err = s.newGate(0).readOwnChecksums(s.ctx, &clusterpb.ReadChecksumsRequest{})
	require.NoError(t, err)
	s.startMembers(startGated, 0)
	s.requireKeysOn(0)
}
