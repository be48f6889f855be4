package historybackup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

type testDatabase struct {
	cluster *config.Cluster
	opened  *database.Database
}

// createDatabase returns an open embedded database with databaseID whose cursor, unless position is nil, has position.
func createDatabase(t *testing.T, databaseID string, position events.Position) testDatabase {
	cluster := &config.Cluster{History: config.History{EmbeddedFile: filepath.Join(t.TempDir(), "history.db")}}
	opened := databasetest.Open(t, cluster)
	_, err := opened.ExecuteStatement(t.Context(), "UPDATE history_settings SET database_id = $1", databaseID)
	if err == nil && position != nil {
		err = eventdb.New(opened).InsertEvents(t.Context(), &eventdb.Cursor{OutboxID: "outbox", Inserted: events.Watermark{Position: position}}, nil)
	}
	require.NoError(t, err)
	return testDatabase{cluster, opened}
}

func TestRestoreKeepsEveryEventOrRefuses(t *testing.T) {
	t.Parallel()
	saved := events.Position{1: 20}
	snapshotPath := createDatabase(t, "id", saved).cluster.History.EmbeddedFile
	for name, test := range map[string]struct {
		databaseID, snapshotPath string
		existing, expected       events.Position
		expectedError            string
	}{
		"unused":                  {"other", snapshotPath, nil, saved, ""},
		"older":                   {"id", snapshotPath, events.Position{1: 10}, saved, ""},
		"newer":                   {"id", snapshotPath, events.Position{1: 30}, events.Position{1: 30}, ""},
		"diverged":                {"id", snapshotPath, events.Position{1: 10, 2: 5}, events.Position{1: 10, 2: 5}, "each have events"},
		"other":                   {"other", snapshotPath, events.Position{1: 10}, events.Position{1: 10}, "each have events"},
		"only the existing one":   {"id", "", events.Position{1: 10}, events.Position{1: 10}, ""},
		"neither has the history": {"other", "", nil, nil, "--skip-history"},
	} {
		t.Run(name, func(t *testing.T) {
			existing := createDatabase(t, test.databaseID, test.existing)
			if _, err := Restore(t.Context(), existing.cluster, "id", test.snapshotPath); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			content, err := eventdb.New(existing.opened).ReadContent(t.Context())
			require.NoError(t, err)
			require.Equal(t, test.expected, content.Positions["outbox"])
		})
	}
}

func TestSnapshotRequiresAttachedDatabase(t *testing.T) {
	t.Parallel()
	outbox, outputPath := events.NewOutbox(storetest.StartMember(t).GetClient()), filepath.Join(t.TempDir(), "snapshot")
	missing := &config.Cluster{Directory: t.TempDir()}
	require.NoError(t, WriteSnapshot(t.Context(), missing, outbox, outputPath), "no gateway has run")
	require.NoError(t, outbox.AttachDatabase(t.Context(), "id"))
	for _, cluster := range []*config.Cluster{missing, createDatabase(t, "other", nil).cluster} {
		require.ErrorContains(t, WriteSnapshot(t.Context(), cluster, outbox, outputPath), "is not the gateways' history database")
	}
	require.NoFileExists(t, outputPath)
	require.NoError(t, WriteSnapshot(t.Context(), createDatabase(t, "id", nil).cluster, outbox, outputPath))
	require.FileExists(t, outputPath)
}

func TestSnapshotRequiresTheRecordsThatAShardHasDeleted(t *testing.T) {
	t.Parallel()
	client, embedded := storetest.Connect(t, storetest.StartMember(t)), createDatabase(t, "id", nil)
	outbox := events.NewOutbox(client)
	require.NoError(t, outbox.AttachDatabase(t.Context(), "id"))
	eventstest.ApplyOperations(t, storetest.AddFirstShard(t, client).GetClient(), clientv3.OpPut("history/deleted", `{"position":{"1":9}}`))
	require.ErrorContains(t, CheckEmbedded(t.Context(), embedded.cluster, outbox), "is not the gateways' history database")
	storeID, err := outbox.ReadStoreID(t.Context())
	cursor := &eventdb.Cursor{OutboxID: events.FormatOutboxID(storeID, 1), Inserted: events.Watermark{Position: events.Position{1: 9}}}
	require.NoError(t, errors.Join(err, eventdb.New(embedded.opened).InsertEvents(t.Context(), cursor, nil), CheckEmbedded(t.Context(), embedded.cluster, outbox)))
}

func TestSnapshotHasEmbeddedDatabaseUntilItsImport(t *testing.T) {
	t.Parallel()
	outbox, server, embedded := events.NewOutbox(storetest.StartMember(t).GetClient()), databasetest.StartPostgreSQL(t), createDatabase(t, "id", nil)
	require.NoError(t, outbox.AttachDatabase(t.Context(), "id"))
	cluster, outputPath := server.GetCluster(), filepath.Join(t.TempDir(), "snapshot")
	cluster.Directory = t.TempDir()
	require.ErrorContains(t, WriteSnapshot(t.Context(), cluster, outbox, outputPath), "is not the gateways' history database")
	cluster.History.EmbeddedFile = embedded.cluster.History.EmbeddedFile
	require.NoError(t, WriteSnapshot(t.Context(), cluster, outbox, outputPath))
	require.NoError(t, os.Remove(outputPath))

	_, err := databasetest.Open(t, cluster).ImportEmbedded(t.Context(), cluster.History.EmbeddedFile)
	require.NoError(t, errors.Join(err, WriteSnapshot(t.Context(), cluster, outbox, outputPath), outbox.RecordMove(t.Context(), "id")))
	server.Kill()
	require.NoError(t, WriteSnapshot(t.Context(), cluster, outbox, outputPath))
	require.NoFileExists(t, outputPath)
}

func TestMinGenerationNeedsDatabaseOrFlag(t *testing.T) {
	t.Parallel()
	server := databasetest.StartPostgreSQL(t)
	cursor := &eventdb.Cursor{Inserted: events.Watermark{Position: events.Position{1: 9, 4: 3}}}
	insertErr := eventdb.New(databasetest.Open(t, server.GetCluster())).InsertEvents(t.Context(), cursor, nil)
	generation, err := FindMinGeneration(t.Context(), server.GetCluster(), 2)
	require.NoError(t, errors.Join(insertErr, err))
	require.EqualValues(t, 5, generation)
	server.Kill()
	_, err = FindMinGeneration(t.Context(), server.GetCluster(), 0)
	require.ErrorContains(t, err, "--min-generation")
	generation, err = FindMinGeneration(t.Context(), server.GetCluster(), 7)
	require.NoError(t, err)
	require.EqualValues(t, 7, generation)
}

func TestRestoreRefusesNewerDatabaseWithGapThatBackupFills(t *testing.T) {
	t.Parallel()
	backupTime := time.Date(2030, 9, 2, 12, 0, 0, 0, time.UTC)
	createWithGap := func(revision int64, period string) *config.Cluster {
		created := createDatabase(t, "id", nil)
		cursor := &eventdb.Cursor{OutboxID: "outbox", Inserted: events.Watermark{Position: events.Position{1: revision}, UnixMs: backupTime.UnixMilli()}}
		gap := events.StoredEvent{RosterKey: events.FleetID, RosterVersion: cursor.GetLastVersion(), Event: roster.Event{Kind: events.KindChanged, Detail: eventdb.ActionGap + ":" + period}}
		require.NoError(t, eventdb.New(created.opened).InsertEvents(t.Context(), cursor, []events.StoredEvent{gap}))
		return created.cluster
	}
	const sharedPeriod = "2030-09-01T08:00:00Z/2030-09-01T09:00:00Z"
	snapshotPath := createWithGap(20, sharedPeriod).History.EmbeddedFile
	for _, period := range []string{sharedPeriod, "2030-09-02T13:00:00Z/2030-09-02T14:00:00Z"} {
		isWritten, err := Restore(t.Context(), createWithGap(30, period), "id", snapshotPath)
		require.NoError(t, err)
		require.False(t, isWritten)
	}
	_, err := Restore(t.Context(), createWithGap(30, "2030-09-02T11:00:00Z/2030-09-02T14:00:00Z"), "id", snapshotPath)
	require.ErrorContains(t, err, "each have events")
}

func TestRestoreRefusesDatabaseOfAnotherGenerationWithTheSameNumber(t *testing.T) {
	t.Parallel()
	createWithGenerations := func(position events.Position, generationIDs ...string) *config.Cluster {
		created, cursor := createDatabase(t, "id", nil), &eventdb.Cursor{OutboxID: "outbox", Inserted: events.Watermark{Position: position}}
		for index, generationID := range generationIDs {
			cursor.SetGeneration(store.Generation{Number: uint64(index + 1), ID: generationID})
		}
		require.NoError(t, eventdb.New(created.opened).InsertEvents(t.Context(), cursor, nil))
		return created.cluster
	}
	snapshotPath := createWithGenerations(events.Position{1: 5, 2: 20}, "first", "second").History.EmbeddedFile
	for _, position := range []events.Position{{1: 5, 2: 10}, {1: 5, 2: 30}, {1: 5, 2: 30, 3: 40}} {
		_, err := Restore(t.Context(), createWithGenerations(position, []string{"first", "repeated", "third"}[:len(position)]...), "id", snapshotPath)
		require.ErrorContains(t, err, "each have events", position)
		_, err = Restore(t.Context(), createWithGenerations(position, []string{"first", "second", "third"}[:len(position)]...), "id", snapshotPath)
		require.NoError(t, err, position)
	}
}

func TestRestoreRefusesCorruptFileWhoseCursorsAreReadable(t *testing.T) {
	t.Parallel()
	snapshotPath, existing := createDatabase(t, "id", events.Position{1: 20}).cluster.History.EmbeddedFile, createDatabase(t, "id", events.Position{1: 30})
	corruptPath := filepath.Join(t.TempDir(), "corrupt.db")
	require.NoError(t, existing.opened.WriteSnapshot(t.Context(), corruptPath))
	corrupt := &config.Cluster{History: config.History{EmbeddedFile: corruptPath}}
	var offset int
	require.NoError(t, useDatabase(corrupt, func(opened *database.Database) (err error) {
		offset, err = database.QueryValue[int](t.Context(), opened, "SELECT (rootpage - 1) * page_size FROM sqlite_schema, pragma_page_size WHERE name = 'ended_sessions'")
		return err
	}))
	content, err := os.ReadFile(corruptPath)
	require.NoError(t, err)
	clear(content[offset : offset+512])
	require.NoError(t, os.WriteFile(corruptPath, content, 0o600))

	_, err = Restore(t.Context(), corrupt, "id", snapshotPath)
	require.ErrorContains(t, err, "repair or remove it")
	kept, err := readContent(t.Context(), corrupt)
	require.NoError(t, err)
	require.Equal(t, events.Position{1: 30}, kept.Positions["outbox"])
}

// restoreBesideChangedFile restores a snapshot beside the newer database, in whose file the last bit of each occurrence of text is flipped.
func restoreBesideChangedFile(t *testing.T, text string) error {
	existing, cursor := createDatabase(t, "id", nil), &eventdb.Cursor{OutboxID: "outbox"}
	startTime, tables := time.Date(2030, 9, 2, 8, 0, 0, 0, time.UTC), eventdb.New(existing.opened)
	commitAndCopy := func(rosterKey string, committed ...roster.Event) (copyPath string) {
		cursor.Inserted.Position = events.Position{1: cursor.Inserted.Position[1] + 1}
		var batch []events.StoredEvent
		for index, event := range committed {
			batch = append(batch, events.StoredEvent{Event: event, RosterKey: rosterKey, RosterVersion: cursor.GetLastVersion(), Index: index})
		}
		copyPath = filepath.Join(t.TempDir(), "copy.db")
		require.NoError(t, errors.Join(tables.InsertEvents(t.Context(), cursor, batch), existing.opened.WriteSnapshot(t.Context(), copyPath)))
		return copyPath
	}
	newSession := func(participantID, name string) []roster.Event {
		session := eventstest.NewSession(1, participantID, startTime, time.Hour)
		session[0].Name, session[1].Name = name, name
		return session
	}
	snapshotPath := commitAndCopy("math", append(newSession("ada", "Ended Name"), newSession("bo", "Open Name")[0], newSession("cy", "Erased Name")[0],
		roster.Event{Kind: roster.EventModerated, Detail: "mute", ParticipantID: "cy", Name: "Erased Name"},
		roster.Event{Kind: roster.EventModerated, Detail: "disable_chat", ActorID: "cy"}, roster.Event{Kind: roster.EventModerated, Detail: "disable_cameras"},
		roster.Event{Kind: roster.EventCaption, ParticipantID: "ada", Detail: `{"text":"Caption Text"}`})...)
	commitAndCopy(events.FleetID, roster.Event{Kind: events.KindChanged, Detail: eventdb.ActionErase, ParticipantID: "cy", UnixMs: startTime.Add(2 * time.Hour).UnixMilli()})
	changedPath := commitAndCopy("art", newSession("di", "Later Name")...)
	if text != "" {
		content, err := os.ReadFile(changedPath)
		require.NoError(t, err)
		require.True(t, bytes.Contains(content, []byte(text)), text)
		changedText := []byte(text)
		changedText[len(text)-1] ^= 1
		require.NoError(t, os.WriteFile(changedPath, bytes.ReplaceAll(content, []byte(text), changedText), 0o600))
	}
	isWritten, err := Restore(t.Context(), &config.Cluster{History: config.History{EmbeddedFile: changedPath}}, "id", snapshotPath)
	require.False(t, isWritten)
	return err
}

func TestRestoreRefusesFileWithValueThatDiffersFromTheBackup(t *testing.T) {
	t.Parallel()
	require.NoError(t, restoreBesideChangedFile(t, ""))
	for text, table := range map[string]string{
		"Open Name": "open_sessions", "Ended Name": "ended_sessions", "disable_cameras": "audit_events", "Caption Text": "captions", `"name":"Ended`: "webhook_events",
	} {
		require.ErrorContains(t, restoreBesideChangedFile(t, text), "its table "+table+" differs from the backup's")
	}
}

func TestRestoreRefusesFileWithChangedValueThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "sqlite-has-no-checksums", "the restore has kept the changed value", func(t *testing.T) {
		require.Error(t, restoreBesideChangedFile(t, "Later Name"), "the restore has kept the changed value")
	})
}
