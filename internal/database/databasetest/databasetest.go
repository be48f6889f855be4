// Package databasetest runs real databases for other packages' tests.
package databasetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/database"
)

// RunWithEachEngine runs test in parallel with a cluster file that selects an empty SQLite database, and an empty PostgreSQL one.
func RunWithEachEngine(t *testing.T, test func(*testing.T, *config.Cluster)) {
	t.Run("SQLite", func(t *testing.T) {
		t.Parallel()
		test(t, &config.Cluster{Directory: t.TempDir()})
	})
	t.Run("PostgreSQL", func(t *testing.T) {
		t.Parallel()
		test(t, StartPostgreSQL(t).GetCluster())
	})
}

// Open returns the database of cluster, and closes it when the test ends.
func Open(t testing.TB, cluster *config.Cluster) *database.Database {
	require.NoError(t, database.Prepare(cluster))
	opened, err := database.Open(cluster)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

// Server is a PostgreSQL server that listens only on a Unix socket in its own directory.
type Server struct {
	t         testing.TB
	directory string
	arguments []string
	// exited is closed when the server ends. It is nil while the server is stopped.
	exited chan struct{}
}

// StartPostgreSQL starts a server with settings of the form NAME=VALUE, and deletes it when the test ends.
func StartPostgreSQL(t testing.TB, settings ...string) *Server {
	// The path of t.TempDir is too long for a socket, and inaccessible to the server's user.
	directory, err := os.MkdirTemp("", "postgres-")
	require.NoError(t, err)
	s := &Server{t: t, directory: directory, arguments: []string{"-D", "data", "-k", directory, "-c", "listen_addresses="}}
	t.Cleanup(func() {
		s.Kill()
		require.NoError(t, os.RemoveAll(directory))
	})
	for _, setting := range settings {
		s.arguments = append(s.arguments, "-c", setting)
	}
	s.runCommand("initdb", "--no-sync", "--auth=trust", "--username=galemeet", "--encoding=UTF8", "--locale=C", "data")
	require.NoError(t, os.WriteFile(s.GetCluster().History.DatabaseURLFile, []byte(s.getURL()+"\n"), 0o600))
	s.Start()
	return s
}

func (s *Server) getURL() string {
	return fmt.Sprintf("postgres://galemeet@/postgres?host=%s&port=5432", s.directory)
}

// GetCluster returns a cluster file that selects the server.
func (s *Server) GetCluster() *config.Cluster {
	return &config.Cluster{History: config.History{DatabaseURLFile: filepath.Join(s.directory, "database.url")}}
}

// GetDataDirectory returns the directory that a test may copy or replace while the server is stopped.
func (s *Server) GetDataDirectory() string { return filepath.Join(s.directory, "data") }

func (s *Server) newCommand(program string, arguments ...string) *exec.Cmd {
	path, err := exec.LookPath(program)
	if err != nil {
		// Debian keeps the server's programs off PATH.
		paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + program)
		require.NotEmpty(s.t, paths, "PostgreSQL is not installed; run make test-tools")
		path = paths[len(paths)-1]
	}
	command := exec.Command(path, arguments...)
	command.Dir = s.directory
	require.NoError(s.t, confineCommand(command))
	return command
}

// runCommand keeps its thread, whose exit would signal the program.
func (s *Server) runCommand(program string, arguments ...string) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	output, err := s.newCommand(program, arguments...).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
}

// Start returns once the stopped server accepts connections again.
func (s *Server) Start() {
	command, startErrs, exited := s.newCommand("postgres", s.arguments...), make(chan error), make(chan struct{})
	go func() {
		defer close(exited)
		// Linux signals the server when the thread that started it exits, so no other goroutine may lock and end that thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		startErrs <- command.Start()
		_ = command.Wait() // Any exit status is expected.
	}()
	require.NoError(s.t, <-startErrs)
	s.exited = exited
	require.Eventually(s.t, func() bool {
		connection, err := pgx.Connect(s.t.Context(), s.getURL())
		return err == nil && connection.Close(s.t.Context()) == nil
	}, time.Minute, 20*time.Millisecond, "PostgreSQL does not accept connections")
}

// Kill ends all processes of the server without a checkpoint, so that Start runs crash recovery.
func (s *Server) Kill() {
	if s.exited == nil {
		return
	}
	s.runCommand("pg_ctl", "stop", "--no-wait", "--mode=immediate", "-D", "data")
	<-s.exited
	s.exited = nil
}
