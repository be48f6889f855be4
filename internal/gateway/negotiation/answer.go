package negotiation

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// Priorities of the first host candidate of each protocol (RFC 8445, section 5.1.2).
	// A client selects TCP only if UDP fails.
	udpPriority, tcpPriority = 2130706431, 1518280447
	// priorityStep is one unit of the local preference.
	priorityStep = 1 << 8
	// sectionBytesEstimate avoids growing the answer's buffer.
	sectionBytesEstimate = 640
)

// WriteAnswer returns the SDP answer of the forwarder that sent admitted.
func (o *Offer) WriteAnswer(admitted *clusterpb.Admitted) string {
	var answer strings.Builder
	answer.Grow(sectionBytesEstimate * (1 + len(o.sections)))
	answer.WriteString("v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=ice-lite\r\na=msid-semantic: WMS *\r\na=group:BUNDLE")
	for index := range o.sections {
		answer.WriteString(" " + o.sections[index].mid)
	}
	fingerprint := strings.ReplaceAll(fmt.Sprintf("% X", admitted.Fingerprint), " ", ":")
	fmt.Fprintf(&answer, "\r\na=ice-ufrag:%s\r\na=ice-pwd:%s\r\na=fingerprint:sha-256 %s\r\n", admitted.IceUfrag, admitted.IcePassword, fingerprint)
	for index := range o.sections {
		o.sections[index].writeAnswer(&answer)
		if index == 0 {
			writeCandidates(&answer, admitted.Candidates)
		}
	}
	return answer.String()
}

func writeCandidates(answer *strings.Builder, candidates []*clusterpb.Candidate) {
	for index, candidate := range candidates {
		address, err := netip.ParseAddrPort(candidate.Address)
		if err != nil {
			continue
		}
		priority, suffix := udpPriority, ""
		if candidate.Protocol == "tcp" {
			priority, suffix = tcpPriority, " tcptype passive"
		}
		fmt.Fprintf(answer, "a=candidate:%d 1 %s %d %s %d typ host%s\r\n",
			index+1, candidate.Protocol, priority-index*priorityStep, address.Addr(), address.Port(), suffix)
	}
	answer.WriteString("a=end-of-candidates\r\n")
}

func (s *section) writeAnswer(answer *strings.Builder) {
	kind := "audio"
	if s.isVideo {
		kind = "video"
	}
	fmt.Fprintf(answer, "m=%s 9 UDP/TLS/RTP/SAVPF %d", kind, s.payloadType)
	if repairType := cmp.Or(s.rtxPayloadType, s.redPayloadType); repairType != 0 {
		fmt.Fprintf(answer, " %d", repairType)
	}
	fmt.Fprintf(answer, "\r\nc=IN IP4 0.0.0.0\r\na=mid:%s\r\na=setup:active\r\na=rtcp-mux\r\n", s.mid)
	if s.hasReducedSizeRTCP {
		answer.WriteString("a=rtcp-rsize\r\n")
	}
	if s.hasTransportFeedback() {
		writeExtension(answer, s.transportSequenceID, transportSequenceURI)
	}
	writeExtension(answer, s.sourcePositionID, signaling.SourcePositionExtensionURI)
	if s.direction == directionSend {
		writeExtension(answer, s.audioLevelID, audioLevelURI)
	} else {
		writeExtension(answer, s.playoutDelayID, playoutDelayURI)
	}
	s.writeCodecs(answer)
	if s.direction == directionSend {
		answer.WriteString("a=recvonly\r\n")
		s.writeSimulcast(answer)
	} else {
		s.writeSlot(answer)
	}
}

// hasTransportFeedback is false for the microphone. A browser repairs audio with the SRTP index of the first
// transmission, and a new transport-wide sequence number in the copy would reuse an AES-GCM nonce for other data.
func (s *section) hasTransportFeedback() bool {
	return s.transportSequenceID != 0 && (s.isVideo || s.direction == directionReceive)
}

func writeExtension(answer *strings.Builder, id uint32, uri string) {
	if id != 0 {
		fmt.Fprintf(answer, "a=extmap:%d %s\r\n", id, uri)
	}
}

func (s *section) writeCodecs(answer *strings.Builder) {
	if s.isVideo {
		fmt.Fprintf(answer, "a=rtpmap:%[1]d VP9/90000\r\na=fmtp:%[1]d profile-id=0\r\na=rtcp-fb:%[1]d nack\r\na=rtcp-fb:%[1]d nack pli\r\n", s.payloadType)
	} else {
		fmt.Fprintf(answer, "a=rtpmap:%[1]d opus/48000/2\r\na=fmtp:%[1]d minptime=10;useinbandfec=1;usedtx=1\r\na=rtcp-fb:%[1]d nack\r\n", s.payloadType)
	}
	if s.hasTransportFeedback() {
		fmt.Fprintf(answer, "a=rtcp-fb:%d transport-cc\r\n", s.payloadType)
	}
	if s.rtxPayloadType != 0 {
		fmt.Fprintf(answer, "a=rtpmap:%[1]d rtx/90000\r\na=fmtp:%[1]d apt=%[2]d\r\n", s.rtxPayloadType, s.payloadType)
	}
	if s.redPayloadType != 0 {
		fmt.Fprintf(answer, "a=rtpmap:%[1]d red/48000/2\r\na=fmtp:%[1]d %[2]d/%[2]d\r\n", s.redPayloadType, s.payloadType)
	}
}

func (s *section) writeSimulcast(answer *strings.Builder) {
	if s.hasOnlyRIDs() {
		writeExtension(answer, s.ridID, ridURI)
		writeExtension(answer, s.repairedRIDID, repairedRIDURI)
	}
	for _, rid := range s.rids {
		fmt.Fprintf(answer, "a=rid:%s recv\r\n", strings.TrimPrefix(rid, "~"))
	}
	if len(s.rids) > 0 {
		fmt.Fprintf(answer, "a=simulcast:recv %s\r\n", strings.Join(s.rids, ";"))
	}
}

// writeSlot declares the slot's SSRCs. Each slot is a media stream of its own: a browser
// would synchronize the tracks of one stream, but the slots carry unrelated sources.
func (s *section) writeSlot(answer *strings.Builder) {
	name, ssrc := fmt.Sprint("audio", s.slot), signaling.GetAudioSlotSSRC(s.slot)
	if s.isVideo {
		name, ssrc = fmt.Sprint("video", s.slot), signaling.GetVideoSlotSSRC(s.slot)
	}
	fmt.Fprintf(answer, "a=sendonly\r\na=msid:%[1]s %[1]s\r\n", name)
	if s.rtxPayloadType != 0 {
		fmt.Fprintf(answer, "a=ssrc-group:FID %d %d\r\n", ssrc, ssrc+1)
	}
	fmt.Fprintf(answer, "a=ssrc:%d cname:%s\r\n", ssrc, name)
	if s.rtxPayloadType != 0 {
		fmt.Fprintf(answer, "a=ssrc:%d cname:%s\r\n", ssrc+1, name)
	}
}
