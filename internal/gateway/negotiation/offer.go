// Package negotiation reads a client's SDP offer and writes the forwarder's answer.
// It supports the one session layout that docs/protocol.md describes.
package negotiation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
)

const (
	// maxExtensionID is the highest ID of the one-byte RTP header extensions that forwarders write.
	maxExtensionID = 14
	// The ICE username fragment has 4 to 256 characters (RFC 8839, section 5.4).
	minUfragBytes, maxUfragBytes = 4, 256
	maxPasswordBytes             = 256
)

// Offer is a valid offer. It holds no reference to the SDP text.
type Offer struct {
	// Parameters is what the forwarder needs to know.
	Parameters *clusterpb.TransportParameters
	sections   []section
	// ssrcs has those of the uplink streams.
	ssrcs []uint32
}

// ParseOffer validates sdp. An error names the section and the attribute at fault.
func ParseOffer(sdp string) (*Offer, error) {
	description, err := parseDescription(sdp)
	if err != nil {
		return nil, err
	}
	if len(description.sections) == 0 {
		return nil, errors.New("offer has no media section")
	}
	if len(description.iceUfrag) < minUfragBytes || len(description.iceUfrag) > maxUfragBytes || !isToken(description.iceUfrag) {
		return nil, fmt.Errorf("a=ice-ufrag must have %d to %d printable characters", minUfragBytes, maxUfragBytes)
	}
	if len(description.icePassword) > maxPasswordBytes {
		return nil, fmt.Errorf("a=ice-pwd must have at most %d characters", maxPasswordBytes)
	}
	fingerprint, err := dtls.ParseFingerprint(description.fingerprint)
	if err != nil {
		return nil, fmt.Errorf("a=fingerprint: %w", err)
	}
	offer := &Offer{
		Parameters: &clusterpb.TransportParameters{RemoteIceUfrag: description.iceUfrag, RemoteIcePassword: description.icePassword, RemoteFingerprint: fingerprint[:]},
		sections:   description.sections,
	}
	for index := range offer.sections {
		if err := offer.addSection(index, description.bundledMIDs); err != nil {
			return nil, fmt.Errorf("media section %d: %w", index, err)
		}
	}
	return offer, offer.completeParameters()
}

func (o *Offer) addSection(index int, bundledMIDs []string) error {
	s, parameters := &o.sections[index], o.Parameters
	isDuplicate := slices.ContainsFunc(o.sections[:index], func(other section) bool { return other.mid == s.mid })
	switch {
	case !isToken(s.mid) || len(s.mid) > maxMIDBytes || isDuplicate:
		return fmt.Errorf("a=mid must be unique and have 1 to %d printable characters", maxMIDBytes)
	case !slices.Contains(bundledMIDs, s.mid):
		return errors.New("a=group:BUNDLE omits the section")
	case s.direction != directionSend && s.direction != directionReceive:
		return errors.New("direction must be a=sendonly or a=recvonly")
	case s.payloadType == 0 && s.isVideo:
		return errors.New("VP9 profile 0 is not offered")
	case s.payloadType == 0:
		return errors.New("the Opus codec is not offered")
	}
	err := errors.Join(
		mergeValue("transport-wide sequence number extension ID", &parameters.TransportSequenceExtensionId, s.transportSequenceID),
		mergeValue("audio level extension ID", &parameters.AudioLevelExtensionId, s.audioLevelID),
		mergeValue("playout delay extension ID", &parameters.PlayoutDelayExtensionId, s.playoutDelayID),
		mergeValue("source position extension ID", &parameters.SourcePositionExtensionId, s.sourcePositionID),
	)
	if s.isVideo {
		err = errors.Join(err, mergeValue("VP9 payload type", &parameters.Vp9PayloadType, s.payloadType),
			mergeValue("RTX payload type", &parameters.RtxPayloadType, s.rtxPayloadType))
	} else {
		err = errors.Join(err, mergeValue("Opus payload type", &parameters.OpusPayloadType, s.payloadType),
			mergeValue("RED payload type", &parameters.RedPayloadType, s.redPayloadType))
		parameters.SendsAudioNack = parameters.SendsAudioNack || s.hasNACK
	}
	if err != nil {
		return err
	}
	if s.direction == directionSend {
		return o.addUplinkStream(s)
	}
	return o.addSlot(s)
}

// mergeValue sets a parameter that all sections share. Zero is absent.
func mergeValue(name string, shared *uint32, value uint32) error {
	if *shared != 0 && value != 0 && *shared != value {
		return fmt.Errorf("%s is %d, but an earlier section has %d", name, value, *shared)
	}
	*shared = cmp.Or(*shared, value)
	return nil
}

func (o *Offer) addSlot(s *section) error {
	count, limit := &o.Parameters.AudioSlotCount, uint32(signaling.MaxAudioSlotCount)
	if s.isVideo {
		count, limit = &o.Parameters.VideoSlotCount, signaling.MaxVideoSlotCount
	}
	if *count == limit {
		return fmt.Errorf("the limit is %d recvonly sections of this kind", limit)
	}
	o.Parameters.OmitsAudioFeedback = o.Parameters.OmitsAudioFeedback || !s.isVideo && s.transportSequenceID == 0
	s.slot = int(*count)
	*count++
	return nil
}

func (o *Offer) addUplinkStream(s *section) error {
	kind := signaling.SourceMicrophone
	if s.isVideo {
		kind = signaling.SourceCamera
	}
	for _, stream := range o.Parameters.UplinkStreams {
		if signaling.SourceKind(stream.Kind) != kind {
			continue
		}
		if kind != signaling.SourceCamera {
			return errors.New("the limit is 1 sendonly audio section and 2 sendonly video sections")
		}
		kind = signaling.SourceScreen
	}
	encodings, err := s.listEncodings(kind)
	if err != nil {
		return err
	}
	for _, encoding := range encodings {
		if s.hasOnlyRIDs() {
			break
		}
		if encoding.Ssrc == 0 || encoding.Ssrc == encoding.RtxSsrc {
			return errors.New("a sendonly section needs a=ssrc with a value other than 0 and its RTX SSRC")
		}
		if slices.Contains(o.ssrcs, encoding.Ssrc) || encoding.RtxSsrc != 0 && slices.Contains(o.ssrcs, encoding.RtxSsrc) {
			return errors.New("an earlier section has the same SSRC")
		}
		o.ssrcs = append(o.ssrcs, encoding.Ssrc, encoding.RtxSsrc)
	}
	encodings[0].UpperEncodings = encodings[1:]
	o.Parameters.UplinkStreams = append(o.Parameters.UplinkStreams, encodings[0])
	return nil
}

// listEncodings returns at least one stream of a sendonly section, smallest first.
func (s *section) listEncodings(kind signaling.SourceKind) (encodings []*clusterpb.UplinkStream, err error) {
	if len(s.rids) > 0 && (kind != signaling.SourceCamera || len(s.rids) > signaling.LayerCount || len(s.rids) != len(s.ssrcGroups) && !s.hasOnlyRIDs() ||
		slices.ContainsFunc(s.rids, func(rid string) bool { return !isToken(rid) || len(rid) > maxMIDBytes })) {
		return nil, fmt.Errorf("a=simulcast needs a camera with at most %d RIDs, and an a=ssrc-group:FID for each or no SSRC", signaling.LayerCount)
	}
	if s.hasOnlyRIDs() {
		return []*clusterpb.UplinkStream{{Kind: uint32(kind), Rid: strings.TrimPrefix(s.rids[0], "~"), RidExtensionId: s.ridID, RepairedRidExtensionId: s.repairedRIDID}}, nil
	}
	if len(s.ssrcGroups) == 0 {
		return []*clusterpb.UplinkStream{{Kind: uint32(kind), Ssrc: s.ssrc}}, nil
	}
	for _, group := range s.ssrcGroups[:max(len(s.rids), 1)] {
		encodings = append(encodings, &clusterpb.UplinkStream{Kind: uint32(kind), Ssrc: group[0], RtxSsrc: group[1]})
	}
	return encodings, nil
}

// completeParameters checks the shared values against each other. Every downlink packet has
// a transport-wide sequence number, so a client that did not offer it gets an ID that it ignores.
func (o *Offer) completeParameters() error {
	p := o.Parameters
	if p.VideoSlotCount > 0 && (p.TransportSequenceExtensionId == 0 || p.RtxPayloadType == 0) {
		return fmt.Errorf("video slots need RTX and the extension %s with an ID of at most %d", transportSequenceURI, maxExtensionID)
	}
	extensionIDs := []uint32{p.TransportSequenceExtensionId, p.AudioLevelExtensionId, p.SourcePositionExtensionId, p.PlayoutDelayExtensionId}
	if hasDuplicate(extensionIDs...) {
		return errors.New("two header extensions have the same ID")
	}
	if hasDuplicate(p.Vp9PayloadType, p.RtxPayloadType, p.OpusPayloadType, p.RedPayloadType) {
		return errors.New("two codecs have the same payload type")
	}
	for id := uint32(maxExtensionID); p.TransportSequenceExtensionId == 0; id-- {
		if !slices.Contains(extensionIDs, id) {
			p.TransportSequenceExtensionId = id
		}
	}
	return nil
}

// hasDuplicate ignores zeros.
func hasDuplicate(values ...uint32) bool {
	for index, value := range values {
		if value != 0 && slices.Contains(values[:index], value) {
			return true
		}
	}
	return false
}
