package admin

import (
	"context"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
)

// ReadAnnouncement asks the owner of assignment about the recording that a token with meetingID and lessonID would enter.
func (c *Client) ReadAnnouncement(ctx context.Context, assignment *clusterpb.Assignment, meetingID string, lessonID int64) (*meeting.Announcement, error) {
	reply, err := c.callKnownOwner(ctx, assignment, meetingID, lessonID, &meeting.Call{AsksForAnnouncement: true})
	return reply.Announcement, err
}
