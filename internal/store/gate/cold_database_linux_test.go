package gate

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"
)

func TestVerificationDoesNotReadUncachedPagesSingly(t *testing.T) {
	const pageCount = 4000
	path := filepath.Join(t.TempDir(), "db")
	database, err := bbolt.Open(path, fileMode, nil)
	require.NoError(t, err)
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucket([]byte("test"))
		for index := 0; index < 2*pageCount && err == nil; index++ {
			err = bucket.Put(binary.BigEndian.AppendUint32(nil, uint32(index)), make([]byte, 1500))
		}
		return err
	}))
	require.NoError(t, database.Close())
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	require.NoError(t, verifyDatabase(path))
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	require.Less(t, int(after.Majflt-before.Majflt), pageCount/4, "major page faults")
}
