package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/galewood-learning/galemeet/internal/store"
)

func TestRecordRoundTripsAndRejectsUnknownFormat(t *testing.T) {
	encoded, err := store.EncodeRecord(wrapperspb.String("north"))
	require.NoError(t, err)
	var decoded wrapperspb.StringValue
	require.NoError(t, store.DecodeRecord([]byte(encoded), &decoded))
	require.Equal(t, "north", decoded.Value)
	require.ErrorContains(t, store.DecodeRecord([]byte("\x01"+encoded[1:]), &decoded), "format version is 1")
}

func TestLargestVersionIsExactInJSON(t *testing.T) {
	version := store.NewVersion(store.MaxGeneration, 1<<40-1)
	require.Equal(t, uint64(1<<53-1), version)
	require.Equal(t, uint64(store.MaxGeneration), store.GetGeneration(version))
	require.Equal(t, int64(1<<40-1), store.GetRevision(version))
}

func FuzzParseStoredData(f *testing.F) {
	f.Add(store.GetRosterPrefix("math")+"head", []byte{2, 10, 1, 'a'})
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		_ = store.DecodeRecord(value, &wrapperspb.StringValue{})
		if meetingID, suffix, isRosterKey := store.ParseRosterKey(key); isRosterKey {
			require.Equal(t, key, store.GetRosterPrefix(meetingID)+suffix)
		}
	})
}

func TestEveryFlippedBitOfRecordIsDetected(t *testing.T) {
	encoded, err := store.EncodeRecord(wrapperspb.String("north"))
	require.NoError(t, err)
	for bitIndex := range 8 * len(encoded) {
		value := []byte(encoded)
		value[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.Error(t, store.DecodeRecord(value, &wrapperspb.StringValue{}), "bit %d", bitIndex)
	}
}

func TestGenerationOfAnotherFormatIsRejected(t *testing.T) {
	generation, err := store.ParseGeneration([]byte("4:7"))
	require.NoError(t, err)
	require.EqualValues(t, 7, generation)
	for _, value := range []string{"7", "3:7", "5:7"} {
		_, err := store.ParseGeneration([]byte(value))
		require.ErrorContains(t, err, "does not have format 4")
	}
}
