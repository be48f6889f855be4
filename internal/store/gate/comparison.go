package gate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// No stored checksum covers keys, text values or records of earlier releases. But members with one history store
// identical bytes for a revision, so a copy is compared with the members other than its source. A revision is intact
// if one of them has the same bytes. Otherwise it is damaged if two have other bytes, and undecided if one has.

// comparisonBatchSize is the number of revisions per request.
const comparisonBatchSize = 4096

type checksumReader func(context.Context, *clusterpb.ReadChecksumsRequest) (*clusterpb.ReadChecksumsResponse, error)

// newChecksumReaders returns a reader for each of peers except sourceName, by name.
func newChecksumReaders(peers []peer, sourceName string) map[string]checksumReader {
	readers := map[string]checksumReader{}
	for _, other := range peers {
		readers[other.name] = func(ctx context.Context, request *clusterpb.ReadChecksumsRequest) (*clusterpb.ReadChecksumsResponse, error) {
			response, err := other.client.ReadChecksums(ctx, request)
			if status.Code(err) == codes.Unimplemented { // The member runs an earlier release.
				return &clusterpb.ReadChecksumsResponse{}, nil
			}
			return response, err
		}
	}
	delete(readers, sourceName)
	return readers
}

// compareDatabase compares the verified database file at path with readers, from which it deletes those that fail.
// Its error wraps errDamaged if two of them contradict the file.
func compareDatabase(ctx context.Context, path string, readers map[string]checksumReader) error {
	metadata, err := readDatabaseMetadata(path)
	if err != nil || len(readers) == 0 {
		return err
	}
	var comparisonErr error
	err = viewDatabase(path, func(transaction *bbolt.Tx) error {
		cursor := transaction.Bucket(schema.Key.Name()).Cursor()
		for key, value := cursor.First(); key != nil && comparisonErr == nil; {
			request := &clusterpb.ReadChecksumsRequest{Generation: metadata.base.getGeneration(), RestoreId: metadata.restoreID}
			var values [][]byte
			for ; key != nil && len(values) < comparisonBatchSize; key, value = cursor.Next() {
				// A canceled request can outlive the memory mapping.
				request.Revisions, values = append(request.Revisions, bytes.Clone(key)), append(values, value)
			}
			comparisonErr = compareBatch(ctx, readers, request, values)
		}
		return nil
	})
	return errors.Join(err, comparisonErr)
}

// compareBatch compares values, which belong to request.Revisions. It returns early once all are confirmed.
func compareBatch(ctx context.Context, readers map[string]checksumReader, request *clusterpb.ReadChecksumsRequest, values [][]byte) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	type readResult struct {
		name      string
		checksums []uint64
		err       error
	}
	results := make(chan readResult, len(readers))
	for name, readChecksums := range readers {
		go func() {
			response, err := readChecksums(ctx, request)
			results <- readResult{name, response.GetChecksums(), err}
		}()
	}
	unconfirmed, differingNames := map[int]uint64{}, map[int][]string{}
	for index, value := range values {
		unconfirmed[index] = computeChecksum(value)
	}
	for pendingCount := len(readers); pendingCount > 0 && len(unconfirmed) > 0; pendingCount-- {
		result := <-results
		if result.err != nil {
			if delete(readers, result.name); len(readers) == 0 {
				return fmt.Errorf("compare the copy with %q: %w", result.name, result.err)
			}
		}
		for index, checksum := range result.checksums {
			if expected, isUnconfirmed := unconfirmed[index]; checksum == expected {
				delete(unconfirmed, index)
				delete(differingNames, index)
			} else if isUnconfirmed && checksum != 0 {
				differingNames[index] = append(differingNames[index], result.name)
			}
		}
	}
	return describeDifferences(values, differingNames)
}

// describeDifferences returns nil if differingNames, which lists members by the index of an unconfirmed value, is empty.
func describeDifferences(values [][]byte, differingNames map[int][]string) (err error) {
	for _, index := range slices.Sorted(maps.Keys(differingNames)) {
		var pair mvccpb.KeyValue
		_ = proto.Unmarshal(values[index], &pair) // verifyDatabase has parsed it.
		names := differingNames[index]
		if len(names) > 1 {
			return fmt.Errorf("%w: key %q of revision %d differs on %q", errDamaged, pair.Key, pair.ModRevision, names)
		}
		err = fmt.Errorf("key %q of revision %d differs on %q, and no third copy shows which database is damaged; "+
			"start all global controllers, or restore the output of galemeet backup --data-directory of the intact one", pair.Key, pair.ModRevision, names[0])
	}
	return err
}
