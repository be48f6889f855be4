package score

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history/historytest"
)

// synthesizeCameraPause turns all cameras off from 2 s to 20 s. The viewer gets no picture before firstPictureSeconds.
func synthesizeCameraPause(t *testing.T, firstPictureSeconds float64) *fixture {
	f := historytest.Synthesize(t, historytest.Class)
	for _, source := range f.Meetings[0].Sessions {
		if camera := source.Participant.Camera; len(camera) > 0 {
			source.Participant.Camera = intervals{makeInterval(camera[0].Start, 2*time.Second), makeInterval(20*time.Second, camera[0].End)}
			f.DropPictures(viewerID, source.ID, makePeriod(0, firstPictureSeconds))
		}
	}
	return f
}

func TestFirstPictureDeadlinePausesWithoutSource(t *testing.T) {
	for firstPictureSeconds, isLate := range map[float64]bool{21: false, 25: true} {
		f := synthesizeCameraPause(t, firstPictureSeconds)
		if reasons := summarize(f).Sessions[viewerID].Reasons; isLate {
			require.Contains(t, reasons, ReasonLateFirstPicture)
		} else {
			require.Empty(t, reasons)
		}
	}
}

func TestPausedFirstPictureDeadlineHidesNoThumbnailFreeze(t *testing.T) {
	f := synthesizeCameraPause(t, 23)
	require.Positive(t, summarize(f).Sessions[viewerID].ThumbnailFreezeTime)
}
