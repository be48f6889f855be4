package negotiation

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	transportSequenceURI = "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01"
	audioLevelURI        = "urn:ietf:params:rtp-hdrext:ssrc-audio-level"
	playoutDelayURI      = "http://www.webrtc.org/experiments/rtp-hdrext/playout-delay"
	ridURI               = "urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id"
	repairedRIDURI       = "urn:ietf:params:rtp-hdrext:sdes:repaired-rtp-stream-id"

	// maxSectionCount is every slot, a microphone, a camera and a screen.
	maxSectionCount = signaling.MaxVideoSlotCount + signaling.MaxAudioSlotCount + 3
	maxMIDBytes     = 32
	maxPayloadType  = 127
)

type direction uint8

// The directions are the client's. The zero value is any other, such as the default, sendrecv.
const (
	directionSend direction = iota + 1
	directionReceive
)

// description has the attributes of an offer that the answer depends on.
type description struct {
	iceUfrag, icePassword, fingerprint string
	bundledMIDs                        []string
	sections                           []section
}

// section is one media section. An absent number is zero.
type section struct {
	isVideo                                             bool
	direction                                           direction
	hasReducedSizeRTCP                                  bool
	mid                                                 string
	hasNACK                                             bool
	redPayloadType                                      uint32
	payloadType, rtxPayloadType                         uint32
	transportSequenceID, audioLevelID, sourcePositionID uint32
	playoutDelayID, ridID, repairedRIDID                uint32
	// ssrc is the first a=ssrc, and ssrcGroups has each FID group's media SSRC and RTX SSRC.
	ssrc       uint32
	ssrcGroups [][2]uint32
	// rids lists the encodings of a=simulcast. FID groups, if any, have the same order, smallest first.
	rids []string
	// slot is the index among the recvonly sections of the same kind.
	slot int
}

// hasOnlyRIDs reports whether the section names its encodings without declaring SSRCs.
func (s *section) hasOnlyRIDs() bool {
	return len(s.rids) > 0 && s.ssrc == 0 && len(s.ssrcGroups) == 0
}

// codecTable has what a section says about each payload type. The lines may come in any order.
type codecTable [maxPayloadType + 1]struct {
	isSupported, isRTX, isRED, hasOtherProfile bool
	associatedType                             uint8
}

// parseDescription makes one pass over sdp. A browser's offer has thousands of lines,
// nearly all about codecs that the answer omits, so no tree of attributes is built.
func parseDescription(sdp string) (*description, error) {
	d := &description{}
	var codecs codecTable
	for line := range strings.Lines(sdp) {
		line = strings.TrimRight(line, "\r\n")
		if media, isSection := strings.CutPrefix(line, "m="); isSection {
			d.selectCodecs(&codecs)
			if err := d.startSection(media); err != nil {
				return nil, fmt.Errorf("media section %d: %w", len(d.sections), err)
			}
		} else if attribute, isAttribute := strings.CutPrefix(line, "a="); isAttribute {
			name, value, _ := strings.Cut(attribute, ":")
			if err := d.addAttribute(name, value, &codecs); err != nil {
				return nil, err
			}
		}
	}
	d.selectCodecs(&codecs)
	return d, nil
}

func (d *description) startSection(media string) error {
	kind, _, _ := strings.Cut(media, " ")
	if kind != "audio" && kind != "video" {
		return fmt.Errorf("kind is %.20q; expected audio or video", kind)
	}
	if len(d.sections) == maxSectionCount {
		return fmt.Errorf("the limit is %d sections", maxSectionCount)
	}
	d.sections = append(d.sections, section{isVideo: kind == "video"})
	return nil
}

func (d *description) addAttribute(name, value string, codecs *codecTable) error {
	// The transport attributes of the first section apply to the whole BUNDLE group.
	isTransportScope := len(d.sections) <= 1
	switch {
	case name == "ice-ufrag" && isTransportScope:
		d.iceUfrag = strings.Clone(value)
	case name == "ice-pwd" && isTransportScope:
		d.icePassword = strings.Clone(value)
	case name == "fingerprint" && isTransportScope && (d.fingerprint == "" || strings.HasPrefix(value, "sha-256 ")):
		d.fingerprint = value
	case name == "setup" && value == "active":
		return errors.New("a=setup is active; expected actpass or passive, because the forwarder is the DTLS client")
	case name == "group" && strings.HasPrefix(value, "BUNDLE "):
		d.bundledMIDs = strings.SplitN(value, " ", maxSectionCount+2)[1:]
	case len(d.sections) > 0:
		d.sections[len(d.sections)-1].addAttribute(name, value, codecs)
	}
	return nil
}

func (s *section) addAttribute(name, value string, codecs *codecTable) {
	first, remainder, _ := strings.Cut(value, " ")
	switch name {
	case "mid":
		s.mid = strings.Clone(value)
	case "sendonly":
		s.direction = directionSend
	case "recvonly":
		s.direction = directionReceive
	case "rtcp-rsize":
		s.hasReducedSizeRTCP = true
	case "rtpmap":
		codec := &codecs[parseNumber(first, maxPayloadType)]
		codec.isSupported = (s.isVideo && strings.EqualFold(remainder, "VP9/90000")) || (!s.isVideo && strings.EqualFold(remainder, "opus/48000/2"))
		codec.isRTX = s.isVideo && strings.EqualFold(remainder, "rtx/90000")
		codec.isRED = !s.isVideo && strings.EqualFold(remainder, "red/48000/2")
	case "rtcp-fb":
		s.hasNACK = s.hasNACK || remainder == "nack"
	case "fmtp":
		codec := &codecs[parseNumber(first, maxPayloadType)]
		for parameter := range strings.SplitSeq(remainder, ";") {
			switch key, setting, _ := strings.Cut(strings.TrimSpace(parameter), "="); key {
			case "profile-id":
				codec.hasOtherProfile = setting != "0"
			case "apt":
				codec.associatedType = uint8(parseNumber(setting, maxPayloadType))
			}
		}
	case "extmap":
		s.addExtension(first, remainder)
	case "ssrc":
		if s.ssrc == 0 {
			s.ssrc = parseNumber(first, 1<<32-1)
		}
	case "ssrc-group":
		if primary, retransmission, _ := strings.Cut(remainder, " "); first == "FID" && len(s.ssrcGroups) <= signaling.LayerCount {
			s.ssrcGroups = append(s.ssrcGroups, [2]uint32{parseNumber(primary, 1<<32-1), parseNumber(retransmission, 1<<32-1)})
		}
	case "simulcast":
		if first == "send" {
			s.rids = strings.SplitN(strings.Clone(remainder), ";", signaling.LayerCount+1)
		}
	}
}

func (s *section) addExtension(idAndDirection, uriAndAttributes string) {
	id, _, _ := strings.Cut(idAndDirection, "/")
	switch uri, _, _ := strings.Cut(uriAndAttributes, " "); uri {
	case transportSequenceURI:
		s.transportSequenceID = parseNumber(id, maxExtensionID)
	case audioLevelURI:
		s.audioLevelID = parseNumber(id, maxExtensionID)
	case playoutDelayURI:
		s.playoutDelayID = parseNumber(id, maxExtensionID)
	case ridURI:
		s.ridID = parseNumber(id, maxExtensionID)
	case repairedRIDURI:
		s.repairedRIDID = parseNumber(id, maxExtensionID)
	case signaling.SourcePositionExtensionURI:
		s.sourcePositionID = parseNumber(id, maxExtensionID)
	}
}

// selectCodecs completes the last section and clears codecs for the next one.
func (d *description) selectCodecs(codecs *codecTable) {
	if len(d.sections) == 0 {
		return
	}
	s := &d.sections[len(d.sections)-1]
	for payloadType := 1; payloadType <= maxPayloadType && s.payloadType == 0; payloadType++ {
		if codecs[payloadType].isSupported && !codecs[payloadType].hasOtherProfile {
			s.payloadType = uint32(payloadType)
		}
	}
	for payloadType := 1; payloadType <= maxPayloadType && s.rtxPayloadType == 0; payloadType++ {
		if codecs[payloadType].isRTX && uint32(codecs[payloadType].associatedType) == s.payloadType {
			s.rtxPayloadType = uint32(payloadType)
		}
		if codecs[payloadType].isRED && s.direction == directionReceive {
			s.redPayloadType = uint32(payloadType)
		}
	}
	clear(codecs[:])
}

// parseNumber returns zero unless text is a decimal number of at most limit.
func parseNumber(text string, limit uint64) uint32 {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil || number > limit {
		return 0
	}
	return uint32(number)
}

// isToken reports whether text is safe to repeat in the answer.
func isToken(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(character rune) bool { return character <= ' ' || character > '~' })
}
