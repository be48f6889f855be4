package packetlog

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func makePayload(logIndex int, sequence uint32) []byte {
	return bytes.Repeat([]byte{byte(logIndex), byte(sequence), byte(sequence >> 8)}, 1+int(sequence*7919%460))
}

func TestStoredPayloadsSurviveReorderingExpiryAndOtherLogs(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 2)), time.Hour
	logs := []*Log{NewLog(1, 1, false), NewLog(2, 1, false), NewLog(3, 1, true)}
	for range 30000 {
		logIndex := random.IntN(len(logs))
		log := logs[logIndex]
		sequence := log.GetNextSequence()
		switch choice := random.IntN(1000); {
		case choice == 0:
			sequence += 2 * maxGapLength
		case choice == 1:
			now += retentionTime
		case choice < 100:
			sequence += random.Uint32N(8)
		case choice < 400:
			sequence -= random.Uint32N(min(sequence, 600) + 1)
		}
		now += time.Millisecond
		if entry := log.InsertPacket(now, &Packet{Sequence: sequence, ArrivalTime: now, Payload: makePayload(logIndex, sequence)}); entry != nil {
			require.Same(t, entry, log.FindPacket(sequence))
		}
		for _, stored := range []int64{log.tail, log.tail + random.Int64N(log.head-log.tail)} {
			if payload := log.findEntry(stored).Payload; len(payload) > 0 {
				require.Equal(t, makePayload(logIndex, uint32(stored)), payload)
			}
		}
	}
}

func TestMemoryFollowsTheRateOfTheSource(t *testing.T) {
	log, now, payload := NewLog(1, 1, false), time.Hour, make([]byte, 800)
	for _, packetsPerSecond := range []int{200, 30} {
		for range 10 * packetsPerSecond {
			now += time.Second / time.Duration(packetsPerSecond)
			log.InsertPacket(now, &Packet{Sequence: log.GetNextSequence(), ArrivalTime: now, Payload: payload})
		}
		require.GreaterOrEqual(t, now-log.findEntry(log.tail).ArrivalTime, retentionTime)
		require.Less(t, (len(log.storage.chunks)-log.storage.firstIndex)*chunkBytes, 3*packetsPerSecond*len(payload))
	}
}
