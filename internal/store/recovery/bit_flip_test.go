package recovery

import (
	"bytes"
	"encoding/binary"
	"flag"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

var flipsAllBits = flag.Bool("all-bits", false, "flip every bit of the database, not one bit of each byte near a nonzero byte")

// createSmallDatabase stops the store. Member 0 then has a built database with a compaction, a tombstone,
// a branch page, an overflow page and free pages, and writes both before and after its last checkpoint.
func (s *testStore) createSmallDatabase() {
	s.applyOperations(clientv3.OpPut(largeRecordKey, strings.Repeat("\x00", os.Getpagesize())), clientv3.OpPut("deleted", ""))
	path := s.writeBackup()
	s.killMembers(0, 1, 2)
	s.restoreBackup(0, path)
	s.startMembers(startWithRecovery, 0, 1, 2)
	s.applyOperations(clientv3.OpDelete("deleted"))
	s.writeKeys(5)
	s.waitForDatabaseFiles()
	s.killMembers(0, 1, 2)
}

// describeExport returns the messages that a copy of the database at path would accept.
func describeExport(path string, log raftState) (description []byte, err error) {
	err = viewDatabase(path, func(view checkpoint.View) error {
		if err := log.verifyCheckpoint(view); err != nil {
			return err
		}
		return sendState(view, log, func(message *clusterpb.ExportStateResponse) (err error) {
			description, err = proto.MarshalOptions{}.MarshalAppend(description, message)
			return err
		})
	})
	return description, err
}

func TestFlippedBitAnywhereIsDetectedOrChangesNoCopy(t *testing.T) {
	s := startTestStore(t, 3, (*testStore).disableCheckpoints)
	s.createSmallDatabase()
	path := s.getDatabasePath(0)
	log, err := dataDirectory(s.getDirectory(0)).readLog()
	require.NoError(t, err)
	expected, err := describeExport(path, log)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	var flipCount, detectedCount int
	var missedBits []int
	// etcd extends the file by up to 16 MiB of zeros.
	for bitIndex := range 8 * min(len(content), len(bytes.TrimRight(content, "\x00"))+os.Getpagesize()) {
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
		if actual, err := describeExport(path, log); err != nil {
			detectedCount++
		} else if !bytes.Equal(actual, expected) {
			missedBits = append(missedBits, bitIndex)
		}
		flipBit()
	}
	t.Logf("%d bytes, %d flips, %d detected, %d missed", len(content), flipCount, detectedCount, len(missedBits))
	require.Empty(t, missedBits)
	require.Positive(t, detectedCount)
}

// bbolt's cursor never returns from such a page, and a stopped member reads its database for each status.
func TestMemberWithCyclicBranchPageCatchesUp(t *testing.T) {
	s := startTestStore(t, 3)
	s.writeLargeRecord()
	s.writeKeys(5)
	s.writeBackup() // This export makes member 0 flush its database.
	s.killMembers(0)
	content, err := os.ReadFile(s.getDatabasePath(0))
	require.NoError(t, err)
	database, err := bbolt.Open(s.getDatabasePath(0), fileMode, &bbolt.Options{ReadOnly: true})
	require.NoError(t, err)
	require.NoError(t, database.View(func(transaction *bbolt.Tx) error {
		rootID := uint64(transaction.Bucket(schema.Key.Name()).Root())
		page := content[rootID*uint64(os.Getpagesize()):]
		require.EqualValues(t, branchPageType, binary.NativeEndian.Uint16(page[8:]))
		binary.NativeEndian.PutUint64(page[pageHeaderBytes+8:], rootID)
		return nil
	}))
	require.NoError(t, database.Close())
	require.NoError(t, os.WriteFile(s.getDatabasePath(0), content, fileMode))
	require.True(t, s.newManager(0).readStoppedStatus(true).isUnusable)
	s.startMembers(startWithRecovery, 0)
	s.requireKeysOn(0)
}
