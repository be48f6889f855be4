package admin

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/diskspace/diskspacetest"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// startClientOnFullDisk returns a client whose disk has only the released reserve of 2 MiB, and whose outbox needs more than that.
func startClientOnFullDisk(t *testing.T) *Client {
	client := startClientWithHeldReserve(t)
	client.ReleaseDiskReserve()
	return client
}

// startClientWithHeldReserve is startClientOnFullDisk before the release.
// It calls preparations before the disk is full.
func startClientWithHeldReserve(t *testing.T, preparations ...func(*Client)) *Client {
	client, directory := startTestClient(t), t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, "size=3900k"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	cluster := client.environment.Config
	cluster.History.EmbeddedFile = filepath.Join(directory, "history.db")
	require.NoError(t, database.Prepare(cluster))
	require.NoError(t, database.HoldDiskReserve(cluster))
	require.NoError(t, client.store.ReportClock(t.Context(), "global-1", time.Now()))
	_, err := client.EraseParticipant(t.Context(), &auth.Caller{ID: "operator"}, "nobody")
	require.NoError(t, err)
	for _, prepare := range preparations {
		prepare(client)
	}
	require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 4<<20), 0o600), unix.ENOSPC)
	var backlog []roster.Event
	for index := range 3000 {
		backlog = append(backlog, eventstest.NewSession(1, fmt.Sprint("student-", index), time.Now(), time.Hour)...)
	}
	eventstest.CommitEvents(t, client.store, "math", backlog...)
	return client
}

func TestPruneOnFullDiskInsertsNoBacklog(t *testing.T) {
	t.Parallel()
	diskspacetest.RunInMountNamespace(t, func() {
		_, err := startClientOnFullDisk(t).Prune(t.Context(), &auth.Caller{ID: "operator"}, 24*time.Hour)
		require.NoError(t, err)
	})
}

func TestFailedErasureOnFullDiskLeavesReserveForPrune(t *testing.T) {
	t.Parallel()
	diskspacetest.RunInMountNamespace(t, func() {
		client := startClientWithHeldReserve(t)
		_, restoreReserve, err := client.PrepareErasure(t.Context(), "student-1")
		require.Error(t, err)
		restoreReserve()
		reserve, err := os.Stat(client.environment.Config.History.EmbeddedFile + ".reserve")
		require.NoError(t, err)
		require.EqualValues(t, 1<<20, reserve.Size())
		client.ReleaseDiskReserve()
		_, err = client.Prune(t.Context(), &auth.Caller{ID: "operator"}, 24*time.Hour)
		require.NoError(t, err)
	})
}

func TestErasureWorksOnFullDiskBesideLargeBacklog(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "backlog-consumes-disk-reserve", "the erasure has failed", func(t *testing.T) {
		diskspacetest.RunInMountNamespace(t, func() {
			_, err := startClientOnFullDisk(t).EraseParticipant(t.Context(), &auth.Caller{ID: "operator"}, "student-1")
			require.NoError(t, err, "the erasure has failed")
		})
	})
}

// errTestBacklog stands for the error of PrepareErasure, which takes historyTimeout.
var errTestBacklog = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the backlog does not fit"}

// insertAndTrimSession leaves a session of "ada" in the database, and no event in the outbox.
func insertAndTrimSession(t *testing.T, client *Client) {
	eventstest.CommitEvents(t, client.store, "math", eventstest.NewSession(7, "ada", time.Now(), time.Minute)...)
	records, err := client.outbox.ReadPage(t.Context(), "")
	require.NoError(t, err)
	require.NoError(t, client.callHistory(t.Context(), func(ctx context.Context, tables *eventdb.Tables) error {
		databaseID, _, err := tables.VerifyAttachment(ctx, client.outbox)
		require.NoError(t, err)
		return client.outbox.DeleteRecords(ctx, databaseID, slices.DeleteFunc(records, events.Record.IsBarrier), time.Now().UnixMilli())
	}))
}

func TestErasureOnFullDiskSkipsOnlyUnrelatedBacklog(t *testing.T) {
	t.Parallel()
	diskspacetest.RunInMountNamespace(t, func() {
		var running *eventdb.Recording
		client := startClientWithHeldReserve(t, func(client *Client) {
			insertAndTrimSession(t, client)
			running = client.addReadyRecording(t, time.Now())
			client.executeTestStatement(t, "INSERT INTO recording_uploads VALUES ($1, 0, '', 0, 0)", running.ID)
		})
		eraseParticipant := func(participantID string) ([]eventdb.Recording, int64, error) {
			return client.EraseWithoutBacklog(t.Context(), &auth.Caller{ID: "operator"}, participantID, errTestBacklog)
		}
		requireRefusal := func(participantID string) {
			_, _, err := eraseParticipant(participantID)
			require.ErrorIs(t, err, errTestBacklog)
			require.ErrorContains(t, err, "the outbox has an event")
		}
		requireRefusal("student-1")
		eventstest.CommitEvents(t, client.store, "math", roster.Event{Kind: roster.EventModerated, UnixMs: time.Now().UnixMilli(), ActorID: "teacher"})
		requireRefusal("teacher")

		unfinished, rowCount, err := eraseParticipant("ada")
		require.NoError(t, err)
		require.EqualValues(t, 3, rowCount)
		require.Len(t, unfinished, 1)
		require.Equal(t, running.ID, unfinished[0].ID)
		path := client.environment.Config.History.EmbeddedFile
		for _, suffix := range []string{"", "-wal"} {
			content, err := os.ReadFile(path + suffix)
			require.NoError(t, err)
			require.False(t, bytes.Contains(content, []byte("Name ada")))
		}
		reserve, err := os.Stat(path + ".reserve")
		require.NoError(t, err)
		require.EqualValues(t, 1<<20, reserve.Size())
		_, rowCount, err = eraseParticipant("ada")
		require.NoError(t, err)
		require.Zero(t, rowCount)

		eventstest.CommitEvents(t, client.store, "math", roster.Event{Kind: roster.EventRecording, UnixMs: time.Now().UnixMilli()})
		requireRefusal("ada")

		require.NoError(t, unix.Mount("tmpfs", filepath.Dir(path), "tmpfs", unix.MS_REMOUNT, "size=100m"))
		_, _, err = eraseParticipant("nobody")
		require.Same(t, errTestBacklog, err, "the disk is no longer full")
	})
}
