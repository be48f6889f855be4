package client

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/rtpheader"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/ice"
)

// The offered payload types are Chromium's. An answer must repeat them.
const (
	vp9PayloadType  = 98
	rtxPayloadType  = 99
	opusPayloadType = 111
	redPayloadType  = 63
)

// feedbackSSRC is the sender SSRC of RTCP packets, as in a browser that sends no media.
const feedbackSSRC = 1

// offeredExtensionIDs apply unless the answer maps an extension to another ID.
var offeredExtensionIDs = rtpheader.ExtensionIDs{AudioLevel: 1, TransportSequence: 4, Position: 14}

// getUplinkSSRC returns the SSRC of a published source. Its RTX stream has the next SSRC.
func getUplinkSSRC(kind signaling.SourceKind) uint32 { return 0x10000 + 2*uint32(kind) }

// writeOfferSDP returns the offer that docs/protocol.md describes.
func writeOfferSDP(config *Config, credentials ice.Credentials, fingerprint dtls.Fingerprint) string {
	writer := offerWriter{transportLines: "c=IN IP4 0.0.0.0\r\na=ice-ufrag:" + credentials.UsernameFragment +
		"\r\na=ice-pwd:" + credentials.Password + "\r\na=fingerprint:sha-256 " + fingerprint.String() +
		"\r\na=setup:actpass\r\na=rtcp-mux\r\na=rtcp-rsize\r\n"}
	for kind := range signaling.SourceScreen + 1 {
		// The screen is the second video sender, so a session with a screen also negotiates a camera.
		if config.hasSender(kind) || kind == signaling.SourceCamera && config.Senders.Screen {
			writer.writeSection(kind == signaling.SourceMicrophone, describeSender(config, kind))
		}
	}
	for range config.AudioSlotCount {
		writer.writeSection(true, receiverLine)
	}
	for range config.SlotLayers {
		writer.writeSection(false, receiverLine)
	}
	return "v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nt=0 0\r\na=group:BUNDLE " +
		strings.Join(writer.mids, " ") + "\r\n" + writer.sections.String()
}

var (
	commonExtensionLines = fmt.Sprintf("a=extmap:%d %s\r\na=extmap:%d %s\r\n",
		offeredExtensionIDs.TransportSequence, sdp.TransportCCURI, offeredExtensionIDs.Position, signaling.SourcePositionExtensionURI)
	audioMediaLine  = fmt.Sprintf("m=audio 9 UDP/TLS/RTP/SAVPF %d %d\r\n", opusPayloadType, redPayloadType)
	audioCodecLines = fmt.Sprintf("a=extmap:%d %s\r\na=rtpmap:%[3]d opus/48000/2\r\na=rtcp-fb:%[3]d transport-cc\r\n"+
		"a=rtcp-fb:%[3]d nack\r\na=rtpmap:%[4]d red/48000/2\r\na=fmtp:%[4]d %[3]d/%[3]d\r\n",
		offeredExtensionIDs.AudioLevel, sdp.AudioLevelURI, opusPayloadType, redPayloadType)
	videoMediaLine  = fmt.Sprintf("m=video 9 UDP/TLS/RTP/SAVPF %d %d\r\n", vp9PayloadType, rtxPayloadType)
	videoCodecLines = fmt.Sprintf("a=rtpmap:%[1]d VP9/90000\r\na=rtcp-fb:%[1]d transport-cc\r\na=rtcp-fb:%[1]d nack\r\n"+
		"a=rtcp-fb:%[1]d nack pli\r\na=fmtp:%[1]d profile-id=0\r\na=rtpmap:%[2]d rtx/90000\r\na=fmtp:%[2]d apt=%[1]d\r\n",
		vp9PayloadType, rtxPayloadType)
)

type offerWriter struct {
	transportLines string
	sections       strings.Builder
	mids           []string
}

func (w *offerWriter) writeSection(isAudio bool, directionLines string) {
	mediaLine, codecLines := videoMediaLine, videoCodecLines
	if isAudio {
		mediaLine, codecLines = audioMediaLine, audioCodecLines
	}
	mid := strconv.Itoa(len(w.mids))
	w.mids = append(w.mids, mid)
	for _, text := range [...]string{mediaLine, w.transportLines, "a=mid:", mid, "\r\n", commonExtensionLines, codecLines, directionLines} {
		w.sections.WriteString(text)
	}
}

const receiverLine = "a=recvonly\r\n"

// describeSender returns the direction and the streams of a published source.
func describeSender(config *Config, kind signaling.SourceKind) string {
	switch ssrc := getUplinkSSRC(kind); {
	case kind == signaling.SourceCamera && config.OmitCameraSSRCs:
		return "a=sendonly\r\na=rid:0 send\r\na=rid:1 send\r\na=rid:2 send\r\na=simulcast:send 0;1;2\r\n"
	case kind == signaling.SourceMicrophone:
		return fmt.Sprintf("a=sendonly\r\na=ssrc:%d cname:galemeet\r\n", ssrc)
	default:
		return fmt.Sprintf("a=sendonly\r\na=ssrc-group:FID %[1]d %[2]d\r\na=ssrc:%[1]d cname:galemeet\r\na=ssrc:%[2]d cname:galemeet\r\n", ssrc, ssrc+1)
	}
}

// remoteDescription is what a transport needs from an answer.
type remoteDescription struct {
	credentials  ice.Credentials
	fingerprint  dtls.Fingerprint
	candidates   []netip.AddrPort
	extensionIDs rtpheader.ExtensionIDs
	// payloadTypes is signaling.Adopt.PayloadTypes, or nil.
	payloadTypes map[uint32]uint32
}

func (r *remoteDescription) getUplinkPayloadType(offered uint32) uint8 {
	return uint8(cmp.Or(r.payloadTypes[offered], offered))
}

func parseAnswerSDP(text string) (remoteDescription, error) {
	var session sdp.SessionDescription
	remote := remoteDescription{extensionIDs: offeredExtensionIDs}
	if err := session.UnmarshalString(text); err != nil {
		return remote, fmt.Errorf("client: parse SDP answer: %w", err)
	}
	attributeLists := [][]sdp.Attribute{session.Attributes}
	for _, section := range session.MediaDescriptions {
		attributeLists = append(attributeLists, section.Attributes)
	}
	for _, attributes := range attributeLists {
		for _, attribute := range attributes {
			if err := remote.applyAttribute(attribute); err != nil {
				return remote, fmt.Errorf("client: SDP answer: %w", err)
			}
		}
	}
	if remote.credentials.UsernameFragment == "" || remote.credentials.Password == "" ||
		remote.fingerprint == (dtls.Fingerprint{}) || len(remote.candidates) == 0 {
		return remote, errors.New("client: SDP answer lacks ice-ufrag, ice-pwd, fingerprint or a UDP candidate")
	}
	return remote, nil
}

// applyAttribute copies the strings that it keeps, so that the answer's text can be collected.
func (r *remoteDescription) applyAttribute(attribute sdp.Attribute) (err error) {
	switch attribute.Key {
	case "ice-ufrag":
		r.credentials.UsernameFragment = strings.Clone(attribute.Value)
	case "ice-pwd":
		r.credentials.Password = strings.Clone(attribute.Value)
	case "fingerprint":
		if r.fingerprint == (dtls.Fingerprint{}) {
			r.fingerprint, err = dtls.ParseFingerprint(attribute.Value)
		}
	case "candidate":
		r.addCandidate(strings.Fields(attribute.Value))
	case "extmap":
		r.applyExtension(attribute.Value)
	}
	return err
}

// addCandidate ignores all but UDP candidates with an IP address (RFC 8839 section 5.1).
func (r *remoteDescription) addCandidate(fields []string) {
	if len(fields) < 6 || !strings.EqualFold(fields[2], "udp") {
		return
	}
	address, err := netip.ParseAddrPort(net.JoinHostPort(fields[4], fields[5]))
	if err == nil && !slices.Contains(r.candidates, address) {
		r.candidates = append(r.candidates, address)
	}
}

func (r *remoteDescription) applyExtension(value string) {
	idText, uri, _ := strings.Cut(value, " ")
	id, err := strconv.ParseUint(idText, 10, 4)
	if err != nil {
		return
	}
	switch uri {
	case sdp.TransportCCURI:
		r.extensionIDs.TransportSequence = uint8(id)
	case sdp.AudioLevelURI:
		r.extensionIDs.AudioLevel = uint8(id)
	case signaling.SourcePositionExtensionURI:
		r.extensionIDs.Position = uint8(id)
	}
}
