package recovery

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/store/checkpoint"
)

func TestVerificationDoesNotReadUncachedPagesSingly(t *testing.T) {
	const pageCount = 4000
	path := filepath.Join(t.TempDir(), "db")
	database, err := bbolt.Open(path, fileMode, nil)
	require.NoError(t, err)
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		_, err := transaction.CreateBucket(schema.Meta.Name())
		require.NoError(t, err)
		bucket, err := transaction.CreateBucket(schema.Key.Name())
		for index := 0; index < 2*pageCount && err == nil; index++ {
			value, marshalErr := proto.Marshal(&mvccpb.KeyValue{Key: []byte("key"), ModRevision: int64(index), Value: make([]byte, 1500)})
			require.NoError(t, marshalErr)
			err = bucket.Put(checkpoint.EncodeRevision(int64(index)), value)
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
	require.NoError(t, viewDatabase(path, func(view checkpoint.View) error {
		_, err := view.ComputeHash(t.Context(), 0, view.LastRevision)
		return err
	}))
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	require.Less(t, int(after.Majflt-before.Majflt), pageCount/4, "major page faults")
}
