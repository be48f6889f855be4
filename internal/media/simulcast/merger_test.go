package simulcast

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/media/packetlog"
	"github.com/galewood-learning/galemeet/internal/media/vp9"
)

const pictureInterval = 33 * time.Millisecond

// camera sends three encodings with unrelated numberings through a merger to one viewer.
type camera struct {
	t             *testing.T
	now           time.Duration
	pictureCounts [packetlog.LayerCount]uint32
	merger        *Merger
	log           *packetlog.Log
	cursor        packetlog.Cursor
	// received has the viewer's pictures: the layer's digit, after a K for a keyframe.
	received []string
	last     numbering
}

func newCamera(t *testing.T, targetLayer int) *camera {
	c := &camera{t: t, now: time.Second, log: packetlog.NewLog(5, 1, false)}
	c.merger = NewMerger(func(packet *packetlog.Packet) {
		require.NoError(t, packet.ParseVideoPayload())
		c.log.InsertPacket(c.now, packet)
	})
	c.cursor.SetTargetLayer(targetLayer)
	return c
}

// sendPictures sends a picture for each word. Its letters are the encodings': K is a keyframe, d a delta frame and x a lost one.
func (c *camera) sendPictures(words string) (received string) {
	c.received = nil
	for word := range strings.FieldsSeq(words) {
		c.now += pictureInterval
		for layer, letter := range word {
			c.pictureCounts[layer]++
			descriptor := vp9.Descriptor{PictureID: uint16(9000*uint32(layer) + c.pictureCounts[layer]), StartOfFrame: true, EndOfFrame: true, InterPicturePredicted: letter != 'K'}
			packet := packetlog.Packet{
				Payload: descriptor.Append(nil), ArrivalTime: c.now, Sequence: c.pictureCounts[layer], Marker: true,
				Timestamp: c.log.ConvertToTicks(c.now) - uint32(layer)<<29, CarriedLayer: packetlog.TopLayer,
			}
			require.NoError(c.t, packet.ParseVideoPayload())
			if letter != 'x' {
				c.merger.AddPacket(c.now, layer, &packet)
			}
			c.receivePictures()
		}
	}
	return strings.Join(c.received, " ")
}

func (c *camera) receivePictures() {
	c.cursor.SeekKeyframe(c.now, c.log, math.MaxInt)
	for output := (packetlog.Output{}); c.cursor.ReadPacket(c.now, &output); {
		name := string('0' + rune(output.Packet.Layer))
		current := numbering{timestamp: output.Timestamp, pictureID: output.Packet.PictureID + output.PictureIDOffset}
		if output.Packet.Intra {
			name = "K" + name
		} else {
			require.Equal(c.t, c.last.pictureID+1, current.pictureID)
		}
		if output.Index > 0 {
			require.Greater(c.t, current.pictureID, c.last.pictureID)
			require.Greater(c.t, current.timestamp, c.last.timestamp)
			require.Less(c.t, current.timestamp-c.last.timestamp, c.log.ConvertToTicks(time.Second))
		}
		c.received, c.last = append(c.received, name), current
	}
}

func TestViewerGetsOneEncodingAndSwitchesAtKeyframes(t *testing.T) {
	c := newCamera(t, 2)
	require.Equal(t, "K0 0", c.sendPictures("K ddd"))
	require.True(t, c.merger.NeedsKeyframe(c.now))
	require.Equal(t, "K2 2", c.sendPictures("KKK ddd"))
	require.False(t, c.merger.NeedsKeyframe(c.now))
	c.cursor.SetTargetLayer(1)
	require.Equal(t, "2 2 K1 1", c.sendPictures("ddd Kdd dKK ddd"), "a keyframe waits for those of the other encodings")
}

func TestFirstKeyframeWaitsForEncodingsThatHaveSentNothing(t *testing.T) {
	require.Equal(t, "K2 2", newCamera(t, 2).sendPictures("KKK ddd"))
	require.Equal(t, "K1 1 1", newCamera(t, 2).sendPictures("KK dd dd"))
}

func TestViewerLeavesEncodingThatHasStopped(t *testing.T) {
	c := newCamera(t, 2)
	c.sendPictures("ddd KKK")
	require.Empty(t, c.sendPictures(strings.Repeat("dd ", 10)))
	require.Equal(t, keyframe.PriorityUrgent, c.cursor.GetKeyframePriority(c.log, 2))
	require.Equal(t, "K1 1", c.sendPictures("KK dd"))
}

func TestLossInOneEncodingDoesNotDelayAnother(t *testing.T) {
	c := newCamera(t, 0)
	c.sendPictures("ddd KKK")
	require.Equal(t, "0 0", c.sendPictures("ddx ddd"))
	require.Equal(t, []uint32{3}, c.merger.GetLog(2).AppendRepairRequests(nil, c.now))
	require.False(t, c.merger.NeedsKeyframe(c.now))
	c.sendPictures(strings.Repeat("ddd ", 16))
	require.True(t, c.merger.NeedsKeyframe(c.now))
}
