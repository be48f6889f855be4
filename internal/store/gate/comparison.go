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
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// No stored checksum covers keys, text values or records of earlier releases. But members with one history store
// identical bytes for a revision, so a copy is compared with the members other than its source. A revision is intact
// if one of them has the same bytes. Otherwise it is damaged if two have other bytes, and undecided if one has.
// The absence of a revision is judged by the same counts. A revision that no database confirms is compared with the logs.

// comparisonBatchSize is the number of revisions per request.
const comparisonBatchSize = 4096

var errNoComparison = errors.New("no other member answers")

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
// Its error wraps errDamaged if two of them contradict the file, and errNoComparison if all fail.
func compareDatabase(ctx context.Context, path string, readers map[string]checksumReader) error {
	_, err := compareDatabaseFrom(ctx, path, encodeRevision(0), readers)
	return err
}

// compareDatabaseFrom is compareDatabase for the revisions from firstRevision on.
// lastStarts has, by reader name, the first revision of the last batch that the reader was asked for.
func compareDatabaseFrom(ctx context.Context, path string, firstRevision []byte, readers map[string]checksumReader) (lastStarts map[string][]byte, err error) {
	metadata, err := readDatabaseMetadata(path)
	if err != nil || len(readers) == 0 {
		return nil, err
	}
	lastStarts = map[string][]byte{}
	var comparisonErr error
	logReaders := maps.Clone(readers)
	err = viewDatabase(path, func(transaction *bbolt.Tx) error {
		view, cursor := newFileView(transaction), transaction.Bucket(schema.Key.Name()).Cursor()
		compactRevision := int64(view.readMetadata(schema.ScheduledCompactKeyName))
		key, value := cursor.Seek(firstRevision)
		for start := firstRevision; start != nil && comparisonErr == nil; start = bytes.Clone(key) {
			request := &clusterpb.ReadChecksumsRequest{Generation: metadata.base.getGeneration(), RestoreId: metadata.restoreID}
			var values [][]byte
			for ; key != nil && len(values) < comparisonBatchSize; key, value = cursor.Next() {
				// A canceled request can outlive the memory mapping.
				request.Revisions, values = append(request.Revisions, bytes.Clone(key)), append(values, value)
			}
			request.Scope = &clusterpb.RevisionScope{
				Start: start, End: bytes.Clone(key), CompactRevision: compactRevision, LastRevision: view.lastRevision, Index: view.maxIndex, Term: metadata.base.term,
			}
			for name := range readers {
				lastStarts[name] = start
			}
			comparisonErr = compareBatch(ctx, readers, logReaders, request, values)
		}
		return nil
	})
	return lastStarts, errors.Join(err, comparisonErr)
}

// compareBatch compares values, which belong to request.Revisions. It returns early once all are confirmed,
// and a member has checked request.Scope and no revision is missing. It deletes the members without a usable log from logReaders.
func compareBatch(parent context.Context, readers, logReaders map[string]checksumReader, request *clusterpb.ReadChecksumsRequest, values [][]byte) error {
	ctx, cancel := context.WithTimeout(parent, statusTimeout)
	defer cancel()
	type readResult struct {
		name     string
		response *clusterpb.ReadChecksumsResponse
		err      error
	}
	results := make(chan readResult, len(readers))
	for name, readChecksums := range readers {
		go func() {
			response, err := readChecksums(ctx, request)
			results <- readResult{name, response, err}
		}()
	}
	unconfirmed, differingNames := map[int]uint64{}, map[int][]string{}
	for index, value := range values {
		unconfirmed[index] = computeChecksum(value)
	}
	addChecksums := func(name string, response *clusterpb.ReadChecksumsResponse) {
		for index, checksum := range response.GetChecksums() {
			if expected, isUnconfirmed := unconfirmed[index]; checksum == expected {
				delete(unconfirmed, index)
				delete(differingNames, index)
			} else if isUnconfirmed && checksum != 0 && !slices.Contains(differingNames[index], name) {
				differingNames[index] = append(differingNames[index], name)
			}
		}
	}
	responses, isScopeChecked := map[string]*clusterpb.ReadChecksumsResponse{}, false
	var missing map[string][]string
	for pendingCount := len(readers); pendingCount > 0 && (len(unconfirmed) > 0 || len(missing) > 0 || !isScopeChecked); pendingCount-- {
		result := <-results
		if result.err != nil {
			if delete(readers, result.name); len(readers) == 0 {
				return fmt.Errorf("compare the copy with %q: %w: %w", result.name, errNoComparison, result.err)
			}
		}
		responses[result.name] = result.response
		missing, isScopeChecked = listMissingRevisions(responses), isScopeChecked || result.response.GetCheckedRevision() > 0
		addChecksums(result.name, result.response)
	}
	for name, readChecksums := range logReaders {
		isOnlyLogged := func(index int) bool {
			return responses[name].GetFirstLoggedRevision() > 0 && mvcc.BytesToRev(request.Revisions[index]).Main >= responses[name].GetFirstLoggedRevision()
		}
		if !slices.ContainsFunc(slices.Collect(maps.Keys(unconfirmed)), isOnlyLogged) {
			continue
		}
		ctx, cancel := context.WithTimeout(parent, statusTimeout)
		response, _ := readChecksums(ctx, newLogRequest(request, values))
		if cancel(); len(response.GetChecksums()) == 0 {
			delete(logReaders, name)
		}
		addChecksums(name, response)
	}
	return describeDifferences(values, differingNames, missing)
}

// describeDifferences returns nil if both maps are empty. They list members: differingNames by the index of
// an unconfirmed value, and missing by a revision that the copy lacks.
func describeDifferences(values [][]byte, differingNames map[int][]string, missing map[string][]string) (err error) {
	addDifference := func(description string, names []string) {
		switch {
		case errors.Is(err, errDamaged):
		case len(names) > 1:
			err = fmt.Errorf("%w: %s on %q", errDamaged, description, names)
		default:
			err = fmt.Errorf("%s on %q, and no third copy shows which database is damaged; "+
				"start all global controllers, or restore the output of galemeet backup --data-directory of the intact one", description, names[0])
		}
	}
	for _, revision := range slices.Sorted(maps.Keys(missing)) {
		addDifference(fmt.Sprintf("revision %d is absent from the copy and present", mvcc.BytesToRev([]byte(revision)).Main), missing[revision])
	}
	for _, index := range slices.Sorted(maps.Keys(differingNames)) {
		var pair mvccpb.KeyValue
		_ = proto.Unmarshal(values[index], &pair) // verifyDatabase has parsed it.
		addDifference(fmt.Sprintf("key %q of revision %d differs", pair.Key, pair.ModRevision), differingNames[index])
	}
	return err
}
