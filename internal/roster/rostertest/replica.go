package rostertest

import (
	"fmt"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// Replica is the roster that a client derives from a snapshot and deltas.
type Replica struct {
	Version  uint64
	Members  map[string]signaling.Member
	Settings signaling.Settings
	Rooms    signaling.Rooms
}

// NewReplica returns the roster of snapshot.
func NewReplica(snapshot *signaling.RosterSnapshot) Replica {
	replica := Replica{Version: snapshot.Version, Members: map[string]signaling.Member{}, Settings: snapshot.Settings, Rooms: snapshot.Rooms}
	for _, member := range snapshot.Students.AppendMembers(slices.Clip(snapshot.Members)) {
		replica.Members[member.ID] = member
	}
	return replica
}

// ApplyDelta fails if delta does not start at the replica's version.
func (r *Replica) ApplyDelta(delta *signaling.RosterDelta) error {
	if delta.FromVersion != r.Version || delta.Version < r.Version {
		return fmt.Errorf("delta from version %d to %d does not continue version %d", delta.FromVersion, delta.Version, r.Version)
	}
	r.Version = delta.Version
	for _, participantID := range delta.Removed {
		delete(r.Members, participantID)
	}
	for _, member := range delta.Students.AppendMembers(slices.Clip(delta.Updated)) {
		r.Members[member.ID] = member
	}
	handOrders := map[uint32]uint32{}
	for _, hand := range delta.Hands {
		handOrders[hand[0]] = hand[1]
	}
	for participantID, member := range r.Members {
		if handOrder, isChanged := handOrders[member.Index]; isChanged {
			member.HandOrder = handOrder
			r.Members[participantID] = member
		}
	}
	if delta.Settings != nil {
		r.Settings, r.Rooms = *delta.Settings, delta.Rooms
	}
	return nil
}
