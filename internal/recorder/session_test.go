package recorder

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/media/opus"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

var errRemoved = &signaling.Error{Code: signaling.CodeRemoved}

// sessionTest plays the client of a session in a synctest bubble. A check gets an answer unless the gateway is unreachable.
type sessionTest struct {
	lessonClient
	t         *testing.T
	startTime time.Time
	events    chan client.Event
	checks    chan signaling.SessionCheck
	results   chan error
	segments  chan capturedSegment
	headers   []*recording.SegmentHeader

	isGatewayUnreachable bool
	closeCause           error
}

func runSessionTest(t *testing.T, run func(*sessionTest)) {
	synctest.Test(t, func(t *testing.T) {
		s := &sessionTest{
			t: t, startTime: time.Now(), events: make(chan client.Event, 1<<14), checks: make(chan signaling.SessionCheck, 16),
			results: make(chan error, 1), segments: make(chan capturedSegment, 64),
		}
		tested := &session{client: s, capture: startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher}), startTime: s.startTime, segments: s.segments}
		go func() { s.results <- tested.captureMedia(t.Context()) }()
		s.events <- client.TransportEvent{TransportReference: signaling.TransportReference{TransportID: 1}, State: client.TransportConnected}
		run(s)
	})
}

func (s *sessionTest) CheckSession(check signaling.SessionCheck) { s.checks <- check }

func (s *sessionTest) ReadEvent(ctx context.Context) (client.Event, error) {
	select {
	case event, isOpen := <-s.events:
		// Like client.Client, it repeats the cause, which a session may first get together with the end of its interval.
		if !isOpen {
			return nil, s.closeCause
		}
		return event, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// advanceTime labels each audio frame with its time.
func (s *sessionTest) advanceTime(duration time.Duration, hasSpeech bool) {
	for range duration.Milliseconds() / opus.FrameMs {
		synctest.Wait()
		for len(s.checks) > 0 {
			if check := <-s.checks; !s.isGatewayUnreachable {
				s.events <- client.SessionCheckEvent{SessionCheck: check}
			}
		}
		if nowMs := uint32(time.Since(s.startTime).Milliseconds()); hasSpeech {
			audio := makeAudio(48 * nowMs)
			audio.Data = binary.BigEndian.AppendUint32(slices.Clone(speechPacket), nowMs)
			s.events <- *audio
		}
		time.Sleep(opus.FrameMs * time.Millisecond)
	}
}

func (s *sessionTest) endSession(cause error) error {
	if synctest.Wait(); !s.isGatewayUnreachable {
		s.events <- client.SessionCheckEvent{SessionCheck: signaling.SessionCheck{TimeMs: time.Since(s.startTime).Milliseconds(), IsLast: true}}
	}
	s.closeCause = cause
	close(s.events)
	return <-s.results
}

// listStoredTimes returns the labels of the frames in all segments so far.
func (s *sessionTest) listStoredTimes() (timesMs []int64) {
	for synctest.Wait(); len(s.segments) > 0; {
		s.headers = append(s.headers, (<-s.segments).header)
	}
	for _, header := range s.headers {
		for _, part := range header.Tracks {
			for _, frame := range part.Frames {
				if len(frame.Data) == len(speechPacket)+4 {
					timesMs = append(timesMs, int64(binary.BigEndian.Uint32(frame.Data[len(speechPacket):])))
				}
			}
		}
	}
	return timesMs
}

func (s *sessionTest) buildIndex() *recording.Index {
	objects := storage.Directory(s.t.TempDir())
	s.listStoredTimes()
	for _, header := range s.headers {
		content, _, err := recording.EncodeSegment(header)
		require.NoError(s.t, err)
		require.NoError(s.t, objects.CreateObject(s.t.Context(), "id", header.GetName(), content))
	}
	return openMedia(s.t, objects).Index
}

func TestMediaAfterTheLastConfirmationIsDiscardedIfTheSessionHasEnded(t *testing.T) {
	for _, outage := range []time.Duration{1500 * time.Millisecond, 15 * time.Second} {
		runSessionTest(t, func(s *sessionTest) {
			s.advanceTime(5*time.Second, true)
			s.isGatewayUnreachable = true
			s.advanceTime(outage, true)
			require.NoError(s.t, s.endSession(errRemoved))
			require.InDelta(s.t, 4850, slices.Max(s.listStoredTimes()), 150)
		})
	}
}

func TestMediaAfterABrieflyDelayedPauseIsNotStored(t *testing.T) {
	const pauseTime = 5100 * time.Millisecond
	for _, isLastCheckLost := range []bool{false, true} {
		runSessionTest(t, func(s *sessionTest) {
			s.advanceTime(pauseTime, true)
			s.isGatewayUnreachable = true
			s.advanceTime(500*time.Millisecond, true)
			if !isLastCheckLost {
				s.events <- client.SessionCheckEvent{SessionCheck: signaling.SessionCheck{TimeMs: pauseTime.Milliseconds(), IsLast: true}}
			}
			require.NoError(s.t, s.endSession(errRemoved))
			if lastMs := slices.Max(s.listStoredTimes()); isLastCheckLost {
				require.LessOrEqual(s.t, lastMs, pauseTime.Milliseconds())
				require.Len(s.t, s.buildIndex().Gaps, 1)
			} else {
				require.Equal(s.t, pauseTime.Milliseconds(), lastMs)
				require.Empty(s.t, s.buildIndex().Gaps)
			}
		})
	}
}

func TestFailoverOfAPublisherWithinTheScopeIsAGap(t *testing.T) {
	runSessionTest(t, func(s *sessionTest) {
		teacherIndex := makeAudio(0).SourceID.GetMemberIndex()
		for _, index := range []uint32{teacherIndex + 1, teacherIndex} {
			s.advanceTime(2*time.Second, true)
			s.advanceTime(2*time.Second, false)
			s.events <- client.PublisherFailoverEvent{PublisherFailover: signaling.PublisherFailover{MemberIndexes: []uint32{index}}}
		}
		s.advanceTime(2*time.Second, true)
		require.NoError(s.t, s.endSession(errRemoved))
		require.Equal(s.t, []recording.Gap{{Cause: recording.GapFreeze, TimeMs: 5980, DurationMs: 2020}}, s.buildIndex().Gaps)
	})
}

func TestMediaDuringAnOutageOfTheGatewaysIsStoredOnceTheSessionIsConfirmed(t *testing.T) {
	runSessionTest(t, func(s *sessionTest) {
		s.isGatewayUnreachable = true
		s.advanceTime(40*time.Second, true)
		require.Empty(s.t, s.listStoredTimes())
		s.isGatewayUnreachable = false
		s.advanceTime(time.Second, true)
		require.NoError(s.t, s.endSession(errRemoved))
		require.Len(s.t, s.listStoredTimes(), 41_000/opus.FrameMs)
		require.Empty(s.t, s.buildIndex().Gaps)
	})
}

func TestCutOffSessionEndsWithoutStoringSilence(t *testing.T) {
	runSessionTest(t, func(s *sessionTest) {
		s.advanceTime(5*time.Second, true)
		s.isGatewayUnreachable = true
		s.advanceTime(confirmationTimeout+time.Second, false)
		require.Len(s.t, s.results, 1)
		require.ErrorIs(s.t, <-s.results, errUnconfirmed)
		require.InDelta(s.t, 4850, s.buildIndex().DurationMs, 150)
	})
}

func TestSilenceOfTheForwarderIsAGapWithoutACamera(t *testing.T) {
	runSessionTest(t, func(s *sessionTest) {
		loseForwarder := func() {
			s.advanceTime(1200*time.Millisecond, false)
			s.events <- client.SilenceEvent{TransportReference: signaling.TransportReference{TransportID: 1}, Duration: 1200 * time.Millisecond}
			s.advanceTime(6800*time.Millisecond, false)
		}
		s.advanceTime(2*time.Second, true)
		loseForwarder()
		s.advanceTime(2*time.Second, true)
		loseForwarder()
		require.NoError(s.t, s.endSession(errRemoved))
		expected := []recording.Gap{{Cause: recording.GapFreeze, TimeMs: 2000, DurationMs: 8000}, {Cause: recording.GapFreeze, TimeMs: 12_000, DurationMs: 8000}}
		require.Equal(s.t, expected, s.buildIndex().Gaps)
	})
}

func TestSpeechBeforeSilenceIsInASegmentWithinFourSeconds(t *testing.T) {
	runSessionTest(t, func(s *sessionTest) {
		s.advanceTime(2900*time.Millisecond, true)
		s.advanceTime(1120*time.Millisecond, false)
		require.Len(s.t, s.listStoredTimes(), 2900/opus.FrameMs)
		require.NoError(s.t, s.endSession(errRemoved))
	})
}

func (*sessionTest) Subscribe([]client.Subscription) error { return nil }

func TestFailoverThatIsReportedAfterTheMediaHasReturnedHasItsDuration(t *testing.T) {
	runSessionTest(t, func(s *sessionTest) {
		// This silence precedes an answered check.
		s.advanceTime(time.Second, true)
		s.advanceTime(time.Second, false)
		s.advanceTime(2*time.Second, true)
		s.isGatewayUnreachable = true
		s.advanceTime(2*time.Second, false)
		s.advanceTime(time.Second, true)
		s.isGatewayUnreachable = false
		s.events <- client.PublisherFailoverEvent{PublisherFailover: signaling.PublisherFailover{MemberIndexes: []uint32{makeAudio(0).SourceID.GetMemberIndex()}}}
		s.advanceTime(2*time.Second, true)
		require.NoError(s.t, s.endSession(errRemoved))
		require.Equal(s.t, []recording.Gap{{Cause: recording.GapFreeze, TimeMs: 3980, DurationMs: 2020}}, s.buildIndex().Gaps)
	})
}
