package recovery

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

// stalledManager answers as a member whose fsync does not return: its status is constant, and each export times out.
type stalledManager struct {
	clusterpb.UnimplementedStoreRecoveryServer
	status *clusterpb.GetLogStatusResponse
}

func (m *stalledManager) GetLogStatus(context.Context, *clusterpb.GetLogStatusRequest) (*clusterpb.GetLogStatusResponse, error) {
	return m.status, nil
}

func (*stalledManager) ExportState(*clusterpb.ExportStateRequest, clusterpb.StoreRecovery_ExportStateServer) error {
	return context.DeadlineExceeded
}

// serveStalledManager serves a stalledManager at the address of the stopped member until stop is called.
func (s *testStore) serveStalledManager(member int, status *clusterpb.GetLogStatusResponse) (stop func()) {
	status.Format = store.Format
	network := s.newManager(member).environment.Network
	listener, err := network.Listen(s.cluster.GlobalControllers[member].Address)
	require.NoError(s.t, err)
	server := network.NewServer(pki.RoleGlobalController, pki.RoleOperator)
	clusterpb.RegisterStoreRecoveryServer(server, &stalledManager{status: status})
	go func() { _ = server.Serve(listener) }()
	s.t.Cleanup(server.Stop)
	return server.Stop
}

func TestMembersStartBesideStalledMember(t *testing.T) {
	t.Parallel()
	for name, status := range map[string]*clusterpb.GetLogStatusResponse{
		"with a leader":        {Running: true, HasLeader: true},
		"with the highest log": {Running: true, LastTerm: math.MaxUint16, LastIndex: 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := startTestStore(t, 5)
			s.killMembers(0, 1, 2)
			s.serveStalledManager(0, status)
			s.startMembers(startWithRecovery, 1, 2)
			s.requireKeysOn(1, 2, 3, 4)
		})
	}
}

func TestStalledMemberDoesNotCountAsAnAnswer(t *testing.T) {
	s := startTestStore(t, 5)
	s.killMembers(1, 3, 4)
	restoreDisk := s.saveDisk(1)
	s.startMembers(startWithoutRecovery, 1)
	s.writeKeys(5)
	// Only members 0 and 2 keep the last keys.
	s.killMembers(0, 1, 2)
	restoreDisk()
	s.serveStalledManager(0, &clusterpb.GetLogStatusResponse{Running: true, HasLeader: true})
	s.startMembers(startWithRecovery, 1, 3, 4)
	s.requireMembersWaiting(1, 3, 4)
	s.startMembers(startWithRecovery, 2)
	s.requireKeysOn(1, 2, 3, 4)
}

func TestMemberRetriesSourceAfterFailedExport(t *testing.T) {
	s := startTestStore(t, 3)
	s.killMembers(0, 1, 2)
	stop := s.serveStalledManager(0, &clusterpb.GetLogStatusResponse{Running: true, HasLeader: true})
	s.startMembers(startWithRecovery, 1, 2)
	s.requireMembersWaiting(1, 2)
	stop()
	s.startMembers(startWithRecovery, 0)
	s.requireKeysOn(0, 1, 2)
}
