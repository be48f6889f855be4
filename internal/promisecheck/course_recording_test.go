package promisecheck

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

const (
	audioInterval = 20 * time.Millisecond
	// opusHeader describes one frame of audioInterval. A label follows it.
	opusHeader = "\xf8\xff\xfe"
	// consentTolerance covers the delay of an utterance that was captured before a start, and arrives after it.
	consentTolerance = time.Second
	// maxUnmarkedLoss is the longest interval without the teacher's audio that needs no gap in the manifest.
	maxUnmarkedLoss = 2 * time.Second
)

var audioLabelPattern = regexp.MustCompile(`\[audio ([a-z]+) ([0-9]+)\]`)

// recordedCourse has the teacher's requests to record. A write's value is "on" or empty.
type recordedCourse struct {
	consent writeLog
	// startTimes has the recordings that the teacher's roster has shown as running, by Recording.StartUnixMs.
	startTimes map[int64]bool
	isRunning  bool
}

func (r *recordedCourse) observeStatus(recording signaling.Recording) {
	if r.isRunning = recording.Status == signaling.RecordingRunning; r.isRunning {
		if r.startTimes == nil {
			r.startTimes = map[int64]bool{}
		}
		r.startTimes[recording.StartUnixMs] = true
	}
}

func (c *course) publishAudio(id string, member *courseMember) {
	for ticks := time.Tick(audioInterval); c.sessionContext.Err() == nil; <-ticks {
		now := readClock()
		_ = member.PublishAudio(client.AudioFrame{Data: fmt.Appendf([]byte(opusHeader), "[audio %s %d]", id, now), Timestamp: 960 * uint32(now/audioInterval), Level: 20})
	}
}

// runRecording makes a recording of two parts, with a pause between them.
func (c *course) runRecording(int) {
	for _, action := range []signaling.Action{signaling.ActionStartRecording, signaling.ActionPauseRecording, signaling.ActionStartRecording, signaling.ActionStopRecording} {
		value, duration := "", 2*time.Second+rand.N(3*time.Second)
		if action == signaling.ActionStartRecording {
			value, duration = "on", 8*time.Second+rand.N(10*time.Second)
		}
		c.recordOperation(string(action), value, func(write *operation) { c.recorded.consent = append(c.recorded.consent, write) }, func() outcome {
			return c.moderate(signaling.Moderate{Action: action})
		})
		if c.loopContext.Err() == nil {
			time.Sleep(duration)
		}
	}
}

type listedRecording struct {
	ID, State string
}

type playbackManifest struct {
	Tracks []struct{ Name string }
	Gaps   []struct{ Cause string }
}

func (c *course) checkRecordings() {
	var listed struct{ Recordings []listedRecording }
	c.waitUntil("the recordings of "+c.meetingID+" are finished", func() bool {
		c.callUntilSuccess(http.MethodGet, "/v1/recordings?meeting_id="+c.meetingID, nil, &listed)
		return !slices.ContainsFunc(listed.Recordings, func(r listedRecording) bool { return r.State != "ready" && r.State != "failed" })
	})
	c.runLocked(func() {
		c.requireLocked(len(listed.Recordings) >= len(c.recorded.startTimes), "listed recordings", "%s has %+v, and the teacher saw %v", c.meetingID, listed.Recordings, c.recorded.startTimes)
	})
	for _, recording := range listed.Recordings {
		c.waitUntilLocked("the webhook announces recording "+recording.ID, func() bool {
			return slices.ContainsFunc(slices.Collect(maps.Values(c.webhookEvents)), func(event webhookEvent) bool {
				return event.RecordingID == recording.ID && event.Kind == "recording_"+recording.State
			})
		})
		if c.runLocked(func() { c.counts["recording "+recording.State]++ }); recording.State == "ready" {
			c.checkPlayback(recording.ID)
		}
	}
}

// checkPlayback requires only the teacher's speech, with consent, and a marked gap for each loss.
func (c *course) checkPlayback(recordingID string) {
	var shared struct{ Link string }
	c.callUntilSuccess(http.MethodPost, "/v1/recordings/"+recordingID+"/links", object{}, &shared)
	_, token, _ := strings.Cut(shared.Link, "#token=")
	fetchFile := func(name string) []byte {
		return c.callUntilSuccess(http.MethodGet, "/playback/"+token+"/"+name, nil, nil)
	}
	var manifest playbackManifest
	manifestText := fetchFile("manifest.json")
	c.require(json.Unmarshal(manifestText, &manifest) == nil, "manifest", "%s has %s", recordingID, manifestText)
	var captureTimes []time.Duration
	for _, track := range manifest.Tracks {
		for _, label := range audioLabelPattern.FindAllSubmatch(fetchFile(track.Name+".webm"), -1) {
			nanoseconds, _ := strconv.ParseInt(string(label[2]), 10, 64)
			captureTime := time.Duration(nanoseconds)
			captureTimes = append(captureTimes, captureTime)
			hasConsent := slices.Contains(c.recorded.consent.listPossibleValues(captureTime, captureTime+consentTolerance), "on")
			c.require(string(label[1]) == teacherID && hasConsent, "recorded audio has consent", "%s of %s has audio of %s from %v", recordingID, c.meetingID, label[1], captureTime)
		}
	}
	slices.Sort(captureTimes)
	var losses [][2]time.Duration
	for index := 1; index < len(captureTimes); index++ {
		c.require(captureTimes[index] != captureTimes[index-1], "recorded audio is unique", "%s has the frame of %v twice", recordingID, captureTimes[index])
		if captureTimes[index]-captureTimes[index-1] > maxUnmarkedLoss {
			losses = append(losses, [2]time.Duration{captureTimes[index-1], captureTimes[index]})
		}
	}
	c.require(len(manifest.Gaps) >= len(losses), "recording marks its gaps", "%s of %s lacks the audio of %v, and has the manifest %s", recordingID, c.meetingID, losses, manifestText)
	c.checkRecordedCaptions(recordingID, fetchFile("captions.vtt"), captureTimes)
}

// checkRecordedCaptions requires a caption of the teacher if the recording has the audio from consentTolerance before it until as long after it.
func (c *course) checkRecordedCaptions(recordingID string, export []byte, captureTimes []time.Duration) {
	for _, caption := range c.captions {
		count := bytes.Count(export, []byte(caption.value))
		isInScope := (caption.senderID == teacherID || caption.senderID == portalID) && caption.outcome != outcomeRefused
		hasConsent := caption.outcome == outcomeUnknown || slices.Contains(c.recorded.consent.listPossibleValues(caption.startTime, caption.endTime), "on")
		c.require(count == 0 || count == 1 && isInScope && hasConsent, "recorded caption has consent", "%s of %s has %+v %d times", recordingID, c.meetingID, *caption.operation, count)
		startIndex, _ := slices.BinarySearch(captureTimes, caption.startTime-consentTolerance)
		endIndex, _ := slices.BinarySearch(captureTimes, caption.endTime+consentTolerance)
		missingDuration := caption.endTime - caption.startTime + 2*consentTolerance - time.Duration(endIndex-startIndex)*audioInterval
		if isInScope && caption.outcome == outcomeApplied && missingDuration < consentTolerance/4 {
			c.require(count == 1, "recording has its captions", "%s of %s lacks %+v, and has audio until %v",
				recordingID, c.meetingID, *caption.operation, findAudioEnd(captureTimes[startIndex:]))
		}
	}
}

// findAudioEnd returns the last of captureTimes before their first loss.
func findAudioEnd(captureTimes []time.Duration) time.Duration {
	index := 0
	for index+1 < len(captureTimes) && captureTimes[index+1]-captureTimes[index] < consentTolerance {
		index++
	}
	return captureTimes[index]
}
