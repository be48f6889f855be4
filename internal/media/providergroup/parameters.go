package providergroup

import "time"

const (
	// congestedQueueDelay is the queueing delay at which a member counts as congested. It is above the
	// jitter that remains in the minimum of a report, and far below the size of a provider's queue.
	congestedQueueDelay = 15 * time.Millisecond

	// exceededQueueDelay is more than a ramp of padding causes, so the media alone exceeds the capacity.
	exceededQueueDelay = 3 * congestedQueueDelay

	// A group becomes limited when entryShare of its local members, and minCongestedCount members in
	// the fleet, are congested, and they have entryLossShare more loss than usual or entryQueueDelay.
	// Delay alone may be a longer route. That must last entryDuration. Downloads on separate lines
	// can look alike for a moment, so the time counts twice if the delays vary by less than
	// sharpQueueVariation, and eight times if unanimousShare of the members is congested, within
	// unanimousQueueVariation. Then it also suffices that the queue has grown.
	entryDuration           = 800 * time.Millisecond
	sharpQueueVariation     = 0.15
	unanimousQueueVariation = 0.35
	unanimousShare          = 0.8
	entryShare              = 0.3
	minCongestedCount       = 12
	entryLossShare          = 0.02
	entryQueueDelay         = 250 * time.Millisecond

	// Among n local members, entryShare rises by entrySamplingError/sqrt(n), up to maxEntryShare. That is
	// two standard deviations: a few of ten viewers often have a download at the same time.
	entrySamplingError = 0.9
	maxEntryShare      = 0.7

	// episodeShare is the share of the limited members that must be congested to start an episode.
	episodeShare = 0.5

	// signalDecay is the weight that the recent signals keep at each tick, and usualLossGain the
	// weight of one tick in the loss that the group has without congestion.
	signalDecay   = 0.5
	usualLossGain = 0.01

	// peakDecay lets the count of reporting members outlast an overload of a few seconds.
	peakDecay = 0.995

	// measurementDuration is the time at the start of an episode over which the capacity is measured.
	measurementDuration = 200 * time.Millisecond

	// targetLoad is the media's share of the measured capacity. The rest drains keyframes and ramps.
	targetLoad = 0.89

	// Above overloadLossShare the share is cut to overloadLoad, because every viewer then needs a
	// keyframe at once.
	overloadLossShare = 0.1
	overloadLoad      = 0.55

	// A queue whose packets take overloadGrowth times longer to arrive than to leave is about to overflow,
	// and gets the same cut. Below drainingGrowth it is draining.
	overloadGrowth = 1.2
	drainingGrowth = 0.98

	// overloadDuration is the time that the members need to follow such a cut.
	overloadDuration = 1100 * time.Millisecond

	// shareDeadband is the relative error of the share that is not worth layer switches.
	shareDeadband = 0.045

	// A measurement without loss has the weight smoothingGain, unless it is smoothingRange times higher
	// than the last. Keyframes disturb it, and every change of the share causes more keyframes.
	smoothingGain  = 0.4
	smoothingRange = 1.12

	// After steadyMeasurementCount such measurements, a higher one below urgentRaiseGain counts only if
	// the next one repeats it. A queue that drains after a stall looks like more capacity.
	steadyMeasurementCount = 2

	// urgentRaiseGain is the rise of the share that starts before the fleet has agreed on it.
	urgentRaiseGain = 1.5

	// minShareKbps is below any base layer. At this share the members' own controllers take over.
	minShareKbps = 100

	// restDuration lets the queue drain and the fleet agree on a measurement. settleDuration is the
	// further time for the layer switches after a change of the share.
	restDuration   = 500 * time.Millisecond
	settleDuration = 500 * time.Millisecond

	// raiseDuration spreads the keyframes of a raise.
	raiseDuration = 800 * time.Millisecond

	// The ramp starts at rampStep of the share, which is still below an unchanged capacity.
	rampStep = 0.08

	// It rises by rampSlope of the share per second, which reaches an unchanged capacity gently.
	// After rampKnee the capacity has changed, and rampAcceleration per second squared is added.
	rampSlope        = 0.3
	rampKnee         = 700 * time.Millisecond
	rampAcceleration = 1.2

	// paddingLag is the mean time until a member applies the ramp: it does so on feedback.
	paddingLag = 30 * time.Millisecond

	// After maxIneffectiveCutCount cuts that did not lower the delay to drainedQueueShare, with no more
	// than randomLossShare of loss, the delay is not the media's. The group then reacts only to overload
	// for foreignDelayHold.
	// The last cut goes to decisiveLoad, so that a capacity that keeps falling is not mistaken for this.
	decisiveLoad           = 0.72
	drainedQueueShare      = 0.8
	randomLossShare        = 0.05
	maxIneffectiveCutCount = 2
	foreignDelayHold       = 20 * time.Second
)
