package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
)

type recordingConnection struct {
	meeting.Connection
	isWaiting bool
	payloads  []string
}

func (c *recordingConnection) Send(payload []byte)       { c.payloads = append(c.payloads, string(payload)) }
func (c *recordingConnection) SetWaiting(isWaiting bool) { c.isWaiting = isWaiting }

// slotFixture has one slot, which a connection in the lobby holds, and room for four excess connections.
type slotFixture struct {
	connectionSlots
	evictedNames []string
}

func newSlotFixture() *slotFixture {
	f := &slotFixture{connectionSlots: connectionSlots{limits: connectionLimits{maxConnectionCount: 1, maxQueueLength: 16}}}
	f.getGatewayURLs = func() (urls, zones []string) { return []string{"https://other"}, []string{"north"} }
	f.openConnection("lobby")
	return f
}

func (f *slotFixture) openConnection(name string) *slotHolder {
	holder, _ := f.addConnection(&recordingConnection{}, func(*signaling.Error) { f.evictedNames = append(f.evictedNames, name) })
	return holder
}

func TestConnectionWaitsOnlyBetweenRefusalForOverloadAndAcknowledgement(t *testing.T) {
	connection, refusal := &recordingConnection{}, meeting.EncodeError(1, meeting.ErrTooManyJoins)
	holder, _ := newSlotFixture().addConnection(connection, func(*signaling.Error) {})
	holder.Send(meeting.EncodeError(1, errNoOwner))
	require.False(t, connection.isWaiting)
	holder.Send(refusal)
	require.True(t, connection.isWaiting)
	holder.Send(joinedField)
	holder.Send(refusal)
	require.False(t, connection.isWaiting, "a member keeps the normal heartbeat interval")
}

func TestRefusedNewcomerLearnsOfOtherGatewaysOnce(t *testing.T) {
	refusal := string(meeting.EncodeError(1, meeting.ErrTooManyJoins))
	announcement := string(meeting.Encode(&signaling.ServerMessage{Gateways: &signaling.GatewayAnnouncement{GatewayURLs: []string{"https://other"}, GatewayZones: []string{"north"}}}))
	for isResume, expected := range map[bool][]string{false: {refusal, announcement, refusal}, true: {refusal, refusal}} {
		connection := &recordingConnection{}
		holder, _ := newSlotFixture().addConnection(connection, func(*signaling.Error) {})
		for range 2 {
			holder.acquireSlot(isResume)
			holder.Send([]byte(refusal))
		}
		require.Equal(t, expected, connection.payloads, "isResume %v", isResume)
	}
}

func TestOnlyAnAcknowledgedResumeEvictsAConnection(t *testing.T) {
	f := newSlotFixture()
	refused := f.openConnection("refused")
	require.True(t, refused.acquireSlot(true))
	refused.releaseSlot()
	require.Empty(t, f.evictedNames)

	first, second := f.openConnection("first"), f.openConnection("second")
	require.True(t, first.acquireSlot(true) && second.acquireSlot(true))
	first.Send(joinedField)
	second.Send(joinedField)
	require.Equal(t, []string{"lobby", "second"}, f.evictedNames)
	require.Equal(t, 1, f.usedCount)
	third := f.openConnection("third")
	require.False(t, third.acquireSlot(false), "a member holds the only slot")
	require.True(t, third.acquireSlot(true))
	third.Send(joinedField)
	require.Equal(t, []string{"lobby", "second", "third"}, f.evictedNames)
	require.Equal(t, 1, f.usedCount)
}

func TestRefusedResumePermitsNoJoinBeyondTheLimit(t *testing.T) {
	holder := newSlotFixture().openConnection("newcomer")
	require.True(t, holder.acquireSlot(true))
	require.False(t, holder.acquireSlot(false))
}

func TestPendingResumeOutlastsExcessConnections(t *testing.T) {
	f := newSlotFixture()
	for range 10 {
		require.True(t, f.openConnection("refused").acquireSlot(true))
	}
	member := f.openConnection("member")
	require.True(t, member.acquireSlot(true))
	for range 10 {
		f.openConnection("newcomer")
	}
	require.Len(t, f.evictedNames, 21-f.limits.getMaxExcessCount())
	member.Send(joinedField)
	require.NotContains(t, f.evictedNames, "member")
}

func TestEvictionDuringJoinHasUnknownOutcome(t *testing.T) {
	for hasSentJoin, expected := range map[bool]signaling.ErrorCode{false: signaling.CodeOverloaded, true: signaling.CodeOutcomeUnknown} {
		f := &slotFixture{connectionSlots: connectionSlots{limits: connectionLimits{maxConnectionCount: 1, maxQueueLength: 16}}}
		var actual signaling.ErrorCode
		newcomer, _ := f.addConnection(&recordingConnection{}, func(refusal *signaling.Error) { actual = refusal.Code })
		if hasSentJoin {
			require.True(t, newcomer.acquireSlot(false))
		}
		member := f.openConnection("member")
		require.True(t, member.acquireSlot(true))
		member.Send(joinedField)
		require.Equal(t, expected, actual)
	}
}
