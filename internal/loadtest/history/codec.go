package history

import (
	"encoding/binary"
	"errors"
	"time"
)

var errTruncatedRecord = errors.New("truncated record")

// codec encodes or decodes the fields that it is shown, so that each record lists its fields once.
type codec struct {
	// buffer grows while encoding and is consumed while decoding.
	buffer     []byte
	isDecoding bool
	// isFormat1 omits the fields that format version 2 added.
	isFormat1 bool
	err       error
}

type integer interface {
	~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

func (c *codec) codeVarint(value uint64) uint64 {
	if !c.isDecoding {
		c.buffer = binary.AppendUvarint(c.buffer, value)
		return value
	}
	value, length := binary.Uvarint(c.buffer)
	if length <= 0 {
		c.buffer, c.err = nil, errTruncatedRecord
		return 0
	}
	c.buffer = c.buffer[length:]
	return value
}

// codeSigned uses the zigzag encoding, in which small negative values are short.
func (c *codec) codeSigned(value int64) int64 {
	zigzag := c.codeVarint(uint64(value<<1 ^ value>>63))
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func codeInteger[T integer](c *codec, value *T) {
	if coded := T(c.codeVarint(uint64(*value))); c.isDecoding {
		*value = coded
	}
}

// codeDelta codes value relative to base, which the reader must already know.
func codeDelta[T integer](c *codec, value *T, base T) {
	if delta := c.codeSigned(int64(*value) - int64(base)); c.isDecoding {
		*value = T(int64(base) + delta)
	}
}

func (c *codec) codeTime(value *time.Duration) { c.codeTimeDelta(value, 0) }

func (c *codec) codeTimeDelta(value *time.Duration, base time.Duration) {
	if delta := c.codeSigned(value.Microseconds() - base.Microseconds()); c.isDecoding {
		*value = time.Duration(base.Microseconds()+delta) * time.Microsecond
	}
}

// codeFlags packs up to seven booleans into one byte.
func (c *codec) codeFlags(flags ...*bool) {
	var packed uint64
	for index, flag := range flags {
		if *flag {
			packed |= 1 << index
		}
	}
	if packed = c.codeVarint(packed); c.isDecoding {
		for index, flag := range flags {
			*flag = packed>>index&1 == 1
		}
	}
}

// codeLength codes the length of a list. An element takes at least one byte, which bounds what a
// corrupt length can allocate.
func (c *codec) codeLength(length int) int {
	coded := c.codeVarint(uint64(length))
	if c.isDecoding && coded > uint64(len(c.buffer)) {
		c.buffer, c.err = nil, errTruncatedRecord
		return 0
	}
	return int(coded)
}

func codeString[T ~string](c *codec, value *T) {
	length := c.codeLength(len(*value))
	if !c.isDecoding {
		c.buffer = append(c.buffer, *value...)
		return
	}
	*value, c.buffer = T(c.buffer[:length]), c.buffer[length:]
}

// codeListLength codes the length of a list and, when decoding, allocates it.
func codeListLength[T any](c *codec, list *[]T) {
	if length := c.codeLength(len(*list)); c.isDecoding && length > 0 {
		*list = make([]T, length)
	}
}

func codeList[T any](c *codec, list *[]T, codeElement func(*codec, *T)) {
	codeListLength(c, list)
	for index := range *list {
		codeElement(c, &(*list)[index])
	}
}
