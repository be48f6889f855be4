package forwarding

import (
	"slices"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

// RequestEnforcement makes IsEnforcing true until every forwarder has confirmed that it has
// the current members and sources, or has left the assignment.
func (c *Coordinator) RequestEnforcement() {
	for _, f := range c.forwarders {
		f.enforcement = enforcementState{isPending: true}
	}
}

// IsEnforcing reports whether a forwarder may still send what was forbidden before RequestEnforcement.
func (c *Coordinator) IsEnforcing() bool {
	return slices.ContainsFunc(c.forwarders, func(f *forwarder) bool { return f.enforcement.isPending && !f.isClosed })
}

// enforcementState is one forwarder's part of RequestEnforcement.
type enforcementState struct {
	isPending bool
	// requestID is zero until the request is sent. A forwarder executes the commands before it first.
	requestID uint64
}

// sendEnforcementRequests waits while a stream's lost commands are being repeated by a roster sync.
func (c *Coordinator) sendEnforcementRequests() {
	for _, f := range c.forwarders {
		if f.enforcement == (enforcementState{isPending: true}) && c.recoveryDeadline == 0 && f.requestID == 0 && !f.isCloseSent {
			f.enforcement.requestID = c.sendRequest(f, c.buildSync(nil))
		}
	}
}

func (f *forwarder) handleEnforcementAnswer(event *clusterpb.Event) {
	if event.GetRefusal() == nil {
		f.enforcement = enforcementState{}
	} else {
		// The roster sync that follows a refusal repeats this request.
		f.isRefused = true
	}
}
