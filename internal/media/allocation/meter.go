package allocation

import "time"

const (
	// layerTimeout is how long lower layers must continue without a layer before it counts as
	// missing. An encoder skips a layer for a few pictures after a keyframe; a longer timeout delays
	// the switch to a lower layer.
	layerTimeout = 300 * time.Millisecond

	// sourceTimeout is how long a source must send nothing before it counts as silent. It exceeds a
	// failover and the frame interval of a static screen share, so that those keep their layers.
	sourceTimeout = 1300 * time.Millisecond

	// maxSampledGap is the longest gap within a rate sample. A longer one is an interruption.
	maxSampledGap = 300 * time.Millisecond

	// meterInterval is the length of one rate sample.
	meterInterval = time.Second

	// compensationDuration is the time after a keyframe in which smaller frames compensate for it.
	compensationDuration = 800 * time.Millisecond

	// meterGain is the weight of a new sample. Noise in the rates uses up the allocator's hysteresis.
	meterGain = 1.0 / 8

	// A sample that differs from the mean by more than meterStepRatio is a change of the encoder's
	// rate rather than noise, and gets the weight meterStepGain, unless it separates a keyframe from its compensation.
	meterStepRatio = 1.5
	meterStepGain  = 1.0 / 2
)

// NominalRates describes the 150, 500 and 1,200 kbps stream at 30 pictures per second, with 1, 2 and 3
// packets per layer. A Meter reports it until a layer is measured.
var NominalRates = Rates{CumulativeKbps: [LayerCount]int32{170, 556, 1310}, TopLayer: LayerCount - 1}

// Meter measures the layer rates of one source and detects missing layers. The zero value is ready
// for use. It is not safe for concurrent use.
type Meter struct {
	layers        [LayerCount]layerMeter
	lastPacket    time.Duration
	intervalStart time.Duration
	// compensationEnd is compensationDuration after the latest keyframe.
	compensationEnd time.Duration
	// isCompensating means that the current interval compensates for a keyframe of the previous one.
	isCompensating bool
	isStarted      bool
	// upperTemporalBytes is the part of the base layer's intervalBytes above its lowest temporal layer, and upperTemporalShare its mean share.
	upperTemporalBytes int32
	upperTemporalShare float32
}

type layerMeter struct {
	// absence is the time for which other layers have continued since this layer's last packet.
	absence time.Duration
	// deviationKbps is the measured rate minus the nominal rate.
	deviationKbps float32
	intervalBytes int32
	// wasAbsent means that the current interval is not a valid sample of this layer.
	wasAbsent bool
}

// AddPacket counts a first transmission of layer with the IP size that it has on a viewer's link.
// arrivalTime is when it came from the publisher, so that a relay's replay does not count as a higher rate.
// It ignores a layer outside [0, LayerCount).
func (m *Meter) AddPacket(arrivalTime time.Duration, layer, ipBytes int) {
	if layer < 0 || layer >= LayerCount {
		return
	}
	now := max(arrivalTime, m.lastPacket)
	gap := now - m.lastPacket
	if !m.isStarted || gap > maxSampledGap {
		m.startInterval(now)
	}
	if !m.isStarted {
		m.isStarted, gap = true, 0
	}
	if now-m.intervalStart >= meterInterval {
		m.finishInterval(now)
	}
	m.lastPacket = now
	for index := range m.layers {
		meter := &m.layers[index]
		// A pause of the whole source is no evidence that one layer is missing.
		meter.absence += min(gap, layerTimeout/3)
		meter.wasAbsent = meter.wasAbsent || meter.absence > layerTimeout
	}
	m.layers[layer].absence = 0
	m.layers[layer].intervalBytes += int32(ipBytes)
}

// ObserveUpperTemporalPacket follows the AddPacket of a base-layer packet above the lowest temporal layer.
func (m *Meter) ObserveUpperTemporalPacket(ipBytes int) { m.upperTemporalBytes += int32(ipBytes) }

// ObserveKeyframe follows the AddPacket of a keyframe's first packet.
func (m *Meter) ObserveKeyframe() { m.compensationEnd = m.lastPacket + compensationDuration }

// EndLayers makes the layers from firstLayer on count as missing, until their next packet.
func (m *Meter) EndLayers(firstLayer int) {
	for index := firstLayer; index < LayerCount; index++ {
		m.layers[index].absence = layerTimeout + 1
	}
}

// GetRates returns the source's rates at time now. Before the first packet, and for layerTimeout after
// it, every layer counts as present at its nominal rate.
func (m *Meter) GetRates(now time.Duration) Rates {
	rates := Rates{TopLayer: Suspended, UpperTemporalPercent: uint8(100 * m.upperTemporalShare)}
	var totalKbps float32
	for index := range m.layers {
		totalKbps += float32(NominalRates.getStepKbps(int8(index))) + m.layers[index].deviationKbps
		rates.CumulativeKbps[index] = int32(totalKbps + 0.5)
		if m.layers[index].absence <= layerTimeout {
			rates.TopLayer = int8(index)
		}
	}
	if m.isStarted && now-m.lastPacket > sourceTimeout {
		rates.TopLayer = Suspended
	}
	return rates
}

func (m *Meter) finishInterval(now time.Duration) {
	milliseconds := float32(now-m.intervalStart) / float32(time.Millisecond)
	if share := float32(m.upperTemporalBytes) / float32(max(m.layers[0].intervalBytes, 1)); share == 0 || m.upperTemporalShare == 0 {
		m.upperTemporalShare = share
	} else {
		m.upperTemporalShare += meterGain * (share - m.upperTemporalShare)
	}
	for index := range m.layers {
		meter := &m.layers[index]
		if meter.wasAbsent {
			continue
		}
		sampleKbps := float32(meter.intervalBytes) * 8 / milliseconds
		meanKbps := float32(NominalRates.getStepKbps(int8(index))) + meter.deviationKbps
		gain := float32(meterGain)
		if sampleKbps > meanKbps*meterStepRatio && now >= m.compensationEnd || sampleKbps*meterStepRatio < meanKbps && !m.isCompensating {
			gain = meterStepGain
		}
		meter.deviationKbps += gain * (sampleKbps - meanKbps)
	}
	m.startInterval(now)
}

func (m *Meter) startInterval(now time.Duration) {
	m.intervalStart, m.isCompensating, m.upperTemporalBytes = now, now < m.compensationEnd, 0
	for index := range m.layers {
		m.layers[index].intervalBytes, m.layers[index].wasAbsent = 0, false
	}
}
