package negotiation

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/pion/sdp/v3"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
)

var admitted = &clusterpb.Admitted{
	IceUfrag: "ufrag", IcePassword: "password-of-22-letters", Fingerprint: make([]byte, 32),
	Candidates: []*clusterpb.Candidate{{Protocol: "udp", Address: "[2001:db8::1]:10000"}, {Protocol: "tcp", Address: "192.0.2.1:443"}},
}

// readOffer returns a browser's offer for a microphone, a camera, a screen, one audio slot and two video slots.
func readOffer(t testing.TB, browser string) string {
	content, err := os.ReadFile("testdata/" + browser + ".sdp")
	require.NoError(t, err)
	return string(content)
}

func TestParseBrowserOffers(t *testing.T) {
	for browser, expected := range map[string]struct{ payloadTypes, cameraSSRCs []uint32 }{
		"chromium-156": {[]uint32{98, 99, 111}, []uint32{1130063172, 3562807415}},
		"firefox-153":  {[]uint32{121, 125, 109}, []uint32{1273561935, 2346543392}},
	} {
		offer, err := ParseOffer(readOffer(t, browser))
		require.NoError(t, err, browser)
		p := offer.Parameters
		require.Equal(t, expected.payloadTypes, []uint32{p.Vp9PayloadType, p.RtxPayloadType, p.OpusPayloadType})
		require.Equal(t, []uint32{1, 2}, []uint32{p.AudioSlotCount, p.VideoSlotCount})
		require.Len(t, p.UplinkStreams, 3)
		require.Equal(t, expected.cameraSSRCs, []uint32{p.UplinkStreams[1].Ssrc, p.UplinkStreams[1].RtxSsrc})
		require.Equal(t, uint32(signaling.SourceScreen), p.UplinkStreams[2].Kind)
		require.Zero(t, p.SourcePositionExtensionId)
		require.NotZero(t, p.PlayoutDelayExtensionId)
	}
}

func TestAcceptSimulcastWithDeclaredSSRCs(t *testing.T) {
	const baseGroup = "a=ssrc-group:FID 1273561935 2346543392"
	addLines := func(lines string) string {
		return strings.Replace(readOffer(t, "firefox-153"), baseGroup, baseGroup+"\r\n"+lines, 1)
	}
	offer, err := ParseOffer(addLines("a=ssrc-group:FID 11 12\r\na=simulcast:send low;~high"))
	require.NoError(t, err)
	camera := offer.Parameters.UplinkStreams[1]
	require.Equal(t, []uint32{1273561935, 11, 12}, []uint32{camera.Ssrc, camera.UpperEncodings[0].Ssrc, camera.UpperEncodings[0].RtxSsrc})
	require.Contains(t, offer.WriteAnswer(admitted), "a=rid:low recv\r\na=rid:high recv\r\na=simulcast:recv low;~high\r\n")

	_, err = ParseOffer(addLines("a=simulcast:send low;high"))
	require.ErrorContains(t, err, "a=ssrc-group:FID for each")
}

func TestAnswerMirrorsSectionsAndDeclaresSlots(t *testing.T) {
	offer, err := ParseOffer(readOffer(t, "firefox-153"))
	require.NoError(t, err)
	text := offer.WriteAnswer(admitted)
	var answer sdp.SessionDescription
	require.NoError(t, answer.UnmarshalString(text))
	require.Len(t, answer.MediaDescriptions, 6)
	for index, section := range answer.MediaDescriptions {
		_, isSending := section.Attribute("sendonly")
		require.Equal(t, index >= 3, isSending)
	}
	group, _ := answer.MediaDescriptions[5].Attribute("ssrc-group")
	require.Equal(t, "FID 4098 4099", group)
	require.Contains(t, text, " udp 2130706431 2001:db8::1 10000 typ host\r\n")
	require.Contains(t, text, " 192.0.2.1 443 typ host tcptype passive\r\n")
	require.NotContains(t, text, signaling.SourcePositionExtensionURI, "an answer must not add an extension")
}

func TestInvalidOfferNamesItsFault(t *testing.T) {
	valid := readOffer(t, "firefox-153")
	for _, testCase := range []struct{ pattern, replacement, expectedMessage string }{
		{`(?s)m=audio.*`, "", "no media section"},
		{`a=ice-ufrag:`, "a=x:", "ice-ufrag"},
		{`a=fingerprint:sha-256`, "a=fingerprint:sha-1", "fingerprint"},
		{`a=setup:actpass`, "a=setup:active", "a=setup"},
		{`a=group:BUNDLE 0 1`, "a=group:BUNDLE 0", "media section 1: a=group:BUNDLE omits"},
		{`a=mid:1`, "a=mid:0", "a=mid must be unique"},
		{`a=sendonly`, "a=sendrecv", "direction"},
		{`VP9/`, "VP7/", "VP9 profile 0"},
		{`m=video`, "m=application", "expected audio or video"},
		{`a=ssrc`, "a=x", "needs a=ssrc"},
		{`1619987700`, "1273561935", "same SSRC"},
		{`a=extmap:7 `, "a=extmap:15 ", "ID of at most 14"},
		{`a=extmap:7 `, "a=extmap:1 ", "same ID"},
		{`a=sendonly`, "a=recvonly\r\n" + strings.Repeat("m=video\r\n", maxSectionCount), "the limit is 38 sections"},
	} {
		_, err := ParseOffer(regexp.MustCompile(testCase.pattern).ReplaceAllLiteralString(valid, testCase.replacement))
		require.ErrorContains(t, err, testCase.expectedMessage)
	}
}

func FuzzParseOffer(f *testing.F) {
	f.Add(readOffer(f, "firefox-153"))
	f.Fuzz(func(t *testing.T, text string) {
		offer, err := ParseOffer(text)
		if err != nil {
			return
		}
		var answer sdp.SessionDescription
		require.NoError(t, answer.UnmarshalString(offer.WriteAnswer(admitted)))
		require.Len(t, answer.MediaDescriptions, len(offer.sections))
	})
}

func BenchmarkNegotiateChromiumOffer(b *testing.B) {
	text := readOffer(b, "chromium-156")
	for b.Loop() {
		offer, _ := ParseOffer(text)
		offer.WriteAnswer(admitted)
	}
}

// BenchmarkParseWithGeneralParser is the alternative that journal/gateway-structure.md compares.
func BenchmarkParseWithGeneralParser(b *testing.B) {
	text := readOffer(b, "chromium-156")
	for b.Loop() {
		require.NoError(b, new(sdp.SessionDescription).UnmarshalString(text))
	}
}

func TestAcceptCameraWithRIDsAndNoSSRCs(t *testing.T) {
	sections := strings.SplitAfter(readOffer(t, "chromium-156"), "m=video")
	sections[1] = strings.Replace(strings.ReplaceAll(sections[1], "a=ssrc", "a=unknown"), "a=sendonly", "a=sendonly\r\na=simulcast:send f;h;~q", 1)
	offer, err := ParseOffer(strings.Join(sections, ""))
	require.NoError(t, err)
	camera := offer.Parameters.UplinkStreams[1]
	require.Equal(t, []any{"f", uint32(0), uint32(10), uint32(11)}, []any{camera.Rid, camera.Ssrc, camera.RidExtensionId, camera.RepairedRidExtensionId})
	require.Contains(t, offer.WriteAnswer(admitted), "a=extmap:10 "+ridURI+"\r\na=extmap:11 "+repairedRIDURI+"\r\na=rid:f recv\r\n")
}
