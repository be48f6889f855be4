package score

import (
	"slices"
	"sort"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// meeting is the analysis of one meeting's records.
type meeting struct {
	*Scorer
	records    *history.Meeting
	viewers    []*viewer
	forwarders map[uint64]history.Forwarder
	// changeTimes are the times at which any member's tiles or audio can change.
	changeTimes []time.Duration
	spokenTurns []scenario.SpeakerChange
}

// viewer is the analysis of one session. The fields after transports are set by analyzeSession.
type viewer struct {
	*history.Session
	meeting    *meeting
	link       *accessLink
	isAdmitted bool
	admittedAt time.Duration
	// scoredFrom is the scheduled arrival, or the start of the accepted attempt after a late admission.
	scoredFrom time.Duration
	// listedAt is the earliest time at which the roster can have listed the session.
	listedAt time.Duration
	// unavailableTime is the result of listUnavailableTime.
	unavailableTime intervals
	transports      []history.Transport

	phases []phase
	spans  []*span
	// rampChanges are the changes of the reference on a shared link's falling ramps.
	rampChanges []capacityChange
	// pictures has the complete pictures of each source, in ascending order of both their times.
	pictures map[history.SessionID]pictureList
	// mainPictures are those that completed while the client displayed their source as its main tile.
	mainPictures pictureList
	// faults are those whose target was on the viewer's media path.
	faults []Fault
}

// picture is one complete picture at a viewer.
type picture struct {
	capturedAt, completedAt time.Duration
	// propagation is half the publisher's base RTT plus half the viewer's.
	propagation time.Duration
	source      history.SessionID
	// enhancementBytes is the part of payloadBytes above the base layer.
	payloadBytes, enhancementBytes uint32
	packetCount                    uint16
	layer                          uint8
	isRendered                     bool
	// isReduced means that the picture is in the lowest temporal layer, and so was the one that arrived before it.
	isReduced bool
}

type pictureList []picture

func (s *Scorer) newMeeting(records *history.Meeting) *meeting {
	m := &meeting{Scorer: s, records: records, forwarders: records.MapForwarders(), changeTimes: records.ListTileChangeTimes()}
	m.changeTimes = append(m.changeTimes, s.browserMicrophones[records.Meeting]...)
	for _, session := range records.Sessions {
		v := &viewer{Session: session, meeting: m, link: s.newAccessLink(session.Participant), transports: session.ListTransports(), listedAt: Never}
		if session.Participant.UsesSharedLink() {
			v.link.shared = s.sharedLinks[session.Participant.Provider.Index]
		}
		v.admittedAt, v.isAdmitted = session.FindAdmission()
		v.scoredFrom, v.unavailableTime = v.Start, v.listUnavailableTime()
		for _, attempt := range session.Attempts {
			if v.isAdmitted && attempt.Operation == history.OperationJoin && attempt.End == v.admittedAt && !v.isAdmittedOnTime() {
				v.scoredFrom = attempt.Start
			}
		}
		if v.isAdmitted {
			v.listedAt = v.findListingTime()
		}
		if v.isAdmitted && (len(session.Participant.Camera) > 0 || session.Participant.IsNoisy) {
			m.changeTimes = append(m.changeTimes, v.listedAt, v.Start, v.GetActualEnd(), v.End)
		}
		m.viewers = append(m.viewers, v)
	}
	m.spokenTurns = m.listSpokenTurns()
	return m
}

// findListingTime returns the start of the first join attempt that can have been applied. The attempts before a
// refusal were not, if the store's log shows the commit only after the start of a later one.
func (v *viewer) findListingTime() time.Duration {
	listedAt, followsRefusal := Never, false
	for _, attempt := range v.Attempts {
		if attempt.Operation != history.OperationJoin {
			continue
		}
		if MayApply(attempt) && (listedAt == Never || followsRefusal && v.isJoinCommittedAfter(attempt.Start)) {
			listedAt = attempt.Start
		}
		followsRefusal = !MayApply(attempt)
	}
	return listedAt
}

// isJoinCommittedAfter returns false if the store's log lacks the commit of the session's join.
func (v *viewer) isJoinCommittedAfter(at time.Duration) bool {
	accepted := v.Attempts[slices.IndexFunc(v.Attempts, func(attempt history.Attempt) bool {
		return attempt.Operation == history.OperationJoin && attempt.Outcome == history.OutcomeAcknowledged
	})]
	earliest := history.StoredRoster{At: Never, IsSnapshot: true}
	for _, roster := range v.meeting.records.Rosters {
		if roster.At < earliest.At && slices.ContainsFunc(roster.Updated, func(member signaling.Member) bool { return member.Index == accepted.MemberIndex }) {
			earliest = roster
		}
	}
	return !earliest.IsSnapshot && earliest.At > at
}

// MayApply reports whether an attempt can have changed the roster, given its outcome.
func MayApply(attempt history.Attempt) bool {
	return attempt.Outcome != history.OutcomeRefused || attempt.Code == signaling.CodeOutcomeUnknown
}

// findViewer returns the meeting's session with this ID, or nil.
func (m *meeting) findViewer(id history.SessionID) *viewer {
	if m.records.FindSession(id) == nil {
		return nil
	}
	return m.viewers[id-m.viewers[0].ID]
}

// analyzeSession derives the viewer's tiles, pictures and faults.
func (v *viewer) analyzeSession() {
	if !v.isAdmitted {
		return
	}
	v.buildSpans()
	v.rampChanges = v.listRampChanges()
	v.pictures = map[history.SessionID]pictureList{}
	for id, received := range v.Pictures {
		if source := v.meeting.findViewer(id); source != nil {
			v.pictures[id] = v.decodePictures(source, received)
		}
	}
	v.collectMainPictures()
	for _, fault := range v.meeting.Faults {
		if v.hasOnMediaPath(fault) {
			v.faults = append(v.faults, fault)
		}
	}
}

// release frees what analyzeSession built; a large meeting could not hold it for all its viewers.
func (v *viewer) release() { v.phases, v.spans, v.pictures, v.mainPictures = nil, nil, nil, nil }

// decodePictures follows the reference chain: a delta picture needs its reference at the same
// layer or a higher one.
func (v *viewer) decodePictures(source *viewer, received []history.ReceivedPicture) pictureList {
	pictures := make(pictureList, 0, len(received))
	previousIndex, followsTemporalBase := -1, true
	// decoded has the latest pictures that can be a reference, by their index modulo its length.
	var decoded [scenario.TemporalPeriod]struct{ index, layerCount int }
	for _, current := range received {
		index, isSent := source.FindSentPicture(current.Number)
		if !isSent || index <= previousIndex {
			continue
		}
		sent, layer := source.SentPictures[index], min(int(current.TopLayer), len(v.meeting.videoKbps)-1)
		referenceIndex := index - int(max(sent.ReferenceDistance, 1))
		reference := decoded[max(referenceIndex, 0)%len(decoded)]
		isDecodable := !current.IsCorrupt && (sent.IsKeyframe || reference.index == referenceIndex && reference.layerCount > layer)
		if previousIndex = index; isDecodable {
			decoded[index%len(decoded)].index, decoded[index%len(decoded)].layerCount = index, layer+1
		}
		isTemporalBase := sent.ReferenceDistance == scenario.TemporalPeriod
		propagation := v.getPropagation(source, sent.CapturedAt)
		pictures = append(pictures, picture{
			capturedAt: sent.CapturedAt, completedAt: current.CompletedAt, propagation: propagation, source: source.ID,
			payloadBytes: current.PayloadBytes, enhancementBytes: v.getEnhancementBytes(sent, current),
			packetCount: current.PacketCount, layer: uint8(layer), isReduced: isTemporalBase && followsTemporalBase,
			isRendered: isDecodable && current.CompletedAt <= sent.CapturedAt+renderDeadline+propagation,
		})
		followsTemporalBase = isTemporalBase
	}
	return pictures
}

func (v *viewer) getEnhancementBytes(sent history.SentPicture, received history.ReceivedPicture) uint32 {
	if media := v.meeting.Plan.Scenario.Media; v.meeting.Run.IsFormat1 {
		sent.BaseBytes = uint32(float64(received.PayloadBytes) * media.CumulativeLayerKbps[0] / media.CumulativeLayerKbps[min(int(received.TopLayer), len(media.CumulativeLayerKbps)-1)])
	}
	return received.PayloadBytes - min(sent.BaseBytes, received.PayloadBytes)
}

func (v *viewer) getPropagation(source *viewer, at time.Duration) time.Duration {
	return time.Duration(v.link.oneWayDelay.getValue(at) + source.link.oneWayDelay.getValue(at))
}

func (v *viewer) collectMainPictures() {
	for index, subscription := range v.Subscriptions {
		if len(subscription.Tiles) == 0 {
			continue
		}
		// A picture can cause a subscription at the same instant, so it belongs to the earlier one.
		displayed := makeInterval(subscription.At+1, Never)
		if index+1 < len(v.Subscriptions) {
			displayed.End = v.Subscriptions[index+1].At + 1
		}
		v.mainPictures = append(v.mainPictures, v.pictures[subscription.Tiles[0].Source].selectCompleted(displayed)...)
	}
	sortByTime(v.mainPictures, func(current picture) time.Duration { return current.capturedAt })
}

// selectCaptured returns the pictures that were captured within period.
func (l pictureList) selectCaptured(period interval) pictureList {
	l = l[sort.Search(len(l), func(index int) bool { return l[index].capturedAt >= period.Start }):]
	return l[:sort.Search(len(l), func(index int) bool { return l[index].capturedAt >= period.End })]
}

// selectCompleted returns the pictures of one source that completed within period.
func (l pictureList) selectCompleted(period interval) pictureList {
	l = l[sort.Search(len(l), func(index int) bool { return l[index].completedAt >= period.Start }):]
	return l[:sort.Search(len(l), func(index int) bool { return l[index].completedAt >= period.End })]
}

// findFirstRendered returns the completion time of the first rendered picture, or Never.
func (l pictureList) findFirstRendered(notBefore time.Duration) time.Duration {
	for index := range l {
		if l[index].isRendered && l[index].completedAt >= notBefore {
			return l[index].completedAt
		}
	}
	return Never
}

// selectFullFrameRate omits the pictures of a reduced frame rate, which is less than the base layer of a reference tile.
func (l pictureList) selectFullFrameRate() pictureList {
	isReduced := func(current picture) bool { return current.isReduced }
	if !slices.ContainsFunc(l, isReduced) {
		return l
	}
	return slices.DeleteFunc(slices.Clone(l), isReduced)
}

// findGaps returns the gaps of at least threshold between the capture times of rendered pictures.
// Each part of periods is judged by itself, and a gap at its start or end counts.
func (l pictureList) findGaps(periods intervals, threshold time.Duration) []interval {
	var gaps []interval
	for _, period := range periods {
		last, pictures := period.Start, l.selectCaptured(period)
		for index := range pictures {
			if current := &pictures[index]; current.isRendered {
				if current.capturedAt-last >= threshold {
					gaps = append(gaps, makeInterval(last, current.capturedAt))
				}
				last = current.capturedAt
			}
		}
		if period.End-last >= threshold {
			gaps = append(gaps, makeInterval(last, period.End))
		}
	}
	return gaps
}

// hasOnMediaPath reports whether a target of fault served the viewer or a source that it watched.
func (v *viewer) hasOnMediaPath(fault Fault) bool {
	if fault.Type == scenario.FaultDelayLoadReports {
		return false
	}
	// The millisecond keeps the period from being empty if fault_exclusion_ms is 0.
	period := makeInterval(fault.At, fault.Exclusion.End+time.Millisecond)
	return v.isServedByTarget(fault, period) || slices.ContainsFunc(v.spans, func(s *span) bool {
		return s.source.isServedByTarget(fault, s.Intersect(period))
	})
}

// isServedByTarget reports whether a transport to a target of fault was in use within period.
// The transport must predate the fault, apart from an answer that was already on its way.
func (v *viewer) isServedByTarget(fault Fault, period interval) bool {
	const maxAnswerDelay = 500 * time.Millisecond
	return slices.ContainsFunc(v.transports, func(transport history.Transport) bool {
		return transport.Start <= fault.At+maxAnswerDelay && transport.Overlaps(period) &&
			slices.Contains(fault.Nodes, v.meeting.forwarders[transport.Forwarder].Name)
	})
}

// isSuspended reports whether the last viewer status before at lists source as suspended.
func (v *viewer) isSuspended(source history.SessionID, at time.Duration) bool {
	status := findLatest(v.Suspensions, at, func(status *history.Suspension) time.Duration { return status.At })
	return status != nil && slices.Contains(status.Sources, source)
}

// isLimited reports whether the last of limits before at lists source.
func isLimited(limits []history.TileLimit, source history.SessionID, at time.Duration) bool {
	limit := findLatest(limits, at, func(limit *history.TileLimit) time.Duration { return limit.At })
	return limit != nil && slices.Contains(limit.Sources, source)
}
