// Package providergroup coordinates the viewers that share a provider's bottleneck. It has no I/O.
//
// A viewer cannot measure a queue that thousands share: its bursts pass at the speed of its own line,
// and its own rate does not move the queue. The group can. When many viewers of one network see delay
// and loss together, the group measures the rate that gets through and limits them to a common fair
// share slightly below it. It looks for more capacity with a ramp of padding, which needs no layer
// switch and stops before the queue overflows.
//
// Each event loop runs this for its own viewers. The shared queue synchronizes the loops of all
// forwarders, because they see it fill at the same moment. Summaries, exchanged through the zone
// controllers, make them agree on the share and let a loop with few viewers recognize the event.
package providergroup

import "time"

const (
	// tickInterval is the time between two control steps of a group.
	tickInterval = 50 * time.Millisecond

	// maxTickBacklog bounds the steps that are made up for after an idle period.
	maxTickBacklog = 4 * tickInterval
)

// Tracker holds the groups of one event loop. The zero value is ready for use. It is not safe for
// concurrent use.
type Tracker struct {
	groups   map[Key]*group
	totals   Totals
	nextTick time.Duration
}

// AdvanceClock runs the groups' control steps that are due. Call it before each Member.Allocate.
func (t *Tracker) AdvanceClock(now time.Duration) {
	if now < t.nextTick {
		return
	}
	for t.nextTick = max(t.nextTick, now-maxTickBacklog); t.nextTick <= now; t.nextTick += tickInterval {
		for key, g := range t.groups {
			g.tick(t.nextTick, t.totals[key])
		}
	}
}

// SetTotals supplies the fleet's totals, this tracker's own summaries included. The tracker only
// reads the map, so several may share it. Nil means that the totals are unknown; each group then
// acts on its local viewers alone.
func (t *Tracker) SetTotals(totals Totals) { t.totals = totals }

// AppendSummaries appends a summary for each group that is congested or limited.
func (t *Tracker) AppendSummaries(summaries []Summary) []Summary {
	for _, g := range t.groups {
		if summary := g.buildSummary(); summary.CongestedCount+summary.LimitedCount > 0 {
			summaries = append(summaries, summary)
		}
	}
	return summaries
}

// Join adds member, which must not be in a group, to the group with key. meetingSeed must be the same
// for all viewers of a meeting, and viewerSeed should differ among them.
func (t *Tracker) Join(member *Member, key Key, meetingSeed, viewerSeed uint64) {
	g := t.groups[key]
	if g == nil {
		if t.groups == nil {
			t.groups = map[Key]*group{}
		}
		g = &group{key: key}
		t.groups[key] = g
	}
	g.memberCount++
	// A new member of a limited group is limited until it misses a congestion episode.
	*member = Member{group: g, meetingDither: drawDither(meetingSeed), viewerDither: drawDither(viewerSeed), episode: g.episode}
}

// Leave removes member from its group, if it has one.
func (t *Tracker) Leave(member *Member) {
	g := member.group
	if g == nil {
		return
	}
	member.setCongested(false)
	*member = Member{}
	if g.memberCount--; g.memberCount == 0 {
		delete(t.groups, g.key)
	}
}
