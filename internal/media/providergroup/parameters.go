package providergroup

import "time"

const (
	// congestedQueueDelay is the queueing delay at which a member counts as congested. It is above the
	// jitter that remains in the minimum of a report, and far below the size of a provider's queue.
	congestedQueueDelay = 15 * time.Millisecond

	// exceededQueueDelay is more than a ramp of padding causes, so the media alone exceeds the capacity.
	exceededQueueDelay = 3 * congestedQueueDelay

	// A group becomes limited when entryShare of its local members, and minCongestedCount members in the fleet, have
	// been congested with more than randomLossShare of loss for entryDuration. Delay alone may be a longer route, and
	// downloads on separate lines can look alike for a moment. If unanimousShare of the members is congested at one
	// queue, an eighth of that time suffices, and so does a queue that has grown.
	entryDuration     = 800 * time.Millisecond
	unanimousShare    = 0.8
	entryShare        = 0.3
	minCongestedCount = 4
	randomLossShare   = 0.05

	// A loop whose own members show no congestion becomes limited once minFleetLimitedCount members of other loops are.
	minFleetLimitedCount = 12

	// A delay that has risen minRiseCount times is a growing queue. A longer route causes one rise, and jitter may add another.
	minRiseCount = 3

	// sharpQueueVariation is the coefficient of variation among the delays at a queue that neither fills nor drains.
	sharpQueueVariation = 0.15

	// Among n local members, entryShare rises by entrySamplingError/sqrt(n), up to maxEntryShare. That is
	// two standard deviations: a few of ten viewers often have a download at the same time.
	entrySamplingError = 0.9
	maxEntryShare      = 0.7

	// commonQueueTimeout outlasts a keyframe or a drain, during which the delays at one queue differ.
	commonQueueTimeout = time.Second

	// episodeShare is the share of the limited members that must be congested to start an episode.
	episodeShare = 0.5

	// signalDecay is the weight that the recent signals keep at each tick.
	signalDecay = 0.5

	// peakDecay lets the count of reporting members outlast an overload of a few seconds.
	peakDecay = 0.995

	// measurementDuration is the time over which the capacity is measured while the queue stands.
	// The reports of a standing queue must cover minMeasuredShare of the members' time in it.
	measurementDuration = 200 * time.Millisecond
	minMeasuredShare    = 0.4

	// targetLoad is the media's share of the measured capacity. The rest drains keyframes and ramps.
	targetLoad = 0.91

	// A cut also leaves room to drain the queue within drainDuration.
	drainDuration = time.Second

	// baseShareGain is the base layers' share over that of the enhancement layers. An error of the
	// measurement then costs resolution and not a tile.
	baseShareGain = 1.1

	// Above overloadLossShare the share is cut to overloadLoad, because every viewer then needs a
	// keyframe at once.
	overloadLossShare = 0.1
	overloadLoad      = 0.55

	// A queue above overloadQueueDelay whose packets take overloadGrowth times longer to arrive than to leave
	// is about to overflow, and gets the same cut. Below drainingGrowth it is draining.
	overloadQueueDelay = 100 * time.Millisecond
	overloadGrowth     = 1.2
	drainingGrowth     = 0.98

	// Tiles pause for that cut only above overloadQueueDelay or pauseLossShare. Otherwise their keyframes get through.
	pauseLossShare = 0.3

	// overloadDuration is the time that the members need to follow such a cut. The share then returns to cautiousLoad.
	overloadDuration = 1100 * time.Millisecond
	cautiousLoad     = 0.78

	// If base layers alone exceed cautiousLoad, the cut suspends some for baseCutDuration. They then have
	// time for a keyframe within the 2 s of a downshift.
	baseCutDuration = 600 * time.Millisecond

	// After a fall of the capacity, base layers have no dither for ditherPauseDuration, in which the downshift
	// completes. The dither then returns within ditherReturnDuration.
	ditherPauseDuration  = 1500 * time.Millisecond
	ditherReturnDuration = 2 * time.Second

	// shareDeadband is the relative error of the share that is not worth layer switches.
	shareDeadband = 0.025

	// minShareKbps is below any base layer. At this share the members' own controllers take over.
	minShareKbps = 100

	// agreementDelay is the time in which the fleet's totals come to include every loop's measurement.
	agreementDelay = 400 * time.Millisecond

	// switchDuration is the time for the keyframes after a change of the share.
	switchDuration = 600 * time.Millisecond

	// raiseGain is the part of the distance to a higher target that the share covers in one tick.
	raiseGain = 0.1

	// After t seconds, a ramp adds rampSlope*t + rampAcceleration*t³ of the share to what targetLoad leaves. It
	// reaches an unchanged capacity gently, and a changed one soon.
	rampSlope        = 0.15
	rampAcceleration = 0.4

	// For holdDuration after its latest measurement, a group whose demand fits keeps its share at that demand. It may
	// have fallen only for a while, as during a screen share.
	holdDuration = time.Minute

	// The link must carry a loop's whole demand for proofDuration before that loop takes it. Other loops
	// may have started their ramps a second later, and need their part too.
	// localProofDuration applies if this loop has all limited members.
	proofDuration      = 1500 * time.Millisecond
	localProofDuration = 600 * time.Millisecond

	// A link has recovered if bursts prove recoveryGain times both their rate in the latest episode and the demand of all
	// limited members. Bursts overstate a shared link by less.
	recoveryGain = 2

	// A delay that stays constant for foreignDelayTimeout, with no more than randomLossShare of loss, is not the
	// media's. The group then reacts only to overload for foreignDelayHold.
	foreignDelayTimeout = 2 * time.Second
	foreignDelayHold    = 20 * time.Second
	// A queue of up to exceededQueueDelay drops nothing and causes no cut. The fleet's smaller steps only just outpace a
	// slow decline of the capacity, whose queue then stays constant for longer.
	shortForeignDelayTimeout = 2 * foreignDelayTimeout
)
