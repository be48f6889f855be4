package fleetsim

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/budget"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// maxConcurrentPlanCount bounds the memory of the plans, which are far larger than a workload.
const maxConcurrentPlanCount = 4

// session is one participant-session, reduced to what placement sees.
type session struct {
	meeting *meeting
	layout  *layout
	// start is the first join attempt, and end is when the member leaves the roster.
	start, end time.Duration
	isHost     bool

	// forwarder is nil while the member is not admitted or is re-homing.
	forwarder              *forwarder
	isInRoster, hasLeft    bool
	wasAdmitted, isWaiting bool
}

type layout struct {
	slotLayers []uint32
	cost       budget.Cost
}

// workload holds the sessions of the same plan that the bench would run.
type workload struct {
	meetings []*meeting
	sessions []*session
	// arrivals and departures hold the sessions that are still to come, in time order.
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
	layouts := map[*scenario.Layout]*layout{}
	for _, planned := range plan.Meetings {
		added := &meeting{id: planned.ID, originZone: planned.OriginZone, declaredSize: planned.Group.DeclaredSize, plannedSize: len(planned.Members)}
		w.meetings = append(w.meetings, added)
		for _, participant := range planned.Members {
			if layouts[participant.Layout] == nil {
				layouts[participant.Layout] = newLayout(participant.Layout)
			}
			for index, presence := range participant.Sessions {
				end := presence.End
				if presence.IsAbruptLeave && index == len(participant.Sessions)-1 {
					end += memberExpiryTime
				}
				w.sessions = append(w.sessions, &session{
					meeting: added, layout: layouts[participant.Layout], start: presence.Start, end: end, isHost: participant.IsHost(),
				})
			}
		}
	}
}

func newLayout(planned *scenario.Layout) *layout {
	slotLayers := make([]uint32, 1+planned.ThumbnailCount)
	slotLayers[0] = uint32(planned.MainMaxLayer)
	return &layout{slotLayers: slotLayers, cost: budget.ComputeViewerCost(slotLayers)}
}

// peekEvent returns the next arrival or departure. at is the maximum duration if there is none.
func (w *workload) peekEvent() (next *session, isArrival bool, at time.Duration) {
	at = math.MaxInt64
	if len(w.departures) > 0 {
		next, at = w.departures[0], w.departures[0].end
	}
	if len(w.arrivals) > 0 && w.arrivals[0].start <= at {
		return w.arrivals[0], true, w.arrivals[0].start
	}
	return next, false, at
}

func (w *workload) skipEvent(isArrival bool) {
	if isArrival {
		w.arrivals = w.arrivals[1:]
	} else {
		w.departures = w.departures[1:]
	}
}
