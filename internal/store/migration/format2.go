package migration

import "strconv"

// These identify the files of format 2.
const (
	// BackupHeader starts a backup, and is followed by a database file and the SHA-256 of both.
	BackupHeader = "galemeet backup 1\n"
	// ClusterToken is the token from which etcd has derived the cluster ID in the write-ahead log.
	ClusterToken = "galemeet"
	// RestoreIDKey, in etcd's metadata bucket, holds the ID of the last restore as 8 bytes. Only 1bae2d4 writes it.
	RestoreIDKey = "galemeetRestoreID"
)

// IsNeeded reports whether generationValue, the value of store.GenerationKey, is that of format 2.
func IsNeeded(generationValue []byte) bool {
	_, err := strconv.ParseUint(string(generationValue), 10, 64)
	return err == nil
}

// VerifyValue returns an error if value is a record of format 2 with a wrong checksum or an invalid encoding.
func VerifyValue(value []byte) error {
	_, err := convertValue(value)
	return err
}
