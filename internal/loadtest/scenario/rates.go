package scenario

import (
	"math"
	"time"
)

const (
	// rtpOverheadBytes is the downlink RTP header (32) plus the AES-GCM tag (16).
	rtpOverheadBytes = 32 + 16
	// PacketOverheadBytes is the size of an IP packet minus its RTP payload: IPv4 (20), UDP (8) and SRTP.
	PacketOverheadBytes = 20 + 8 + rtpOverheadBytes
	// AudioPacketsPerSecond is the packet rate of the current speaker's audio.
	AudioPacketsPerSecond = 50
	// AudioFrameInterval is the duration of one audio packet.
	AudioFrameInterval = time.Second / AudioPacketsPerSecond
	// With temporal layers, one of TemporalPeriod pictures is in the lowest one, which has TemporalBaseShare of the payload, as in Chromium.
	TemporalPeriod    = 4
	TemporalBaseShare = 0.54
)

// GetFrameInterval returns the time between two captured pictures.
func (m Media) GetFrameInterval() time.Duration {
	return time.Duration(float64(time.Second) / m.FrameRate)
}

// GetVideoIPKbps returns the nominal IP-level rate of one stream to a viewer of layer.
func (m Media) GetVideoIPKbps(layer int) float64 {
	if m.KSVC {
		return m.GetUplinkIPKbps(layer) - m.GetUplinkIPKbps(layer-1)
	}
	return m.GetUplinkIPKbps(layer)
}

// GetUplinkIPKbps returns the nominal IP-level rate of the layers 0 to topLayer of one stream.
func (m Media) GetUplinkIPKbps(topLayer int) float64 {
	packetsPerPicture, lowerKbps := 0.0, 0.0
	for _, kbps := range m.CumulativeLayerKbps[:topLayer+1] {
		frameBytes := (kbps - lowerKbps) * 1000 / 8 / m.FrameRate
		packetsPerPicture += math.Ceil(frameBytes / float64(m.MaxPayloadBytes))
		lowerKbps = kbps
	}
	return lowerKbps + packetsPerPicture*m.FrameRate*PacketOverheadBytes*8/1000
}

// GetReducedIPKbps returns the nominal IP-level rate of the base layer's lowest temporal layer.
func (m Media) GetReducedIPKbps() float64 {
	m.CumulativeLayerKbps, m.FrameRate = []float64{m.CumulativeLayerKbps[0] * TemporalBaseShare}, m.FrameRate/TemporalPeriod
	return m.GetUplinkIPKbps(0)
}

// GetScreen returns the shared screen's stream in the form of a camera's.
func (m Media) GetScreen() Media {
	m.CumulativeLayerKbps, m.FrameRate, m.PeriodicKeyframeInterval = []float64{m.ScreenKbps}, m.ScreenFrameRate, m.SlideInterval
	m.TemporalLayers = false
	m.KeyframeSizeRatio = float64(m.SlideBytes) / (m.ScreenKbps * 1000 / 8 / m.ScreenFrameRate)
	return m
}

// GetAudioIPKbps returns the nominal IP-level rate of the current speaker's audio.
func (m Media) GetAudioIPKbps() float64 {
	if m.AudioKbps == 0 {
		return 0
	}
	return m.AudioKbps + AudioPacketsPerSecond*PacketOverheadBytes*8/1000.0
}
