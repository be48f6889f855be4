package report

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

const timelineLegend = `Rates are kbps at the IP level. A tile is SOURCE:REFERENCE=RENDERED: the source's session, its
reference layer (- outside the reference) and the rendered pictures as COUNTxLAYER. !N counts complete
pictures that were late or had a broken chain, and S marks a suspension. The first tile is the main tile.
Links are lost/dropped packets and the longest queue delay in ms.
`

// timelineEntry is one line of a timeline.
type timelineEntry struct {
	at   time.Duration
	text string
}

type timeline []timelineEntry

func (t *timeline) add(at time.Duration, format string, arguments ...any) {
	*t = append(*t, timelineEntry{at, fmt.Sprintf(format, arguments...)})
}

// WriteSessionTimeline writes one session's verdict, events and per-interval media statistics.
func WriteSessionTimeline(output io.Writer, directory string, id history.SessionID, binWidth time.Duration) error {
	reader, scorer, err := openHistory(directory)
	if err != nil {
		return err
	}
	defer reader.Close()
	if int(id) >= len(reader.Plan.Sessions) {
		return fmt.Errorf("session %d does not exist: the run has the sessions 0 to %d", id, len(reader.Plan.Sessions)-1)
	}
	meeting, err := reader.ReadMeeting(reader.Plan.Sessions[id].Participant.Meeting)
	if err != nil {
		return err
	}
	session, tally, trace := meeting.FindSession(id), scorer.NewTally(), scorer.TraceSession(meeting, id, binWidth)
	tally.AddMeeting(meeting)

	var entries timeline
	entries.addSchedule(session)
	entries.addSignaling(meeting, session)
	entries.addScore(scorer, trace, tally.Shifts, id)
	for _, bin := range trace.Bins {
		entries.add(bin.Start, "  | %s", formatBin(session, bin))
	}
	slices.SortStableFunc(entries, func(a, b timelineEntry) int { return cmp.Compare(a.at, b.at) })

	var text bytes.Buffer
	writeVerdict(&text, &tally.Sessions[id-meeting.Sessions[0].ID])
	text.WriteString("\n" + timelineLegend + "\n")
	for _, entry := range entries {
		fmt.Fprintf(&text, "%8.3f  %s\n", entry.at.Seconds(), entry.text)
	}
	_, err = text.WriteTo(output)
	return err
}

func describeParticipant(participant *scenario.Participant) string {
	return fmt.Sprintf("meeting %s, layout %s, link class %s, provider %s", participant.Meeting.ID, participant.Layout.Name, participant.LinkClass.Name, participant.Provider.Name)
}

func writeVerdict(text *bytes.Buffer, session *score.SessionScore) {
	fmt.Fprintf(text, "session %d: participant %s, %s\n", session.ID, session.Participant.GetIdentity(), describeParticipant(session.Participant))
	if session.IsSmooth() {
		text.WriteString("smooth\n")
	} else {
		fmt.Fprintf(text, "not smooth: %v\n", session.Reasons)
	}
	fmt.Fprintf(text, "first frame %s; main tile frozen %.2f of %.1f s (longest %s); thumbnails frozen %.2f of %.1f s\n",
		score.FormatDuration(session.FirstFrame), session.MainFreezeTime.Seconds(), session.MainTime.Seconds(),
		score.FormatDuration(session.LongestMainFreeze), session.ThumbnailFreezeTime.Seconds(), session.ThumbnailTime.Seconds())
	fmt.Fprintf(text, "rendered %d of %.0f pictures (%d above the median's limit); enhancement ratio %.2f over %.1f s; fault freeze %s\n",
		session.RenderedPictureCount, session.ExpectedPictureCount, session.DelayedPictureCount,
		session.GetEnhancementRatio(), session.EnhancementSeconds, score.FormatDuration(session.FaultFreeze))
}

func (t *timeline) addSchedule(session *history.Session) {
	participant := session.Participant
	t.add(session.Start, "arrival; %s", formatLink(participant.GetLink(session.Start)))
	t.add(session.End, "departure (abrupt: %v)", session.IsAbruptLeave)
	for _, phase := range participant.LinkPhases {
		if phase.Start > session.Start && phase.Start < session.End {
			t.add(phase.Start, "LINK %s", formatLink(phase.Link))
		}
	}
	for _, phase := range participant.Addresses[1:] {
		if session.Contains(phase.Start) {
			t.add(phase.Start, "address change")
		}
	}
	for _, period := range participant.Camera.Intersect(session.Interval) {
		t.add(period.Start, "camera on until %.3f", period.End.Seconds())
	}
}

func formatLink(link scenario.Link) string {
	return fmt.Sprintf("down %.0f, up %.0f, RTT %d ms, loss %.2g%%, queue %d ms", link.DownlinkKbps, link.UplinkKbps, link.RTT.Milliseconds(), 100*link.LossRate, link.Queue.Milliseconds())
}

func (t *timeline) addSignaling(meeting *history.Meeting, session *history.Session) {
	forwarders := meeting.MapForwarders()
	for _, attempt := range session.Attempts {
		t.add(attempt.End, "%s %d %s after %s %s", attempt.Operation, attempt.RequestID, attempt.Outcome, score.FormatDuration(attempt.End-attempt.Start), attempt.Code)
	}
	for _, connection := range session.Connections {
		if connection.IsOpen {
			t.add(connection.At, "connected to %s, owner %s", connection.Gateway, connection.OwnerGateway)
		} else {
			t.add(connection.At, "disconnected")
		}
	}
	for _, eviction := range session.Evictions {
		t.add(eviction.At, "EVICTED: %s", eviction.Code)
	}
	for _, view := range session.AssignmentViews {
		t.add(view.At, "assignment %d: %v", view.Epoch, view.Forwarders)
	}
	for _, opened := range session.OpenedTransports {
		t.add(opened.At, "transport %d opened to %s (planned: %v)", opened.TransportID, forwarders[opened.Forwarder].Name, opened.IsPlanned)
	}
	for _, closed := range session.ClosedTransports {
		t.add(closed.At, "transport %d closed", closed.TransportID)
	}
	for _, subscription := range session.Subscriptions {
		t.add(subscription.At, "subscribed {source max_layer}: %v", subscription.Tiles)
	}
	var suspended []history.SessionID
	for _, status := range session.Suspensions {
		if !slices.Equal(suspended, status.Sources) {
			t.add(status.At, "suspended %v at estimate %d", status.Sources, status.EstimateKbps)
		}
		suspended = status.Sources
	}
}

func (t *timeline) addScore(scorer *score.Scorer, trace score.SessionTrace, shifts []score.Shift, id history.SessionID) {
	for _, fault := range scorer.Faults {
		isOnPath := slices.ContainsFunc(trace.Faults, func(other score.Fault) bool { return other.At == fault.At })
		t.add(fault.At, "FAULT %s of %v (on the media path: %v)", fault.Type, fault.Nodes[:min(len(fault.Nodes), 4)], isOnPath)
	}
	for _, tile := range trace.Tiles {
		if tile.IsMain {
			t.add(tile.Start, "main tile due: source %d until %.3f, scored for %.1f s", tile.Source, tile.End.Seconds(), tile.Scored.GetDuration().Seconds())
		}
	}
	for _, freeze := range trace.Freezes {
		t.add(freeze.Start, "FREEZE of source %d for %s (main tile: %v)", freeze.Source, score.FormatDuration(freeze.GetDuration()), freeze.IsMain)
	}
	for _, shift := range shifts {
		if shift.Session == id && !shift.IsShared {
			t.add(shift.At, "SHIFT from %.0f to %.0f completes: %s", shift.FromKbps, shift.ToKbps, score.FormatDuration(shift.Duration))
		}
	}
}

func formatBin(session *history.Session, bin score.TraceBin) string {
	var text strings.Builder
	fmt.Fprintf(&text, "capacity %6.0f estimate %5.0f reference %4.0f rendered %4.0f delay %3d ms |", bin.CapacityKbps, bin.EstimateKbps, bin.ReferenceKbps, bin.RenderedKbps, bin.MaxDelay.Milliseconds())
	for _, tile := range bin.Tiles {
		text.WriteString(" " + formatTile(tile))
	}
	for _, sample := range session.LinkSamples {
		if bin.Contains((sample.Start + sample.End) / 2) {
			text.WriteString(formatCounters("downlink", sample.Downlink) + formatCounters("uplink", sample.Uplink))
		}
	}
	sentCount, keyframeCount, layerCount := 0, 0, uint8(0)
	for _, sent := range session.SentPictures {
		if bin.Contains(sent.CapturedAt) {
			if sentCount, layerCount = sentCount+1, sent.LayerCount; sent.IsKeyframe {
				keyframeCount++
			}
		}
	}
	if sentCount > 0 {
		fmt.Fprintf(&text, " | sent %d, keyframes %d, layers %d", sentCount, keyframeCount, layerCount)
	}
	return text.String()
}

func formatTile(tile score.TileBin) string {
	reference := "-"
	if tile.ReferenceLayer >= 0 {
		reference = strconv.Itoa(tile.ReferenceLayer)
	}
	var counts []string
	for layer, count := range tile.RenderedCounts {
		if count > 0 {
			counts = append(counts, fmt.Sprintf("%dx%d", count, layer))
		}
	}
	text := fmt.Sprintf("%d:%s=%s", tile.Source, reference, cmp.Or(strings.Join(counts, "+"), "0"))
	if tile.UnrenderedCount > 0 {
		text += "!" + strconv.Itoa(tile.UnrenderedCount)
	}
	if tile.IsSuspended {
		text += "S"
	}
	return text
}

// formatCounters returns nothing for a link that lost nothing and queued for less than 20 ms.
func formatCounters(direction string, counters history.LinkCounters) string {
	if counters.LostPacketCount+counters.DroppedPacketCount == 0 && counters.MaxQueueDelay < 20*time.Millisecond {
		return ""
	}
	return fmt.Sprintf(" | %s %d/%d %d ms", direction, counters.LostPacketCount, counters.DroppedPacketCount, counters.MaxQueueDelay.Milliseconds())
}
