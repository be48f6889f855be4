package packetlog

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/opus"
)

const (
	// AudioReorderTimeout is how long an audio cursor waits for a missing packet. It then leaves
	// the packet's index unused, so that the viewer can request it while the others play on time.
	AudioReorderTimeout = 15 * time.Millisecond
	// maxAudioGapLength is the longest run of lost audio packets that is repaired: 300 ms.
	maxAudioGapLength = 15
	// maxAudioStartAge is the oldest packet that an audio cursor starts at. A receiver
	// would take the age of an older one for network jitter, and enlarge its buffer.
	maxAudioStartAge = 100 * time.Millisecond
	// audioHistoryLength is the number of a slot's packets that can be requested: 640 ms.
	audioHistoryLength = 32
	// maxAudioRepairCount bounds the traffic that a viewer can cause per audio packet.
	maxAudioRepairCount = 3
	// audioWindowDuration is the least time for which an audio log keeps an entry. Two windows of speech fit minCapacity.
	audioWindowDuration = 250 * time.Millisecond
)

// insertionWindows has the first sequence numbers of an audio log's last two windows. It does not use
// Packet.ArrivalTime, which is already old if a backlog has waited in the forwarder's socket.
type insertionWindows struct {
	endTime                              time.Duration
	startSequence, previousStartSequence int64
}

func (w *insertionWindows) observeInsertion(now time.Duration, sequence int64) {
	if now >= w.endTime {
		*w = insertionWindows{now + audioWindowDuration, sequence, w.startSequence}
	}
}

// AudioRecord describes one index of an audio slot. Browsers have no RTX stream for audio, so
// a repair has the SRTP index, and therefore the AES-GCM nonce, of the first transmission.
// It must repeat every byte of that datagram, or the two would reveal the authentication key.
type AudioRecord struct {
	sequence uint32
	// TransportSequence and DatagramBytes are the sender's. DatagramBytes is zero until the index is sent.
	TransportSequence, DatagramBytes uint16
	// RedundantCount is the number of earlier log entries that the packet repeats. If it is not zero, the payload is RED.
	RedundantCount uint8
	repairCount    uint8
	// joinedCount is the number of following log entries that the packet also holds.
	joinedCount uint8
	// isAwaited means that the viewer has requested the packet before the log received it.
	isAwaited bool
	// IsSkipped means that the cursor passed the packet while it was missing, so that only repairs carry it.
	IsSkipped bool
}

// SeekNewest starts an audio cursor at the newest packet of log, if that is recent and was not sent yet.
func (c *Cursor) SeekNewest(now time.Duration, log *Log) {
	if c.log == log {
		return
	}
	if newest := log.findEntry(log.head - 1); newest != nil && log.GetPosition(newest) > c.position && now-newest.ArrivalTime <= maxAudioStartAge {
		c.startAt(now, log, newest, 0)
	}
}

// StartAudioBatch makes an audio cursor read its whole backlog, instead of the newest audioHistoryLength entries. It reads
// until IsAudioBatchFull. The caller sends that batch before the next one, which overwrites its AudioRecord values.
func (c *Cursor) StartAudioBatch() { c.batchEndIndex = c.nextIndex + audioHistoryLength }

// IsAudioBatchFull reports whether ReadPacket needs another StartAudioBatch.
func (c *Cursor) IsAudioBatchFull() bool {
	return c.batchEndIndex != 0 && c.nextIndex >= c.batchEndIndex
}

func (c *Cursor) readAudioPacket(now time.Duration, output *Output) bool {
	if c.batchEndIndex == 0 {
		c.next = max(c.next, c.log.head-audioHistoryLength)
	}
	for c.next = max(c.next, c.log.tail); c.next < c.log.head && !c.IsAudioBatchFull(); {
		packet := c.log.findEntry(c.next)
		if packet.missing && now-packet.ArrivalTime < AudioReorderTimeout {
			return false
		}
		c.next++
		if !packet.missing && len(packet.Payload) == 0 {
			continue
		}
		*c.GetAudioRecord(c.nextIndex) = AudioRecord{sequence: packet.Sequence, IsSkipped: packet.missing}
		if packet.missing {
			c.nextIndex++
			continue
		}
		c.position = c.log.GetPosition(packet)
		c.rewritePacket(packet, packet.Marker, output)
		return true
	}
	return false
}

// GetAudioRecord returns the record of a recent Output.Index of an audio slot.
func (r *rewriter) GetAudioRecord(index uint64) *AudioRecord {
	return &r.audioHistory[index%audioHistoryLength]
}

// ReadAudioRepair fills output with the audio packet that the viewer requests by its RTP sequence number.
// It returns false if the packet is too old or was repaired too often. It also does if the packet is
// missing in the log; FindAwaitedAudio then reports the request. storage is that of JoinAudio.
func (r *rewriter) ReadAudioRepair(sequence uint16, output *Output, storage *Packet, opusPayloadType uint8) bool {
	index, source := r.findMapping(sequence, audioHistoryLength)
	if source == nil {
		return false
	}
	record := r.GetAudioRecord(index)
	packet := source.log.FindPacket(record.sequence)
	record.isAwaited = packet != nil && packet.missing
	if packet == nil || len(packet.Payload) == 0 || record.repairCount == maxAudioRepairCount {
		return false
	}
	record.repairCount++
	source.fillOutput(packet, index, r.encodeFlags(packet.Marker), output)
	joinFrames(source.log, record.joinedCount, output, storage)
	var blockStorage [opus.MaxRedundantCount]opus.Block
	blocks := listBlocks(blockStorage[:0], source.log, output.Packet, int(record.RedundantCount))
	wrapRedundant(blocks, output, storage, opusPayloadType)
	// Without a block that has left the log, the datagram would be no copy.
	return len(blocks) == int(record.RedundantCount)
}

// FindAwaitedAudio returns the RTP sequence number by which the viewer has requested a packet that has now arrived.
// A packet that maxAudioGapLength others have followed has missed its playout time, and is not awaited.
func (r *rewriter) FindAwaitedAudio(packet *Packet) (sequence uint16, isAwaited bool) {
	sequence, isAwaited = r.findAudioRecord(func(record *AudioRecord) bool { return record.isAwaited && record.sequence == packet.Sequence })
	return sequence, isAwaited && uint16(r.nextIndex)-sequence <= maxAudioGapLength
}

// FindSentAudio returns the RTP sequence number of the recent packet that had the transport-wide sequence number.
func (r *rewriter) FindSentAudio(transportSequence uint16) (sequence uint16, isSent bool) {
	return r.findAudioRecord(func(record *AudioRecord) bool {
		return record.DatagramBytes != 0 && record.TransportSequence == transportSequence
	})
}

func (r *rewriter) findAudioRecord(matches func(*AudioRecord) bool) (sequence uint16, isFound bool) {
	for age := uint64(1); r.audioHistory != nil && age <= min(audioHistoryLength, r.nextIndex); age++ {
		if matches(r.GetAudioRecord(r.nextIndex - age)) {
			return uint16(r.nextIndex - age), true
		}
	}
	return 0, false
}
