package migration

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/events/ingest"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/migration/format2pb"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

// newLeaveRecord returns a commit of the meeting "math" in which the participant "s" + revision leaves.
func newLeaveRecord(revision int64) *clusterpb.EventsRecord {
	return &clusterpb.EventsRecord{RosterKey: "math", Events: []*clusterpb.EventsRecord_Event{{Kind: "left", Detail: "left", ParticipantId: fmt.Sprint("s", revision), JoinUnixMs: revision, UnixMs: 100}}}
}

func compressLeaves(t *testing.T, revisions ...int64) []*clusterpb.EventBlock {
	content := &clusterpb.EventsRecord{}
	for _, revision := range revisions {
		leave := newLeaveRecord(revision).Events[0]
		leave.RosterKey, leave.RosterVersion, leave.Index = "math", store.NewVersion(1, revision), new(uint32(0))
		content.Events = append(content.Events, leave)
	}
	encoded, err := proto.Marshal(content)
	require.NoError(t, err)
	var compressed bytes.Buffer
	compressor, err := flate.NewWriter(&compressed, flate.DefaultCompression)
	require.NoError(t, err)
	_, err = compressor.Write(encoded)
	require.NoError(t, errors.Join(err, compressor.Close()))
	return []*clusterpb.EventBlock{{Content: compressed.Bytes()}}
}

func TestMigratedEventsKeepTheirIDsAndDeliveryState(t *testing.T) {
	change := &clusterpb.EventsRecord{RosterKey: "math", Events: []*clusterpb.EventsRecord_Event{{Kind: "changed"}}}
	target := runSteps(t, newTestSource(t,
		newRecordEntry(t, "a/2030-09-02/0001", &format2pb.ArchiveRecord{Blocks: compressLeaves(t, 10, 11, 12, 13)}, 20),
		newRecordEntry(t, "q/000000000000", &format2pb.QueueRecord{FirstSequenceNumber: 499, Blocks: compressLeaves(t, 11)}, 21),
		newRecordEntry(t, "q/000000000001", &format2pb.QueueRecord{FirstSequenceNumber: 500, Blocks: compressLeaves(t, 12, 13)}, 21),
		newTextEntry("events/queue-cursor", "501", 22),
		newTextEntry("events/retained-outbox", "499 o/0000000000100/math/10000000009\n", 21),
		newRecordEntry(t, "o/0000000000100/math/10000000009", newLeaveRecord(10), 10),
		newRecordEntry(t, "o/0000000000100/math/1000000000d", newLeaveRecord(14), 14),
		newRecordEntry(t, "e/2030-09-02T08/math/1000000000d", newLeaveRecord(14), 14),
		newRecordEntry(t, "e/2030-09-02T08/math/change-B-0/10000000000", change, 15),
		newRecordEntry(t, "e/2030-09-02T08/math/change-A-0", change, 16),
	), migrateEvents)

	client, tables := storetest.StartMember(t).GetClient(), eventdb.New(databasetest.Open(t, &config.Cluster{Directory: t.TempDir()}))
	for entry := range target.List("") {
		if entry.Key != store.GenerationKey {
			require.Regexp(t, "^h/", entry.Key)
			eventstest.ApplyOperations(t, client, clientv3.OpPut(entry.Key, string(entry.Value)))
		}
	}
	ingester := ingest.New(client, tables, slog.Default(), nil)
	eventstest.StartWorker(t, ingester.Run)
	require.NoError(t, ingester.WaitUntilCurrent(t.Context()))

	sessions, err := tables.ListSessions(t.Context(), eventdb.Filter{MeetingID: "math"}, nil, 10)
	require.NoError(t, err)
	require.Len(t, sessions, 5)
	audit, err := tables.ListAudit(t.Context(), "math", nil, 10)
	require.NoError(t, err)
	require.Len(t, audit, 2)
	require.Equal(t, fmt.Sprintf("math/%d/0", store.NewVersion(1, 15)), events.DescribeEvent(&audit[0].StoredEvent).ID)
	require.Equal(t, "math/16/0", events.DescribeEvent(&audit[1].StoredEvent).ID)
	requireBacklog := func(expectedRevisions ...int64) {
		backlog, err := tables.ListBacklog(t.Context(), math.MinInt64, 10)
		require.NoError(t, err)
		require.Len(t, backlog, len(expectedRevisions))
		for index, revision := range expectedRevisions {
			require.Equal(t, fmt.Sprintf("math/%d/0", store.NewVersion(1, revision)), backlog[index].ID)
		}
	}
	requireBacklog(13, 14)
	_, _, err = tables.ContinueCommand(t.Context(), eventdb.NewReplayCommand(time.UnixMilli(100)))
	require.NoError(t, err)
	requireBacklog(11, 12, 13, 14)
}
