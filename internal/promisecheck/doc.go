// Package promisecheck tests the promises on a cluster of real processes, under a seeded sequence of faults.
//
// It shares no code with internal/loadtest and reads nothing from the servers. It records the
// signaling messages and the media packets of its clients, rebuilds the rosters from the messages,
// and checks the record. Some clients are uncooperative: they publish without permission, and keep
// their transport after a removal.
//
// The default run is short. The long run injects every kind of fault, alone and in pairs:
//
//	go test ./internal/promisecheck -v -timeout 30m -args -faults 40 -seed 2
//
// With -features, courses also use the lobby, chat, breakout rooms, polls, captions, recording and TURN, beside a portal
// and a learning platform. Their record is compared with the HTTP API, the webhook and the playback:
//
//	go test ./internal/promisecheck -v -timeout 30m -args -faults 20 -seed 3 -features -shards 2 -changes
package promisecheck
