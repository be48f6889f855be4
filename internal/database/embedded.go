package database

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/galewood-learning/galemeet/internal/config"
)

// CheckHosts fails if cluster selects the embedded database, and a global controller has an address of another host.
func CheckHosts(cluster *config.Cluster) error {
	if cluster.History.DatabaseURLFile != "" {
		return nil
	}
	for _, controller := range cluster.GlobalControllers {
		address := config.ParseAddress(controller.Address).Addr()
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
		if err != nil {
			return fmt.Errorf("a cluster of several hosts needs PostgreSQL: create a database, write its URL to secrets/database.url on every gateway, "+
				"and set history.database_url_file to that path (%s is not on this host: %w)", controller.Name, err)
		}
		socket.Close()
	}
	return nil
}

// Prepare creates the embedded database if cluster selects it. Only a gateway calls it, so that the file belongs to the gateways' user.
func Prepare(cluster *config.Cluster) error {
	path, isMissing, err := createEmbeddedDirectory(cluster)
	if err == nil && isMissing {
		var file *os.File
		if file, err = os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600); err == nil {
			err = file.Close()
		}
	}
	if err != nil {
		return fmt.Errorf("create the embedded database (history.embedded_file sets its path): %w", err)
	}
	return nil
}

// createEmbeddedDirectory does nothing unless cluster selects an embedded database that is missing.
func createEmbeddedDirectory(cluster *config.Cluster) (path string, isMissing bool, err error) {
	if path, err = cluster.GetEmbeddedDatabasePath(); err != nil || cluster.History.DatabaseURLFile != "" {
		return "", false, err
	}
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return path, false, err
	}
	return path, true, os.MkdirAll(filepath.Dir(path), 0o700)
}

// WriteSnapshot writes a consistent copy of the embedded database to outputPath, which must be absent or empty.
// It writes nothing if cluster uses PostgreSQL or no gateway has run yet.
func WriteSnapshot(ctx context.Context, cluster *config.Cluster, outputPath string) error {
	path, err := cluster.GetEmbeddedDatabasePath()
	if err != nil || cluster.History.DatabaseURLFile != "" {
		return err
	}
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	pool, err := openEmbedded(cluster)
	if err != nil {
		return err
	}
	defer pool.Close()
	if err := os.WriteFile(outputPath, nil, 0o600); err != nil {
		return err
	}
	if _, err := pool.ExecContext(ctx, "VACUUM INTO $1", outputPath); err != nil {
		return fmt.Errorf("copy the embedded database %s: %w", path, err)
	}
	return nil
}

// RestoreSnapshot creates the embedded database from the output of WriteSnapshot.
// It keeps an existing database, which has the later events too, and does nothing if cluster uses PostgreSQL.
func RestoreSnapshot(cluster *config.Cluster, snapshot io.Reader) error {
	path, isMissing, err := createEmbeddedDirectory(cluster)
	if err != nil || !isMissing {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "restore-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, snapshot)
	// SQLite would apply the log of the deleted database to the new one.
	if err := errors.Join(err, file.Sync(), file.Close(), os.RemoveAll(path+"-wal"), os.RemoveAll(path+"-shm")); err != nil {
		return fmt.Errorf("restore the embedded database %s: %w", path, err)
	}
	return os.Rename(file.Name(), path)
}
