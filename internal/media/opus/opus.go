// Package opus joins and splits the frames of Opus packets (RFC 6716, section 3) without decoding them.
package opus

import (
	"iter"
	"strings"
)

const (
	// FrameTicks is the length of a frame of 20 ms in RTP timestamp units.
	FrameTicks = 960
	// FrameMs is the same length in milliseconds.
	FrameMs = 20
	// SpeechTOC is the first byte of a packet with one fullband mono frame of 20 ms.
	SpeechTOC = 15 << 3

	codeMask = 3
	// codeFrameList is the code of a packet whose second byte holds its frame count.
	codeFrameList    = 3
	variableSizeFlag = 0x80
	frameCountMask   = 0x3f
	// maxJoinedFrameBytes is the longest frame whose length takes one byte: 100 kbps.
	maxJoinedFrameBytes = 251
	maxPacketMs         = 120
)

// CanJoin reports whether both packets hold one frame of 20 ms, in the same mode.
func CanJoin(first, next []byte) bool {
	isShortFrame := func(packet []byte) bool { return len(packet) > 1 && len(packet)-1 <= maxJoinedFrameBytes }
	if !isShortFrame(first) || !isShortFrame(next) || first[0] != next[0] || first[0]&codeMask != 0 {
		return false
	}
	return getFrameDurationUs(first[0]) == 1000*FrameMs
}

// AppendJoined appends one packet with the frames of up to six packets that CanJoin accepts.
func AppendJoined(buffer []byte, packets [][]byte) []byte {
	buffer = append(buffer, packets[0][0]|codeFrameList, variableSizeFlag|byte(len(packets)))
	for _, packet := range packets[:len(packets)-1] {
		buffer = append(buffer, byte(len(packet)-1))
	}
	for _, packet := range packets {
		buffer = append(buffer, packet[1:]...)
	}
	return buffer
}

// CountFrames returns the number of frames in a packet of the form that AppendJoined writes, and 1 for any other.
func CountFrames(packet []byte) int {
	if len(packet) < 2 || packet[0]&codeMask != codeFrameList || packet[1]&^frameCountMask != variableSizeFlag {
		return 1
	}
	return max(int(packet[1]&frameCountMask), 1)
}

// IterateFrames yields the frames of a packet with one frame, or of one that AppendJoined has written.
func IterateFrames(packet []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		frameCount, headerBytes := CountFrames(packet), 1
		if frameCount > 1 {
			headerBytes += frameCount
		}
		if len(packet) < headerBytes {
			return
		}
		frames := packet[headerBytes:]
		for _, length := range packet[min(2, headerBytes):headerBytes] {
			if int(length) > len(frames) || !yield(frames[:length]) {
				return
			}
			frames = frames[length:]
		}
		yield(frames)
	}
}

// MakeSingleFramePacket returns the packet for one result of IterateFrames, whose own packet starts with tocByte.
func MakeSingleFramePacket(tocByte byte, frame []byte) []byte {
	return append([]byte{tocByte &^ codeMask}, frame...)
}

// GetDurationMs returns the duration of a packet. It returns zero if that is invalid or no whole number of milliseconds.
func GetDurationMs(packet []byte) int64 {
	if len(packet) == 0 {
		return 0
	}
	frameCount := [...]int64{1, 2, 2, 0}[packet[0]&codeMask]
	if frameCount == 0 && len(packet) > 1 {
		frameCount = int64(packet[1] & frameCountMask)
	}
	if durationUs := frameCount * getFrameDurationUs(packet[0]); durationUs%1000 == 0 && durationUs <= 1000*maxPacketMs {
		return durationUs / 1000
	}
	return 0
}

func getFrameDurationUs(tocByte byte) int64 {
	const firstHybridConfiguration, firstCELTConfiguration = 12, 16
	switch configuration := tocByte >> 3; {
	case configuration < firstHybridConfiguration:
		return max(20_000*int64(configuration%4), 10_000)
	case configuration < firstCELTConfiguration:
		return 10_000 << (configuration % 2)
	default:
		return 2_500 << (configuration % 4)
	}
}

// MakeSilence returns the longest packet of silent frames of FrameMs that lasts at most maxDurationMs, which is at least FrameMs.
func MakeSilence(maxDurationMs int64) []byte {
	const fullbandCELTTOC, silentFrame = 31 << 3, "\xff\xfe"
	frameCount := min(maxDurationMs, maxPacketMs) / FrameMs
	return append([]byte{fullbandCELTTOC | codeFrameList, byte(frameCount)}, strings.Repeat(silentFrame, int(frameCount))...)
}
