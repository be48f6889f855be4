package gateway

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
)

func (c *recordingConnection) Close(lastPayload []byte) { c.Send(lastPayload) }

func TestNewcomerThatGetsUnavailableLearnsOfOtherGateways(t *testing.T) {
	for _, refusal := range []*signaling.Error{errNoOwner, errEvictedDuringJoin} {
		for _, sendPayload := range []func(*slotHolder, []byte){(*slotHolder).Send, (*slotHolder).Close} {
			connection, payload := &recordingConnection{}, meeting.EncodeError(1, refusal)
			holder, _ := newSlotFixture().addConnection(connection, func(*signaling.Error) {})
			sendPayload(holder, payload)
			require.Contains(t, strings.Join(connection.payloads, ""), "https://other")

			var expected, actual signaling.ServerMessage
			require.NoError(t, json.Unmarshal(payload, &expected))
			require.NoError(t, json.Unmarshal([]byte(connection.payloads[0]), &actual))
			expected.Gateways = &signaling.GatewayAnnouncement{GatewayURLs: []string{"https://other"}, GatewayZones: []string{"north"}}
			require.Equal(t, expected, actual)
		}
	}
}

func TestRefusalNamesGatewaysOncePerNewcomerAfterTheyAreKnown(t *testing.T) {
	fixture, refusal := newSlotFixture(), meeting.EncodeError(1, errNoOwner)
	newcomerConnection, memberConnection := &recordingConnection{}, &recordingConnection{}
	newcomer, _ := fixture.addConnection(newcomerConnection, func(*signaling.Error) {})
	member, _ := fixture.addConnection(memberConnection, func(*signaling.Error) {})
	member.acquireSlot(true)
	member.Send(refusal)
	require.Equal(t, []string{string(refusal)}, memberConnection.payloads)

	getGatewayURLs := fixture.getGatewayURLs
	fixture.getGatewayURLs = func() (urls, zones []string) { return nil, nil }
	newcomer.Send(refusal)
	fixture.getGatewayURLs = getGatewayURLs
	newcomer.Send(refusal)
	newcomer.Send(refusal)
	for index, isExpected := range []bool{false, true, false} {
		require.Equal(t, isExpected, strings.Contains(newcomerConnection.payloads[index], `"gateways"`), "refusal %d", index)
	}
}
