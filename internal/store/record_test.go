package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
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

func TestRecordChecksumIsCompatibleWithEarlierReleases(t *testing.T) {
	encoded, err := store.EncodeRecord(wrapperspb.String("north"))
	require.NoError(t, err)
	require.ErrorContains(t, store.VerifyValue([]byte(encoded[:len(encoded)-1]+"\x00")), "checksum does not match")
	require.ErrorContains(t, store.VerifyValue([]byte("\x00"+encoded[1:])), "format version is 0")

	// An earlier release parses all bytes after the format version, and writes unknown fields back.
	for _, expected := range []string{"south", ""} {
		var rewritten, decoded wrapperspb.StringValue
		require.NoError(t, proto.Unmarshal([]byte(encoded[1:]), &rewritten))
		require.Equal(t, "north", rewritten.Value)
		rewritten.Value = expected
		value, err := proto.MarshalOptions{}.MarshalAppend([]byte{2}, &rewritten)
		require.NoError(t, err)
		require.NoError(t, store.DecodeRecord(value, &decoded))
		require.Equal(t, expected, decoded.Value)
	}
}
