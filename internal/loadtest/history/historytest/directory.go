package historytest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// WriteDirectory writes the fixture to a temporary history directory and returns its path.
func (f *Fixture) WriteDirectory(t testing.TB) string {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, history.WriteManifest(directory, f.Manifest))
	writer, err := history.NewWriter(directory, "fixture")
	require.NoError(t, err)
	writeAll(f.Run.Nodes, writer.WriteRun)
	writeAll(f.Run.NodeSamples, writer.WriteRun)
	writeAll(f.Run.Faults, writer.WriteRun)
	writeAll(f.Run.EgressSamples, writer.WriteRun)
	writeAll(f.Run.SharedLinkSamples, writer.WriteRun)
	writeAll(f.Run.GeneratorSamples, writer.WriteRun)
	writeAll(f.Run.OverflowEvents, writer.WriteRun)
	writeAll(f.Run.HarnessErrors, writer.WriteRun)
	writeAll(f.Run.BrowserSamples, writer.WriteRun)
	for _, meeting := range f.Meetings {
		write := func(record history.MeetingRecord) { writer.WriteMeeting(meeting.Meeting, record) }
		writeAll(meeting.Assignments, write)
		writeAll(meeting.Rosters, write)
		writeAll(meeting.Chat, write)
		for _, session := range meeting.Sessions {
			writeSession(writer, session)
		}
	}
	require.NoError(t, writer.Close())
	return directory
}

func writeSession(writer *history.Writer, session *history.Session) {
	write := func(record history.SessionRecord) { writer.WriteSession(session.Session, record) }
	writeAll(session.Attempts, write)
	writeAll(session.Connections, write)
	writeAll(session.Evictions, write)
	writeAll(session.RosterViews, write)
	writeAll(session.ChatViews, write)
	writeAll(session.SpeakerViews, write)
	writeAll(session.AssignmentViews, write)
	writeAll(session.OpenedTransports, write)
	writeAll(session.ClosedTransports, write)
	writeAll(session.Subscriptions, write)
	writeAll(session.Suspensions, write)
	writeAll(session.SentPictures, write)
	writeAll(session.DeliveredRuns, write)
	writeAll(session.WireRuns, write)
	writeAll(session.LinkSamples, write)
	writeAll(session.ConnectedTransports, write)
	writeAll(session.LinkSaturations, write)
	writeAll(session.LongQueues, write)
	writeAll(session.Duplicates, write)
	writeAll(session.SentLayers, write)
	writeAll(session.ScreenPictures, write)
	writeAll(session.UplinkTransmissions, write)
	write(&session.ReceivedBytes)
	write(&session.SentBytes)
	for source, frames := range session.Audio {
		write(&history.ReceivedAudio{Source: source, Frames: frames})
	}
	for source, pictures := range session.Pictures {
		write(&history.ReceivedPictures{Source: source, Pictures: pictures})
	}
}

// writeAll passes a pointer to each record, which must implement Record, to write.
func writeAll[T, Record any](records []T, write func(Record)) {
	for index := range records {
		write(any(&records[index]).(Record))
	}
}
