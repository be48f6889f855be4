package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestNewcomerThatGetsUnavailableLearnsOfOtherGateways(t *testing.T) {
	connection := &recordingConnection{}
	holder, _ := newSlotFixture().addConnection(connection, func(*signaling.Error) {})
	holder.Send(meeting.EncodeError(1, errNoOwner))
	knownbug.ExpectFailure(t, "refused-student-knows-one-gateway", `does not contain "https://other"`, func(t *testing.T) {
		require.Contains(t, strings.Join(connection.payloads, ""), "https://other")
	})
}
