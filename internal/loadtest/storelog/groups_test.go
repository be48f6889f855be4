package storelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/store"
)

func TestSourceRegainsMeetingsOnlyFromShardThatHasNotServed(t *testing.T) {
	recorder := &Recorder{}
	source := &group{Recorder: recorder}
	checkEntry := func(entry store.Entry) error {
		_, err := source.checkFences([]store.Entry{entry}, false)
		return err
	}
	record, cancellation := store.Entry{Key: store.GetShardKey(1)}, store.Entry{Key: store.GetShardKey(1), IsDeleted: true}
	write := store.Entry{Key: store.AssignmentPrefix + "math"}

	require.NoError(t, checkEntry(record))
	require.ErrorContains(t, checkEntry(write), "belongs to another shard")
	require.NoError(t, checkEntry(cancellation))
	require.NoError(t, checkEntry(write))

	require.NoError(t, checkEntry(record))
	recorder.groups[1].version = 1
	require.ErrorContains(t, checkEntry(cancellation), "which has served")
}
