package engine

import (
	"encoding/binary"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/keyframe"
	"github.com/galewood-learning/galemeet/internal/transport/srtp"
)

// An adopted session encrypts with a key that other forwarders hold too. Its nonces are its own because
// (1) every SSRC that it seals starts with its transport ID, and (2) it has no key installed before an
// authenticated connectivity check. The package comment has the whole argument.
//
// It has no replay window of its predecessors either. It accepts only RTP with its own payload types
// (uplinkPayloadTypes), and only RTCP from the first packet on that names one of its SSRCs (findRTCPSender).

const (
	// AssociationKeyBytes is the length of clusterpb.Association.Keys.
	AssociationKeyBytes = 2 * srtp.MasterKeyBytes

	// sequenceReportInterval is the number of packets between two reports of the transport-wide sequence number.
	sequenceReportInterval = 4096
	// adoptedSequenceStep puts a successor's transport-wide sequence numbers ahead of all that its
	// client has received. A browser's feedback cannot follow a step backwards.
	adoptedSequenceStep = 2 * sequenceReportInterval
)

// getSSRCBase returns what the session adds to each SSRC that it sends.
func (s *session) getSSRCBase() uint32 {
	if s.config.Adopted == nil {
		return 0
	}
	return signaling.GetAdoptedSSRCBase(s.config.Key.TransportID)
}

// sealRTCP encrypts compound in place. The nonce contains the first packet's sender, which is forced into the session's range.
func (r *rtcpChannel) sealRTCP(compound []byte) {
	binary.BigEndian.PutUint16(compound[4:], uint16(r.session.getSSRCBase()>>16))
	r.session.sendContext.SealRTCP(compound, r.nextIndex)
	r.nextIndex++
}

// installKeys connects the session. It runs once, because the packet indexes start at zero.
func (a *association) installKeys(localKey, remoteKey srtp.MasterKey) {
	s := a.session
	s.sendContext, s.receiveContext = &s.contexts.send, &s.contexts.receive
	s.sendContext.SetMasterKey(localKey)
	s.receiveContext.SetMasterKey(remoteKey)
	if s.config.IsAdoptable {
		a.keys = remoteKey.AppendTo(localKey.AppendTo(nil))
	}
	s.bandwidth.startBandwidthEstimation()
	s.viewing.newcomer.observeConnection(s.loop.now)
	if adopted := s.config.Adopted; adopted != nil {
		s.receiveContext.AdoptStreams()
		s.bandwidth.controller.StartSequenceAt(uint16(adopted.TransportSequence + adoptedSequenceStep))
	}
	s.succession.holdEndTime = s.loop.now + holdTimeout
	s.reportTransportState()
	s.scheduleService(s.loop.now)
}

// completeAdoption follows the first authenticated connectivity check of an adopted session.
func (a *association) completeAdoption() {
	s := a.session
	keys := s.config.Adopted.Keys
	s.loop.counters.Adoptions++
	a.installKeys(srtp.ParseMasterKey(keys), srtp.ParseMasterKey(keys[srtp.MasterKeyBytes:]))
	// The client changes its path when the check's response arrives, so this request saves a round trip.
	for _, uplink := range s.getUplinks() {
		if stream := uplink.stream; stream.isRouted && !stream.source.audio {
			stream.keyframes.RequestKeyframe(s.loop.now, keyframe.PriorityUrgent)
			uplink.needsKeyframe = stream.keyframes.PollRequest(s.loop.now)
			s.publishing.scheduleFeedback(s.loop.now)
		}
	}
}

// describeAssociation returns what a successor needs, or nil if the session cannot be adopted now.
func (a *association) describeAssociation() *clusterpb.Association {
	s := a.session
	if a.keys == nil || !s.isConnected() {
		return nil
	}
	a.reportedSequence = s.bandwidth.controller.GetNextSequence()
	return &clusterpb.Association{
		Keys: a.keys, TransportSequence: uint32(a.reportedSequence), Parameters: s.config.Parameters,
		UplinkPayloadTypes: s.config.Adopted.GetUplinkPayloadTypes(), ConsentedAddress: s.connection.encodeConsentedAddress(),
	}
}

// refreshAssociation keeps the gateway's copy of the transport-wide sequence number within adoptedSequenceStep.
func (a *association) refreshAssociation() {
	s := a.session
	if a.keys != nil && s.isConnected() && s.bandwidth.controller.GetNextSequence()-a.reportedSequence >= sequenceReportInterval {
		s.reportTransportState()
	}
}
