package events

import (
	"maps"

	"github.com/galewood-learning/galemeet/internal/store"
)

// Position is a set of an outbox's records: for each generation, those up to a revision.
// One version is not enough, because a restore brings back records of earlier generations.
type Position map[uint64]int64

// Contains reports whether p has the record of version.
func (p Position) Contains(version uint64) bool {
	return store.GetRevision(version) <= p[store.GetGeneration(version)]
}

// ContainsAll reports whether other is a subset of p.
func (p Position) ContainsAll(other Position) bool {
	for generation, revision := range other {
		if revision > p[generation] {
			return false
		}
	}
	return true
}

// GetLastVersion returns the highest version in p, or 0.
func (p Position) GetLastVersion() (version uint64) {
	for generation, revision := range p {
		version = max(version, store.NewVersion(generation, revision))
	}
	return version
}

// ExtendTo returns a Position that also has the records of version's generation up to version. It does not change p.
func (p Position) ExtendTo(version uint64) Position {
	if p.Contains(version) {
		return p
	}
	extended := Position{}
	maps.Copy(extended, p)
	extended[store.GetGeneration(version)] = store.GetRevision(version)
	return extended
}

// ComputeUnion returns the least Position that contains p and other. It changes neither.
func (p Position) ComputeUnion(other Position) Position {
	for generation, revision := range other {
		p = p.ExtendTo(store.NewVersion(generation, revision))
	}
	return p
}

// Watermark is a Position with the time at which the database reached it.
type Watermark struct {
	Position Position `json:"position"`
	UnixMs   int64    `json:"unix_ms"`
}

// ComputeUnion returns the least Watermark that contains w and other.
func (w Watermark) ComputeUnion(other Watermark) Watermark {
	return Watermark{w.Position.ComputeUnion(other.Position), max(w.UnixMs, other.UnixMs)}
}
