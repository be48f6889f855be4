package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

func TestStoreMemberMayOnlyCheckPathsOfGateway(t *testing.T) {
	c := startCluster(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}}})
	environment := nodetest.NewEnvironment(t, c.Config, pki.RoleGlobalController, "shard-1-a")
	global, err := store.NewClusterClient(environment)
	require.NoError(t, err)
	defer global.Close()
	registrations, err := global.Read(t.Context(), store.NodePrefix)
	require.NoError(t, err)
	var gatewayAddress string
	for _, entry := range registrations.Entries {
		var record clusterpb.NodeRecord
		require.NoError(t, store.DecodeRecord(entry.Value, &record))
		if record.Node.GetRole() == clusterpb.NodeRole_NODE_ROLE_GATEWAY {
			gatewayAddress = record.Node.ControlAddress
		}
	}
	connection, err := environment.Network.Dial(gatewayAddress, pki.RoleGateway)
	require.NoError(t, err)
	defer connection.Close()

	_, err = clusterpb.NewGatewayPathsClient(connection).CheckShardAddition(t.Context(), &clusterpb.CheckShardAdditionRequest{})
	require.NoError(t, err)
	_, err = clusterpb.NewGatewayClient(connection).CallMeeting(t.Context(), &clusterpb.MeetingCall{MeetingId: "math", Call: []byte("{}")})
	require.Equal(t, codes.PermissionDenied, status.Code(err))
}
