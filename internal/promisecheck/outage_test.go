package promisecheck

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// outagePrefix starts a step that kills its target and requires that media continues.
	outagePrefix = "outage:"
	// committeeDelay is the documented time until a committee is stored and every forwarder has its permit.
	committeeDelay = 9 * time.Second
	// outageDuration outlasts a zone's lease and its fence.
	outageDuration = 12 * time.Second
	// maxOutageFreeze is below the time that the replacement of a zone's forwarders takes.
	maxOutageFreeze = 2 * time.Second
)

func (r *run) injectOutage(targetName string) {
	time.Sleep(committeeDelay)
	outage := r.parseFault("kill:" + targetName)
	restart := outage.action.inject(r, outage.target.selectProcesses(r))
	defer restart()
	for endTime := readClock() + outageDuration; readClock() < endTime; time.Sleep(pictureInterval) {
		for _, w := range r.workloads {
			w.runLocked(func() { w.checkFreezes(readClock()) })
		}
	}
}

// checkFreezes requires a recent picture of each steady publisher at each member that stays for the whole run.
func (w *workload) checkFreezes(now time.Duration) {
	for _, receiverID := range []string{teacherID, steadyID, mutedID, viewerID} {
		for _, publisherID := range steadyPublisherIDs {
			receiver, publisher := w.current[receiverID], w.current[publisherID]
			if receiver == nil || receiver == publisher {
				continue
			}
			received := receiver.streams[streamKey{publisher, signaling.SourceCamera}]
			if received == nil || now-received.lastPicture.CaptureTime > maxOutageFreeze {
				w.reportViolation("freeze during an outage", "%v has no picture of %v from the %v before %v", receiver, publisher, maxOutageFreeze, now)
			}
		}
	}
}
