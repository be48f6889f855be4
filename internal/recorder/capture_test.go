package recorder

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
	"github.com/galewood-learning/galemeet/internal/recording/webm"
)

var (
	allSources   = signaling.MemberState{Microphone: true, Camera: true, Screen: true}
	speechPacket = []byte{0xf8, 0xff, 0xfe}
)

// loadTestPattern returns 60 pictures of L3T1 at 720p from a real encoder.
func loadTestPattern(t testing.TB) (pictures [][][]byte) {
	content, err := os.ReadFile("../demo/test_pattern.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &pictures))
	return pictures
}

func makePicture(pictures [][][]byte, kind signaling.SourceKind, index, layerCount int, timestamp uint32) *client.PictureEvent {
	index %= len(pictures)
	return &client.PictureEvent{SourceID: signaling.MakeSourceID(1, kind), Picture: client.Picture{Frames: pictures[index][:layerCount], Keyframe: index == 0, Timestamp: timestamp}}
}

func makeAudio(timestamp uint32) *client.AudioEvent {
	return &client.AudioEvent{SourceID: signaling.MakeSourceID(1, signaling.SourceMicrophone), AudioFrame: client.AudioFrame{Data: speechPacket, Timestamp: timestamp}}
}

func startCapture(scope signaling.RecordingScope, session uint64, member signaling.Member) *capture {
	c := newCapture(scope, session, time.Unix(10*int64(session), 0))
	member.ID, member.Index, member.MemberState = "member", 1, allSources
	c.selectSources(0, []signaling.Member{member}, signaling.Speaker{Current: 1})
	return c
}

func runProgram(t *testing.T, arguments ...string) string {
	output, err := exec.CommandContext(t.Context(), arguments[0], append([]string{"-v", "error"}, arguments[1:]...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestOnlyMembersWithinTheScopeAreCaptured(t *testing.T) {
	pictures := loadTestPattern(t)
	for _, testCase := range []struct {
		scope      signaling.RecordingScope
		member     signaling.Member
		trackCount int
	}{
		{signaling.ScopeTeachers, signaling.Member{Role: signaling.RoleTeacher}, 3},
		{signaling.ScopeTeachers, signaling.Member{Role: signaling.RoleStudent, Spotlighted: true}, 0},
		{signaling.ScopeEveryone, signaling.Member{Role: signaling.RoleStudent}, 3},
		{signaling.ScopeEveryone, signaling.Member{Role: signaling.RoleTeacher, Room: 1}, 0},
	} {
		c := startCapture(testCase.scope, 1, testCase.member)
		c.addAudio(time.Second, makeAudio(0))
		c.addPicture(time.Second, makePicture(pictures, signaling.SourceCamera, 0, 3, 0))
		c.addPicture(time.Second, makePicture(pictures, signaling.SourceScreen, 0, 1, 0))
		trackCount := 0
		for _, part := range c.takeLastSegment(2*time.Second, true).Tracks {
			trackCount += len(part.Spans)
		}
		require.Equal(t, testCase.trackCount, trackCount, "%+v", testCase)
		require.Len(t, c.participantIDs, min(trackCount, 1))
	}
}

func TestSenderReportsSynchronizeDelayedVideoAcrossWraparound(t *testing.T) {
	const videoDelayMs, eventMs, firstTimestamp = 300, 8000, 1<<32 - 100_000
	pictures, c := loadTestPattern(t), startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
	var audioEventMs int64
	for nowMs := 0; nowMs <= eventMs+videoDelayMs; nowMs += 20 {
		now, audio := time.Duration(nowMs+nowMs*7%19)*time.Millisecond, makeAudio(uint32(firstTimestamp+48*nowMs))
		if c.addAudio(now, audio); nowMs == eventMs {
			audioEventMs = c.audioTracks[0].endMs - 20
		}
		if captureMs := nowMs - videoDelayMs; captureMs >= 0 && captureMs%40 == 0 {
			picture := makePicture(pictures, signaling.SourceCamera, captureMs/40, 3, uint32(firstTimestamp+90*captureMs))
			if c.addPicture(now, picture); captureMs%2000 == 0 {
				c.clocks.observeSenderClock(client.SenderClockEvent{SourceID: picture.SourceID, Timestamp: picture.Timestamp, SenderTime: time.Duration(captureMs) * time.Millisecond})
				c.clocks.observeSenderClock(client.SenderClockEvent{SourceID: audio.SourceID, Timestamp: audio.Timestamp, SenderTime: time.Duration(nowMs)*time.Millisecond + audioEncodingDelay})
			}
		}
	}
	require.InDelta(t, audioEventMs, c.videoTracks[1].lastPictureMs, maxAudioErrorMs)
}

func TestLateFirstPictureOfANewTransportKeepsTheSynchronization(t *testing.T) {
	microphone, camera := signaling.MakeSourceID(1, signaling.SourceMicrophone), signaling.MakeSourceID(1, signaling.SourceCamera)
	c := startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
	for timestampMs := range uint32(2) {
		c.clocks.computeTimeMs(time.Duration(timestampMs)*time.Millisecond, microphone, 48*timestampMs)
		c.clocks.computeTimeMs(time.Duration(timestampMs)*time.Millisecond, camera, 90*timestampMs)
		c.clocks.observeSenderClock(client.SenderClockEvent{SourceID: microphone, SenderTime: audioEncodingDelay})
		c.clocks.observeSenderClock(client.SenderClockEvent{SourceID: camera})
	}
	c.observeConnection(5 * time.Second)
	c.clocks.computeTimeMs(5300*time.Millisecond, camera, 0)
	pictureTimeMs := c.clocks.computeTimeMs(5400*time.Millisecond, camera, 90*400)
	require.InDelta(t, pictureTimeMs, c.clocks.computeTimeMs(5400*time.Millisecond, microphone, 0), 1)
}

func TestFramesThatAStallHasDelayedKeepTheirTimes(t *testing.T) {
	const stallStartMs, durationMs = 4400, 12_000
	pictures := loadTestPattern(t)
	captureSegments := func(stallMs int) (segments []*recording.SegmentHeader) {
		c := startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
		for sendMs := 0; sendMs < durationMs; sendMs += 20 {
			now := time.Duration(sendMs) * time.Millisecond
			if sendMs >= stallStartMs {
				// The backlog drains at 1.5 times the rate of the media.
				now = max(now, time.Duration(stallStartMs+stallMs+(sendMs-stallStartMs)*2/3)*time.Millisecond)
			}
			if segment := c.takeDueSegment(c.getMediaTime(now)); segment != nil {
				segments = append(segments, segment)
			}
			if c.addAudio(now, makeAudio(uint32(48*sendMs))); sendMs%40 == 0 {
				c.addPicture(now, makePicture(pictures, signaling.SourceCamera, sendMs/40, 1, uint32(90*sendMs)))
			}
		}
		return append(segments, c.takeLastSegment(durationMs*time.Millisecond, true))
	}
	for _, stallMs := range []int{600, 1500, 2500} {
		require.True(t, reflect.DeepEqual(captureSegments(0), captureSegments(stallMs)), "a stall of %d ms has changed the segments", stallMs)
	}
}

func TestSourceThatStaysBehindTheOthersLosesNoFrame(t *testing.T) {
	const lagStartMs, lagMs, durationMs = 1000, 2000, 12_000
	pictures, c := loadTestPattern(t), startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
	sentCount, storedCount := 0, 0
	countFrames := func(segment *recording.SegmentHeader) {
		for _, part := range segment.Tracks {
			for _, frame := range part.Frames {
				if bytes.Equal(frame.Data, append(speechPacket[:3:3], 1)) {
					storedCount++
				}
			}
		}
	}
	for nowMs := 0; nowMs < durationMs; nowMs += 20 {
		now := time.Duration(nowMs) * time.Millisecond
		c.addPicture(now, makePicture(pictures, signaling.SourceCamera, nowMs/20, 1, uint32(90*nowMs)))
		if nowMs < lagStartMs || nowMs >= lagStartMs+lagMs {
			audio := makeAudio(uint32(48 * 20 * sentCount))
			audio.Data, sentCount = append(speechPacket[:3:3], 1), sentCount+1
			c.addAudio(now, audio)
		}
		if segment := c.takeDueSegment(c.getMediaTime(now)); segment != nil {
			countFrames(segment)
		}
	}
	countFrames(c.takeLastSegment(durationMs*time.Millisecond, true))
	require.Equal(t, sentCount, storedCount)
}

// storeSession captures the test pattern once, in 2.4 s, and stores it as a session of 4.02 s.
func storeSession(t *testing.T, objects storage.Storage, session uint64, layerCount int, isFinal bool, kinds ...signaling.SourceKind) {
	pictures, c := loadTestPattern(t), startCapture(signaling.ScopeTeachers, session, signaling.Member{Role: signaling.RoleTeacher})
	for index := range pictures {
		now := time.Second + time.Duration(40*index)*time.Millisecond
		c.addAudio(now, makeAudio(uint32(48*40*index)))
		for _, kind := range kinds {
			c.addPicture(now, makePicture(pictures, kind, index, layerCount, uint32(90*40*index)))
		}
	}
	for _, header := range []*recording.SegmentHeader{c.takeDueSegment(4 * time.Second), c.takeLastSegment(4*time.Second, isFinal)} {
		content, _, err := recording.EncodeSegment(header)
		require.NoError(t, err)
		require.NoError(t, objects.CreateObject(t.Context(), "id", header.GetName(), content))
	}
}

func openMedia(t *testing.T, objects storage.Storage) *recording.Media {
	stored, err := recording.WriteIndex(t.Context(), objects, "id", nil)
	require.NoError(t, err)
	index, err := recording.ReadIndex(t.Context(), objects, "id", stored.Name)
	require.NoError(t, err)
	return &recording.Media{Index: index, RecordingID: "id", Objects: objects}
}

func TestFFmpegDecodesTheTrackAsLibvpxDecodesTheSentLayers(t *testing.T) {
	objects, directory := storage.Directory(t.TempDir()), t.TempDir()
	storeSession(t, objects, 1, 3, true, signaling.SourceCamera)
	media := openMedia(t, objects)
	reader, err := media.OpenTrack(t.Context(), media.FindTrack(recording.TrackFirstCamera))
	require.NoError(t, err)
	recorded, err := io.ReadAll(reader)
	require.NoError(t, err)
	header, err := (&webm.Header{Width: 1280, Height: 720}).Encode()
	require.NoError(t, err)
	sent := bytes.NewBuffer(header)
	for index, frames := range loadTestPattern(t) {
		require.NoError(t, webm.WriteCluster(sent, []webm.Frame{{TimeMs: int64(40 * index), IsKeyframe: index == 0, Data: bytes.Join(frames, nil)}}))
	}
	hashPictures := func(decoder string, content []byte) string {
		path := filepath.Join(directory, decoder+".webm")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return runProgram(t, "ffmpeg", "-c:v", decoder, "-i", path, "-fps_mode", "passthrough", "-f", "md5", "-")
	}
	require.Equal(t, hashPictures("libvpx-vp9", sent.Bytes()), hashPictures("vp9", recorded))
}

func TestSessionsAreJoinedWithMarkedGapsAndExported(t *testing.T) {
	objects := storage.Directory(t.TempDir())
	storeSession(t, objects, 1, 1, false, signaling.SourceCamera)
	storeSession(t, objects, 2, 2, true, signaling.SourceCamera, signaling.SourceScreen)
	require.NoError(t, objects.CreateObject(t.Context(), "id", "corrupt"+recording.SegmentSuffix, []byte("no header")))
	media, path := openMedia(t, objects), filepath.Join(t.TempDir(), "lesson.mp4")
	require.NoError(t, media.ExportMP4(t.Context(), path))
	require.ErrorContains(t, media.ExportMP4(t.Context(), path), "never overwrites")
	require.ElementsMatch(t, []string{"h264,720", "aac"}, strings.Fields(runProgram(t, "ffprobe", "-show_entries", "stream=codec_name,height", "-of", "csv=p=0", path)))
	require.Regexp(t, `^8\.0`, runProgram(t, "ffprobe", "-show_entries", "format=duration", "-of", "csv=p=0", path))
	brightness := runProgram(t, "ffmpeg", "-i", path, "-vf", "scale=2:2,format=gray", "-f", "rawvideo", "-")
	for frameIndex, hasPicture := range map[int]bool{15: false, 60: true, 135: false, 180: true} {
		require.Equal(t, hasPicture, brightness[4*frameIndex] > 8, "frame %d", frameIndex)
	}
	media.Captions = []captions.Cue{{StartMs: 1000, DurationMs: 3000, Speaker: "Zoë", Text: "a < b"}, {StartMs: 2000, Text: "overlapping"}}
	path = filepath.Join(t.TempDir(), "captions.mp4")
	require.NoError(t, media.ExportMP4(t.Context(), path))
	require.Regexp(t, `(?s)00:00:01,000 --> .*Zoë: a < b.*00:00:02,000 --> .*overlapping`, runProgram(t, "ffmpeg", "-i", path, "-f", "srt", "-"))

	storeSession(t, objects, 3, 1, true)
	expectedGaps := []recording.Gap{{Cause: recording.GapRecorder, TimeMs: 4020, DurationMs: 5980}, {Cause: recording.GapPause, TimeMs: 8040, DurationMs: 5980}}
	require.Equal(t, expectedGaps, openMedia(t, objects).Gaps)
}

func TestExportShowsEachTurnOfTheSecondCamera(t *testing.T) {
	const turnPictureCount, turnCount = 15, 12
	objects, path := storage.Directory(t.TempDir()), filepath.Join(t.TempDir(), "lesson.mp4")
	storeLesson(t, objects, "id", turnCount*turnPictureCount*time.Second/30, turnPictureCount)
	media := openMedia(t, objects)
	// The picture is then black between the turns.
	media.FindTrack(recording.TrackScreen).Spans, media.FindTrack(recording.TrackFirstCamera).Spans = nil, nil
	require.NoError(t, media.ExportMP4(t.Context(), path))
	brightness := runProgram(t, "ffmpeg", "-i", path, "-vf", "scale=2:2,format=gray", "-f", "rawvideo", "-")
	for frameIndex := range turnCount * turnPictureCount {
		// A picture at the boundary belongs to both turns.
		if frameIndex%turnPictureCount > 0 {
			require.Equal(t, frameIndex/turnPictureCount%2 == 1, brightness[4*frameIndex] > 8, "frame %d", frameIndex)
		}
	}
}
