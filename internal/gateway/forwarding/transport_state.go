package forwarding

import (
	"fmt"
	"slices"
)

// transportState is the one state machine of a transport's admission, hand-over and adoption.
//
// In a planned move, a transport sends nothing until its predecessor has stopped and reported its positions. So
// no packet reaches the client twice, and its link never carries both. An adopted transport passes through the
// same states. Its client gets the credentials, and so leaves the predecessor, in the first of the last two.
type transportState uint8

const (
	// stateWaiting has no forwarder yet.
	stateWaiting transportState = iota
	// stateAdmitting has an unanswered Admit.
	stateAdmitting
	// stateAdmitted holds capacity, and waits for the commit of its member.
	stateAdmitted
	// stateHeld is the first active state. It receives, while its predecessor sends and has got no HandOver.
	stateHeld
	// stateAwaitingKeyframe has a predecessor that stops at the next keyframe.
	stateAwaitingKeyframe
	// stateAwaitingStop has a predecessor that stops at once.
	stateAwaitingStop
	// stateSending had no predecessor, or has got TakeOver.
	stateSending
	stateReleased
)

// nextStates omits stateReleased, which can follow any state.
var nextStates = [stateReleased + 1][]transportState{
	stateWaiting:          {stateAdmitting},
	stateAdmitting:        {stateAdmitted, stateWaiting},
	stateAdmitted:         {stateHeld, stateSending, stateWaiting},
	stateHeld:             {stateAwaitingKeyframe, stateAwaitingStop, stateSending},
	stateAwaitingKeyframe: {stateAwaitingStop, stateSending},
	stateAwaitingStop:     {stateSending},
	// A new owner takes every recovered transport for a sending one, until it learns of an unfinished move.
	stateSending: {stateHeld},
}

func (t *transport) setState(state transportState) {
	if state != stateReleased && !slices.Contains(nextStates[t.state], state) {
		panic(fmt.Sprintf("transport %d of member %d changes from state %d to %d", t.id, t.member.Index, t.state, state))
	}
	t.state = state
}

// isActive reports whether t belongs to a committed member, and may carry its media.
func (t *transport) isActive() bool { return t.state >= stateHeld && t.state <= stateSending }

func (t *transport) isHeld() bool { return t.state >= stateHeld && t.state < stateSending }

// isHandingOver reports whether the predecessor of t has an unanswered HandOver.
func (t *transport) isHandingOver() bool {
	return t.state == stateAwaitingKeyframe || t.state == stateAwaitingStop
}

// isUnannounced reports whether t is an adoption whose client lacks the credentials.
func (t *transport) isUnannounced() bool { return t.isAdopted && t.state < stateAwaitingStop }

// isAwaitingCheck reports whether t is an active adoption whose client has not reached the forwarder.
func (t *transport) isAwaitingCheck() bool { return t.isAdopted && t.isActive() && t.switchTime == 0 }
