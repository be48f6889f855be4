// Package stack sizes the stacks of short goroutines.
package stack

// frameBytes gives a stack of 16 KiB, the largest that the runtime caches per processor.
const frameBytes = 10 << 10

// Grow enlarges the stack of a goroutine that has just started, and is about to call deeply. The runtime would double
// it several times, and adjust every frame each time, which was 9% of a gateway's CPU time (journal/control-plane-cpu.md).
//
//go:noinline
func Grow() {
	if isFrameUsed {
		var frame [frameBytes]byte
		useFrame(&frame)
	}
}

// isFrameUsed is always false. The compiler cannot know that, so Grow has its frame but never clears it.
var isFrameUsed bool

//go:noinline
func useFrame(*[frameBytes]byte) {}
