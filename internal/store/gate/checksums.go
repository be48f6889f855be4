package gate

import (
	"context"
	"errors"
	"hash/crc32"

	"go.etcd.io/bbolt"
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
		// A cycle of pages would overflow the stack in bbolt, which recoverDamage cannot recover.
		if errors.Is(g.verification.verifyDatabase(g.directory.getDatabasePath(memberDirectory)), errInvalidPage) {
			return response, nil
		}
		// readStoppedStatus reports an unreadable directory.
		_ = viewDatabase(g.directory.getDatabasePath(memberDirectory), func(transaction *bbolt.Tx) error {
			view := newFileView(transaction)
			// A compaction may have deleted the last revisions.
			lastRevision := max(view.lastRevision, int64(view.readMetadata(schema.ScheduledCompactKeyName)))
			if response = collectChecksums(request, view); len(request.GetWrites()) > 0 && len(response.Checksums) > 0 {
				response.Checksums = g.directory.readLoggedChecksums(&g.stoppedLog, request, lastRevision, view.maxIndex)
			}
			response.FirstLoggedRevision = lastRevision + 1
			return nil
		})
		return response, nil
	}
	err = recoverDamage(g.directory.getDatabasePath(memberDirectory), func() error {
		viewServer(server, func(view databaseView) { response = collectChecksums(request, view) })
		return nil
	})
	if err != nil {
		g.environment.Logger.Error("database is unreadable; restart this global controller", "error", err)
	}
	return response, nil
}

// collectChecksums answers request from view.
func collectChecksums(request *clusterpb.ReadChecksumsRequest, view databaseView) *clusterpb.ReadChecksumsResponse {
	response := &clusterpb.ReadChecksumsResponse{}
	// A restore reuses the revisions that follow its backup.
	if view.readMetadata(schema.MetaTermKeyName)>>generationTermShift != request.GetGeneration() || view.readMetadata([]byte(restoreIDKey)) != request.GetRestoreId() {
		return response
	}
	response.Checksums = make([]uint64, len(request.GetRevisions()))
	for index, revision := range request.GetRevisions() {
		if value := view.readValue(schema.Key, revision); value != nil && verifyRevision(revision, value) == nil {
			response.Checksums[index] = computeChecksum(value)
		}
	}
	response.MissingRevisions, response.CheckedRevision = findMissingRevisions(view, request.GetScope(), request.GetRevisions())
	return response
}
