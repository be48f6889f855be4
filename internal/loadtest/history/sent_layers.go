package history

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// maxSentLayerGap is the longest time between two packets of one SentLayer. It exceeds the picture interval at 5 fps.
const maxSentLayerGap = 250 * time.Millisecond

// ReducedLayer is the Layer of the base layer's lowest temporal layer. Layer 0 then stands for its other pictures.
const ReducedLayer = 255

// SentLayer records that a forwarder sent first transmissions of one layer of a camera. Start and End are when the first
// and the last of them entered the viewer's link. A packet that the link drops cannot be decrypted, so it has no part in this.
type SentLayer struct {
	scenario.Interval
	Source SessionID
	Layer  uint8
}

func (*SentLayer) getKind() recordKind { return kindSentLayer }

func (r *SentLayer) addToSession(s *Session) { s.SentLayers = append(s.SentLayers, *r) }

func (r *SentLayer) codeFields(c *codec) {
	c.codeTime(&r.Start)
	c.codeTime(&r.End)
	codeInteger(c, &r.Source)
	codeInteger(c, &r.Layer)
}

// RecordSentLayer records a first transmission of layer that entered the viewer's link at sendTime.
func (r *StreamRecorder) RecordSentLayer(sendTime time.Duration, layer uint8) {
	started := SentLayer{scenario.Interval{Start: sendTime, End: sendTime}, r.delivered.Source, layer}
	for index := range r.sentLayers {
		if run := &r.sentLayers[index]; run.Layer == layer {
			if sendTime-run.End > maxSentLayerGap {
				r.writer.WriteSession(r.viewer, run)
				*run = started
			}
			run.End = max(run.End, sendTime)
			return
		}
	}
	r.sentLayers = append(r.sentLayers, started)
}

func (r *StreamRecorder) flushSentLayers() {
	for index := range r.sentLayers {
		r.writer.WriteSession(r.viewer, &r.sentLayers[index])
	}
	r.sentLayers = r.sentLayers[:0]
}
