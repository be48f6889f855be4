package meeting

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// invalidMessages has the expected part of the error for each message.
var invalidMessages = map[string]string{
	`{"join":`:                    "unexpected end",
	`{"leave":{}}`:                "request_id",
	`{"request_id":1,"dance":{}}`: "no known kind",
	`{"request_id":1,"leave":{},"change":{}}`:   "several kinds",
	`{"request_id":1,"join":{}}`:                "session_id",
	`{"request_id":1,"offer":{"sdp":""}}`:       "transport_id",
	`{"request_id":1,"chat":{"text":" "}}`:      "chat.text",
	`{"subscribe":{"tiles":[{"source_id":4}]}}`: "no video source",

	`{"request_id":1,"offer":{"transport_id":1}}`:                                                  "offer.sdp",
	`{"request_id":1,"moderate":{"action":"x"}}`:                                                   "unknown",
	`{"request_id":1,"moderate":{"action":"ban","participant_id":"a/b"}}`:                          "participant_id",
	`{"request_id":1,"join":{"session_id":"s","slot_layers":[3]}}`:                                 "layer above 2",
	`{"request_id":1,"join":{"session_id":"s","slot_layers":[` + strings.Repeat("0,", 32) + `0]}}`: "the limit is 32",
	`{"request_id":1,"chat":{"text":"` + strings.Repeat("a", signaling.MaxChatBytes+1) + `"}}`:     "1001 bytes",
	`{"subscribe":{"tiles":[{"source_id":5,"slot":32}]}}`:                                          "slot 32",
	`{"subscribe":{"tiles":[{"source_id":5},{"source_id":9}]}}`:                                    "repeats",
	`{"subscribe":{"tiles":[` + strings.Repeat("{},", 32) + `{}]}}`:                                "33 tiles",
}

func TestInvalidMessageNamesItsFault(t *testing.T) {
	for payload, expectedMessage := range invalidMessages {
		_, err := ParseMessage([]byte(payload))
		require.NotNil(t, err, payload)
		require.Equal(t, signaling.CodeInvalidRequest, err.Code)
		require.Contains(t, err.Message, expectedMessage)
	}
}

func TestUnknownNotificationIsIgnored(t *testing.T) {
	_, err := ParseMessage([]byte(`{"from_a_newer_client":{}}`))
	require.Nil(t, err)
}

// FuzzDeliverMessages gives a teacher's connection one message per line. The other member must be unaffected or told why.
func FuzzDeliverMessages(f *testing.F) {
	for payload := range invalidMessages {
		f.Add(payload)
	}
	f.Add(`{"request_id":2,"join":{"session_id":"session","resume":true,"transports":[{"transport_id":7,"forwarder":1}]}}` + "\n" +
		`{"close_transport":{"transport_id":1}}` + "\n" + `{"request_id":3,"leave":{}}` + "\n" + `{"resync":{}}`)
	f.Add(`{"request_id":2,"moderate":{"action":"end"}}` + "\n" + `{"request_id":3,"join":{"session_id":"session"}}`)
	f.Add(string(encodeRequest(signaling.ClientMessage{RequestID: 2, Offer: &signaling.Offer{TransportID: 2, SDP: offerSDP}})) + "\n" +
		`{"report_silence":{"transport_id":2}}` + "\n" + `{"request_id":4,"change":{"hand":true}}`)
	f.Fuzz(func(t *testing.T, lines string) {
		runMeeting(t, func(t *testing.T, c *fakeCluster) {
			teacher, student := c.addTeacher(), c.addStudent("a")
			for line := range strings.Lines(lines) {
				teacher.upstream.Deliver([]byte(line))
				c.advance(commitLatency / 3)
			}
			c.advance(stepDuration)
			if student.findErrorCode() == "" {
				require.Equal(t, c.readStoredRoster(), student.replica)
			}
		})
	})
}
