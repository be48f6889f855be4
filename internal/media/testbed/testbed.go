// Package testbed runs the production congestion controller, allocator and provider groups in
// virtual time, against a model of layered sources, a forwarder and viewers on emulated links. It
// scores the viewers as the load generator's checker does. Publishers have perfect uplinks, and
// nothing is encrypted or copied, so a viewer-minute costs a few milliseconds.
package testbed

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
	"github.com/galewood-learning/galemeet/internal/media/congestion"
	"github.com/galewood-learning/galemeet/internal/media/providergroup"
)

// stepInterval is the resolution of the virtual clock for everything except packet arrivals.
const stepInterval = 2 * time.Millisecond

// controlInterval is the resolution of the shared link's schedule and of the provider groups' clock.
const controlInterval = 50 * time.Millisecond

// Layout is what a viewer requests: the speaker up to MainMaxLayer and thumbnails at the base layer.
type Layout struct {
	MainMaxLayer   int8
	ThumbnailCount int
}

// Change modifies a viewer's path at a time.
type Change struct {
	At time.Duration
	// Downlink and Uplink, if not nil, edit the configuration of that direction.
	Downlink, Uplink func(*link.Config)
	// HasCrossTraffic is the state of the TCP download on the downlink from now on.
	HasCrossTraffic bool
}

// Viewer describes one viewer.
type Viewer struct {
	// Cohort is a label for grouping results.
	Cohort           string
	Layout           Layout
	Downlink, Uplink link.Config
	JoinTime         time.Duration
	// InitialKbps is the estimate that a re-homed viewer brings.
	InitialKbps int
	// Changes is ordered by time.
	Changes []Change
	// Provider is the viewer's network. IsOnSharedLink puts it behind Scenario.SharedLink.
	Provider       providergroup.Key
	IsOnSharedLink bool
	// Observe, if not nil, is called after each allocation.
	Observe func(now time.Duration, controller *congestion.Controller, tiles []allocation.Tile)
}

// SharedPhase sets the shared link's capacity per joined viewer from a time on.
type SharedPhase struct {
	At            time.Duration
	KbpsPerViewer float64
}

// Scenario describes a run.
type Scenario struct {
	Seed     uint64
	Duration time.Duration
	// Meetings lists the viewers of each meeting. A meeting has as many sources as its largest layout.
	Meetings [][]Viewer
	HasAudio bool
	// KeyframeInterval, if positive, is how often other viewers make every source send a keyframe.
	KeyframeInterval time.Duration
	// KeyframeRequestLossRate is the share of keyframe requests that do not reach the publisher.
	KeyframeRequestLossRate float64

	// SharedLink is ordered by time, and SharedQueue is the size of its queue.
	SharedLink  []SharedPhase
	SharedQueue time.Duration
	// IsSharedCapacityTotal makes each KbpsPerViewer the capacity for all viewers together.
	IsSharedCapacityTotal bool
	// ForwarderCount is the number of forwarders, over which the meetings are spread. Zero means 1.
	ForwarderCount int
	// IsUncoordinated leaves the viewers out of provider groups.
	IsUncoordinated bool
	// IsIsolated keeps the forwarders from exchanging summaries, as when zone controllers are down.
	IsIsolated bool
}

// SharedSecond is one second of the shared link, in kbps per viewer.
type SharedSecond struct {
	CapacityKbps, OfferedKbps, DroppedKbps, PaddingKbps, RenderedKbps float64
}

// Result is the outcome of a run.
type Result struct {
	Viewers       []ViewerResult
	SharedSeconds []SharedSecond
	// KeyframesPerSourceMinute is the mean over all sources.
	KeyframesPerSourceMinute float64
}

type run struct {
	scenario *Scenario
	random   *rand.Rand
	meetings []*meeting
	trackers []providergroup.Tracker
	// pendingTotals reaches the forwarders at the next exchange.
	pendingTotals providergroup.Totals

	shared            link.SharedQueue
	sharedViewerCount int
	sharedKbps        float64
	sharedSeconds     []SharedSecond
}

type meeting struct {
	sources []*source
	viewers []*viewer
	// wakeTimes holds the next event time of each viewer.
	wakeTimes []time.Duration
}

// Run executes a scenario. The result depends only on the scenario.
func Run(scenario Scenario) Result {
	r := &run{
		scenario:      &scenario,
		random:        rand.New(rand.NewPCG(scenario.Seed, 1)),
		trackers:      make([]providergroup.Tracker, max(scenario.ForwarderCount, 1)),
		sharedSeconds: make([]SharedSecond, scenario.Duration/time.Second+2),
	}
	for index, viewers := range scenario.Meetings {
		r.addMeeting(viewers, &r.trackers[index%len(r.trackers)])
	}
	for now := time.Duration(0); now < scenario.Duration; now += stepInterval {
		if now%controlInterval == 0 {
			r.updateSharedLink(now)
			r.tickGroups(now)
		}
		for _, m := range r.meetings {
			m.step(now, scenario.KeyframeInterval)
		}
	}
	return r.collectResult()
}

func (r *run) addMeeting(descriptions []Viewer, tracker *providergroup.Tracker) {
	m := &meeting{}
	meetingSeed := r.random.Uint64()
	for index := range descriptions {
		description := &descriptions[index]
		for len(m.sources) <= description.Layout.ThumbnailCount {
			m.sources = append(m.sources, newSource(r.random, r.scenario.KeyframeRequestLossRate))
		}
		v := newViewer(r, description, m.sources)
		if !r.scenario.IsUncoordinated {
			tracker.Join(&v.member, description.Provider, meetingSeed, r.random.Uint64())
		}
		m.viewers, m.wakeTimes = append(m.viewers, v), append(m.wakeTimes, description.JoinTime)
	}
	r.meetings = append(r.meetings, m)
}

// step serves every viewer when the speaker has a new picture, and otherwise only those that are due.
func (m *meeting) step(now, keyframeInterval time.Duration) {
	for _, s := range m.sources {
		s.pollRequests(now, keyframeInterval)
	}
	isPictureDue := m.sources[0].capturePicture(now)
	for index, s := range m.sources[1:] {
		if !s.capturePicture(now) {
			continue
		}
		for viewerIndex, v := range m.viewers {
			if v.isJoined && index < v.description.Layout.ThumbnailCount {
				v.nextSend = min(v.nextSend, now+v.getCoalescingDelay())
				m.wakeTimes[viewerIndex] = min(m.wakeTimes[viewerIndex], v.nextSend)
			}
		}
	}
	for index, wakeTime := range m.wakeTimes {
		if v := m.viewers[index]; now >= wakeTime || isPictureDue && now >= v.description.JoinTime {
			m.wakeTimes[index] = v.step(now, isPictureDue)
		}
	}
}

func (r *run) updateSharedLink(now time.Duration) {
	for _, phase := range r.scenario.SharedLink {
		if phase.At <= now {
			r.sharedKbps = phase.KbpsPerViewer
			if r.scenario.IsSharedCapacityTotal {
				r.sharedKbps /= float64(max(r.sharedViewerCount, 1))
			}
		}
	}
	if r.sharedKbps > 0 {
		r.shared.SetRate(r.sharedKbps*float64(max(r.sharedViewerCount, 1)), r.scenario.SharedQueue)
		r.getSharedSecond(now).CapacityKbps = r.sharedKbps
	}
}

func (r *run) getSharedSecond(now time.Duration) *SharedSecond {
	return &r.sharedSeconds[min(int(now/time.Second), len(r.sharedSeconds)-1)]
}

// toKbpsPerSharedViewer converts a size to its part of a SharedSecond.
func (r *run) toKbpsPerSharedViewer(ipBytes int) float64 {
	return float64(ipBytes) * 8 / 1000 / float64(r.sharedViewerCount)
}

func (r *run) tickGroups(now time.Duration) {
	for index := range r.trackers {
		r.trackers[index].AdvanceClock(now)
	}
	if r.scenario.IsIsolated || now%providergroup.ExchangeInterval != 0 {
		return
	}
	totals := providergroup.Totals{}
	for index := range r.trackers {
		totals.Add(r.trackers[index].AppendSummaries(nil))
		r.trackers[index].SetTotals(r.pendingTotals)
	}
	r.pendingTotals = totals
}

func (r *run) collectResult() Result {
	result := Result{SharedSeconds: r.sharedSeconds[:r.scenario.Duration/time.Second]}
	sourceCount := 0
	for _, m := range r.meetings {
		for _, v := range m.viewers {
			result.Viewers = append(result.Viewers, v.score.finish(r.scenario.Duration))
		}
		for _, s := range m.sources {
			result.KeyframesPerSourceMinute += float64(s.keyframeCount) / r.scenario.Duration.Minutes()
			sourceCount++
		}
	}
	result.KeyframesPerSourceMinute /= float64(max(sourceCount, 1))
	return result
}

// ListCohorts returns the distinct cohorts of the viewers, sorted.
func (r Result) ListCohorts() []string {
	cohorts := map[string]bool{}
	for _, viewer := range r.Viewers {
		cohorts[viewer.Cohort] = true
	}
	return slices.Sorted(maps.Keys(cohorts))
}
