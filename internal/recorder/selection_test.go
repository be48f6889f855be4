package recorder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestCameraOfAStudentIsCapturedOnlyAroundTheStudentsSpeech(t *testing.T) {
	const speechSecond = 20
	pictures, c := loadTestPattern(t), startCapture(signaling.ScopeEveryone, 1, signaling.Member{Role: signaling.RoleStudent})
	for second := range 60 {
		now, audio := time.Duration(second)*time.Second, makeAudio(uint32(48_000*second))
		if second != speechSecond {
			audio.Level = 60
		}
		c.addAudio(now, audio)
		c.addPicture(now, makePicture(pictures, signaling.SourceCamera, 0, 1, uint32(90_000*second)))
	}
	frames := c.videoTracks[1].frames
	require.Len(t, frames, 10)
	require.EqualValues(t, 1000*speechSecond, frames[0].TimeMs)
}

func TestNothingOfAMemberIsCapturedBeforeItsConfirmation(t *testing.T) {
	pictures, c := loadTestPattern(t), startCapture(signaling.ScopeTeachers, 1, signaling.Member{Role: signaling.RoleTeacher})
	addFrames := func(now time.Duration) (subscriptionCount, frameCount int) {
		c.addAudio(now, makeAudio(uint32(48*now.Milliseconds())))
		c.addPicture(now, makePicture(pictures, signaling.SourceScreen, 0, 1, uint32(90*now.Milliseconds())))
		subscriptions, _ := c.takeSubscriptions()
		return len(subscriptions), len(c.audioTracks[0].frames) + len(c.videoTracks[0].frames)
	}
	c.observeNotices(0, &signaling.NoticeProgress{Pending: []uint32{1, 2}}, true)
	subscriptionCount, frameCount := addFrames(100 * time.Millisecond)
	require.Equal(t, [2]int{0, 0}, [2]int{subscriptionCount, frameCount})

	c.observeNotices(0, &signaling.NoticeProgress{Confirmed: []uint32{1}}, false)
	// A new owner gateway lacks the confirmation.
	c.observeNotices(0, &signaling.NoticeProgress{Pending: []uint32{1}}, true)
	subscriptionCount, frameCount = addFrames(200 * time.Millisecond)
	require.Equal(t, [2]int{2, 2}, [2]int{subscriptionCount, frameCount})
	require.Empty(t, c.uninformedIndexes, "member 2 has confirmed while the recorder had no connection")
}
