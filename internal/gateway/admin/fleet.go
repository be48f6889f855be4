package admin

import (
	"cmp"
	"context"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/events"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

func (c *Client) recordFleetChange(ctx context.Context, caller *auth.Caller, action, target string) error {
	return c.RecordChanges(ctx, caller, newFleetChange(action, target))
}

func newFleetChange(action, target string) Change {
	return Change{MeetingID: events.FleetID, Action: action + ":" + target}
}

// GetStatus returns the global leader's view of the fleet.
func (c *Client) GetStatus(ctx context.Context, includeMeetings bool) (*clusterpb.ClusterStatus, error) {
	status, err := callLeader(ctx, c.leader.GetStatus, &clusterpb.GetStatusRequest{IncludeMeetings: includeMeetings})
	for _, entry := range status.GetMeetings() {
		entry.Assignment.MeetingId, entry.LessonId = lesson.ParseKey(entry.Assignment.MeetingId)
	}
	if err == nil && c.environment.Config.Recording.IsEnabled() {
		status.Recorders, err = c.listRecorders(ctx)
	}
	return status, err
}

func (c *Client) listRecorders(ctx context.Context) (recorders []*clusterpb.RecorderStatus, _ error) {
	response, err := callLeader(ctx, clusterpb.NewRecorderPlacementClient(c.environment.GlobalLeader).ListRecorders, &clusterpb.ListRecordersRequest{})
	for _, load := range response.GetRecorders() {
		recorders = append(recorders, &clusterpb.RecorderStatus{Name: load.Name, RecordingCount: uint32(len(load.Jobs)), Capacity: load.Capacity})
	}
	return recorders, err
}

// SetDrain starts or ends the drain of target.
func (c *Client) SetDrain(ctx context.Context, caller *auth.Caller, target *clusterpb.DrainTarget, isDraining bool) error {
	name, action := cmp.Or(target.NodeName, target.Zone), "drain_node"
	if err := config.ValidateName(name); err != nil {
		return RejectInput(err)
	}
	if target.Zone != "" {
		action = "drain_zone"
	}
	if !isDraining {
		action = "un" + action
	}
	return c.applyAudited(ctx, caller, func() error {
		request := &clusterpb.SetDrainRequest{Target: target, Draining: isDraining}
		_, err := callLeaderWithTicket(ctx, c.leader, c.leader.SetDrain, request, &request.Ticket)
		return err
	}, newFleetChange(action, name))
}
