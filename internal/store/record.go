package store

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"
)

// recordFormatVersion is the first byte of every record. Adding a protobuf field
// does not change it; a change that older readers would misinterpret does, and so
// does a rule that all writers must follow, such as raising BarrierKey.
const recordFormatVersion = 2

// EncodeRecord returns the stored form of message: the format version followed
// by the protobuf encoding.
func EncodeRecord(message proto.Message) (string, error) {
	encoded, err := proto.MarshalOptions{}.MarshalAppend([]byte{recordFormatVersion}, message)
	if err != nil {
		return "", fmt.Errorf("encode %T record: %w", message, err)
	}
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
	if err := proto.Unmarshal(value[1:], message); err != nil {
		return fmt.Errorf("decode %T record: %w", message, err)
	}
	return nil
}
