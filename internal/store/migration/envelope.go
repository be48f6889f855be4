package migration

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/galewood-learning/galemeet/internal/store"
)

// A value of format 2 is empty, text, or a record: format2RecordPrefix and a protobuf message. 1bae2d4 starts the message
// with the field format2ChecksumField, the CRC-32 of the rest. When an earlier release rewrites such a record, it moves
// the outdated checksum to the end, so the checksum is then first only if nothing follows it.
const (
	format2RecordPrefix   = "\x02"
	format2ChecksumField  = 2047
	format2ChecksumPrefix = format2RecordPrefix + "\xfd\x7f"
)

// convertValue returns a copy of value, in the current envelope if it is a record.
func convertValue(value []byte) ([]byte, error) {
	fields, isRecord := bytes.CutPrefix(value, []byte(format2RecordPrefix))
	// No text contains the checksum's tag.
	if !isRecord && len(value) > 0 && bytes.HasPrefix(value[1:], []byte(format2ChecksumPrefix[1:])) {
		return nil, fmt.Errorf("record of %d bytes has format %d", len(value), value[0])
	} else if !isRecord {
		return bytes.Clone(value), nil
	}
	if rest, hasChecksum := bytes.CutPrefix(value, []byte(format2ChecksumPrefix)); hasChecksum && len(rest) > crc32.Size &&
		binary.LittleEndian.Uint32(rest) != crc32.ChecksumIEEE(rest[crc32.Size:]) {
		return nil, fmt.Errorf("record of %d bytes: checksum does not match", len(value))
	}
	keptFields := make([]byte, 0, len(fields))
	for len(fields) > 0 {
		number, _, length := protowire.ConsumeField(fields)
		if length < 0 {
			return nil, fmt.Errorf("record of %d bytes: %w", len(value), protowire.ParseError(length))
		}
		if number != format2ChecksumField {
			keptFields = append(keptFields, fields[:length]...)
		}
		fields = fields[length:]
	}
	message := &emptypb.Empty{}
	message.ProtoReflect().SetUnknown(keptFields)
	encoded, err := store.EncodeRecord(message)
	return []byte(encoded), err
}
