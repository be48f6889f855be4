package client

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/opus"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

const (
	// audioRepairTimeout is how long a missing audio packet holds back the later ones, as a jitter buffer does.
	audioRepairTimeout = 200 * time.Millisecond
	// audioRequestInterval is Chromium's interval between requests for all missing audio packets.
	audioRequestInterval = 100 * time.Millisecond
	// audioHistoryLength is the number of sent audio packets that can be repeated, and of received ones that can be requested.
	audioHistoryLength = 32
)

// audioSlot releases the packets of one slot by increasing sequence number.
type audioSlot struct {
	window srtp.ReplayWindow
	// source caches the state of the slot's latest source.
	source *sourceState
	// entries[i] has the sequence number endSequence-len(entries)+i. The last entry is never missing.
	entries []reorderEntry
	// endSequence follows the newest packet. requested has bit n set if endSequence-1-n was requested.
	endSequence uint16
	isStarted   bool
	requested   uint64
	// nextRequestTime is when the requests for all missing packets may be repeated.
	nextRequestTime time.Duration
}

// isRequested reports whether a packet with the sequence number answers a NACK.
func (s *audioSlot) isRequested(sequence uint16) bool {
	return s.requested>>(s.endSequence-1-sequence)&1 != 0
}

// acceptAudio reports the arrival of packet and of the frames that it recovers, and passes them on.
func (t *transport) acceptAudio(now time.Duration, slot *audioSlot, packet *Packet, isRedundant bool) {
	var blockStorage [opus.MaxRedundantCount]opus.Block
	blocks := blockStorage[:0]
	if isRedundant {
		if blocks, packet.Data = opus.SplitRedundant(blocks, packet.Data); len(packet.Data) == 0 {
			return
		}
	}
	packet.Retransmission = slot.isRequested(packet.Sequence)
	isOpen := !packet.Fenced && t.state == TransportConnected
	followsLoss := slot.isStarted && int16(packet.Sequence-slot.endSequence) > 0
	isRecovered := t.recoverFrames(now, slot, packet, blocks, isOpen && followsLoss)
	t.media.observer.ObserveArrival(now, packet)
	if isOpen {
		t.reorderAudio(now, slot, packet, isRecovered)
	}
}

// recoverFrames reports the RED blocks of packet as retransmissions, with their frames only if followsLoss.
// If they hold everything since the last delivered frame, it delivers them and returns true.
func (t *transport) recoverFrames(now time.Duration, slot *audioSlot, packet *Packet, blocks []opus.Block, followsLoss bool) (isRecovered bool) {
	if len(blocks) == 0 {
		return false
	}
	recovered := *packet
	recovered.Position -= signaling.Position(opus.CountFrames(packet.Data) + len(blocks))
	recovered.Retransmission = true
	isRecovered = followsLoss && len(slot.entries) == 0 && recovered.Position <= t.media.findSource(&slot.source, packet.SourceID).position
	for _, block := range blocks {
		recovered.Position++
		recovered.Data, recovered.Timestamp, recovered.DatagramBytes = nil, packet.Timestamp-block.Age, uint16(len(block.Payload))
		packet.DatagramBytes -= recovered.DatagramBytes
		if followsLoss {
			recovered.Data = block.Payload
		}
		t.media.observer.ObserveArrival(now, &recovered)
		if isRecovered {
			t.media.deliverAudio(now, slot, &recovered)
		}
	}
	return isRecovered
}

// reorderAudio delivers packet in its order, and requests the packets that are missing before it.
// Like Chromium, it requests them even if their frames are recovered, but then does not wait for them.
func (t *transport) reorderAudio(now time.Duration, slot *audioSlot, packet *Packet, isRecovered bool) {
	gapLength := int(int16(packet.Sequence - slot.endSequence))
	if !slot.isStarted || gapLength >= audioHistoryLength {
		t.releaseAudio(now, slot, never)
		slot.isStarted, slot.requested, gapLength = true, 0, 0
	}
	if gapLength >= 0 {
		slot.endSequence, slot.requested = packet.Sequence+1, (slot.requested<<gapLength|(1<<gapLength-1))<<1
		if gapLength == 0 && len(slot.entries) == 0 {
			t.media.deliverAudio(now, slot, packet)
			return
		}
		slot.entries = append(slot.entries, slices.Repeat([]reorderEntry{{missingSince: now}}, gapLength+1)...)
	}
	if index := len(slot.entries) - int(slot.endSequence-packet.Sequence); index >= 0 {
		stored := storedPackets.Get().(*storedPacket)
		stored.Packet = *packet
		stored.Data = append(stored.buffer[:0], packet.Data...)
		slot.entries[index].packet = stored
	}
	t.requestAudio(now, packet.Slot, max(gapLength, 0))
	if isRecovered {
		t.releaseAudio(now, slot, never)
	} else {
		t.releaseAudio(now, slot, now)
	}
}

// requestAudio requests the newCount packets before the newest one, and all that are missing if that is due.
func (t *transport) requestAudio(now time.Duration, slotIndex uint8, newCount int) {
	slot := &t.receiver.audioSlots[slotIndex]
	firstIndex, isRepeated := len(slot.entries)-1-newCount, now >= slot.nextRequestTime
	var missing []uint16
	for index, entry := range slot.entries {
		if entry.packet == nil && (isRepeated || index >= firstIndex) {
			missing = append(missing, slot.endSequence-uint16(len(slot.entries)-index))
		}
	}
	if len(missing) == 0 {
		return
	}
	if isRepeated {
		slot.nextRequestTime = now + audioRequestInterval
	}
	t.sendNACK(signaling.GetAudioSlotSSRC(int(slotIndex)), missing)
}

// releaseAudio delivers the stored packets, up to one that is missing and can still be repaired at abandonTime.
func (t *transport) releaseAudio(now time.Duration, slot *audioSlot, abandonTime time.Duration) {
	for len(slot.entries) > 0 && t.state == TransportConnected {
		entry := slot.entries[0]
		if deadline := entry.missingSince + audioRepairTimeout; entry.packet == nil && abandonTime < deadline {
			t.receiver.repairDeadline = min(t.receiver.repairDeadline, deadline)
			t.media.scheduleTimer(deadline)
			return
		}
		slot.entries = slot.entries[1:]
		if entry.packet != nil {
			t.media.deliverAudio(now, slot, &entry.packet.Packet)
			storedPackets.Put(entry.packet)
		}
	}
	slot.entries = nil
}

// audioHistory holds the latest sent audio datagrams, by sequence number. A repair repeats one unchanged.
type audioHistory [audioHistoryLength]struct {
	datagram []byte
	sequence uint16
	// nextRetransmissionTime is the earliest time of the datagram's next repair.
	nextRetransmissionTime time.Duration
}

func (h *audioHistory) storeDatagram(sequence uint16, datagram []byte) {
	entry := &h[sequence%audioHistoryLength]
	entry.datagram, entry.sequence, entry.nextRetransmissionTime = append(entry.datagram[:0], datagram...), sequence, 0
}

func (s *sender) retransmitAudio(now time.Duration, sequence uint16) {
	t, entry := s.transport, &s.audioHistory[sequence%audioHistoryLength]
	if entry.datagram != nil && entry.sequence == sequence && now >= entry.nextRetransmissionTime {
		entry.nextRetransmissionTime = now + t.checker.roundTripTime
		t.media.host.SendDatagram(t.remote, entry.datagram)
		s.reportAudioPacket(len(entry.datagram), SendRepair)
	}
}
