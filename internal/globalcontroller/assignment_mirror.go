package globalcontroller

import (
	"fmt"
	"strings"

	"github.com/tidwall/btree"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/store"
)

// assignmentMirror decodes and sorts each assignment when it is replicated, so that the start of a term does neither.
type assignmentMirror struct {
	// assignments is indexed by lesson key. A term shares the values, which are never modified.
	assignments btree.Map[string, *clusterpb.Assignment]
	// ownerEpochs is indexed by lesson key.
	ownerEpochs map[string]uint64
	// decodingErrors is indexed by store key.
	decodingErrors map[string]error
}

func newAssignmentMirror() *assignmentMirror {
	return &assignmentMirror{ownerEpochs: map[string]uint64{}, decodingErrors: map[string]error{}}
}

// applyEntries ignores other keys than assignments and owners.
func (m *assignmentMirror) applyEntries(entries []store.Entry) {
	for _, entry := range entries {
		if lessonKey, isOwner := strings.CutPrefix(entry.Key, store.OwnerPrefix); isOwner && entry.IsDeleted {
			delete(m.ownerEpochs, lessonKey)
		} else if isOwner {
			m.ownerEpochs[lessonKey] = entry.Version
		}
	}
	for _, entry := range entries {
		lessonKey, isAssignment := strings.CutPrefix(entry.Key, store.AssignmentPrefix)
		if !isAssignment {
			continue
		}
		delete(m.decodingErrors, entry.Key)
		if assignment := new(clusterpb.Assignment); entry.IsDeleted {
			m.assignments.Delete(lessonKey)
		} else if err := store.DecodeRecord(entry.Value, assignment); err != nil {
			m.decodingErrors[entry.Key] = err
		} else {
			assignment.Epoch, assignment.OwnerEpoch = entry.Version, m.ownerEpochs[lessonKey]
			m.assignments.Set(lessonKey, assignment)
		}
	}
}

func (m *assignmentMirror) listAssignments() ([]*clusterpb.Assignment, error) {
	return m.assignments.Values(), findDecodingError(m.decodingErrors)
}

func findDecodingError(errorsByKey map[string]error) error {
	for key, err := range errorsByKey {
		return fmt.Errorf("store key %q: %w", key, err)
	}
	return nil
}
