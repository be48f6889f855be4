package quality

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// minEpisodeMs exceeds one sample of a browser, so that the start of a bandwidth estimation is no cause.
	minEpisodeMs = 8000
	// maxEpisodeGapMs joins the findings of one subject.
	maxEpisodeGapMs = 30_000
	// An event explains the symptoms from eventLeadMs before it, which covers the failure's detection,
	// until eventLagMs after it, when the bandwidth estimates have recovered.
	eventLeadMs = 15_000
	eventLagMs  = 20_000
	// minSharedCount is the fewest viewers whose simultaneous impairments are taken to have one cause.
	minSharedCount = 3
)

// Session is a Summary with its participant.
type Session struct {
	ParticipantID string `json:"participant_id"`
	Name          string `json:"name"`
	Role          string `json:"role"`
	MemberIndex   uint32 `json:"member_index"`
	Summary
}

// subject is a participant's link or device, or a server.
type subject struct {
	kind                  Kind
	participantID, server string
}

// finding is one session's evidence against a subject.
type finding struct {
	subject
	interval
	session *Session
	// periods have the condition of a kind in participantKinds.
	periods []*Period
	// freezesMs has the freezes that the finding explains, by the viewer's participant ID.
	freezesMs map[string]int64
}

// getScope returns the time in which f explains symptoms.
func (f *finding) getScope() interval {
	if f.periods == nil {
		return interval{f.startMs - eventLeadMs, f.endMs + eventLagMs}
	}
	return f.interval
}

// DiagnoseLesson returns the likely causes of the impairments of a lesson's sessions, the most harmful first. It is a pure function.
func DiagnoseLesson(sessions []Session) []Cause {
	var findings []*finding
	findingsByMember := map[uint32][]*finding{}
	addFinding := func(f *finding) {
		findings, findingsByMember[f.session.MemberIndex] = append(findings, f), append(findingsByMember[f.session.MemberIndex], f)
	}
	for index := range sessions {
		for _, event := range sessions[index].Events {
			addFinding(&finding{subject: subject{kind: event.Kind, server: event.Server}, interval: interval{event.UnixMs, event.UnixMs}, session: &sessions[index]})
		}
	}
	for index := range sessions {
		for _, episode := range findEpisodes(&sessions[index]) {
			// To a client, a change of its server looks like a bad link.
			isExplanation := func(f *finding) bool { return f.periods == nil && f.getScope().containsInterval(episode.interval) }
			if !slices.ContainsFunc(findingsByMember[sessions[index].MemberIndex], isExplanation) {
				addFinding(episode)
			}
		}
	}
	markSharedEpisodes(sessions, findings)
	for index := range sessions {
		findings = append(findings, attributeSymptoms(&sessions[index], findingsByMember)...)
	}
	return collectCauses(findings)
}

// findEpisodes returns the times in which a condition of the participant's link or device held for at least minEpisodeMs.
func findEpisodes(session *Session) (episodes []*finding) {
	for _, kind := range participantKinds {
		var episode *finding
		for index := range session.Periods {
			period := &session.Periods[index]
			if !period.hasCondition(kind) {
				continue
			}
			if episode == nil || period.StartUnixMs > episode.endMs+maxEpisodeGapMs {
				episode = &finding{subject: subject{kind: kind, participantID: session.ParticipantID}, interval: period.getInterval(), session: session}
				episodes = append(episodes, episode)
			}
			episode.periods, episode.endMs = append(episode.periods, period), period.getInterval().endMs
		}
	}
	return slices.DeleteFunc(episodes, func(episode *finding) bool { return averagePeriods(episode.periods).DurationMs < minEpisodeMs })
}

// averagePeriods merges periods as if they were adjacent.
func averagePeriods(periods []*Period) (mean Period) {
	for _, period := range periods {
		mean.mergePeriod(&Period{StartUnixMs: int64(mean.DurationMs), QualityMetrics: period.QualityMetrics})
	}
	return mean
}

// intervalCounter counts the intervals that contain a time.
type intervalCounter struct{ startsMs, endsMs []int64 }

func newIntervalCounter(intervals []interval) (counter intervalCounter) {
	for _, counted := range intervals {
		counter.startsMs, counter.endsMs = append(counter.startsMs, counted.startMs), append(counter.endsMs, counted.endMs)
	}
	slices.Sort(counter.startsMs)
	slices.Sort(counter.endsMs)
	return counter
}

func (c intervalCounter) countIntervals(unixMs int64) int {
	startedCount, _ := slices.BinarySearch(c.startsMs, unixMs+1)
	endedCount, _ := slices.BinarySearch(c.endsMs, unixMs+1)
	return startedCount - endedCount
}

// markSharedEpisodes gives KindShared to each episode of a link during which most downlinks of its forwarder were impaired.
func markSharedEpisodes(sessions []Session, findings []*finding) {
	reported, impaired, episodes := map[string][]interval{}, map[string][]interval{}, map[string][]*finding{}
	for _, session := range sessions {
		for _, period := range session.Periods {
			reported[period.Forwarder] = append(reported[period.Forwarder], period.getInterval())
		}
	}
	for _, f := range findings {
		if f.periods == nil || f.kind == KindCPU {
			continue
		}
		forwarder := f.periods[0].Forwarder
		episodes[forwarder] = append(episodes[forwarder], f)
		if f.kind == KindDownlink {
			impaired[forwarder] = append(impaired[forwarder], f.interval)
		}
	}
	for _, session := range sessions {
		// An unimpaired client reports late, so its silence counts as unimpaired.
		if count := len(session.Periods); count > 0 && !session.Periods[count-1].hasCondition(KindDownlink) {
			last := &session.Periods[count-1]
			endMs := last.getInterval().endMs
			reported[last.Forwarder] = append(reported[last.Forwarder], interval{endMs, endMs + (signaling.QualityReportInterval + flushInterval).Milliseconds()})
		}
	}
	for forwarder, intervals := range impaired {
		impairedCounter, reportedCounter := newIntervalCounter(intervals), newIntervalCounter(reported[forwarder])
		isShared := func(unixMs int64) bool {
			impairedCount := impairedCounter.countIntervals(unixMs)
			return impairedCount >= minSharedCount && 2*impairedCount > reportedCounter.countIntervals(unixMs)
		}
		for _, f := range episodes[forwarder] {
			if quarterMs := (f.endMs - f.startMs) / 4; isShared(f.startMs+quarterMs) && isShared(f.endMs-quarterMs) {
				f.subject = subject{kind: KindShared, server: forwarder}
			}
		}
	}
}

// attributeSymptoms adds each freeze of viewer to the finding that explains it best, and returns findings for the other freezes.
func attributeSymptoms(viewer *Session, findingsByMember map[uint32][]*finding) (unexplained []*finding) {
	for _, period := range viewer.Periods {
		candidates := slices.DeleteFunc(slices.Concat(findingsByMember[viewer.MemberIndex], findingsByMember[period.WatchedIndex]), func(f *finding) bool {
			isOwn := f.session.MemberIndex == viewer.MemberIndex
			return f.getScope().measureOverlapMs(period.getInterval()) <= 0 || isOwn && f.kind == KindUplink || !isOwn && f.kind == KindDownlink ||
				period.FreezeMs == 0 && f.kind != KindUplink
		})
		if len(candidates) == 0 && period.FreezeMs > 0 {
			candidates = []*finding{{subject: subject{kind: KindUnknown}, interval: period.getInterval(), session: viewer}}
			unexplained = append(unexplained, candidates[0])
		}
		if len(candidates) == 0 {
			continue
		}
		// A brief event does not explain the freezes of a long period.
		best := slices.MaxFunc(candidates, func(a, b *finding) int {
			return cmp.Compare(a.getScope().measureOverlapMs(period.getInterval()), b.getScope().measureOverlapMs(period.getInterval()))
		})
		if best.freezesMs == nil {
			best.freezesMs = map[string]int64{}
		}
		best.freezesMs[viewer.ParticipantID] += int64(period.FreezeMs)
	}
	return unexplained
}
