package database

import (
	"context"
	"errors"
	"fmt"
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

// Prepare creates the embedded database if cluster selects it. Only a gateway and a restore call it, so that the file belongs to the gateways' user.
func Prepare(cluster *config.Cluster) error {
	path, isMissing, err := IsMissing(cluster)
	if isMissing {
		err = os.MkdirAll(filepath.Dir(path), 0o700)
	}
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

// IsMissing reports whether cluster selects an embedded database whose file does not exist.
func IsMissing(cluster *config.Cluster) (path string, isMissing bool, err error) {
	if path, err = cluster.GetEmbeddedDatabasePath(); err != nil || cluster.History.DatabaseURLFile != "" {
		return "", false, err
	}
	if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return path, true, nil
	}
	return path, false, err
}

// WriteSnapshot writes a consistent copy of the embedded database to outputPath, which must be absent or empty.
func (d *Database) WriteSnapshot(ctx context.Context, outputPath string) error {
	if err := os.WriteFile(outputPath, nil, 0o600); err != nil {
		return err
	}
	_, err := d.pool.ExecContext(ctx, "VACUUM INTO $1", outputPath)
	return err
}

// CheckIntegrity reads every page of an embedded database, and returns an error if one is corrupt. It accepts a server.
func (d *Database) CheckIntegrity(ctx context.Context) error {
	if !d.isEmbedded {
		return nil
	}
	result, err := QueryValue[string](ctx, d, "PRAGMA integrity_check(1)")
	if err == nil && result != "ok" {
		return fmt.Errorf("the file is corrupt: %s", result)
	}
	return err
}

// UseWithSnapshot calls use with a connection to the embedded database that also has the one at snapshotPath, as the schema "snapshot".
func (d *Database) UseWithSnapshot(ctx context.Context, snapshotPath string, use func(Querier) error) error {
	if err := d.prepareAccess(ctx); err != nil {
		return err
	}
	connection, err := d.pool.Conn(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	if _, err := connection.ExecContext(ctx, "ATTACH $1 AS snapshot", snapshotPath); err != nil {
		return err
	}
	useErr := use(connection)
	_, err = connection.ExecContext(context.WithoutCancel(ctx), "DETACH snapshot")
	return errors.Join(useErr, err)
}
