package gateway_test

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store/migration"
	"github.com/galewood-learning/galemeet/internal/store/migration/format2pb"
)

// shiftTimes adds shift, which is whole seconds, to each date, and to each Unix millisecond near
// fixtureTime that is written as a varint or as a decimal number. No length changes.
func shiftTimes(content []byte, fixtureTime time.Time, shift time.Duration) []byte {
	const layout = "2006-01-02T15:04:05"
	shiftUnixMs := func(unixMs int64) int64 {
		if time.UnixMilli(unixMs).Sub(fixtureTime).Abs() > 4*time.Hour {
			return unixMs
		}
		return unixMs + shift.Milliseconds()
	}
	content = regexp.MustCompile(`\d{4}-\d\d-\d\dT\d\d(:\d\d:\d\d)?|[1-9]\d{12}`).ReplaceAllFunc(content, func(text []byte) []byte {
		if date, err := time.Parse(layout[:len(text)], string(text)); err == nil {
			return date.Add(shift).AppendFormat(nil, layout[:len(text)])
		}
		unixMs, _ := strconv.ParseInt(string(text), 10, 64)
		return strconv.AppendInt(nil, shiftUnixMs(unixMs), 10)
	})
	for offset := range content {
		if value, length := binary.Uvarint(content[offset:]); length > 0 && shiftUnixMs(int64(value)) != int64(value) {
			binary.PutUvarint(content[offset:], uint64(shiftUnixMs(int64(value))))
		}
	}
	return content
}

// convertFormat2Backup applies convert to each revision in backup, and returns the path of the result.
func convertFormat2Backup(t *testing.T, backup []byte, convert func([]byte) []byte) string {
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, backup[len(migration.BackupHeader):len(backup)-sha256.Size], 0o600))
	database, err := bbolt.Open(path, 0o600, nil)
	require.NoError(t, err)
	err = database.Update(func(transaction *bbolt.Tx) error {
		bucket, converted := transaction.Bucket(schema.Key.Name()), map[string][]byte{}
		err := bucket.ForEach(func(revision, value []byte) (err error) {
			pair := &mvccpb.KeyValue{}
			require.NoError(t, proto.Unmarshal(value, pair))
			pair.Key, pair.Value = convert(pair.Key), convertFormat2Value(t, pair, convert)
			converted[string(revision)], err = proto.Marshal(pair)
			return err
		})
		for revision, value := range converted {
			err = errors.Join(err, bucket.Put([]byte(revision), value))
		}
		return err
	})
	require.NoError(t, errors.Join(err, database.Close()))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content = append([]byte(migration.BackupHeader), content...)
	checksum := sha256.Sum256(content)
	require.NoError(t, os.WriteFile(path, append(content, checksum[:]...), 0o600))
	return path
}

// convertFormat2Value applies convert to the value of pair, also inside compressed events, and corrects its checksum if it has one.
func convertFormat2Value(t *testing.T, pair *mvccpb.KeyValue, convert func([]byte) []byte) []byte {
	const recordPrefix, checksumTag = "\x02", "\xfd\x7f"
	fields, isRecord := bytes.CutPrefix(pair.Value, []byte(recordPrefix))
	if !isRecord {
		return convert(pair.Value)
	}
	fields, hasChecksum := bytes.CutPrefix(fields, []byte(checksumTag))
	if hasChecksum {
		fields = fields[crc32.Size:]
	}
	switch string(pair.Key[:2]) {
	case "q/":
		fields = convertBlocks(t, fields, &format2pb.QueueRecord{}, convert)
	case "a/":
		fields = convertBlocks(t, fields, &format2pb.ArchiveRecord{}, convert)
	default:
		fields = convert(fields)
	}
	if hasChecksum {
		fields = append(binary.LittleEndian.AppendUint32([]byte(checksumTag), crc32.ChecksumIEEE(fields)), fields...)
	}
	return append([]byte(recordPrefix), fields...)
}

type blockRecord interface {
	proto.Message
	GetBlocks() []*clusterpb.EventBlock
}

func convertBlocks(t *testing.T, fields []byte, record blockRecord, convert func([]byte) []byte) []byte {
	original := proto.Clone(record).(blockRecord)
	require.NoError(t, errors.Join(proto.Unmarshal(fields, original), proto.Unmarshal(convert(fields), record)))
	for index, block := range original.GetBlocks() {
		events, readErr := io.ReadAll(flate.NewReader(bytes.NewReader(block.Content)))
		var content bytes.Buffer
		compressor, err := flate.NewWriter(&content, flate.DefaultCompression)
		require.NoError(t, errors.Join(readErr, err))
		_, err = compressor.Write(convert(events))
		require.NoError(t, errors.Join(err, compressor.Close()))
		record.GetBlocks()[index].Content = content.Bytes()
	}
	encoded, err := proto.Marshal(record)
	require.NoError(t, err)
	return encoded
}
