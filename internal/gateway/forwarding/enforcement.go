package forwarding

import (
	"cmp"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// RequestEnforcement makes IsEnforcing true until every forwarder has confirmed that it has
// the current members and sources, or has left the assignment. Only with mayRestrictMedia
// is a late forwarder reported with lease.PathEnforcement, for which it may be fenced.
func (c *Coordinator) RequestEnforcement(mayRestrictMedia bool) {
	for _, f := range c.forwarders {
		f.enforcement = enforcementState{
			isPending: true, mayRestrictMedia: mayRestrictMedia || f.enforcement.mayRestrictMedia, pendingSince: f.enforcement.pendingSince,
		}
	}
}

// IsEnforcing reports whether a forwarder may still send what was forbidden before RequestEnforcement.
func (c *Coordinator) IsEnforcing() bool {
	return slices.ContainsFunc(c.forwarders, func(f *forwarder) bool { return f.enforcement.isPending && !f.isClosed })
}

// enforcementState is one forwarder's part of RequestEnforcement.
type enforcementState struct {
	isPending, mayRestrictMedia bool
	// pendingSince is the first Flush with isPending set after the forwarder's last answer, or zero.
	pendingSince time.Duration
	// requestID is zero until the request is sent. A forwarder executes the commands before it first.
	requestID uint64
}

// sendEnforcementRequests waits while a stream's lost commands are being repeated by a roster sync.
func (c *Coordinator) sendEnforcementRequests(now time.Duration) {
	for _, f := range c.forwarders {
		if !f.enforcement.isPending {
			continue
		}
		f.enforcement.pendingSince = cmp.Or(f.enforcement.pendingSince, now)
		if f.enforcement.requestID == 0 && c.recoveryDeadline == 0 && f.requestID == 0 && !f.isCloseSent {
			f.enforcement.requestID = c.sendRequest(f, c.buildSync(nil))
		}
	}
}

func (c *Coordinator) checkEnforcement(now time.Duration, f *forwarder) {
	switch since := f.enforcement.pendingSince; {
	case since == 0 || now-since < suspicionTimeout || f.isClosed:
	case f.enforcement.mayRestrictMedia:
		c.reportFailedPath(lease.PathEnforcement, f)
	default:
		c.reportFailedPath(lease.PathControl, f)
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
