// Package volatiledisk mounts a file system that can lose the writes that no fsync has covered, as a
// power loss does. Killing a process loses none, because they are in the kernel's page cache. It can also delay fsync.
//
// It passes every operation to a backing directory, and keeps an undo log of each file's writes and
// size changes until the file is synchronized. Creations, renames and removals are durable at once.
package volatiledisk
