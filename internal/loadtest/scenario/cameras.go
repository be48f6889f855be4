package scenario

import (
	"cmp"
	"slices"
	"time"
)

// promotion is a period in which a viewer publishes and speaks.
type promotion struct {
	Interval
	viewer *Participant
}

// planCamerasAndSpeakers applies publisher_share, camera toggles, events and speaker changes.
// The initial publishers are the first members, whose order is otherwise random.
func (p *Plan) planCamerasAndSpeakers(meeting *Meeting, random *stream) {
	s := p.Scenario
	publisherCount := countPublishers(meeting.Group.PublisherShare, len(meeting.Members))
	for _, member := range meeting.Members {
		isOn, start := member.MemberIndex < publisherCount, time.Duration(0)
		for _, toggle := range append(member.drawActionTimes("camera", s.Churn.CameraTogglesPerMinute), s.Duration) {
			if isOn {
				member.enableCamera(Interval{start, toggle})
			}
			isOn, start = !isOn, toggle
		}
	}
	var promotions []promotion
	for index, event := range s.Events {
		if event.Group == AllGroups || event.Group == meeting.Group.Name {
			promotions = append(promotions, applyEvent(meeting, event, random.deriveStream("event", index))...)
		}
	}
	meeting.Publishers = filterMembers(meeting.Members, func(member *Participant) bool { return len(member.Camera) > 0 })
	for _, member := range meeting.Members {
		page := member.random.deriveStream("first page", 0)
		member.firstThumbnail = page.drawIndex(len(meeting.Publishers))
	}
	s.planSpeakers(meeting, promotions, random.deriveStream("speaker", 0))
	if s.Media.AudioKbps > 0 && meeting.Group.MediaMode == MediaFull {
		planMicrophones(meeting)
	}
}

func planMicrophones(meeting *Meeting) {
	for _, member := range meeting.Members {
		random := member.random.deriveStream("microphone", 0)
		member.HasOpenMicrophone = random.drawFraction() < meeting.Group.OpenMicrophoneShare
		member.IsNoisy = member.HasOpenMicrophone && random.drawFraction() < meeting.Group.NoisyMicrophoneShare
	}
	for _, change := range meeting.SpeakerChanges {
		change.Speaker.HasOpenMicrophone = true
	}
	for _, speaker := range meeting.Members[1 : 1+meeting.Breakout.RoomCount] {
		speaker.HasOpenMicrophone = true
	}
	meeting.NoisyMembers = filterMembers(meeting.Members, func(member *Participant) bool { return member.IsNoisy })
}

// enableCamera adds the parts of interval during which the participant is present.
func (p *Participant) enableCamera(interval Interval) {
	for _, session := range p.Sessions {
		p.Camera = append(p.Camera, session.Intersect(interval))
	}
	p.Camera = MergeIntervals(p.Camera...)
}

func applyEvent(meeting *Meeting, event Event, random stream) []promotion {
	drawInterval := func() Interval {
		start := event.At + random.drawDuration(DurationRange{Max: event.Spread})
		return Interval{start, start + event.Duration}
	}
	switch event.Type {
	case EventEnableCameras:
		for _, member := range meeting.Members[:countPublishers(event.PublisherShare, len(meeting.Members))] {
			member.enableCamera(drawInterval())
		}
	case EventRepeatKeyframeRequests:
		for _, member := range meeting.Members {
			if random.drawFraction() < event.ParticipantShare {
				member.KeyframeRequests = append(member.KeyframeRequests, KeyframeRequestBurst{drawInterval(), event.RequestsPerSecond})
			}
		}
	case EventShareScreen:
		interval := drawInterval()
		for _, session := range meeting.Members[0].Sessions {
			if meeting.Group.MediaMode == MediaFull {
				meeting.Screen = MergeIntervals(append(meeting.Screen, session.Intersect(interval))...)
			}
		}
	case EventOpenRooms:
		return planBreakout(meeting, drawInterval(), event.RoomSize)
	case EventPromoteViewer:
		interval := drawInterval()
		viewers := filterMembers(meeting.Members, func(member *Participant) bool {
			return member.FindSession(interval.Start) != nil && !member.Camera.Contains(interval.Start)
		})
		if len(viewers) > 0 {
			viewer := viewers[random.drawIndex(len(viewers))]
			viewer.enableCamera(interval)
			return []promotion{{interval, viewer}}
		}
	}
	return nil
}

// planSpeakers draws speaker changes to any other publisher. None happens during a promotion,
// and one happens at its end.
func (s *Scenario) planSpeakers(meeting *Meeting, promotions []promotion, random stream) {
	var changes []SpeakerChange
	if interval := s.Churn.MeanSpeakerChangeInterval; interval > 0 {
		for _, at := range random.drawPoissonTimes(1/interval.Minutes(), Interval{meeting.Members[0].Sessions[0].Start, s.Duration}) {
			changes = append(changes, SpeakerChange{At: at})
		}
	}
	for _, promoted := range promotions {
		changes = append(changes, SpeakerChange{promoted.Start, promoted.viewer}, SpeakerChange{At: promoted.End})
	}
	slices.SortStableFunc(changes, func(a, b SpeakerChange) int { return cmp.Compare(a.At, b.At) })
	meeting.SpeakerChanges = []SpeakerChange{{0, meeting.Members[0]}}
	for _, change := range changes {
		if change.Speaker == nil {
			current := meeting.GetSpeaker(change.At)
			candidates := filterMembers(meeting.Publishers, func(member *Participant) bool {
				return member != current && member.Camera.Contains(change.At)
			})
			if len(candidates) == 0 || slices.ContainsFunc(promotions, func(p promotion) bool { return p.Contains(change.At) }) {
				continue
			}
			change.Speaker = candidates[random.drawIndex(len(candidates))]
		}
		meeting.SpeakerChanges = append(meeting.SpeakerChanges, change)
	}
}

func filterMembers(members []*Participant, isIncluded func(*Participant) bool) []*Participant {
	var included []*Participant
	for _, member := range members {
		if isIncluded(member) {
			included = append(included, member)
		}
	}
	return included
}
