// Package store holds the durable state of a cluster in an embedded etcd.
//
// Each global controller runs one [Member]. Other nodes reach the members
// through a [Client]. Writers submit guarded transactions to a [Committer],
// which shares one Raft proposal among many independent transactions, and
// readers keep a copy of a key range current with [Client.Follow].
//
// Epochs, incarnations and roster versions are all store versions: see
// [NewVersion].
package store
