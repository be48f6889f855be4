package rtpheader

import "time"

const (
	// UplinkDelayUnit is the resolution of UplinkState.GetDelay.
	UplinkDelayUnit = 40 * time.Millisecond
	// SoundStepPacketCount packets with sound advance UplinkState.GetSoundStep by one.
	SoundStepPacketCount = 12
	// MinLostSoundSteps between two received packets are at least 500 ms of sound.
	MinLostSoundSteps = 3
	// MaxSoundStep is followed by the step 1.
	MaxSoundStep = 63
)

// UplinkState describes a microphone's uplink at one audio packet, as the publisher's forwarder has measured it.
// Only the service's recorder receives it. It is zero if a forwarder on the packet's path does not support it.
type UplinkState uint16

// MakeUplinkState rounds delay down to at most 255 times UplinkDelayUnit. soundStep is from 1 to MaxSoundStep.
func MakeUplinkState(delay time.Duration, soundStep uint8) UplinkState {
	return UplinkState(soundStep)<<8 | UplinkState(min(max(delay/UplinkDelayUnit, 0), 255))
}

// GetDelay returns the longest time by which the uplink may have delayed the packet, beyond its least latency.
func (s UplinkState) GetDelay() time.Duration { return time.Duration(uint8(s)) * UplinkDelayUnit }

// GetSoundStep returns a wrapping counter of the sound that the publisher's transport has sent, or zero if it is unknown.
func (s UplinkState) GetSoundStep() uint8 { return uint8(s >> 8) }

// CountSoundStepsSince returns zero if either state is unknown. previous belongs to the same transport of the publisher.
func (s UplinkState) CountSoundStepsSince(previous UplinkState) int {
	if s.GetSoundStep() == 0 || previous.GetSoundStep() == 0 {
		return 0
	}
	return (int(s.GetSoundStep()) - int(previous.GetSoundStep()) + MaxSoundStep) % MaxSoundStep
}
