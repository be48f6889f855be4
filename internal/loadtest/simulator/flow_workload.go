package simulator

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// maxConcurrentPlanCount bounds the memory of the plans, which are far larger than a workload.
const maxConcurrentPlanCount = 4

// plannedMeeting and session are the plan, reduced to what the control plane sees.
type plannedMeeting struct {
	id, groupName, originZone string
	declaredSize, plannedSize int
	// sessionCount numbers the sessions that have started.
	sessionCount    int
	hasAdmittedHost bool
}

type session struct {
	meeting    *plannedMeeting
	slotLayers []uint32
	start, end time.Duration
	actions    scenario.RosterActionStream
	// cameraToggleTimes is ascending.
	cameraToggleTimes []time.Duration
	// member is set from start until end.
	member *member
	// isAbruptLeave is false before a rejoin, which would replace the member at once.
	isHost, isAbruptLeave bool
	// wasAdmitted means admitted within the deadline.
	wasAdmitted bool
}

// workload holds the sessions of the same plan that the bench would run.
type workload struct {
	meetings []*plannedMeeting
	sessions []*session
	// arrivals and departures hold the sessions in time order.
	arrivals, departures []*session
}

// buildWorkload plans each meeting group by itself. The random streams depend only
// on the seed and the group's name, so the result equals that of one plan.
func buildWorkload(ctx context.Context, options Options) (*workload, error) {
	groups := options.Scenario.MeetingGroups
	parts := make([]workload, len(groups))
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(min(maxConcurrentPlanCount, runtime.GOMAXPROCS(0)))
	for index := range groups {
		tasks.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			single := *options.Scenario
			single.MeetingGroups = groups[index : index+1]
			plan, err := scenario.NewPlan(&single, options.Seed, options.Scale)
			if err == nil {
				parts[index].addPlan(plan)
			}
			return err
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	merged := &workload{}
	for _, part := range parts {
		merged.meetings, merged.sessions = append(merged.meetings, part.meetings...), append(merged.sessions, part.sessions...)
	}
	merged.arrivals = sortSessions(merged.sessions, func(s *session) time.Duration { return s.start })
	merged.departures = sortSessions(merged.sessions, func(s *session) time.Duration { return s.end })
	return merged, nil
}

func sortSessions(sessions []*session, getTime func(*session) time.Duration) []*session {
	type entry struct {
		at    time.Duration
		index int
	}
	entries := make([]entry, len(sessions))
	for index, unsorted := range sessions {
		entries[index] = entry{getTime(unsorted), index}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(cmp.Compare(a.at, b.at), a.index-b.index) })
	sorted := make([]*session, len(sessions))
	for index, next := range entries {
		sorted[index] = sessions[next.index]
	}
	return sorted
}

func (w *workload) addPlan(plan *scenario.Plan) {
	layouts := map[*scenario.Layout][]uint32{}
	for _, planned := range plan.Meetings {
		added := &plannedMeeting{id: planned.ID, groupName: planned.Group.Name, originZone: planned.OriginZone, declaredSize: planned.Group.DeclaredSize, plannedSize: len(planned.Members)}
		w.meetings = append(w.meetings, added)
		for _, participant := range planned.Members {
			if layouts[participant.Layout] == nil {
				layouts[participant.Layout] = make([]uint32, 1+participant.Layout.ThumbnailCount)
				layouts[participant.Layout][0] = uint32(participant.Layout.MainMaxLayer)
			}
			for index, presence := range participant.Sessions {
				w.sessions = append(w.sessions, &session{
					meeting: added, slotLayers: layouts[participant.Layout], start: presence.Start, end: presence.End, isHost: participant.IsHost(),
					isAbruptLeave: presence.IsAbruptLeave && index == len(participant.Sessions)-1,
					actions:       plan.NewRosterActionStream(presence), cameraToggleTimes: listCameraToggles(presence),
				})
			}
		}
	}
}

func listCameraToggles(planned *scenario.Session) (times []time.Duration) {
	for _, interval := range planned.Participant.Camera.Intersect(planned.Interval) {
		times = append(times, interval.Start, interval.End)
	}
	return slices.DeleteFunc(times, func(at time.Duration) bool { return at == planned.Start || at == planned.End })
}
