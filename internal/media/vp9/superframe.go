package vp9

import (
	"encoding/binary"
	"fmt"
)

const (
	maxSuperframeFrameCount = 8
	// superframeMarker announces an index with 4 bytes per frame size (annex B).
	superframeMarker = 0b110_11_000
	// maxAddedBytes bounds what hiding and indexing add to a frame.
	maxAddedBytes = 12
)

// LayerMerger turns the spatial layers of a stream's pictures into superframes that every decoder plays at full size.
//
// WebRTC encoders mark each layer as shown. libvpx returns only the last one, but FFmpeg's decoder, which Firefox uses, returns
// each. LayerMerger therefore hides the lower layers, which changes no pixel (journal/recording-format.md). The zero value is ready for use.
type LayerMerger struct {
	referenceSizes [referenceCount]Size
}

// MergeFrames returns the superframe of one picture, and its size unless it repeats a frame. It must get every picture from a keyframe on.
func (m *LayerMerger) MergeFrames(frames [][]byte) (superframe []byte, size Size, err error) {
	if len(frames) == 0 || len(frames) > maxSuperframeFrameCount {
		return nil, size, fmt.Errorf("vp9: the picture has %d frames; expected 1 to %d", len(frames), maxSuperframeFrameCount)
	}
	var headers [maxSuperframeFrameCount]frameHeader
	byteCount, topIndex := 0, len(frames)-1
	for index, frame := range frames {
		if headers[index], err = parseFrameHeader(frame, &m.referenceSizes); err != nil {
			return nil, size, err
		}
		for reference := range m.referenceSizes {
			if headers[index].refreshedReferences>>reference&1 == 1 {
				m.referenceSizes[reference] = headers[index].size
			}
		}
		byteCount += len(frame) + maxAddedBytes
	}
	if size = headers[topIndex].size; topIndex == 0 {
		return frames[0], size, nil
	}
	superframe = make([]byte, 0, byteCount)
	superframeIndex := []byte{superframeMarker | byte(topIndex)}
	for index, frame := range frames {
		startOffset := len(superframe)
		if index < topIndex && headers[index].isShown {
			superframe = appendHiddenFrame(superframe, frame, &headers[index], size)
		} else {
			superframe = append(superframe, frame...)
		}
		superframeIndex = binary.LittleEndian.AppendUint32(superframeIndex, uint32(len(superframe)-startOffset))
	}
	return append(append(superframe, superframeIndex...), superframeIndex[0]), size, nil
}

func appendHiddenFrame(buffer, frame []byte, header *frameHeader, renderSize Size) []byte {
	w := bitWriter{data: buffer}
	w.copyBits(frame, 0, header.showFrameOffset)
	w.writeBits(0, 1)
	if header.isKeyframe {
		// Firefox takes the size of the video element from the keyframe.
		w.copyBits(frame, header.showFrameOffset+1, header.renderSizeOffset)
		w.writeBits(1, 1)
		w.writeBits(renderSize.Width-1, 16)
		w.writeBits(renderSize.Height-1, 16)
		w.copyBits(frame, header.renderSizeEndOffset, header.endOffset)
	} else {
		// In a hidden frame, intra_only follows error_resilient_mode.
		w.copyBits(frame, header.showFrameOffset+1, header.showFrameOffset+2)
		w.writeBits(0, 1)
		w.copyBits(frame, header.showFrameOffset+2, header.endOffset)
	}
	return append(w.data, frame[(header.endOffset+7)/8:]...)
}

// bitWriter pads its last byte with zeros.
type bitWriter struct {
	data         []byte
	freeBitCount int
}

func (w *bitWriter) writeBits(value, count int) {
	for shift := count - 1; shift >= 0; shift-- {
		if w.freeBitCount == 0 {
			w.data, w.freeBitCount = append(w.data, 0), 8
		}
		w.freeBitCount--
		w.data[len(w.data)-1] |= byte(value>>shift&1) << w.freeBitCount
	}
}

func (w *bitWriter) copyBits(source []byte, startOffset, endOffset int) {
	for r := (bitReader{source, startOffset}); r.offset < endOffset; {
		w.writeBits(r.readBits(1), 1)
	}
}
