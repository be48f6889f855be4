package packetlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/media/opus"
)

type audioPath struct {
	log    *Log
	cursor Cursor
	now    time.Duration
	// indexes maps each forwarded source sequence number to its index in the slot.
	indexes map[uint32]uint64
}

func newAudioPath() *audioPath {
	return &audioPath{log: NewLog(4, 1, true), indexes: map[uint32]uint64{}}
}

func (p *audioPath) receivePackets(interval time.Duration, sequences ...uint32) {
	for _, sequence := range sequences {
		p.now += interval
		p.log.InsertPacket(p.now, &Packet{Payload: []byte{1}, Sequence: sequence, Timestamp: 960 * sequence, ArrivalTime: p.now})
		p.cursor.SeekNewest(p.now, p.log)
		for output := (Output{}); p.cursor.ReadPacket(p.now, &output); {
			p.indexes[output.Packet.Sequence] = output.Index
		}
	}
}

func TestForwardReorderedAudioInOrder(t *testing.T) {
	path := newAudioPath()
	path.receivePackets(time.Millisecond, 1, 3, 2, 4)
	require.Equal(t, map[uint32]uint64{1: 0, 2: 1, 3: 2, 4: 3}, path.indexes)
}

func TestKeepIndexOfLostAudioForRepair(t *testing.T) {
	path, output := newAudioPath(), Output{}
	path.receivePackets(20*time.Millisecond, 1, 3, 4)
	require.Equal(t, map[uint32]uint64{1: 0, 3: 2, 4: 3}, path.indexes)
	require.Equal(t, []uint32{2}, path.log.AppendRepairRequests(nil, path.now))
	require.False(t, path.cursor.ReadAudioRepair(1, &output, nil, 111))

	path.receivePackets(time.Millisecond, 2)
	require.NotContains(t, path.indexes, uint32(2), "a late packet is sent only on request")
	sequence, isAwaited := path.cursor.FindAwaitedAudio(path.log.FindPacket(2))
	require.True(t, isAwaited)
	for range maxAudioRepairCount {
		require.True(t, path.cursor.ReadAudioRepair(sequence, &output, nil, 111))
		require.Equal(t, [2]uint64{1, 2 * 960}, [2]uint64{output.Index, uint64(output.Timestamp)})
	}
	require.False(t, path.cursor.ReadAudioRepair(sequence, &output, nil, 111))
}

func TestSkipLongAudioGapWithoutRepair(t *testing.T) {
	path := newAudioPath()
	path.receivePackets(20*time.Millisecond, 1, 100)
	require.Equal(t, map[uint32]uint64{1: 0, 100: 1}, path.indexes)
	require.False(t, path.log.HasPendingRepairs())
}

func TestJoinWaitingFramesAndRepairThemWithTheSameBytes(t *testing.T) {
	path := newAudioPath()
	path.receivePackets(time.Millisecond, 1)
	for _, sequence := range []uint32{2, 3, 4, 5, 6, 7, 8, 10} {
		path.log.InsertPacket(0, &Packet{Payload: []byte{opus.SpeechTOC, byte(sequence)}, Sequence: sequence, Timestamp: 960 * sequence})
	}
	var first, output Output
	require.True(t, path.cursor.ReadPacket(time.Second, &first))
	path.cursor.JoinAudio(&first, new(Packet))
	require.Equal(t, []byte{0x7b, 0x86, 1, 1, 1, 1, 1, 2, 3, 4, 5, 6, 7}, first.Packet.Payload)
	require.Equal(t, path.log.GetPosition(path.log.FindPacket(7)), first.Position)

	require.True(t, path.cursor.ReadPacket(time.Second, &output))
	path.cursor.JoinAudio(&output, new(Packet))
	require.Equal(t, []byte{opus.SpeechTOC, 8}, output.Packet.Payload, "a missing packet ends the run")
	require.Equal(t, [2]uint64{first.Index + 1, 8 * 960}, [2]uint64{output.Index, uint64(output.Timestamp)})

	require.True(t, path.cursor.ReadAudioRepair(uint16(first.Index), &output, new(Packet), 111))
	require.Equal(t, first, output)
}

func TestAudioLogGrowsOnlyForABacklog(t *testing.T) {
	path := newAudioPath()
	for sequence := range uint32(200) {
		path.receivePackets(20*time.Millisecond, sequence)
	}
	require.Len(t, path.log.entries, minCapacity)

	// The backlog has waited in the socket, so its arrival times are old.
	for sequence := uint32(200); sequence < 350; sequence++ {
		path.log.InsertPacket(7*time.Second, &Packet{Payload: []byte{1}, Sequence: sequence, ArrivalTime: time.Duration(sequence) * 20 * time.Millisecond})
	}
	var batchLengths []int
	for nextSequence := uint32(200); path.cursor.HasBacklog(); {
		path.cursor.StartAudioBatch()
		firstSequence := nextSequence
		for output := (Output{}); path.cursor.ReadPacket(7*time.Second, &output); nextSequence++ {
			require.Equal(t, nextSequence, output.Packet.Sequence)
		}
		batchLengths = append(batchLengths, int(nextSequence-firstSequence))
	}
	require.Equal(t, []int{32, 32, 32, 32, 22}, batchLengths, "no batch overwrites its own records")
}
