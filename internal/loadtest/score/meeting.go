package score

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	keyframeWindow = 10 * time.Second
	// recoveryWindow follows a fault; keyframes and uplink drops within it belong to the recovery.
	recoveryWindow = 5 * time.Second
	// maxSmallMeetingSize is the largest meeting that should not span forwarders.
	maxSmallMeetingSize = 40
)

// SessionScore is the verdict on one participant-session.
type SessionScore struct {
	*scenario.Session
	// Reasons is empty if the session is smooth.
	Reasons []Reason
	Quality
	// IsAdmitted means admitted within the deadline; any other session counts as refused.
	IsAdmitted bool
	// JoinDuration is the time from arrival to acknowledgement, or Never.
	JoinDuration time.Duration
	// FirstFrame is the time from join to first frame; it is 0 if no main tile was due.
	FirstFrame time.Duration
	// FaultFreeze is the longest of the session's fault freezes.
	FaultFreeze time.Duration
	IsFaulted   bool

	mediaTotals mediaTotals
}

// IsSmooth reports whether the session met every condition.
func (s *SessionScore) IsSmooth() bool { return len(s.Reasons) == 0 }

// IsSmoothOnceAdmitted reports whether the session was admitted, however late, and met every
// condition from its accepted attempt on.
func (s *SessionScore) IsSmoothOnceAdmitted() bool {
	return s.JoinDuration != Never && !slices.ContainsFunc(s.Reasons, isQualityReason)
}

func isQualityReason(reason Reason) bool { return reason != ReasonNotAdmitted }

// AddMeeting scores one meeting and adds the results to tally.
func (t *Tally) AddMeeting(records *history.Meeting) {
	m := t.scorer.newMeeting(records)
	rosterBytes := map[*scenario.Participant]int{}
	for _, v := range m.viewers {
		v.analyzeSession()
		t.addSession(v)
		t.addJoin(v)
		t.addLoad(v)
		t.addSharedLinkUsage(v)
		v.release()
		for _, view := range v.RosterViews {
			rosterBytes[v.Participant] += view.MessageBytes
		}
		t.raiseMaximum("roster_bytes_per_participant", float64(rosterBytes[v.Participant]))
		if len(v.SentPictures) > 0 {
			t.raiseMaximum("publisher_keyframes_per_10s", float64(countPeakKeyframes(v.SentPictures)))
		}
	}
	t.addRecoveries(m)
	t.addMoves(m)
	t.addFinalPlacement(m)
}

func (t *Tally) addSession(v *viewer) {
	quality, freezes := v.measureQuality(Never, &t.pictureDelays)
	for _, age := range quality.screenAges {
		t.addDuration("screen_age", age)
	}
	quality.screenAges = nil
	session := SessionScore{
		Session: v.Session.Session, Quality: quality, Reasons: v.listReasons(quality, Never),
		IsAdmitted: v.isAdmittedOnTime(), JoinDuration: Never, IsFaulted: len(v.faults) > 0,
	}
	mode := v.Participant.Meeting.Group.MediaMode
	if duration, isMeasured := v.measureFirstFrame(); isMeasured && mode != scenario.MediaNone {
		session.FirstFrame = duration
		t.addJoinDuration(v, "join_to_first_frame", duration)
	}
	if mode != scenario.MediaNone {
		t.addFirstFramesAfterFaults(v)
	}
	if mode == scenario.MediaFull {
		t.addDisruptions(v, &session)
		session.mediaTotals = v.measureMediaTotals()
		t.addRepair(v)
		t.addRoomChange(v)
		t.addFeedbackRate(v)
		t.UnexplainedFreezes = append(t.UnexplainedFreezes, v.listUnexplainedFreezes(freezes, t.explainedFreezeCounts)...)
		t.degradations = append(t.degradations, v.listDegradationSamples()...)
		for _, freeze := range freezes {
			if freeze.IsMain {
				t.getSeries(SeriesFrozenMainTiles).addInterval(freeze.Interval, time.Second, 1)
			} else {
				t.getSeries(SeriesFrozenThumbnails).addInterval(freeze.Interval, time.Second, 1)
			}
		}
	}
	if v.isAdmitted {
		session.JoinDuration = v.admittedAt - v.Start
		present := makeInterval(v.admittedAt, v.GetActualEnd())
		t.getSeries(SeriesAdmittedSessions).addInterval(present, time.Second, 1)
		isSmooth := session.IsSmooth() || session.IsSmoothOnceAdmitted() && t.scorer.Plan.Scenario.IsDeliberateOverload()
		if isSmooth && mode == scenario.MediaFull && (quality.TileTime > 0 || quality.ScreenSampleCount > 0) {
			t.getSeries(SeriesSmoothViewers).addInterval(present, time.Second, 1)
		}
	}
	if horizon := t.scorer.findFirstEvent(); horizon != Never && v.isAdmitted && v.admittedAt < horizon {
		earlyQuality, _ := v.measureQuality(horizon, &history.Histogram{})
		t.addOutcome("admitted_smooth_session_share_before_event", !slices.ContainsFunc(v.listReasons(earlyQuality, horizon), isQualityReason))
	}
	t.Sessions = append(t.Sessions, session)
}

func (s *Scorer) findFirstEvent() time.Duration {
	first := Never
	for _, event := range s.Plan.Scenario.Events {
		first = min(first, event.At)
	}
	return first
}

func (t *Tally) addDisruptions(v *viewer, session *SessionScore) {
	var shifts []Shift
	if v.isAdmitted {
		shifts = v.measureShifts()
	}
	for _, fault := range v.faults {
		if freeze, isMeasured := v.mainPictures.measureFaultFreeze(v.getMainTime().Intersect(makeInterval(v.admittedAt, Never)), fault); isMeasured {
			session.FaultFreeze = max(session.FaultFreeze, freeze)
			t.addDuration("fault_freeze", freeze)
			addFaultFreeze(shifts, fault.At, freeze)
		}
	}
	if freeze, isMeasured := v.measureMigrationFreeze(); isMeasured {
		t.addDuration("migration_freeze", freeze)
	}
	for _, duration := range v.measureSpeakerSwitches() {
		t.addDuration("speaker_switch", duration)
	}
	t.addSamples("layer_reversals_per_subscription_minute", v.measureReversals()...)
	t.Shifts = append(t.Shifts, shifts...)
}

// addJoinDuration also adds duration to the storm's distribution, which calm joins do not dilute.
func (t *Tally) addJoinDuration(v *viewer, name string, duration time.Duration) {
	t.addDuration(name, duration)
	if v.meeting.storm.Contains(v.Start) {
		t.addDuration(scenario.StormPrefix+name, duration)
	}
}

func (t *Tally) addJoin(v *viewer) {
	t.addOutcome("refused_session_share", !v.isAdmittedOnTime())
	if v.isAdmitted {
		t.addJoinDuration(v, "join_acknowledgement", v.admittedAt-v.Start)
	}
	if v.meeting.viewers[0].isAdmittedOnTime() {
		t.addOutcome("admission_share_for_members_of_active_classes", v.isAdmittedOnTime())
	}
	for _, attempt := range v.Attempts {
		if attempt.Operation == history.OperationJoin && attempt.Outcome == history.OutcomeRefused {
			t.addDuration("explicit_refusal", attempt.End-attempt.Start)
		}
	}
	t.sums["unanswered_join_count"] += float64(len(ListUnansweredJoins(v.Session)))
}

// ListUnansweredJoins returns the join attempts that got no answer within JoinDeadline, neither
// themselves nor through a retry.
func ListUnansweredJoins(session *history.Session) []history.Attempt {
	var unanswered []history.Attempt
	for index, attempt := range session.Attempts {
		// A client that leaves stops waiting. The bench awaits the joins that the end of the run interrupts.
		isAbandoned := attempt.Start+JoinDeadline > session.End && attempt.End < attempt.Start+JoinDeadline
		if attempt.Operation == history.OperationJoin && !isAbandoned && !slices.ContainsFunc(session.Attempts[index:], func(retry history.Attempt) bool {
			return retry.Operation == history.OperationJoin && retry.Outcome != history.OutcomeUnanswered && retry.End <= attempt.Start+JoinDeadline
		}) {
			unanswered = append(unanswered, attempt)
		}
	}
	return unanswered
}

func listKeyframeTimes(pictures []history.SentPicture) []time.Duration {
	var times []time.Duration
	for _, sent := range pictures {
		if sent.IsKeyframe {
			times = append(times, sent.CapturedAt)
		}
	}
	return times
}

func countWithin(times []time.Duration, period interval) int {
	first, _ := slices.BinarySearch(times, period.Start)
	end, _ := slices.BinarySearch(times, period.End)
	return end - first
}

func countPeakKeyframes(pictures []history.SentPicture) int {
	times, peak := listKeyframeTimes(pictures), 0
	for _, at := range times {
		peak = max(peak, countWithin(times, makeInterval(at, at+keyframeWindow)))
	}
	return peak
}

// addRecoveries counts the keyframes and uplink drops of the publishers of each faulted meeting.
func (t *Tally) addRecoveries(m *meeting) {
	for _, fault := range m.Faults {
		if !slices.ContainsFunc(m.viewers, func(v *viewer) bool {
			return slices.ContainsFunc(v.faults, func(other Fault) bool { return other.Index == fault.Index && other.At == fault.At })
		}) {
			continue
		}
		window := makeInterval(fault.At, fault.At+recoveryWindow)
		for _, v := range m.viewers {
			if !v.isAdmitted || !v.Participant.Camera.Overlaps(v.Intersect(window)) {
				continue
			}
			t.addSamples("recovery_keyframes_per_publisher", float64(countWithin(listKeyframeTimes(v.SentPictures), window)))
			for _, sample := range v.LinkSamples {
				if sample.Overlaps(window) {
					t.addRatio("recovery_uplink_drop_share", float64(sample.Uplink.DroppedPacketCount), float64(sample.Uplink.OfferedPacketCount))
				}
			}
		}
	}
}

// addMoves counts one move for the sessions that leave the same forwarder at about the same time.
func (t *Tally) addMoves(m *meeting) {
	periodsByForwarder := map[uint64][]interval{}
	for _, v := range m.viewers {
		for _, current := range v.listMoves() {
			periodsByForwarder[current.oldForwarder] = append(periodsByForwarder[current.oldForwarder], current.addMargins())
		}
	}
	moveCount := 0
	for _, periods := range periodsByForwarder {
		moveCount += len(scenario.MergeIntervals(periods...))
	}
	t.sums["moved_meeting_count"] += float64(min(1, moveCount))
	t.raiseMaximum("moves_per_meeting", float64(moveCount))
}

// addFinalPlacement looks at the last forwarder of each session that stays until the end of the run.
func (t *Tally) addFinalPlacement(m *meeting) {
	forwarders, memberCount := map[uint64]bool{}, 0
	for _, v := range m.viewers {
		if len(v.transports) > 0 && v.GetActualEnd() == m.Plan.Scenario.Duration {
			last := v.transports[len(v.transports)-1].Forwarder
			forwarders[last] = true
			memberCount++
			t.addOutcome("origin_zone_share", m.forwarders[last].Zone == m.records.OriginZone)
		}
	}
	if memberCount > 0 && memberCount <= maxSmallMeetingSize {
		t.addOutcome("split_small_meeting_share", len(forwarders) > 1)
	}
}
