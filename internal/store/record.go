package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/proto"
)

const (
	// Format is the store's format and the prefix of GenerationKey's value. Adding a protobuf field does not change it;
	// a change that older readers would misinterpret does, and so does a rule that all writers must follow.
	// Raise clusternet's protocolName with it.
	Format = 4
	// EncodingFormat is the last format that has changed the files or the envelope of records, and the first byte of every record.
	// A store of that format only needs upgradeFormat. A new one needs steps in package migration.
	EncodingFormat = 3
)

// recordHeaderBytes has EncodingFormat and the CRC-32 of the rest. The checksum protects the reads between two checkpoints.
const recordHeaderBytes = 1 + crc32.Size

// EncodeRecord returns the stored form of message: the format, a checksum and the protobuf encoding.
func EncodeRecord(message proto.Message) (string, error) {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, recordHeaderBytes), message)
	if err != nil {
		return "", fmt.Errorf("encode %T record: %w", message, err)
	}
	encoded[0] = EncodingFormat
	binary.LittleEndian.PutUint32(encoded[1:], crc32.ChecksumIEEE(encoded[recordHeaderBytes:]))
	return string(encoded), nil
}

// DecodeRecord parses a value that EncodeRecord produced into message.
func DecodeRecord(value []byte, message proto.Message) error {
	switch {
	case len(value) < recordHeaderBytes:
		return fmt.Errorf("decode %T record: value has %d bytes, and the header needs %d", message, len(value), recordHeaderBytes)
	case value[0] != EncodingFormat:
		return fmt.Errorf("decode %T record: format version is %d, this binary reads version %d", message, value[0], EncodingFormat)
	case binary.LittleEndian.Uint32(value[1:]) != crc32.ChecksumIEEE(value[recordHeaderBytes:]):
		return fmt.Errorf("decode record of %d bytes: checksum does not match", len(value))
	}
	if err := proto.Unmarshal(value[recordHeaderBytes:], message); err != nil {
		return fmt.Errorf("decode %T record: %w", message, err)
	}
	return nil
}
