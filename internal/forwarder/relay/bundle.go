package relay

import "encoding/binary"

// A bundle is the content of one datagram: encoded messages of one meeting, each preceded by its length.
const (
	// MaxBundleBytes keeps a bundle of several messages within an IPv6 path MTU of 1,450 bytes, that of VXLAN.
	MaxBundleBytes = 1450 - 48 - OverheadBytes
	// LengthBytes is the size that a bundle adds to each message.
	LengthBytes = 2
)

// AppendToBundle appends an encoded message to bundle.
func AppendToBundle(bundle, encoded []byte) []byte {
	return append(binary.BigEndian.AppendUint16(bundle, uint16(len(encoded))), encoded...)
}

// SplitBundle returns the first encoded message of bundle and the rest. Both are empty if bundle is truncated.
func SplitBundle(bundle []byte) (encoded, remainder []byte) {
	if len(bundle) < LengthBytes {
		return nil, nil
	}
	end := LengthBytes + int(binary.BigEndian.Uint16(bundle))
	if end > len(bundle) {
		return nil, nil
	}
	return bundle[LengthBytes:end], bundle[end:]
}

// PeekMeetingKey returns the meeting of a bundle, or zero if it is truncated.
func PeekMeetingKey(bundle []byte) MeetingKey {
	if encoded, _ := SplitBundle(bundle); len(encoded) >= headerBytes {
		return parseMeetingKey(encoded)
	}
	return 0
}
