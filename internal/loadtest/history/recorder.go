package history

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/prefetch"
)

const (
	// pictureBatchSize spreads a record's header over about one second of video.
	pictureBatchSize = 32
	audioBatchSize   = scenario.AudioPacketsPerSecond
	// maxRunDuration limits a run, so that a violation can be located in time.
	maxRunDuration = 2 * time.Second
)

// StreamRecorder turns one viewer's per-packet observations of one stream into compact records.
// Its methods do not allocate in the steady state. It is not safe for concurrent use.
// Call Flush when the session ends, and before discarding the recorder.
type StreamRecorder struct {
	writer    *Writer
	viewer    *scenario.Session
	delivered DeliveredRun
	pictures  ReceivedPictures
	audio     ReceivedAudio
	// wires has one entry for each transport on which the stream has arrived.
	wires []wireState
	// sentLayers has the open record of each layer.
	sentLayers []SentLayer
}

type wireState struct {
	run        WireRun
	hasPackets bool
	// nextSendIndex is one above the highest Arrival.SendIndex so far.
	nextSendIndex uint64
	// firstAccepted and endAccepted bound the sequence numbers of the accepted first transmissions.
	firstAccepted, endAccepted uint64
	// duplicates is nil while there are none to write.
	duplicates *Duplicates
}

// Arrival is one authenticated media packet, as seen before the client's filter.
type Arrival struct {
	At          time.Duration
	TransportID uint16
	// SendIndex is the transport-wide sequence number, extended to 64 bits. It reveals the
	// forwarder's order of sending where the emulated link reorders or duplicates packets.
	SendIndex uint64
	// Sequence is the sender's own sequence number, which increases across the sender's transports.
	Sequence   uint64
	CapturedAt time.Duration
	// IsRetransmission means that the packet arrived on an RTX stream.
	IsRetransmission bool
	// IsAccepted means that the client's filter of stale forwarders passed the packet.
	IsAccepted bool
}

// NewStreamRecorder returns a recorder of what viewer receives of stream.
func (w *Writer) NewStreamRecorder(viewer *scenario.Session, stream Stream) *StreamRecorder {
	return &StreamRecorder{
		writer: w, viewer: viewer,
		delivered: DeliveredRun{Stream: stream},
		pictures:  ReceivedPictures{Source: stream.Source},
		audio:     ReceivedAudio{Source: stream.Source},
	}
}

// ListWorkingSet adds the memory that recording a packet uses to list.
func (r *StreamRecorder) ListWorkingSet(list *prefetch.List) {
	prefetch.AddValue(list, r)
	prefetch.AddSlice(list, r.wires[max(0, len(r.wires)-1):])
}

// isBrokenBy reports whether a packet with this sequence number must start a new run.
func (r *SequenceRun) isBrokenBy(sequence uint64) bool {
	return r.PacketCount > 0 && sequence <= r.LastSequence
}

func (r *SequenceRun) extend(sequence uint64) {
	if r.PacketCount == 0 {
		r.FirstSequence = sequence
	}
	r.LastSequence = sequence
	r.PacketCount++
}

// RecordArrival records a packet that came off the wire, also on a closed transport.
func (r *StreamRecorder) RecordArrival(arrival Arrival) {
	wire := r.findWire(arrival.TransportID)
	isOrdered := !arrival.IsRetransmission && arrival.SendIndex >= wire.nextSendIndex
	if arrival.At-wire.run.At > maxRunDuration || isOrdered && wire.run.isBrokenBy(arrival.Sequence) {
		r.flushWire(wire)
	}
	if !wire.hasPackets {
		wire.hasPackets, wire.run.At, wire.run.LatestCapture = true, arrival.At, arrival.CapturedAt
	}
	if isOrdered {
		wire.run.extend(arrival.Sequence)
		wire.nextSendIndex = arrival.SendIndex + 1
	}
	wire.run.LatestCapture = max(wire.run.LatestCapture, arrival.CapturedAt)
	if !arrival.IsAccepted {
		return
	}
	wire.run.LastAcceptedAt = arrival.At
	if isOrdered {
		r.checkOverlap(wire, arrival)
	}
	if r.delivered.IsAudio {
		r.RecordAudio(AudioFrame{arrival.CapturedAt, arrival.At})
	}
}

// checkOverlap counts a first transmission that lies within what another transport has carried.
func (r *StreamRecorder) checkOverlap(wire *wireState, arrival Arrival) {
	if wire.endAccepted == 0 {
		wire.firstAccepted = arrival.Sequence
	}
	wire.endAccepted = max(wire.endAccepted, arrival.Sequence+1)
	for index := range r.wires {
		if other := &r.wires[index]; other != wire && other.firstAccepted <= arrival.Sequence && arrival.Sequence < other.endAccepted {
			wire.ensureDuplicates(arrival.At).OverlapCount++
			return
		}
	}
}

// RecordReplay records a packet that SRTP's replay filter discarded.
func (r *StreamRecorder) RecordReplay(at time.Duration, transportID uint16) {
	r.findWire(transportID).ensureDuplicates(at).ReplayCount++
}

func (w *wireState) ensureDuplicates(at time.Duration) *Duplicates {
	if w.duplicates == nil {
		w.duplicates = &Duplicates{Stream: w.run.Stream, At: at, TransportID: w.run.TransportID}
	}
	return w.duplicates
}

// RecordAudio records an audio frame. RecordArrival does so for each one that the client accepts.
func (r *StreamRecorder) RecordAudio(frame AudioFrame) {
	if r.audio.Frames = append(r.audio.Frames, frame); len(r.audio.Frames) == audioBatchSize {
		r.flushAudio()
	}
}

func (r *StreamRecorder) flushAudio() {
	if len(r.audio.Frames) > 0 {
		r.writer.WriteSession(r.viewer, &r.audio)
		r.audio.Frames = r.audio.Frames[:0]
	}
}

func (r *StreamRecorder) findWire(transportID uint16) *wireState {
	for index := len(r.wires) - 1; index >= 0; index-- {
		if r.wires[index].run.TransportID == transportID {
			return &r.wires[index]
		}
	}
	r.wires = append(r.wires, wireState{run: WireRun{Stream: r.delivered.Stream, TransportID: transportID}})
	return &r.wires[len(r.wires)-1]
}

// RecordDelivery records a packet that the client's delivery interface yielded.
func (r *StreamRecorder) RecordDelivery(at time.Duration, sequence uint64) {
	if at-r.delivered.At > maxRunDuration || r.delivered.isBrokenBy(sequence) {
		r.flushDelivered()
	}
	if r.delivered.PacketCount == 0 {
		r.delivered.At = at
	}
	r.delivered.extend(sequence)
}

// RecordPicture records a complete picture. The checker decides whether it was rendered.
func (r *StreamRecorder) RecordPicture(picture ReceivedPicture) {
	if r.pictures.Pictures = append(r.pictures.Pictures, picture); len(r.pictures.Pictures) == pictureBatchSize {
		r.flushPictures()
	}
}

// Flush writes everything that is buffered. The recorder remains usable.
func (r *StreamRecorder) Flush() {
	for index := range r.wires {
		r.flushWire(&r.wires[index])
	}
	r.flushDelivered()
	r.flushPictures()
	r.flushAudio()
	r.flushSentLayers()
}

func (r *StreamRecorder) flushWire(wire *wireState) {
	if wire.duplicates != nil {
		r.writer.WriteSession(r.viewer, wire.duplicates)
		wire.duplicates = nil
	}
	if wire.hasPackets {
		r.writer.WriteSession(r.viewer, &wire.run)
		wire.hasPackets, wire.run = false, WireRun{Stream: wire.run.Stream, TransportID: wire.run.TransportID}
	}
}

func (r *StreamRecorder) flushDelivered() {
	if r.delivered.PacketCount > 0 {
		r.writer.WriteSession(r.viewer, &r.delivered)
		r.delivered.SequenceRun = SequenceRun{}
	}
}

func (r *StreamRecorder) flushPictures() {
	if len(r.pictures.Pictures) > 0 {
		r.writer.WriteSession(r.viewer, &r.pictures)
		r.pictures.Pictures = r.pictures.Pictures[:0]
	}
}
