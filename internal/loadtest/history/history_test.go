package history

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

var testManifest = Manifest{Scale: 1, Scenario: scenario.Source{Text: `name: pairs
duration_s: 10
cluster: {zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]}
meeting_groups: [{name: pairs, meeting_count: 2, size: [2, 2, 2], publisher_share: 1, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 1]]}]
`}}

func createHistory(t testing.TB) (string, *scenario.Plan, *Writer) {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, WriteManifest(directory, testManifest))
	plan, err := testManifest.BuildPlan()
	require.NoError(t, err)
	writer, err := NewWriter(directory, "first")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, writer.Close()) })
	return directory, plan, writer
}

func openHistory(t *testing.T, directory string) *Reader {
	t.Helper()
	reader, err := Open(directory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, reader.Close()) })
	return reader
}

func readMeeting(t *testing.T, directory string, index int) *Meeting {
	t.Helper()
	reader := openHistory(t, directory)
	meeting, err := reader.ReadMeeting(reader.Plan.Meetings[index])
	require.NoError(t, err)
	return meeting
}

// fillValue gives every field a value other than zero, so that a field that code omits is noticed.
func fillValue(value reflect.Value, random *rand.Rand) {
	switch target := value.Addr().Interface().(type) {
	case *time.Duration:
		*target = time.Duration(random.Int64N(1e9)-1e6) * time.Microsecond
	case *Histogram:
		target.Add(time.Duration(random.Int64N(1e9)))
	default:
		switch value.Kind() {
		case reflect.Struct:
			for index := range value.NumField() {
				fillValue(value.Field(index), random)
			}
		case reflect.Slice:
			value.Set(reflect.MakeSlice(value.Type(), 3, 3))
			for index := range 3 {
				fillValue(value.Index(index), random)
			}
		case reflect.String:
			value.SetString(fmt.Sprint(random.Int()))
		case reflect.Bool:
			value.SetBool(true)
		case reflect.Uint8:
			value.SetUint(1 + random.Uint64N(3))
		case reflect.Int, reflect.Int64:
			value.SetInt(random.Int64())
		default:
			value.SetUint(random.Uint64())
		}
	}
}

func TestEveryFieldOfEveryRecordSurvivesEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for kind, newRecord := range recordConstructors {
		expected, actual := newRecord(), newRecord()
		require.Equal(t, recordKind(kind), expected.getKind())
		fillValue(reflect.ValueOf(expected).Elem(), random)
		encoder := &codec{}
		expected.codeFields(encoder)
		decoder := &codec{buffer: encoder.buffer, isDecoding: true}
		actual.codeFields(decoder)
		require.NoError(t, decoder.err)
		require.Empty(t, decoder.buffer)
		require.Equal(t, expected, actual)
	}
}

func TestReaderShardsSeveralFilesByMeeting(t *testing.T) {
	directory, plan, first := createHistory(t)
	second, err := NewWriter(directory, "second")
	require.NoError(t, err)
	const pictureCount = 10_000 // Several blocks.
	for number := range uint32(pictureCount) {
		first.WriteSession(plan.Sessions[0], &SentPicture{Number: number})
		first.WriteSession(plan.Sessions[3], &SentPicture{Number: 2 * number})
	}
	second.WriteMeeting(plan.Meetings[1], &StoredAssignment{Epoch: 7})
	second.WriteRun(&Fault{At: time.Second, Nodes: []string{"a"}})
	require.NoError(t, first.Close())
	require.NoError(t, second.Close())

	meeting := readMeeting(t, directory, 1)
	require.Equal(t, []StoredAssignment{{Epoch: 7}}, meeting.Assignments)
	require.Empty(t, meeting.FindSession(2).SentPictures)
	require.Len(t, meeting.FindSession(3).SentPictures, pictureCount)
	index, isPresent := meeting.FindSession(3).FindSentPicture(500)
	require.True(t, isPresent)
	require.Equal(t, 250, index)
	run, err := openHistory(t, directory).ReadRun()
	require.NoError(t, err)
	require.Equal(t, []Fault{{At: time.Second, Nodes: []string{"a"}}}, run.Faults)
}

func TestDamagedFileIsReported(t *testing.T) {
	directory, plan, writer := createHistory(t)
	writer.WriteSession(plan.Sessions[0], &SentPicture{Number: 1})
	require.NoError(t, writer.Close())
	path := filepath.Join(directory, "first"+fileExtension)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Empty(t, openHistory(t, directory).IncompleteFiles)

	for length := range len(content) {
		require.NoError(t, os.WriteFile(path, content[:length], 0o600))
		require.Equal(t, []string{"first.history"}, openHistory(t, directory).IncompleteFiles)
	}

	content[len(fileMagic)+blockHeaderBytes+2] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
	reader := openHistory(t, directory)
	_, err = reader.ReadMeeting(reader.Plan.Meetings[0])
	require.ErrorContains(t, err, "checksum mismatch")

	require.NoError(t, os.WriteFile(path, []byte("some other file"), 0o600))
	_, err = Open(directory)
	require.ErrorContains(t, err, "is not a history file")
	_, err = Open(t.TempDir())
	require.ErrorContains(t, err, "is not a history directory")
}

func TestRecorderKeepsEveryInversionAndIgnoresTheLinksReordering(t *testing.T) {
	directory, plan, writer := createHistory(t)
	recorder := writer.NewStreamRecorder(plan.Sessions[0], Stream{Source: 1})
	for _, sequence := range []uint64{1, 2, 5, 5, 6} {
		recorder.RecordDelivery(time.Second, sequence)
	}
	for _, arrival := range []Arrival{
		{SendIndex: 0, Sequence: 10, IsAccepted: true, At: time.Second},
		{SendIndex: 2, Sequence: 12},
		{SendIndex: 1, Sequence: 11}, // Reordered by the link.
		{SendIndex: 2, Sequence: 12}, // Duplicated by the link.
		{SendIndex: 3, Sequence: 10, IsRetransmission: true, CapturedAt: time.Millisecond},
		{SendIndex: 4, Sequence: 11}, // Sent out of order by the forwarder.
		{TransportID: 2, Sequence: 3},
	} {
		recorder.RecordArrival(arrival)
	}
	recorder.Flush()
	require.NoError(t, writer.Close())

	session, stream := readMeeting(t, directory, 0).Sessions[0], Stream{Source: 1}
	require.Equal(t, []DeliveredRun{{stream, time.Second, SequenceRun{1, 5, 3}}, {stream, time.Second, SequenceRun{5, 6, 2}}}, session.DeliveredRuns)
	require.Equal(t, []WireRun{
		{Stream: stream, At: time.Second, SequenceRun: SequenceRun{10, 12, 2}, LatestCapture: time.Millisecond, LastAcceptedAt: time.Second},
		{Stream: stream, SequenceRun: SequenceRun{11, 11, 1}},
		{Stream: stream, TransportID: 2, SequenceRun: SequenceRun{3, 3, 1}},
	}, session.WireRuns)
}

func TestRosterDigestNoticesSwappedStates(t *testing.T) {
	hash := func(id string, hasCamera bool) uint64 {
		return HashMember(signaling.Member{ID: id, MemberState: signaling.MemberState{Camera: hasCamera}})
	}
	for index := range 1000 {
		id := fmt.Sprint("p", index)
		require.NotEqual(t, hash("host", true)+hash(id, false), hash("host", false)+hash(id, true))
	}
}

func TestHistogramPercentilesAreCloseUpperBounds(t *testing.T) {
	var histogram, merged Histogram
	for milliseconds := range 1000 {
		histogram.Add(time.Duration(milliseconds+1) * time.Millisecond)
	}
	merged.Merge(&histogram)
	for percentile, exact := range map[float64]time.Duration{1: 10 * time.Millisecond, 50: 500 * time.Millisecond, 100: time.Second} {
		require.GreaterOrEqual(t, merged.GetPercentile(percentile), exact)
		require.InEpsilon(t, exact, merged.GetPercentile(percentile), 0.016)
	}
	histogram.Reset()
	histogram.Add(0)
	require.Equal(t, uint64(1), histogram.GetCount())
}

func FuzzDecodeRecords(f *testing.F) {
	plan, err := testManifest.BuildPlan()
	require.NoError(f, err)
	for kind := range byte(kindCount) {
		f.Add([]byte{kind, 0, 1, 2, 1, 0, 0, 0, 0, 0, 0, 0})
	}
	f.Fuzz(func(_ *testing.T, records []byte) {
		_ = new(Reader).decodeRecords("", records, &Run{}, nil)
		_ = new(Reader).decodeRecords("", records, nil, NewMeeting(plan.Meetings[0]))
	})
}

// BenchmarkRecordPicture measures one top-layer picture of six packets, including its share of file I/O.
func BenchmarkRecordPicture(b *testing.B) {
	directory, plan, writer := createHistory(b)
	recorder := writer.NewStreamRecorder(plan.Sessions[0], Stream{Source: 1})
	var number uint64
	b.ReportAllocs()
	for b.Loop() {
		number++
		at := time.Duration(number) * 33 * time.Millisecond
		for sequence := 6 * number; sequence < 6*number+6; sequence++ {
			recorder.RecordArrival(Arrival{At: at, SendIndex: sequence, Sequence: sequence, CapturedAt: at, IsAccepted: true})
			recorder.RecordDelivery(at, sequence)
		}
		recorder.RecordPicture(ReceivedPicture{CompletedAt: at, Number: uint32(number), PayloadBytes: 5000, PacketCount: 6, TopLayer: 2})
	}
	require.NoError(b, writer.Close())
	information, err := os.Stat(filepath.Join(directory, "first"+fileExtension))
	require.NoError(b, err)
	b.ReportMetric(float64(information.Size())/float64(number), "bytes/picture")
}

func TestSchedulingDelaysAreGroupedByMachine(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, WriteManifest(directory, testManifest))
	for name, microseconds := range map[string]int{"a-worker-0": 10, "a-worker-1": 20, "b-worker-0": 30} {
		writer, err := NewWriter(directory, name)
		require.NoError(t, err)
		var sample GeneratorSample
		sample.SchedulingDelays.Add(time.Duration(microseconds) * time.Microsecond)
		writer.WriteRun(&sample)
		require.NoError(t, writer.Close())
	}
	reader, err := Open(directory)
	require.NoError(t, err)
	defer reader.Close()
	run, err := reader.ReadRun()
	require.NoError(t, err)
	require.Len(t, run.MachineDelays, 2)
	require.EqualValues(t, 2, run.MachineDelays["a"].GetCount())
	require.Equal(t, 30*time.Microsecond, run.MachineDelays["b"].GetPercentile(99))
}

func TestRecorderCountsReplaysAndOverlapOfTransports(t *testing.T) {
	directory, plan, writer := createHistory(t)
	recorder := writer.NewStreamRecorder(plan.Sessions[0], Stream{Source: 1})
	for index, arrival := range []Arrival{
		{TransportID: 1, Sequence: 10, IsAccepted: true},
		{TransportID: 2, Sequence: 12, IsAccepted: true},
		// The old transport's last packet is late, but no duplicate.
		{TransportID: 1, Sequence: 11, IsAccepted: true},
		{TransportID: 1, Sequence: 12, IsAccepted: true},
		{TransportID: 2, Sequence: 13, IsAccepted: true},
		{TransportID: 1, Sequence: 13},
		{TransportID: 2, Sequence: 11, IsAccepted: true, IsRetransmission: true},
	} {
		arrival.SendIndex = uint64(index)
		recorder.RecordArrival(arrival)
	}
	recorder.RecordReplay(0, 2)
	recorder.Flush()
	require.NoError(t, writer.Close())
	require.Equal(t, []Duplicates{
		{Stream: Stream{Source: 1}, TransportID: 1, OverlapCount: 1}, {Stream: Stream{Source: 1}, TransportID: 2, ReplayCount: 1},
	}, readMeeting(t, directory, 0).Sessions[0].Duplicates)
}

func TestFormat1HistoryOpens(t *testing.T) {
	directory, plan, writer := createHistory(t)
	writer.shards[0] = &codec{isFormat1: true}
	writer.WriteSession(plan.Sessions[0], &SentPicture{Number: 7, LayerCount: 3, BaseBytes: 600})
	require.NoError(t, writer.Close())
	path := filepath.Join(directory, "first"+fileExtension)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	copy(content, format1Magic)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.Equal(t, []SentPicture{{Number: 7, LayerCount: 3}}, readMeeting(t, directory, 0).Sessions[0].SentPictures)
	run, err := openHistory(t, directory).ReadRun()
	require.NoError(t, err)
	require.True(t, run.IsFormat1)
}
