package recorder

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database/databasetest"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// countingWriter counts the writes of a client, each of which is at most one round trip.
type countingWriter struct {
	io.Writer
	writeCount *atomic.Int64
}

func (w countingWriter) Write(content []byte) (int, error) {
	w.writeCount.Add(1)
	return w.Writer.Write(content)
}

func proxyConnections(listener net.Listener, socketPath string, writeCount *atomic.Int64) {
	for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
		go func() {
			defer downstream.Close()
			if upstream, err := net.Dial("unix", socketPath); err == nil {
				defer upstream.Close()
				go func() { _, _ = io.Copy(downstream, upstream) }()
				_, _ = io.Copy(countingWriter{upstream, writeCount}, downstream)
			}
		}()
	}
}

func TestBacklogIsRegisteredInFewRoundTripsBehindAnUnresponsiveHost(t *testing.T) {
	t.Parallel()
	const uploadCount, participantCount = 300, 30
	server, unresponsive, proxy := databasetest.StartPostgreSQL(t), listenOnLoopback(t), listenOnLoopback(t)
	tables := eventdb.New(databasetest.Open(t, server.GetCluster()))
	_, err := tables.ReadDatabaseID(t.Context())
	require.NoError(t, err)
	var writeCount atomic.Int64
	go proxyConnections(proxy, filepath.Join(filepath.Dir(server.GetDataDirectory()), ".s.PGSQL.5432"), &writeCount)
	urlPath := filepath.Join(t.TempDir(), "database.url")
	require.NoError(t, os.WriteFile(urlPath, fmt.Appendf(nil, "postgres://galemeet@%s,%s/postgres?sslmode=disable", unresponsive.Addr(), proxy.Addr()), 0o600))
	proxied := databasetest.Open(t, &config.Cluster{History: config.History{DatabaseURLFile: urlPath}})

	s := newSpool(t.TempDir(), storage.Directory(t.TempDir()), eventdb.New(proxied), slog.New(slog.DiscardHandler))
	t.Cleanup(s.uploaders.Wait)
	var participantIDs []string
	for index := range participantCount {
		participantIDs = append(participantIDs, fmt.Sprint("student-", index))
	}
	for index := range uploadCount {
		s.startUpload(t.Context(), eventdb.Upload{RecordingID: fmt.Sprint(index), MeetingID: "math", Session: 1, ParticipantIDs: participantIDs}).endCapture()
	}
	require.Eventually(t, func() bool { return s.uploadCount.Load() == 0 }, time.Minute, 10*time.Millisecond)
	require.Empty(t, s.listUploadingIDs())
	listed, err := tables.ListRecordings(t.Context(), eventdb.Filter{ParticipantID: "student-7"}, nil, uploadCount)
	require.NoError(t, err)
	require.Len(t, listed, uploadCount)
	require.Less(t, writeCount.Load(), int64(2*uploadCount), "one transaction per registration has over five times as many")
}
