package database

import (
	"context"
	"database/sql/driver"
	"fmt"
	"os"
)

// embeddedConnector keeps the pool from reusing a connection whose file is no longer at path. After the removal of
// a corrupt file and a restore, a running process would otherwise write to the removed file, and read from both.
type embeddedConnector struct {
	driver.Connector
	path string
}

// sqliteConnection has the interfaces of the driver's connections that database/sql uses.
type sqliteConnection interface {
	driver.Conn
	driver.ConnBeginTx
	driver.ConnPrepareContext
	driver.ExecerContext
	driver.QueryerContext
	driver.SessionResetter
	driver.Validator
}

// Connect implements driver.Connector.
func (c embeddedConnector) Connect(ctx context.Context) (driver.Conn, error) {
	// This precedes the connection, so a replacement in between only prevents its reuse.
	file, err := os.Stat(c.path)
	if err != nil {
		return nil, fmt.Errorf("open the embedded database: %w", err)
	}
	connection, err := c.Connector.Connect(ctx)
	if err != nil {
		return nil, err
	}
	return embeddedConnection{connection.(sqliteConnection), c.path, file}, nil
}

type embeddedConnection struct {
	sqliteConnection
	path string
	file os.FileInfo
}

// ResetSession implements driver.SessionResetter. It precedes each reuse.
func (c embeddedConnection) ResetSession(ctx context.Context) error {
	if current, err := os.Stat(c.path); err != nil || !os.SameFile(current, c.file) {
		return driver.ErrBadConn
	}
	return c.sqliteConnection.ResetSession(ctx)
}
