package srtp

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"testing"

	pionsrtp "github.com/pion/srtp/v3"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var testMasterKey = MasterKey{Key: [16]byte([]byte("0123456789abcdef")), Salt: [12]byte([]byte("salt-of-test"))}

func newReferenceContext(t *testing.T) *pionsrtp.Context {
	t.Helper()
	context, err := pionsrtp.CreateContext(testMasterKey.Key[:], testMasterKey.Salt[:], pionsrtp.ProtectionProfileAeadAes128Gcm)
	require.NoError(t, err)
	return context
}

func buildPacket(index uint64, payloadBytes int) []byte {
	packet := make([]byte, rtpHeaderBytes+payloadBytes, rtpHeaderBytes+payloadBytes+TagBytes)
	_, _ = rand.Read(packet)
	packet[0] = 0x80
	binary.BigEndian.PutUint16(packet[2:], uint16(index))
	binary.BigEndian.PutUint32(packet[8:], 0xa1b2c3d4)
	return packet
}

func TestRTPMatchesPionAcrossRollover(t *testing.T) {
	reference, sender, receiver := newReferenceContext(t), NewContext(testMasterKey), NewContext(testMasterKey)
	var window ReplayWindow
	for payloadBytes := range 1300 {
		index := uint64(65000 + payloadBytes)
		packet := buildPacket(index, payloadBytes)
		expected, err := reference.EncryptRTP(nil, packet, nil)
		require.NoError(t, err)
		require.Equal(t, expected, sender.SealRTP(bytes.Clone(packet), rtpHeaderBytes, index))

		opened, ok := receiver.OpenNextRTP(bytes.Clone(expected), rtpHeaderBytes, &window)
		require.True(t, ok)
		require.Equal(t, packet, opened)
		_, ok = receiver.OpenNextRTP(expected, rtpHeaderBytes, &window)
		require.False(t, ok, "replayed packet")
	}
}

func TestRTCPMatchesPion(t *testing.T) {
	compound := []byte{0x81, 206, 0, 2, 1, 2, 3, 4, 5, 6, 7, 8}
	context := NewContext(testMasterKey)
	expected, err := newReferenceContext(t).EncryptRTCP(nil, compound, nil)
	require.NoError(t, err)
	opened, index, err := context.OpenRTCP(bytes.Clone(expected))
	require.NoError(t, err)
	require.Equal(t, compound, opened)
	require.Equal(t, expected, context.SealRTCP(opened, index))
}

func TestEveryModifiedByteIsRejected(t *testing.T) {
	context := NewContext(testMasterKey)
	sealed := context.SealRTP(buildPacket(7, 300), rtpHeaderBytes, 7)
	for offset := range sealed {
		modified := bytes.Clone(sealed)
		modified[offset] ^= 1
		_, err := context.OpenRTP(modified, rtpHeaderBytes, 7)
		require.ErrorIs(t, err, ErrAuthentication)
	}
}

func TestSealAndOpenDoNotAllocate(t *testing.T) {
	context, packet := NewContext(testMasterKey), buildPacket(1, 1000)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		_, _ = context.OpenRTP(context.SealRTP(packet, rtpHeaderBytes, 1), rtpHeaderBytes, 1)
		_, _, _ = context.OpenRTCP(context.SealRTCP(packet[:100], 1))
	}))
}

func TestReplayWindowAcceptsEachRecentIndexOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var window ReplayWindow
		accepted, highest := map[uint64]bool{}, uint64(0)
		for _, index := range rapid.SliceOf(rapid.Uint64Range(0, 400)).Draw(t, "indexes") {
			expected := !accepted[index] && index+replayWindowSize > highest
			require.Equal(t, expected, window.AcceptIndex(index))
			accepted[index], highest = true, max(highest, index)
		}
	})
}

func FuzzOpen(f *testing.F) {
	f.Add(buildPacket(1, 40), 12)
	context := NewContext(testMasterKey)
	f.Fuzz(func(t *testing.T, packet []byte, headerBytes int) {
		_, ok := context.OpenNextRTP(bytes.Clone(packet), headerBytes%2000, &ReplayWindow{})
		require.False(t, ok)
		_, _, err := context.OpenRTCP(bytes.Clone(packet))
		require.Error(t, err)
	})
}
