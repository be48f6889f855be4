package testbed

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
)

// Layouts of scenarios/defaults.yaml.
var (
	SpeakerOnly      = Layout{MainMaxLayer: 2}
	SpeakerWithStrip = Layout{MainMaxLayer: 2, ThumbnailCount: 4}
	Phone            = Layout{MainMaxLayer: 1, ThumbnailCount: 1}
	Gallery9         = Layout{ThumbnailCount: 8}
)

type linkClass struct {
	name                       string
	share                      float64
	minKbps, maxKbps           float64
	minRTTMs, maxRTTMs         float64
	jitterMs, queueMs          float64
	lossRate, meanBurstPackets float64
}

// linkClasses are those of scenarios/defaults.yaml.
var linkClasses = []linkClass{
	{"fiber", 0.3, 50000, 300000, 8, 30, 1, 50, 0.0001, 1},
	{"cable", 0.45, 8000, 100000, 18, 50, 6, 200, 0.004, 2},
	{"dsl", 0.15, 1200, 10000, 30, 70, 4, 300, 0.001, 1},
	{"mobile", 0.1, 1000, 15000, 40, 100, 12, 300, 0.01, 2},
}

// Case is a named scenario generator.
type Case struct {
	Name string
	// Build returns the scenario with about viewerCount viewers.
	Build func(seed uint64, viewerCount int) Scenario
}

// Cases lists the standard conditions for viewers on their own links. Each applies to the default
// link classes and a mix of layouts for a minute.
var Cases = []Case{
	{"steady", buildClasses(func(*rand.Rand, *Viewer) {})},
	{"narrow", buildClasses(func(random *rand.Rand, v *Viewer) { v.Downlink.RateKbps = drawLogUniform(random, 275, 1000) })},
	{"steps", buildClasses(addRandomSteps)},
	{"steps-deep-queue", buildClasses(func(random *rand.Rand, v *Viewer) {
		v.Downlink.QueueDuration = time.Second
		addRandomSteps(random, v)
	})},
	{"steps-policer", buildClasses(func(random *rand.Rand, v *Viewer) {
		v.Downlink.TokenBucketBytes, v.Downlink.QueueBytes = 30_000, link.MinQueueBytes
		addRandomSteps(random, v)
	})},
	{"steps-lost-feedback", buildClasses(func(random *rand.Rand, v *Viewer) {
		v.Uplink.LossRate, v.Uplink.MeanLossBurstPackets = 0.2, 2
		addRandomSteps(random, v)
	})},
	{"steps-lost-keyframe-request", func(seed uint64, viewerCount int) Scenario {
		scenario := buildClasses(addRandomSteps)(seed, viewerCount)
		scenario.KeyframeRequestLossRate = 0.1
		return scenario
	}},
	{"steps-frequent-keyframes", func(seed uint64, viewerCount int) Scenario {
		scenario := buildClasses(addRandomSteps)(seed, viewerCount)
		scenario.KeyframeInterval = time.Second
		return scenario
	}},
	{"steps-long-rtt", buildClasses(func(random *rand.Rand, v *Viewer) {
		v.Downlink.Delay, v.Uplink.Delay = 100*time.Millisecond, 100*time.Millisecond
		addRandomSteps(random, v)
	})},
	{"slow-ramp", buildClasses(addSlowRamp)},
	{"random-loss", buildClasses(addImpairment(func(c *link.Config) { c.LossRate, c.MeanLossBurstPackets = 0.03, 2 }))},
	{"jitter", buildClasses(addImpairment(func(c *link.Config) { c.Jitter = 30 * time.Millisecond }))},
	{"rtt-step", buildClasses(addImpairment(func(c *link.Config) { c.Delay += 50 * time.Millisecond }))},
	{"reordering", buildClasses(addImpairment(func(c *link.Config) { c.ReorderRate, c.DuplicateRate = 0.02, 0.01 }))},
	{"stalls", buildClasses(addStalls)},
	{"steps-beside-download", buildClasses(func(random *rand.Rand, v *Viewer) {
		v.Downlink.RateKbps, v.Downlink.QueueDuration = drawLogUniform(random, 5000, 10000), 50*time.Millisecond
		addRandomSteps(random, v)
		for index := range v.Changes {
			v.Changes[index].HasCrossTraffic = true
		}
		v.Changes = append([]Change{{At: 10 * time.Second, HasCrossTraffic: true}}, v.Changes...)
	})},
	{"simultaneous-downloads", buildClasses(func(random *rand.Rand, v *Viewer) {
		if v.Cohort != "fiber" {
			addRandomSteps(random, v)
			return
		}
		v.Downlink.RateKbps = drawLogUniform(random, 20000, 60000)
		for start := 10 * time.Second; start < time.Minute; start += 20 * time.Second {
			v.Changes = append(v.Changes, Change{At: start, HasCrossTraffic: true}, Change{At: start + 10*time.Second})
		}
	})},
	{"tcp-download", buildClasses(func(random *rand.Rand, v *Viewer) {
		v.Downlink.RateKbps = drawLogUniform(random, 3000, 10000)
		v.Changes = []Change{{At: 15 * time.Second, HasCrossTraffic: true}}
	})},
}

func buildClasses(customize func(*rand.Rand, *Viewer)) func(uint64, int) Scenario {
	layouts := []Layout{
		SpeakerWithStrip, SpeakerOnly, SpeakerWithStrip, SpeakerOnly, Phone,
		SpeakerWithStrip, SpeakerOnly, SpeakerWithStrip, SpeakerOnly, Gallery9,
	}
	return func(seed uint64, viewerCount int) Scenario {
		random := rand.New(rand.NewPCG(seed, 2))
		scenario := Scenario{Seed: seed, Duration: time.Minute, HasAudio: true}
		scenario.Meetings = drawMeetings(random, viewerCount, 20, func(index int, v *Viewer) {
			v.Layout = layouts[index%len(layouts)]
			customize(random, v)
		})
		return scenario
	}
}

// BuildProviderCollapse returns scenarios/provider-collapse.yaml with viewerCount viewers, of which
// 91% are in the cohort "degraded" and the rest in "healthy".
func BuildProviderCollapse(seed uint64, viewerCount int) Scenario {
	random := rand.New(rand.NewPCG(seed, 3))
	return Scenario{
		Seed: seed, Duration: 140 * time.Second, ForwarderCount: 12, SharedQueue: 120 * time.Millisecond,
		SharedLink: []SharedPhase{{0, 2500}, {30 * time.Second, 380}, {70 * time.Second, 900}, {110 * time.Second, 2500}},
		Meetings: drawMeetings(random, viewerCount, 39, func(_ int, v *Viewer) {
			v.Layout, v.Cohort = SpeakerOnly, "healthy"
			if random.Float64() < 0.91 {
				v.Cohort, v.Provider, v.IsOnSharedLink = "degraded", providergroup.Key(1), true
			}
		}),
	}
}

func drawMeetings(random *rand.Rand, viewerCount, meetingSize int, customize func(int, *Viewer)) [][]Viewer {
	meetings := make([][]Viewer, (viewerCount+meetingSize-1)/meetingSize)
	for index := range viewerCount {
		v := drawViewer(random)
		customize(index, &v)
		meetings[index/meetingSize] = append(meetings[index/meetingSize], v)
	}
	return meetings
}

func drawViewer(random *rand.Rand) Viewer {
	class, draw := linkClasses[0], random.Float64()
	for _, class = range linkClasses {
		if draw -= class.share; draw < 0 {
			break
		}
	}
	config := link.Config{
		RateKbps: drawLogUniform(random, class.minKbps, class.maxKbps),
		Delay:    drawSeconds(random, class.minRTTMs/2000, class.maxRTTMs/2000),
		Jitter:   toDuration(class.jitterMs / 1000), QueueDuration: toDuration(class.queueMs / 1000),
		LossRate: class.lossRate, MeanLossBurstPackets: class.meanBurstPackets,
	}
	return Viewer{Cohort: class.name, Downlink: config, Uplink: config, JoinTime: drawSeconds(random, 0, 8)}
}

// addRandomSteps adds the steps of scenarios/link-steps.yaml.
func addRandomSteps(random *rand.Rand, v *Viewer) {
	for start := drawSeconds(random, 12, 40); start < 50*time.Second; start += drawSeconds(random, 6, 20) {
		v.Changes = append(v.Changes, SetRate(start, drawLogUniform(random, 120, 2500)))
		start += drawSeconds(random, 4, 20)
		v.Changes = append(v.Changes, SetRate(start, v.Downlink.RateKbps))
	}
}

// addSlowRamp lowers the capacity from 3,000 kbps by 12% every 4 s, to 830 kbps.
func addSlowRamp(random *rand.Rand, v *Viewer) {
	v.Downlink.RateKbps = 3000
	start := drawSeconds(random, 12, 16)
	for step := range 10 {
		v.Changes = append(v.Changes, SetRate(start+time.Duration(step)*4100*time.Millisecond, 3000*math.Pow(0.88, float64(step+1))))
	}
}

// addStalls holds the downlink for 50 to 150 ms every few seconds, as a Wi-Fi channel scan does.
func addStalls(random *rand.Rand, v *Viewer) {
	delay := v.Downlink.Delay
	for start := 12 * time.Second; start < time.Minute; start += drawSeconds(random, 2, 6) {
		stall := drawSeconds(random, 0.05, 0.15)
		v.Changes = append(v.Changes,
			Change{At: start, Downlink: func(c *link.Config) { c.Delay = delay + stall }},
			Change{At: start + pictureInterval, Downlink: func(c *link.Config) { c.Delay = delay }})
	}
}

func addImpairment(edit func(*link.Config)) func(*rand.Rand, *Viewer) {
	return func(_ *rand.Rand, v *Viewer) {
		v.Changes = []Change{{At: 15 * time.Second, Downlink: edit, Uplink: edit}}
	}
}

// SetRate returns a change of the downlink's capacity.
func SetRate(at time.Duration, kbps float64) Change {
	return Change{At: at, Downlink: func(c *link.Config) { c.RateKbps = kbps }}
}

func drawLogUniform(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

func drawSeconds(random *rand.Rand, low, high float64) time.Duration {
	return toDuration(low + (high-low)*random.Float64())
}

func toDuration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
