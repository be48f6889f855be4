package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"

	"github.com/galewood-learning/galemeet/internal/transport/dtls"
)

const (
	kindAudio, kindVideo = "audio", "video"
	// offeredOpusPayloadType and offeredVP9PayloadType are Chromium's.
	offeredOpusPayloadType, offeredVP9PayloadType = 111, 98
)

// mediaSection is one m= section of a local description.
type mediaSection struct {
	kind, mid   string
	payloadType uint8
	// ssrc is zero in a section that only receives.
	ssrc uint32
}

// remoteDescription has the parts of the server's SDP that the driver uses.
type remoteDescription struct {
	fingerprint dtls.Fingerprint
	localRole   dtls.Role
	// opusPayloadType tells audio from video.
	opusPayloadType uint8
	// sections answers the description, if it is an offer.
	sections []mediaSection
}

func parseDescription(text string) (*remoteDescription, error) {
	var parsed sdp.SessionDescription
	if err := parsed.UnmarshalString(text); err != nil {
		return nil, fmt.Errorf("parse the server's SDP: %w", err)
	}
	description := &remoteDescription{opusPayloadType: offeredOpusPayloadType}
	fingerprint, _ := parsed.Attribute("fingerprint")
	for _, media := range parsed.MediaDescriptions {
		if value, isPresent := media.Attribute("fingerprint"); isPresent {
			fingerprint = value
		}
		if setup, _ := media.Attribute("setup"); setup == "active" {
			description.localRole = dtls.RoleServer
		}
		section := mediaSection{kind: media.MediaName.Media, payloadType: findPayloadType(media)}
		section.mid, _ = media.Attribute("mid")
		if section.kind == kindAudio && section.payloadType != 0 {
			description.opusPayloadType = section.payloadType
		}
		description.sections = append(description.sections, section)
	}
	var err error
	description.fingerprint, err = dtls.ParseFingerprint(fingerprint)
	return description, err
}

// findPayloadType returns the first payload type of Opus or VP9, or 0.
func findPayloadType(media *sdp.MediaDescription) uint8 {
	for _, attribute := range media.Attributes {
		number, codec, _ := strings.Cut(strings.ToLower(attribute.Value), " ")
		if attribute.Key == "rtpmap" && (strings.HasPrefix(codec, "opus/") || strings.HasPrefix(codec, "vp9/")) {
			payloadType, _ := strconv.ParseUint(number, 10, 7)
			return uint8(payloadType)
		}
	}
	return 0
}

// appendSection adds a section to those of an offer.
func appendSection(sections []mediaSection, kind string, ssrc uint32) []mediaSection {
	section := mediaSection{kind: kind, mid: strconv.Itoa(len(sections)), payloadType: offeredVP9PayloadType, ssrc: ssrc}
	if kind == kindAudio {
		section.payloadType = offeredOpusPayloadType
	}
	return append(sections, section)
}

func (t *transport) buildOffer(sections []mediaSection) string {
	return t.buildDescription(sections, "actpass")
}

func (t *transport) buildAnswer() string {
	return t.buildDescription(t.description.sections, "active")
}

// buildDescription negotiates no header extension, no RTX and no transport-wide feedback, which
// is the least work for the server. A published track has its kind as its ID.
func (t *transport) buildDescription(sections []mediaSection, setup string) string {
	var text strings.Builder
	writeLines := func(format string, arguments ...any) {
		text.WriteString(strings.ReplaceAll(fmt.Sprintf(format+"\n", arguments...), "\n", "\r\n"))
	}
	var mids []string
	for _, section := range sections {
		mids = append(mids, section.mid)
	}
	t.localVersion++
	writeLines("v=0\no=- 1 %d IN IP4 127.0.0.1\ns=-\nt=0 0\na=ice-lite\na=group:BUNDLE %s", t.localVersion, strings.Join(mids, " "))
	for index, section := range sections {
		writeLines("m=%s 9 UDP/TLS/RTP/SAVPF %d\nc=IN IP4 0.0.0.0\na=mid:%s\na=rtcp-mux\na=rtcp-rsize", section.kind, section.payloadType, section.mid)
		writeLines("a=ice-ufrag:%s\na=ice-pwd:%s\na=setup:%s\na=fingerprint:sha-256 %s",
			t.credentials.UsernameFragment, t.credentials.Password, setup, t.session.loop.certificate.Fingerprint)
		if index == 0 {
			writeLines("a=candidate:1 1 udp 2130706431 %s %d typ host", t.local.Addr(), t.local.Port())
		}
		if section.kind == kindAudio {
			writeLines("a=rtpmap:%[1]d opus/48000/2\na=fmtp:%[1]d minptime=10;useinbandfec=1", section.payloadType)
		} else {
			writeLines("a=rtpmap:%[1]d VP9/90000\na=fmtp:%[1]d profile-id=0\na=rtcp-fb:%[1]d nack\na=rtcp-fb:%[1]d nack pli\na=rtcp-fb:%[1]d goog-remb", section.payloadType)
		}
		if section.ssrc == 0 {
			writeLines("a=recvonly")
		} else {
			writeLines("a=sendonly\na=msid:camera %[1]s\na=ssrc:%[2]d cname:camera\na=ssrc:%[2]d msid:camera %[1]s", section.kind, section.ssrc)
		}
	}
	return text.String()
}
