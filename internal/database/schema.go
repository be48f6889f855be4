package database

import (
	"context"
	"database/sql"
	"embed"
	"fmt"
	"io/fs"

	"github.com/pressly/goose/v3"
	"github.com/pressly/goose/v3/lock"
)

//go:embed schema/*.sql
var schemaFiles embed.FS

func (d *Database) migrateSchema(ctx context.Context) error {
	if d.migratedEpoch.Load() == d.servers.getSchemaEpoch() {
		return nil
	}
	if err := d.migrationLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.migrationLock.Release(1)
	epoch := d.servers.getSchemaEpoch()
	provider, err := d.newSchemaProvider()
	if err == nil && d.migratedEpoch.Load() != epoch {
		_, err = provider.Up(ctx)
		// SQLite has no lock across transactions, so each step can fail once because another process has just done it.
		for range len(provider.ListSources()) + 1 {
			if err != nil && d.isEmbedded {
				_, err = provider.Up(ctx)
			}
		}
	}
	if err != nil {
		return fmt.Errorf("open the history database: %w", err)
	}
	d.migratedEpoch.Store(epoch)
	return nil
}

func (d *Database) newSchemaProvider() (*goose.Provider, error) {
	files, err := fs.Sub(schemaFiles, "schema")
	if err != nil {
		return nil, err
	}
	if d.isEmbedded {
		return goose.NewProvider(goose.DialectSQLite3, d.pool, files)
	}
	locker, err := lock.NewPostgresSessionLocker(lock.WithLockTimeout(1, 300))
	if err != nil {
		return nil, err
	}
	return goose.NewProvider(goose.DialectPostgres, d.pool, files, goose.WithSessionLocker(locker),
		goose.WithGoMigrations(goose.NewGoMigration(1, &goose.GoFunc{RunTx: createIDType}, nil)))
}

// createIDType defines the column type id_text, which is compared by bytes in every locale. SQLite treats any type whose name contains "text" so.
func createIDType(ctx context.Context, transaction *sql.Tx) error {
	_, err := transaction.ExecContext(ctx, `CREATE DOMAIN id_text AS text COLLATE "C"`)
	return err
}
