package packetlog

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A simulcast merger emits the pictures behind a repair with their own arrival times.
func TestPicturesBehindRepairAreNoBacklogOfLink(t *testing.T) {
	const pictureCount = 21
	sender := newTestSender(1)
	cursor := startCursor(t, sender, 2)
	var packets []Packet
	for range pictureCount {
		packets = append(packets, sender.buildPicture(false, 3)...)
	}
	packets[0].ArrivalTime = sender.now
	sender.insertPackets(packets...)
	require.Equal(t, strings.Repeat("011222.", pictureCount), sender.readLayers(cursor))
}

func TestSkipOverMissingPacketKeepsLayers(t *testing.T) {
	sender := newTestSender(1)
	cursor := startCursor(t, sender, 2)
	sender.buildPicture(false, 3)
	var layers string
	for index := range 12 {
		sender.sendPicture(index == 5)
		layers += sender.readLayers(cursor)
	}
	require.Equal(t, strings.Repeat("011222.", 7), layers)
}
