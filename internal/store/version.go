package store

import (
	"fmt"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// revisionBitCount allows 35 years of 1,000 transactions per second.
	revisionBitCount = 40
	// FirstGeneration is the generation of a newly bootstrapped store.
	FirstGeneration = 1
	// MaxGeneration keeps every version below 2^53, which JSON numbers represent exactly.
	MaxGeneration = 1<<(53-revisionBitCount) - 1
	// generationPrefix makes every read and commit of a binary of another format fail.
	generationPrefix = string('0'+Format) + ":"
)

// NewVersion combines the cluster generation and a store revision into a number
// that increases with every commit and never repeats, even after a restore.
func NewVersion(generation uint64, revision int64) uint64 {
	return generation<<revisionBitCount | uint64(revision)
}

// GetGeneration returns the cluster generation in which version was issued.
func GetGeneration(version uint64) uint64 { return version >> revisionBitCount }

// GetRevision returns the store revision of version.
func GetRevision(version uint64) int64 { return int64(version & (1<<revisionBitCount - 1)) }

// FormatGeneration returns the value of GenerationKey for generation.
func FormatGeneration(generation uint64) string {
	return generationPrefix + strconv.FormatUint(generation, 10)
}

// GuardVersion returns the guards that hold while key was last written at
// version. A version of an earlier generation never satisfies them. Version 0
// requires that the key is absent.
func GuardVersion(key string, version uint64) []clientv3.Cmp {
	revisionGuard := clientv3.Compare(clientv3.ModRevision(key), "=", GetRevision(version))
	if version == 0 {
		return []clientv3.Cmp{revisionGuard}
	}
	generation := FormatGeneration(GetGeneration(version))
	return []clientv3.Cmp{revisionGuard, clientv3.Compare(clientv3.Value(GenerationKey), "=", generation)}
}

// GuardOwner returns the guards that hold while ownerEpoch is the current owner
// epoch of the meeting.
func GuardOwner(meetingID string, ownerEpoch uint64) []clientv3.Cmp {
	return GuardVersion(GetOwnerKey(meetingID), ownerEpoch)
}

// parseGeneration reads the result of a get of GenerationKey.
func parseGeneration(pairs []*mvccpb.KeyValue) (uint64, error) {
	if len(pairs) == 0 {
		return 0, fmt.Errorf("store is not initialized: key %q is absent", GenerationKey)
	}
	return ParseGeneration(pairs[0].Value)
}

// UpgradeGeneration returns the value of GenerationKey in Format for one in EncodingFormat, and any other unchanged.
func UpgradeGeneration(value []byte) []byte {
	if number, isEarlier := strings.CutPrefix(string(value), string('0'+EncodingFormat)+":"); isEarlier {
		return []byte(generationPrefix + number)
	}
	return value
}

// ParseGeneration is the inverse of FormatGeneration.
func ParseGeneration(value []byte) (uint64, error) {
	number, hasFormat := strings.CutPrefix(string(value), generationPrefix)
	if !hasFormat {
		return 0, fmt.Errorf("key %q holds %q, so the store does not have format %d; run one version on all nodes", GenerationKey, value, Format)
	}
	generation, err := strconv.ParseUint(number, 10, 64)
	if err != nil || generation < FirstGeneration || generation > MaxGeneration {
		return 0, fmt.Errorf("key %q holds %q, expected a number from %d to %d",
			GenerationKey, value, FirstGeneration, MaxGeneration)
	}
	return generation, nil
}
