package gate

import (
	"context"
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// computeChecksum returns the length and the CRC-32 of value. It is zero only for an empty value.
func computeChecksum(value []byte) uint64 {
	return uint64(len(value))<<32 | uint64(crc32.ChecksumIEEE(value))
}

// ReadChecksums implements clusterpb.StoreGateServer.
func (g *Gate) ReadChecksums(ctx context.Context, request *clusterpb.ReadChecksumsRequest) (*clusterpb.ReadChecksumsResponse, error) {
	if err := clusternet.RequireCallerRole(ctx, pki.RoleGlobalController, pki.RoleOperator); err != nil {
		return nil, err
	}
	return g.readOwnChecksums(ctx, request)
}

// readOwnChecksums returns no checksums if the database is absent or unreadable.
func (g *Gate) readOwnChecksums(_ context.Context, request *clusterpb.ReadChecksumsRequest) (*clusterpb.ReadChecksumsResponse, error) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	server, err := g.getServerLocked()
	if err != nil {
		return nil, err
	}
	response := &clusterpb.ReadChecksumsResponse{}
	if server == nil {
		// readStoppedStatus reports an unreadable directory.
		_ = viewDatabase(g.directory.getDatabasePath(memberDirectory), func(transaction *bbolt.Tx) error {
			response.Checksums = collectChecksums(request, func(bucket backend.Bucket, key []byte) []byte { return transaction.Bucket(bucket.Name()).Get(key) })
			return nil
		})
		return response, nil
	}
	err = recoverDamage(g.directory.getDatabasePath(memberDirectory), func() error {
		transaction := server.Backend().ConcurrentReadTx()
		defer transaction.RUnlock()
		response.Checksums = collectChecksums(request, func(bucket backend.Bucket, key []byte) []byte {
			if _, values := transaction.UnsafeRange(bucket, key, nil, 0); len(values) > 0 {
				return values[0]
			}
			return nil
		})
		return nil
	})
	if err != nil {
		g.environment.Logger.Error("database is unreadable; restart this global controller", "error", err)
	}
	return response, nil
}

// collectChecksums answers request from a database whose getValue returns nil for an absent key.
func collectChecksums(request *clusterpb.ReadChecksumsRequest, getValue func(backend.Bucket, []byte) []byte) []uint64 {
	getMetadata := func(key []byte) uint64 {
		if value := getValue(schema.Meta, key); value != nil {
			return binary.BigEndian.Uint64(value)
		}
		return 0
	}
	// A restore reuses the revisions that follow its backup.
	if getMetadata(schema.MetaTermKeyName)>>generationTermShift != request.GetGeneration() || getMetadata([]byte(restoreIDKey)) != request.GetRestoreId() {
		return nil
	}
	checksums := make([]uint64, len(request.GetRevisions()))
	for index, revision := range request.GetRevisions() {
		if value := getValue(schema.Key, revision); value != nil && verifyRevision(revision, value) == nil {
			checksums[index] = computeChecksum(value)
		}
	}
	return checksums
}
