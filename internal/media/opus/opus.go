// Package opus joins and splits the frames of Opus packets (RFC 6716, section 3) without decoding them.
package opus

import "iter"

const (
	// FrameTicks is the length of a frame of 20 ms in RTP timestamp units.
	FrameTicks = 960
	// SpeechTOC is the first byte of a packet with one fullband mono frame of 20 ms.
	SpeechTOC = 15 << 3

	codeMask = 3
	// codeFrameList is the code of a packet whose second byte holds its frame count.
	codeFrameList    = 3
	variableSizeFlag = 0x80
	frameCountMask   = 0x3f
	// maxJoinedFrameBytes is the longest frame whose length takes one byte: 100 kbps.
	maxJoinedFrameBytes = 251
)

// CanJoin reports whether both packets hold one frame of 20 ms, in the same mode.
func CanJoin(first, next []byte) bool {
	isShortFrame := func(packet []byte) bool { return len(packet) > 1 && len(packet)-1 <= maxJoinedFrameBytes }
	if !isShortFrame(first) || !isShortFrame(next) || first[0] != next[0] || first[0]&codeMask != 0 {
		return false
	}
	const firstHybridConfiguration, firstCELTConfiguration = 12, 16
	switch configuration := first[0] >> 3; {
	case configuration < firstHybridConfiguration:
		return configuration%4 == 1
	case configuration < firstCELTConfiguration:
		return configuration%2 == 1
	default:
		return configuration%4 == 3
	}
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
