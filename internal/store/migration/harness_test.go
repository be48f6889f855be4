package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/store"
)

// newTestSource returns a store of the first generation whose last write is the newest of entries.
func newTestSource(t *testing.T, entries ...store.Entry) Source {
	t.Helper()
	revision := int64(1)
	pairs := []*mvccpb.KeyValue{{Key: []byte(store.GenerationKey), Value: []byte("1"), ModRevision: revision}}
	for _, entry := range entries {
		pairs = append(pairs, &mvccpb.KeyValue{Key: []byte(entry.Key), Value: entry.Value, ModRevision: max(1, store.GetRevision(entry.Version))})
		revision = max(revision, store.GetRevision(entry.Version))
	}
	source, err := newSource(pairs, revision)
	require.NoError(t, err)
	return source
}

func newTextEntry(key, value string, revision int64) store.Entry {
	return store.Entry{Key: key, Value: []byte(value), Version: store.NewVersion(store.FirstGeneration, revision)}
}

// newRecordEntry returns message in the envelope of format 2.
func newRecordEntry(t *testing.T, key string, message proto.Message, revision int64) store.Entry {
	t.Helper()
	encoded, err := proto.Marshal(message)
	require.NoError(t, err)
	return newTextEntry(key, format2RecordPrefix+string(encoded), revision)
}

func runSteps(t *testing.T, source Source, steps ...step) *Target {
	t.Helper()
	target, err := applySteps(source, steps)
	require.NoError(t, err)
	return target
}
