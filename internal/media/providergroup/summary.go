package providergroup

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/ordered"
)

const (
	// ExchangeInterval is how often a node publishes its summaries and reads the fleet's totals.
	ExchangeInterval = 100 * time.Millisecond

	// summaryLifetime is how long a source's summaries count without a refresh.
	summaryLifetime = time.Second
)

// Summary is the state of one group at one source, or the sum over several sources. Only groups that
// are congested or limited have a summary, so a healthy fleet exchanges nothing.
type Summary struct {
	Key Key
	// CongestedCount is the number of viewers that see congestion which their own link does not explain.
	CongestedCount uint32
	// LimitedCount is the number of viewers whose rate the group limits.
	LimitedCount uint32
	// ShareSumKbps is the sum of the fair shares of those viewers.
	ShareSumKbps uint64
	// FollowerCount is the number of limited viewers whose rate follows the share, in the latest measurement.
	// AvailableKbps is the capacity that the others leave them, so the quotient is the right share.
	FollowerCount, AvailableKbps float32
}

// Totals maps each group to the sum of its summaries.
type Totals map[Key]Summary

// Add adds summaries to the totals.
func (t Totals) Add(summaries []Summary) {
	for _, summary := range summaries {
		total := t[summary.Key]
		total.Key = summary.Key
		total.CongestedCount += summary.CongestedCount
		total.LimitedCount += summary.LimitedCount
		total.ShareSumKbps += summary.ShareSumKbps
		total.FollowerCount += summary.FollowerCount
		total.AvailableKbps += summary.AvailableKbps
		t[summary.Key] = total
	}
}

// Table holds the latest summaries of several sources: the event loops of a forwarder, the forwarders
// of a zone, or other zone controllers. The zero value is empty. It is not safe for concurrent use.
type Table struct {
	sources map[string]sourceSummaries
}

type sourceSummaries struct {
	expiry    time.Duration
	summaries []Summary
}

// Replace stores the summaries of source in place of its previous ones. It keeps the slice.
func (t *Table) Replace(now time.Duration, source string, summaries []Summary) {
	if t.sources == nil {
		t.sources = map[string]sourceSummaries{}
	}
	t.sources[source] = sourceSummaries{expiry: now + summaryLifetime, summaries: summaries}
}

// SumTotals returns the totals of every source, and forgets the sources that have expired.
func (t *Table) SumTotals(now time.Duration) Totals {
	totals := Totals{}
	for name, source := range ordered.Entries(t.sources) {
		if now >= source.expiry {
			delete(t.sources, name)
			continue
		}
		totals.Add(source.summaries)
	}
	return totals
}
