package gate

import (
	"bytes"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// An intact copy lacks a revision in two cases only: the revision follows the copy's last log entry, or a compaction
// has deleted it. A compaction deletes tombstones, and revisions whose key has a later one, both up to its own revision.

// findMissingRevisions returns the first revisions of view in scope that an intact copy has and copyRevisions lacks.
// The result covers main revisions up to checkedRevision, which is zero if view ends before the copy's compaction.
func findMissingRevisions(view databaseView, scope *clusterpb.RevisionScope, copyRevisions [][]byte) (missing [][]byte, checkedRevision int64) {
	compactRevision, copyRevision := scope.GetCompactRevision(), max(scope.GetLastRevision(), scope.GetCompactRevision())
	if scope == nil || !view.hasRevisionFrom(compactRevision) {
		return nil, 0
	}
	checkedRevision = min(view.lastRevision, copyRevision)
	// Revisions are consecutive, and each log entry that only view includes adds at most one.
	if laterEntryCount := view.maxIndex - min(view.maxIndex, scope.GetIndex()); view.lastRevision-int64(laterEntryCount) > copyRevision {
		checkedRevision++
	}
	end := encodeRevision(checkedRevision + 1)
	if len(scope.GetEnd()) > 0 && bytes.Compare(scope.GetEnd(), end) < 0 {
		end = scope.GetEnd()
	}
	// compactable holds, by key, the last absent revision up to compactRevision.
	compactable := map[string][]byte{}
	revisions, values := view.readRange(schema.Key, scope.GetStart(), end, 0)
	for index, revision := range revisions {
		_, isPresent := slices.BinarySearchFunc(copyRevisions, revision, bytes.Compare)
		switch {
		case isPresent || verifyRevision(revision, values[index]) != nil:
		case mvcc.BytesToRev(revision).Main > compactRevision:
			missing = append(missing, bytes.Clone(revision))
		case !mvcc.IsTombstone(revision):
			compactable[parseKey(values[index])] = bytes.Clone(revision)
		}
	}
	deleteSupersededRevisions(view, compactable, compactRevision)
	missing = slices.AppendSeq(missing, maps.Values(compactable))
	slices.SortFunc(missing, bytes.Compare)
	// A running member can return a revision from both its file and its buffer.
	missing = slices.CompactFunc(missing, bytes.Equal)
	return missing[:min(len(missing), comparisonBatchSize)], checkedRevision
}

// deleteSupersededRevisions deletes from revisionsByKey each key that has a later revision in view, up to compactRevision.
func deleteSupersededRevisions(view databaseView, revisionsByKey map[string][]byte, compactRevision int64) {
	// The short range after view's own compaction suffices, except while etcd commits that compaction's last deletions.
	boundary := min(int64(view.readMetadata(schema.FinishedCompactKeyName)), compactRevision) + 1
	for _, bounds := range [][2]int64{{boundary, compactRevision + 1}, {0, boundary}} {
		if len(revisionsByKey) == 0 {
			return
		}
		revisions, values := view.readRange(schema.Key, encodeRevision(bounds[0]), encodeRevision(bounds[1]), 0)
		for index, revision := range revisions {
			if key := parseKey(values[index]); bytes.Compare(revision, revisionsByKey[key]) > 0 {
				delete(revisionsByKey, key)
			}
		}
	}
}

// parseKey returns the key in the value of a revision, as far as value is valid.
func parseKey(value []byte) string {
	var pair mvccpb.KeyValue
	_ = proto.Unmarshal(value, &pair)
	return string(pair.Key)
}

// listMissingRevisions returns, by revision, the members whose responses report it as missing.
// It omits a revision that another member has checked and does not report.
func listMissingRevisions(responses map[string]*clusterpb.ReadChecksumsResponse) map[string][]string {
	namesByRevision := map[string][]string{}
	for name, response := range responses {
		for _, revision := range response.GetMissingRevisions() {
			namesByRevision[string(revision)] = append(namesByRevision[string(revision)], name)
		}
	}
	for name, response := range responses {
		end := string(encodeRevision(response.GetCheckedRevision() + 1))
		maps.DeleteFunc(namesByRevision, func(revision string, names []string) bool { return revision < end && !slices.Contains(names, name) })
	}
	return namesByRevision
}
