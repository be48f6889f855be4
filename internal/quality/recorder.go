package quality

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

const (
	flushInterval = 5 * time.Second
	flushTimeout  = 30 * time.Second
	// finalFlushTimeout bounds the delay of a gateway's exit.
	finalFlushTimeout = 2 * time.Second
	// maxWriteDelay bounds the unimpaired time that a crash loses.
	maxWriteDelay = 15 * time.Minute
	// maxBackoffExponent lets the delay between the writes of an impaired session double up to 315 s.
	maxBackoffExponent = 6
	// idleTimeout frees the summary of a session that has ended, or moved to another owner.
	idleTimeout = 5 * time.Minute
	// maxPostponementCount frees a summary whose session never reaches the database. That takes an hour of flushes without an error.
	maxPostponementCount = int(time.Hour / flushInterval)
	// maxEntryCount bounds the memory. It is far above the sessions that one gateway can own.
	maxEntryCount = 500_000
	// maxBatchRowCount bounds the time for which a flush holds the lock of the embedded database.
	maxBatchRowCount = 500
)

// entry is the summary of one session.
type entry struct {
	key                                 eventdb.QualityKey
	summary                             Summary
	createTime, changeTime, writeTime   time.Time
	version, writtenVersion, writeCount int
	// An impairment up to impairedVersion is written with a backoff, and a change up to finalVersion at once.
	impairedVersion, finalVersion int
	// postponementCount counts the flushes at which the database lacked the session.
	postponementCount int
}

func (e *entry) isWriteDue(now time.Time) bool {
	if e.version == e.writtenVersion {
		return false
	}
	delay := maxWriteDelay
	if e.impairedVersion > e.writtenVersion {
		delay = flushInterval<<min(e.writeCount, maxBackoffExponent) - flushInterval
	}
	// The first write lets the diagnosis of a running lesson count the session as unimpaired.
	return e.writeCount == 0 || e.finalVersion > e.writtenVersion || now.Sub(e.writeTime) >= delay || now.Sub(e.changeTime) >= idleTimeout
}

// Recorder collects the summaries of the sessions that a gateway owns. It is safe for concurrent use, and only Run waits for the database.
type Recorder struct {
	writeRows func(context.Context, []eventdb.QualityRow) (postponedIndexes []int, _ error)
	mutex     sync.Mutex
	entries   map[eventdb.QualityKey]*entry
}

// NewRecorder takes eventdb.Tables.WriteQuality.
func NewRecorder(writeRows func(context.Context, []eventdb.QualityRow) (postponedIndexes []int, _ error)) *Recorder {
	return &Recorder{writeRows: writeRows, entries: map[eventdb.QualityKey]*entry{}}
}

func (r *Recorder) changeSummary(now time.Time, key eventdb.QualityKey, change func(*Summary) (isImpaired bool)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e := r.entries[key]
	if e == nil {
		if len(r.entries) >= maxEntryCount {
			return
		}
		e = &entry{key: key, createTime: now}
		r.entries[key] = e
	}
	e.version, e.changeTime = e.version+1, now
	if change(&e.summary) {
		e.impairedVersion = e.version
	}
}

// RecordReport adds a client's report. forwarder is the name of the session's current one.
func (r *Recorder) RecordReport(now time.Time, key eventdb.QualityKey, forwarder string, report *signaling.QualityReport) {
	r.changeSummary(now, key, func(summary *Summary) bool { return summary.addReport(now.UnixMilli(), forwarder, report) })
}

// RecordEvent adds a change of the session's servers.
func (r *Recorder) RecordEvent(now time.Time, key eventdb.QualityKey, kind Kind, server string) {
	r.changeSummary(now, key, func(summary *Summary) bool {
		if len(summary.Events) < maxEventCount {
			summary.Events = append(summary.Events, Event{now.UnixMilli(), kind, server})
		}
		return true
	})
}

// RecordDisconnection makes the next flush write the session's summary.
func (r *Recorder) RecordDisconnection(key eventdb.QualityKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if e := r.entries[key]; e != nil {
		e.finalVersion = e.version
	}
}

// Run writes the summaries that are due until ctx ends, and then all that have changed.
func (r *Recorder) Run(ctx context.Context, logger *slog.Logger) {
	var lastErr error
	runFlush := func(ctx context.Context, now time.Time, timeout time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		err := r.flushEntries(ctx, now)
		if err != nil && lastErr == nil {
			logger.Warn("cannot write quality summaries", "error", err)
		}
		lastErr = err
	}
	for {
		select {
		case <-time.After(flushInterval):
			runFlush(ctx, time.Now(), flushTimeout)
		case <-ctx.Done():
			runFlush(context.WithoutCancel(ctx), time.Now().Add(idleTimeout), finalFlushTimeout)
			return
		}
	}
}

func (r *Recorder) flushEntries(ctx context.Context, now time.Time) error {
	for batch := range slices.Chunk(r.collectDueEntries(now), maxBatchRowCount) {
		rows, versions := make([]eventdb.QualityRow, len(batch)), make([]int, len(batch))
		for index, e := range batch {
			r.mutex.Lock()
			createdUnixMs := e.createTime.UnixMilli()
			rows[index], versions[index] = eventdb.QualityRow{QualityKey: e.key, CreatedUnixMs: createdUnixMs, SummaryJSON: encodeSummary(&e.summary, createdUnixMs)}, e.version
			r.mutex.Unlock()
		}
		postponedIndexes, err := r.writeRows(ctx, rows)
		if err != nil {
			return err
		}
		// Only this goroutine uses these fields.
		for index, e := range batch {
			if slices.Contains(postponedIndexes, index) && e.postponementCount < maxPostponementCount {
				e.postponementCount++
			} else {
				e.writtenVersion, e.writeTime, e.writeCount = versions[index], now, e.writeCount+1
			}
		}
	}
	return nil
}

// collectDueEntries also frees the idle entries that are written.
func (r *Recorder) collectDueEntries(now time.Time) (dueEntries []*entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key, e := range r.entries {
		if e.isWriteDue(now) {
			dueEntries = append(dueEntries, e)
		} else if now.Sub(e.changeTime) >= idleTimeout {
			delete(r.entries, key)
		}
	}
	return dueEntries
}
