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
	// idleTimeout frees the summary of a session that has ended, or moved to another owner. It is written
	// once more then, because a standby that lags by up to that time may have replaced the database.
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
	key                     eventdb.QualityKey
	summary                 Summary
	createTime, writeTime   time.Time
	version, writtenVersion int
	// isRepeated is set from the repetition of the last write until the next change.
	isRepeated bool
	// postponementCount counts the flushes at which the database lacked the session.
	postponementCount int
}

// Recorder collects the summaries of the sessions that a gateway owns. It is safe for concurrent use, and only Run waits for the database.
type Recorder struct {
	// ReadServerID is that of eventdb.Tables, or nil. It must be set before Run.
	ReadServerID func(context.Context) (string, error)
	// serverID is its last result.
	serverID string

	writeRows func(context.Context, []eventdb.QualityRow) (postponedIndexes []int, _ error)
	mutex     sync.Mutex
	entries   map[eventdb.QualityKey]*entry
}

// NewRecorder takes eventdb.Tables.WriteQuality.
func NewRecorder(writeRows func(context.Context, []eventdb.QualityRow) (postponedIndexes []int, _ error)) *Recorder {
	return &Recorder{writeRows: writeRows, entries: map[eventdb.QualityKey]*entry{}}
}

func (r *Recorder) changeSummary(now time.Time, key eventdb.QualityKey, change func(*Summary)) {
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
	e.version, e.isRepeated = e.version+1, false
	change(&e.summary)
}

// RecordReport adds a client's report. forwarder is the name of the session's current one.
func (r *Recorder) RecordReport(now time.Time, key eventdb.QualityKey, forwarder string, report *signaling.QualityReport) {
	r.changeSummary(now, key, func(summary *Summary) { summary.addReport(now.UnixMilli(), forwarder, report) })
}

// RecordEvent adds a change of the session's servers.
func (r *Recorder) RecordEvent(now time.Time, key eventdb.QualityKey, kind Kind, server string) {
	r.changeSummary(now, key, func(summary *Summary) {
		if len(summary.Events) < maxEventCount {
			summary.Events = append(summary.Events, Event{now.UnixMilli(), kind, server})
		}
	})
}

// Run writes the summaries that have changed, until ctx ends and once afterwards.
func (r *Recorder) Run(ctx context.Context, logger *slog.Logger) {
	var lastErr error
	runFlush := func(ctx context.Context, timeout time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		err := r.flushEntries(ctx, time.Now())
		if err != nil && lastErr == nil {
			logger.Warn("cannot write quality summaries", "error", err)
		}
		lastErr = err
	}
	for {
		select {
		case <-time.After(flushInterval):
			runFlush(ctx, flushTimeout)
		case <-ctx.Done():
			runFlush(context.WithoutCancel(ctx), finalFlushTimeout)
			return
		}
	}
}

// detectServerChange makes every summary due after a failover, whose standby may lack the last writes.
func (r *Recorder) detectServerChange(ctx context.Context) error {
	r.mutex.Lock()
	entryCount := len(r.entries)
	r.mutex.Unlock()
	if entryCount == 0 || r.ReadServerID == nil {
		return nil
	}
	serverID, err := r.ReadServerID(ctx)
	if err != nil || serverID == r.serverID {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.serverID = serverID
	for _, e := range r.entries {
		e.version++
	}
	return nil
}

func (r *Recorder) flushEntries(ctx context.Context, now time.Time) error {
	if err := r.detectServerChange(ctx); err != nil {
		return err
	}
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
				e.writtenVersion, e.writeTime = versions[index], now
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
		switch {
		case e.version != e.writtenVersion:
			dueEntries = append(dueEntries, e)
		case e.isRepeated:
			delete(r.entries, key)
		case now.Sub(e.writeTime) >= idleTimeout:
			e.version, e.isRepeated, dueEntries = e.version+1, true, append(dueEntries, e)
		}
	}
	return dueEntries
}
