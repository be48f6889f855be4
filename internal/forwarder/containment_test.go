package forwarder

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/forwarder/engine"
)

// singleCommandStream is a control stream that ends after command.
type singleCommandStream struct {
	clusterpb.Forwarder_ControlServer
	command *clusterpb.Command
}

func (s *singleCommandStream) Send(*clusterpb.EventBatch) error { return nil }

func (s *singleCommandStream) Recv() (*clusterpb.CommandBatch, error) {
	if s.command == nil {
		return nil, io.EOF
	}
	batch := &clusterpb.CommandBatch{Commands: []*clusterpb.Command{s.command}}
	s.command = nil
	return batch, nil
}

func TestPanicInCommandEndsOnlyItsStreamAndMeeting(t *testing.T) {
	for name, corruptState := range map[string]func(*meeting){
		"command":             func(m *meeting) { m.loopIndexes = append(m.loopIndexes, 1000) },
		"command and cleanup": func(m *meeting) { m.transports[engine.SessionKey{}] = nil },
	} {
		t.Run(name, func(t *testing.T) {
			f, panicCount := startTestForwarder(t, 1, 1, 0), 0
			server := &controlServer{core: &Core{registry: f.registry, onPanic: func(any) { panicCount++ }}}
			syncMeeting := func(meetingID string) error {
				return server.Control(&singleCommandStream{command: &clusterpb.Command{
					MeetingId: meetingID, ForwarderIncarnation: 1, Kind: &clusterpb.Command_SyncMeeting{SyncMeeting: &clusterpb.SyncMeeting{
						Assignment: &clusterpb.Assignment{Forwarders: []*clusterpb.AssignedForwarder{{Node: f.node}}}, Roster: &clusterpb.RosterIndexes{MemberIndexes: []uint32{0}},
					}},
				}})
			}
			require.NoError(t, syncMeeting("affected"))
			require.NoError(t, syncMeeting("other"))
			corruptState(f.registry.meetings["affected"])

			require.Equal(t, codes.Internal, status.Code(syncMeeting("affected")))
			require.Positive(t, panicCount)
			require.NotContains(t, f.registry.meetings, "affected")
			require.Contains(t, f.registry.meetings, "other")
			require.NoError(t, syncMeeting("affected"))
			require.Equal(t, 2, f.registry.countMeetings())
		})
	}
}
