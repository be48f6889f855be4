package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
)

func TestLogReleasesOnlyPacketsThatEveryViewerHasReceived(t *testing.T) {
	for name, test := range map[string]struct {
		runNextTicks    func(s *simulation)
		expectsRetained bool
	}{
		"no loss": {func(s *simulation) { s.runTicks(200) }, false},
		"reported loss": {func(s *simulation) {
			s.dropsPacket = func(header rtpheader.Header) bool { return header.Marker }
			s.runTicks(200)
			s.dropsPacket = nil
		}, true},
		"lost feedback of one viewer": {func(s *simulation) {
			for range 200 {
				s.runTicks(1)
				s.viewers[1].recorder.AppendFeedback(nil, 7, 0)
			}
		}, true},
		"no further feedback": {func(s *simulation) {
			s.dropsPacket = func(rtpheader.Header) bool { return true }
			s.runTicks(200)
		}, true},
		"keyframe for a later subscriber": {func(s *simulation) {
			s.publishers[0].pictureID = 0
			s.runTicks(200)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(1, 2, 0)
			s.warmUp()
			log := s.publishers[0].video.log
			sequence := log.GetNextSequence() + 10
			test.runNextTicks(s)
			require.NotNil(t, log.FindPacket(sequence))
			s.runTicks(int(1600 * time.Millisecond / tickDuration))
			require.Equal(t, test.expectsRetained, log.FindPacket(sequence) != nil)
		})
	}
}
