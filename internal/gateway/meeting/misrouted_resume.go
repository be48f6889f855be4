package meeting

import (
	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/lesson"
)

// refuseResume is refuseJoin for a resume whose session is not in this roster. The global leader routes an unknown lesson ID to the
// unscheduled lesson, and a deposed one lacks its successor's lessons. So refusal is final only if the named lesson has no stored assignment.
func (m *Meeting) refuseResume(client *Client, refusal *signaling.Error) {
	request := client.join
	lessonID := GetNamedLessonID(&client.claims, request.Join)
	_, ownLessonID := lesson.ParseKey(m.id)
	isOtherLesson := ownLessonID == 0 && lessonID != 0 && lessonID != m.roster.GetLesson().ID
	if !isOtherLesson || retryIntervalsMs[refusal.Code] != 0 || m.services.ReadAssignment == nil {
		m.refuseJoin(client, refusal)
		return
	}
	m.services.ReadAssignment(lesson.FormatKey(m.id, lessonID), func(stored *clusterpb.Assignment, err error) {
		m.queueTask(func() {
			switch {
			case client.isClosed || client.join != request:
			case err != nil:
				m.refuseJoin(client, errTimetableUnknown)
			case stored != nil:
				// A gateway routes each connection only once.
				m.closeClient(client, ErrReconnect)
			default:
				m.refuseJoin(client, refusal)
			}
		})
	})
}
