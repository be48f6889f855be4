package engine

import (
	"github.com/pion/rtp"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

// undeclaredCamera is a camera whose offer has RIDs and no SSRCs. Its first encoding carries all layers.
//
// No other stream has undeclared SSRCs, so the payload type identifies it. A browser omits the RID once an SSRC has had a
// receiver report, and only the first encoding gets one. A successor therefore needs nothing that its predecessor has learned.
type undeclaredCamera struct {
	uplink      *uplink
	description *clusterpb.UplinkStream
}

// findWindow returns the replay window for a packet with an unknown SSRC, or nil if the camera has that SSRC already.
func (c *undeclaredCamera) findWindow(payloadType uint8) *srtp.ReplayWindow {
	switch u := c.uplink; {
	case u.ssrc == 0 && payloadType == u.session.publishing.payloadTypes.vp9:
		return &u.mediaWindow
	case u.rtxSSRC == 0 && payloadType == u.session.publishing.payloadTypes.rtx:
		return &u.rtxWindow
	}
	return nil
}

// hasOtherRID reports whether an RTP packet names an encoding other than the first.
func (c *undeclaredCamera) hasOtherRID(datagram []byte) bool {
	var header rtp.Header
	if _, err := header.Unmarshal(datagram); err != nil {
		return true
	}
	for _, id := range [...]uint32{c.description.RidExtensionId, c.description.RepairedRidExtensionId} {
		if rid := header.GetExtension(uint8(id)); rid != nil && string(rid) != c.description.Rid {
			return true
		}
	}
	return false
}

// bindSSRC follows the first authentic packet of window.
func (c *undeclaredCamera) bindSSRC(window *srtp.ReplayWindow, ssrc uint32) {
	switch u := c.uplink; window {
	case &u.rtxWindow:
		u.rtxSSRC = ssrc
	case &u.mediaWindow:
		// A keyframe request may have waited for the SSRC.
		u.ssrc = ssrc
		u.session.publishing.scheduleFeedback(u.session.loop.now)
	}
}
