package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestCaptionHasTheRosterVersionsOfItsSpeech(t *testing.T) {
	const ownerUnixMs = 1_800_000_000_000
	for name, test := range map[string]struct {
		caption  signaling.Caption
		expected [2]uint64
	}{
		"without times":    {signaling.Caption{}, [2]uint64{12, 12}},
		"duration":         {signaling.Caption{DurationMs: 1500}, [2]uint64{11, 12}},
		"before the join":  {signaling.Caption{DurationMs: 30_000}, [2]uint64{10, 12}},
		"start":            {signaling.Caption{StartUnixMs: ownerUnixMs + 500, DurationMs: 1000}, [2]uint64{10, 11}},
		"explicit version": {signaling.Caption{RosterVersion: 7, EndRosterVersion: 8}, [2]uint64{7, 8}},
	} {
		h := startMember(t)
		h.receive(&signaling.ServerMessage{UnixMs: ownerUnixMs})
		for version := uint64(11); version <= 12; version++ {
			h.advanceTime(time.Second)
			h.receive(&signaling.ServerMessage{Delta: &signaling.RosterDelta{FromVersion: version - 1, Version: version}})
		}
		h.advanceTime(time.Second)
		test.caption.Text, h.messages = "text", nil
		h.engine.SendCaption(h.now, test.caption)
		sent := h.takeMessage().Caption
		require.Equal(t, test.expected, [2]uint64{sent.RosterVersion, sent.EndRosterVersion}, name)
	}
}

func TestVersionHistoryKeepsOnlyItsRetention(t *testing.T) {
	var history versionHistory
	for second := range 1000 {
		history.addVersion(time.Duration(second)*time.Second, uint64(second))
	}
	require.Len(t, history, 61)
	require.EqualValues(t, 939, history.findVersionAt(999*time.Second-versionRetention))
}
