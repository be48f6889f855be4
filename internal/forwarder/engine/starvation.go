package engine

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/galewood-learning/galemeet/internal/media/packetlog"
)

// A loop whose host suddenly denies it the CPU is soon hundreds of milliseconds late, and a downshift needs a keyframe.
// So it gives up all enhancement layers after one denialWindow, and asks for moves if it is still late after another.
// If no move follows, the governor then finds the rate that the loop can carry.

const (
	// denialLateness starts the measurement. A loop that is less late reads no CPU clock.
	denialLateness = 15 * time.Millisecond
	denialWindow   = 50 * time.Millisecond
	// In a denied window, the process gets under deniedCPUShare of a core per late loop. In the first
	// one, the lateness also grows by deniedTimeShare of the time.
	deniedCPUShare, deniedTimeShare = 0.6, 0.25
	// quotaPeriod is the default period of Linux's CPU bandwidth control, which stops a process once in each period.
	quotaPeriod = 100 * time.Millisecond
	// reliefLateness keeps the short interruptions of a busy host from moving meetings.
	reliefLateness = 60 * time.Millisecond
	// denialDuration is how long a loop sends only base layers.
	denialDuration = time.Second
	// A loop that base layers relieve is denied again when the other layers return. It asks for moves at
	// the denial with maxDenialCount of one episode, which ends after episodeTimeout without a denied window.
	maxDenialCount, episodeTimeout = 3, 4 * time.Second
	// maxSkippedDuration leaves a gap of at most five pictures at 30 per second, which is no freeze.
	maxSkippedDuration = 110 * time.Millisecond
	// thumbnailBatchDelay is how long a denied loop lets thumbnails wait, to send them in fewer messages.
	thumbnailBatchDelay = 200 * time.Millisecond
)

// cpuReading is the CPU time of the process at a time at which a loop was late.
type cpuReading struct{ time, cpuTime, lateness time.Duration }

func (r cpuReading) hasFallenBehindSince(earlier cpuReading) bool {
	return float64(r.lateness-earlier.lateness) >= deniedTimeShare*float64(r.time-earlier.time)
}

// denialDetector tells a loop that lacks CPU time from one that has too much work, or that has stalled once.
type denialDetector struct {
	// reading starts the current window. It is zero while the loop is punctual.
	reading cpuReading
	// beforeStall, unless zero, started the previous window, which looked like a single stall. It counts if the shortage continues.
	beforeStall cpuReading
	// longestClockStep is the longest time between two clock readings in the current window.
	longestClockStep, lastClockTime time.Duration
	// lastShortageTime is the end of the latest window that lacked CPU time. lastSustainedShortageTime leaves out single stalls.
	lastShortageTime, lastSustainedShortageTime time.Duration
	// isLate tells the other loops that this one wants a whole core.
	isLate atomic.Bool
	// The last denial began at startTime, and its last denied window ended at lastTime. Both are zero before the first.
	startTime, lastTime time.Duration
	denialCount         int
	// grantedCores is zero until the loop has asked for moves in this episode.
	grantedCores float64
}

func (d *denialDetector) endWindow() {
	if d.reading.time != 0 {
		d.reading = cpuReading{}
		d.isLate.Store(false)
	}
}

// advanceClock follows each system call.
func (l *Loop) advanceClock() {
	l.now = l.readClock()
	l.denial.longestClockStep, l.denial.lastClockTime = max(l.denial.longestClockStep, l.now-l.denial.lastClockTime), l.now
}

// recordShortage takes a window from startTime to now that lacked CPU time, and reports whether a single stall explains it.
// The loop then has its core back, and the keyframes and moves of a denial would only delay its recovery.
func (d *denialDetector) recordShortage(startTime, now, longestClockStep time.Duration) (isSingleStall bool) {
	isSingleStall = float64(longestClockStep) >= (1-deniedCPUShare)*float64(now-startTime) && startTime-d.lastShortageTime > quotaPeriod
	if d.lastShortageTime = now; !isSingleStall {
		d.lastSustainedShortageTime = now
	}
	return isSingleStall
}

// isDenied reports whether the host has just begun to withhold the CPU time that the loop needs.
func (l *Loop) isDenied() bool {
	return l.denial.startTime != 0 && l.now-l.denial.startTime < denialDuration
}

// isStarved reports whether the loop lacks the time even for its base layers, for whatever reason.
func (l *Loop) isStarved() bool { return l.isDenied() || l.governor.IsStarved(l.now) }

// detectDenial ends a round of sending. It reports whether a denial has begun.
func (l *Loop) detectDenial(lateness time.Duration) (hasBegun bool) {
	d := &l.denial
	if lateness < denialLateness {
		d.endWindow()
		return false
	}
	previous := d.reading
	if previous.time != 0 && l.now-previous.time < denialWindow {
		return false
	}
	longestClockStep := d.longestClockStep
	d.reading, d.longestClockStep = cpuReading{l.now, l.config.System.ReadProcessCPUTime(), lateness}, 0
	d.isLate.Store(true)
	elapsed := float64(l.now - previous.time)
	usedCores := float64(d.reading.cpuTime-previous.cpuTime) / elapsed
	beforeStall := d.beforeStall
	d.beforeStall = cpuReading{}
	if previous.time == 0 || usedCores >= deniedCPUShare*l.countLateLoops() {
		return false
	}
	if d.recordShortage(previous.time, l.now, longestClockStep) {
		d.beforeStall = previous
		return false
	}
	isConfirmed := l.isDenied() && max(lateness, previous.lateness) > reliefLateness
	if d.reading.hasFallenBehindSince(previous) || beforeStall.time != 0 && d.reading.hasFallenBehindSince(beforeStall) {
		if l.now-d.lastTime > episodeTimeout {
			d.denialCount, d.grantedCores = 0, 0
		}
		d.lastTime = l.now
		if hasBegun = !l.isDenied() && d.grantedCores == 0; hasBegun {
			d.startTime, d.denialCount = l.now, d.denialCount+1
		}
	}
	if d.grantedCores == 0 && (isConfirmed || d.denialCount == maxDenialCount) {
		d.grantedCores = usedCores
		l.publishOverload()
	}
	return hasBegun
}

// getGrantedCores returns Statistics.GrantedCores.
func (l *Loop) getGrantedCores() float64 {
	if !l.isDenied() {
		return 0
	}
	return l.denial.grantedCores
}

func (l *Loop) countLateLoops() (count float64) {
	for _, sibling := range l.siblings {
		if sibling.denial.isLate.Load() {
			count++
		}
	}
	return count
}

// batchThumbnails removes the video slots but the main tile's from readySlots while they can wait. Their next packets return them.
func (q *sendQueue) batchThumbnails() {
	s := q.session
	for _, tile := range s.viewing.tileSlots {
		if tile != s.mainSlot && tile.cursor.HasBacklog() && tile.cursor.MeasureBacklog(s.loop.now) < thumbnailBatchDelay {
			q.readySlots &^= 1 << tile.index
		}
	}
}

// canSkipBacklog reports whether a denied loop saves the rest of the slot's backlog before the keyframe of log.
func (s *slot) canSkipBacklog(log *packetlog.Log) bool {
	loop := s.session.loop
	if !loop.isDenied() {
		return false
	}
	start := log.FindKeyframe()
	return start != nil && s.cursor.MeasureBacklog(loop.now)-(loop.now-start.ArrivalTime) <= maxSkippedDuration
}

// limitRelayedLayers keeps a denied loop from relaying further enhancement layers, as the successors of its viewers request.
func (s *stream) limitRelayedLayers(peer Peer, layerCount uint8) uint8 {
	if !s.getLoop().isDenied() {
		return layerCount
	}
	if index := s.findLinkIndex(peer); index >= 0 {
		return min(layerCount, s.links[index].layerCount)
	}
	return min(layerCount, 1)
}

// flushMainTile sends the pictures that a denied loop still owes a viewer before its hand-over, because the successor
// can start only at a later keyframe. The loop has time for the base layer, and for the old layers of the few speakers.
func (q *sendQueue) flushMainTile() {
	s := q.session
	tile, now, builder := s.mainSlot, s.loop.now, &s.loop.builder
	if !s.loop.isDenied() || !s.isConnected() || tile == nil || tile.cursor.GetLog() == nil {
		return
	}
	tile.cursor.SeekKeyframe(now, tile.cursor.GetLog(), math.MaxInt)
	// A speaker's main tile shows another speaker, whose own move ends the stream.
	isSpeaker := slices.ContainsFunc(s.getUplinks(), func(u *uplink) bool { return u.stream.source.layerCount > 1 })
	builder.startBurst(s, now)
	for (isSpeaker || tile.cursor.GetLayer() == 0) && builder.addMedia(tile) > 0 {
	}
	builder.sendBurst()
}
