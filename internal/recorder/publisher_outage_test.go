package recorder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/media/opus"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

const soundLevel, quietLevel = 30, 127

// outageTest drives a capture with one teacher.
type outageTest struct {
	*capture
	teacher  signaling.Member
	pictures [][][]byte
	now      time.Duration
	// pictureCount is the index of the teacher's next picture.
	pictureCount int
	// soundStep and transportID describe the next audio frames. A soundStep of zero is that of an older forwarder.
	soundStep   uint8
	transportID uint16
}

func (o *outageTest) setRoster(members ...signaling.Member) {
	o.selectSources(o.now, members, signaling.Speaker{})
}

func (o *outageTest) sendPictures(kind signaling.SourceKind, durationMs int) {
	for range durationMs / 40 {
		picture := makePicture(o.pictures, kind, o.pictureCount, 1, uint32(90*o.now.Milliseconds()))
		picture.SourceID = signaling.MakeSourceID(o.teacher.Index, kind)
		o.addPicture(o.now, picture)
		o.now, o.pictureCount = o.now+40*time.Millisecond, o.pictureCount+1
	}
}

func (o *outageTest) sendAudio(memberIndex uint32, level uint8, durationMs int, isAfterGap bool) {
	for index := range durationMs / opus.FrameMs {
		audio := makeAudio(uint32(48 * o.now.Milliseconds()))
		audio.SourceID, audio.Level, audio.AfterGap = signaling.MakeSourceID(memberIndex, signaling.SourceMicrophone), level, isAfterGap && index == 0
		audio.UplinkState, audio.Position = rtpheader.MakeUplinkState(0, o.soundStep), signaling.MakePosition(o.transportID, 0)
		o.addAudio(o.now, audio)
		o.now += opus.FrameMs * time.Millisecond
	}
}

// skipSoundSteps sends 1 s of sound and its silent tail. Nothing arrives for the next 5 s, in which the sound step wraps by stepCount.
func (o *outageTest) skipSoundSteps(stepCount uint8) {
	o.soundStep = rtpheader.MaxSoundStep
	o.sendAudio(1, soundLevel, 1000, false)
	o.sendAudio(1, quietLevel, 600, false)
	o.now, o.soundStep = o.now+5*time.Second, stepCount
}

func TestOutagesOfAPublisherAreGapsAndItsPausesAreNot(t *testing.T) {
	pictures := loadTestPattern(t)
	for name, test := range map[string]struct {
		run           func(*outageTest)
		expectedSpans []recording.Span
	}{
		"camera that resumes without a keyframe": {func(o *outageTest) {
			o.sendPictures(signaling.SourceCamera, 1000)
			o.now += 1200 * time.Millisecond
			o.sendPictures(signaling.SourceCamera, 1000)
		}, []recording.Span{{StartMs: 960, EndMs: 2200}}},
		"camera outage at the end": {func(o *outageTest) {
			o.sendPictures(signaling.SourceCamera, 1000)
			o.now += 10 * time.Second
		}, []recording.Span{{StartMs: 960, EndMs: 11_000}}},
		"camera outage that outlasts the member": {func(o *outageTest) {
			o.sendPictures(signaling.SourceCamera, 1000)
			o.now += 33 * time.Second
			o.setRoster()
			o.now, o.teacher.Index, o.pictureCount = o.now+15*time.Second, 2, 0
			o.setRoster(o.teacher)
			o.now += time.Second
			o.sendPictures(signaling.SourceCamera, 1000)
		}, []recording.Span{{StartMs: 960, EndMs: 50_000}}},
		"absence after a departure that is committed late": {func(o *outageTest) {
			o.sendPictures(signaling.SourceCamera, 1000)
			o.now += 1400 * time.Millisecond
			o.setRoster()
			o.now, o.teacher.Index, o.pictureCount = o.now+30*time.Second, 2, 0
			o.setRoster(o.teacher)
			o.sendPictures(signaling.SourceCamera, 1000)
		}, []recording.Span{{StartMs: 960, EndMs: 2400}}},
		"camera outage that a new join ends": {func(o *outageTest) {
			o.sendPictures(signaling.SourceCamera, 1000)
			o.now, o.teacher.Index, o.pictureCount = o.now+3*time.Second, 2, 0
			o.setRoster(o.teacher)
			o.now += time.Second
			o.sendPictures(signaling.SourceCamera, 1000)
		}, []recording.Span{{StartMs: 960, EndMs: 5000}}},
		"reported voice outage that outlasts the member": {func(o *outageTest) {
			o.sendAudio(1, soundLevel, 1000, false)
			for o.now = 5 * time.Second; o.now < 30*time.Second; o.now += time.Second {
				o.observePublisherFailovers(o.now, []uint32{1})
			}
			o.setRoster()
			o.now, o.teacher.Index = o.now+15*time.Second, 2
			o.setRoster(o.teacher)
			o.sendAudio(2, soundLevel, 1000, false)
		}, []recording.Span{{StartMs: 980, EndMs: 45_000}}},
		"lost sound": {func(o *outageTest) {
			o.sendAudio(1, soundLevel, 1000, false)
			o.now += 2 * time.Second
			o.sendAudio(1, soundLevel, 1000, true)
		}, []recording.Span{{StartMs: 1000, EndMs: 3000}}},
		"voice outage at the end": {func(o *outageTest) {
			o.sendAudio(1, soundLevel, 1000, false)
			o.now += 4 * time.Second
		}, []recording.Span{{StartMs: 1000, EndMs: 5000}}},
		"voice outage that outlasts the member": {func(o *outageTest) {
			o.sendAudio(1, soundLevel, 1000, false)
			o.now += 30 * time.Second
			o.setRoster()
			o.now += 5 * time.Second
		}, []recording.Span{{StartMs: 1000, EndMs: 31_000}}},
		"departure in mid-sound that is committed late": {run: func(o *outageTest) {
			o.sendAudio(1, soundLevel, 1000, false)
			o.now += 4 * time.Second
			o.setRoster()
		}},
		"silence with less than 500 ms of lost sound": {run: func(o *outageTest) {
			o.skipSoundSteps(rtpheader.MinLostSoundSteps - 1)
			o.sendAudio(1, soundLevel, 1000, true)
		}},
		"silence with a new transport of the publisher": {run: func(o *outageTest) {
			o.skipSoundSteps(10)
			o.transportID++
			o.sendAudio(1, soundLevel, 1000, true)
		}},
		"speech that begins beside louder speakers": {run: func(o *outageTest) {
			o.skipSoundSteps(10)
			for index := range uint32(signaling.MaxAudioSlotCount) {
				o.sendAudio(2+index, soundLevel, 1000, false)
			}
			o.sendAudio(1, soundLevel, 1000, true)
		}},
		"silence at the end": {run: func(o *outageTest) {
			o.sendAudio(1, soundLevel, 1000, false)
			o.sendAudio(1, quietLevel, 600, false)
			o.now += 4 * time.Second
		}},
		"mute that overtakes the last frame": {run: func(o *outageTest) {
			o.sendAudio(1, soundLevel, 1000, false)
			muted := o.teacher
			muted.Microphone = false
			o.setRoster(muted)
			o.sendAudio(1, soundLevel, 20, false)
			o.now += 5 * time.Second
			o.setRoster(o.teacher)
			o.sendAudio(1, soundLevel, 1000, true)
		}},
		"silence": {run: func(o *outageTest) {
			o.sendAudio(1, soundLevel, 1000, false)
			o.sendAudio(1, quietLevel, 600, false)
			o.now += 5 * time.Second
			o.sendAudio(1, soundLevel, 1000, true)
		}},
		"mute": {run: func(o *outageTest) {
			o.sendAudio(1, soundLevel, 1000, false)
			muted := o.teacher
			muted.Microphone = false
			o.setRoster(muted)
			o.now += 5 * time.Second
			o.setRoster(o.teacher)
			o.sendAudio(1, soundLevel, 1000, true)
		}},
		"louder speakers": {run: func(o *outageTest) {
			o.sendAudio(1, soundLevel, 1000, false)
			for index := range uint32(signaling.MaxAudioSlotCount) {
				o.sendAudio(2+index, soundLevel, 1000, false)
			}
			o.sendAudio(1, soundLevel, 1000, true)
		}},
		"static screen": {run: func(o *outageTest) {
			o.sendPictures(signaling.SourceScreen, 1000)
			o.now += 20 * time.Second
			o.sendPictures(signaling.SourceScreen, 40)
			o.now += 20 * time.Second
		}},
		"camera that is turned off": {run: func(o *outageTest) {
			o.sendPictures(signaling.SourceCamera, 1000)
			o.now, o.teacher.Camera = o.now+500*time.Millisecond, false
			o.setRoster(o.teacher)
			o.now += 20 * time.Second
		}},
		"teacher who leaves and returns": {run: func(o *outageTest) {
			o.sendPictures(signaling.SourceCamera, 1000)
			o.setRoster()
			o.now, o.teacher.Index, o.pictureCount = o.now+15*time.Second, 2, 0
			o.setRoster(o.teacher)
			o.sendPictures(signaling.SourceCamera, 1000)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			teacher := signaling.Member{ID: "member", Index: 1, Role: signaling.RoleTeacher, MemberState: allSources}
			o := &outageTest{capture: startCapture(signaling.ScopeTeachers, 1, teacher), teacher: teacher, pictures: pictures}
			test.run(o)
			header, objects := o.takeLastSegment(o.now, true), storage.Directory(t.TempDir())
			content, _, err := recording.EncodeSegment(header)
			require.NoError(t, err)
			require.NoError(t, objects.CreateObject(t.Context(), "id", header.GetName(), content))
			var spans []recording.Span
			for _, gap := range openMedia(t, objects).Gaps {
				require.Equal(t, recording.GapFreeze, gap.Cause)
				spans = append(spans, recording.Span{StartMs: gap.TimeMs, EndMs: gap.TimeMs + gap.DurationMs})
			}
			require.Equal(t, test.expectedSpans, spans)
		})
	}
}

func TestRelayOutageThatBeginsInASilenceIsAGap(t *testing.T) {
	o := &outageTest{capture: startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})}
	// The relay loses the rest of the silence and the start of the next speech.
	o.skipSoundSteps(rtpheader.MinLostSoundSteps)
	o.sendAudio(1, soundLevel, 1000, true)
	require.Equal(t, []recording.Span{{StartMs: 1600, EndMs: 6600}}, o.takeLastSegment(o.now, true).Freezes)
}

func TestUnreportedVoiceOutageThatNoPacketEndsIsAGap(t *testing.T) {
	knownbug.ExpectFailure(t, "publisher-outage-is-unmarked", "the lost speech has no gap", func(t *testing.T) {
		o := &outageTest{capture: startCapture(signaling.ScopeEveryone, 1, signaling.Member{Role: signaling.RoleStudent})}
		o.sendAudio(1, soundLevel, 1000, false)
		o.sendAudio(1, quietLevel, 600, false)
		// The outage lasts from the silence until the end, which precedes the forwarder's first report.
		o.now += 4 * time.Second
		require.NotEmpty(t, o.takeLastSegment(o.now, true).Freezes, "the lost speech has no gap")
	})
}
