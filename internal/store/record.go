package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
)

// recordFormatVersion is the first byte of every record. Adding a protobuf field
// does not change it; a change that older readers would misinterpret does, and so
// does a rule that all writers must follow, such as raising BarrierKey.
const recordFormatVersion = 2

// checksumPrefix is recordFormatVersion and the tag of the protobuf field 2047 of type fixed32. That field holds the CRC-32
// of the rest of the record, because the database has no checksums. Earlier releases write none, and ignore the field.
const (
	checksumPrefix      = "\x02\xfd\x7f"
	checksumHeaderBytes = len(checksumPrefix) + crc32.Size
)

// EncodeRecord returns the stored form of message: the format version, a checksum
// and the protobuf encoding.
func EncodeRecord(message proto.Message) (string, error) {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, checksumHeaderBytes), message)
	if err != nil {
		return "", fmt.Errorf("encode %T record: %w", message, err)
	}
	binary.LittleEndian.PutUint32(encoded[copy(encoded, checksumPrefix):], crc32.ChecksumIEEE(encoded[checksumHeaderBytes:]))
	return string(encoded), nil
}

// DecodeRecord parses a value that EncodeRecord produced into message.
func DecodeRecord(value []byte, message proto.Message) error {
	if len(value) == 0 {
		return errors.New("decode record: value is empty")
	}
	if value[0] != recordFormatVersion {
		return fmt.Errorf("decode %T record: format version is %d, this binary reads version %d",
			message, value[0], recordFormatVersion)
	}
	encoded := value[1:]
	// An earlier release that rewrites a record moves the outdated checksum to its end. It is then first only if nothing follows it.
	if len(value) >= checksumHeaderBytes && string(value[:len(checksumPrefix)]) == checksumPrefix {
		encoded = value[checksumHeaderBytes:]
		if len(encoded) > 0 && binary.LittleEndian.Uint32(value[len(checksumPrefix):]) != crc32.ChecksumIEEE(encoded) {
			return fmt.Errorf("decode record of %d bytes: checksum does not match", len(value))
		}
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return fmt.Errorf("decode %T record: %w", message, err)
	}
	return nil
}

// VerifyValue returns an error if value is a record with a wrong checksum or an invalid encoding.
// The store's other values are empty or text.
func VerifyValue(value []byte) error {
	// No text contains the checksum's tag, so it identifies a record whose format version is damaged.
	if len(value) == 0 || value[0] != recordFormatVersion && !bytes.HasPrefix(value[1:], []byte(checksumPrefix[1:])) {
		return nil
	}
	return DecodeRecord(value, &emptypb.Empty{})
}
