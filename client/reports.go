package client

import (
	"encoding/binary"
	"time"

	"github.com/pion/rtcp"
)

const (
	// videoReportInterval is Chromium's interval between the RTCP reports of each video section, also an idle one.
	videoReportInterval = time.Second
	// audioReportInterval is its interval for an audio section.
	audioReportInterval = 5 * time.Second
	// reportKilobits is the video after which it sends a sender report, if that is sooner (RFC 3550 section 6.2).
	reportKilobits = 360
	// reportingTimeout ends the receiver reports of a transport without media.
	reportingTimeout = 5 * time.Second
)

// runReportTimer sends empty receiver reports at the rate of Chromium, which has one datagram for each
// section. They keep NAT bindings and announce a new address, and a load test pays for them as for a browser.
func (t *transport) runReportTimer(now time.Duration) {
	r, m := t.receiver, t.media
	if !m.pollDeadline(now, r.reportDeadline) {
		return
	}
	if now-t.checker.lastMediaTime > reportingTimeout {
		r.reportDeadline = never
		return
	}
	const versionBits, lengthWords = 2 << 6, 1
	buffer := datagramBuffers.Get().(*datagramBuffer)
	t.sendRTCP(binary.BigEndian.AppendUint32(append(buffer[:0], versionBits, byte(rtcp.TypeReceiverReport), 0, lengthWords), feedbackSSRC))
	datagramBuffers.Put(buffer)
	t.scheduleReport(now)
}

func (t *transport) scheduleReport(now time.Duration) {
	reportsPerSecond := float64(len(t.receiver.videoSlots))/videoReportInterval.Seconds() + 1/audioReportInterval.Seconds()
	if t.sender != nil {
		// The idle one of the camera's and the screen's sections reports once the session sends.
		reportsPerSecond += 1 / videoReportInterval.Seconds()
	}
	t.receiver.reportDeadline = now + time.Duration(float64(time.Second)/reportsPerSecond)
	t.media.scheduleTimer(t.receiver.reportDeadline)
}

// getSenderReportInterval returns the time until the next reports of the video streams.
func (s *sender) getSenderReportInterval(now time.Duration) time.Duration {
	kbps := 1
	for index, tile := range s.tiles {
		if s.video[index].isActive(now) {
			kbps += int(tile.Rates.CumulativeKbps[max(tile.Layer, 0)])
		}
	}
	return min(videoReportInterval, reportKilobits*time.Second/time.Duration(kbps))
}
