package packetlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	require.False(t, path.cursor.ReadAudioRepair(1, &output))

	path.receivePackets(time.Millisecond, 2)
	require.NotContains(t, path.indexes, uint32(2), "a late packet is sent only on request")
	sequence, isAwaited := path.cursor.FindAwaitedAudio(path.log.FindPacket(2))
	require.True(t, isAwaited)
	for range maxAudioRepairCount {
		require.True(t, path.cursor.ReadAudioRepair(sequence, &output))
		require.Equal(t, [2]uint64{1, 2 * 960}, [2]uint64{output.Index, uint64(output.Timestamp)})
	}
	require.False(t, path.cursor.ReadAudioRepair(sequence, &output))
}

func TestSkipLongAudioGapWithoutRepair(t *testing.T) {
	path := newAudioPath()
	path.receivePackets(20*time.Millisecond, 1, 100)
	require.Equal(t, map[uint32]uint64{1: 0, 100: 1}, path.indexes)
	require.False(t, path.log.HasPendingRepairs())
}
