package migration

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/galewood-learning/galemeet/internal/store"
)

func TestStepsChangeOnlyTarget(t *testing.T) {
	source := newTestSource(t, newTextEntry("old/a", "1", 7), newTextEntry("old/b", "2", 4), newRecordEntry(t, "obsolete/c", wrapperspb.String("north"), 9))
	target := runSteps(t, source, func(source Source, target *Target) error {
		for entry := range target.List("old/") {
			target.Put(entry.Key+"/renamed", string(entry.Value), entry.Version)
			target.Delete(entry.Key)
		}
		target.DeletePrefix("obsolete/")
		target.Put("other", "3", source.GetVersion())
		return nil
	})
	expected := []store.Entry{newTextEntry("old/a/renamed", "1", 7), newTextEntry("old/b/renamed", "2", 4), newTextEntry("other", "3", 9)}
	require.Equal(t, expected, slices.Collect(target.List("o")))
	require.Equal(t, []store.Entry{newTextEntry("old/a", "1", 7), newTextEntry("old/b", "2", 4)}, slices.Collect(source.List("old/")))
}

func TestVersionOutsideSourceIsRejected(t *testing.T) {
	source := newTestSource(t)
	for _, version := range []uint64{0, source.GetVersion() + 1} {
		_, err := applySteps(source, []step{func(_ Source, target *Target) error {
			return target.PutRecord("key", wrapperspb.String("north"), version)
		}})
		require.ErrorContains(t, err, `migrated key "key" has version`)
	}
}

func TestEveryRecordEnvelopeIsConverted(t *testing.T) {
	const fields = "\x0a\x05north"
	checksumField := "\xfd\x7f" + string(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(fields))))
	for value, expectedText := range map[string]string{
		fields: "north", checksumField + fields: "north", "\x0a\x05south" + checksumField: "south", checksumField: "", "": "",
	} {
		expected, err := store.EncodeRecord(wrapperspb.String(expectedText))
		require.NoError(t, err)
		converted, err := convertValue([]byte(format2RecordPrefix + value))
		require.NoError(t, err)
		require.Equal(t, expected, string(converted))
	}
	_, err := convertValue([]byte(format2RecordPrefix + checksumField + "\x0a\x05south"))
	require.ErrorContains(t, err, "checksum does not match")
	require.ErrorContains(t, VerifyValue([]byte("\x00"+checksumField+fields)), "has format 0")
}
