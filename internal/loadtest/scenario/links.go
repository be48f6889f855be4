package scenario

import (
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
)

// Link holds the parameters of one access link. All but the rates and the flows apply to both directions.
type Link struct {
	// DownlinkKbps and UplinkKbps are IP-level rates; 0 is an outage.
	DownlinkKbps, UplinkKbps float64
	// RTT is the base round-trip time, including any added_rtt_ms.
	RTT                  time.Duration
	Jitter               time.Duration
	LossRate             float64
	MeanLossBurstPackets float64
	// Queue is the queue limit as a time at the current rate. It applies if the direction's limit in bytes is 0.
	Queue                                time.Duration
	DownlinkQueueBytes, UplinkQueueBytes int
	HasCoDel                             bool
	MeanAggregationDelay                 time.Duration
	ReorderRate                          float64
	DuplicateRate                        float64
	TokenBucketBytes                     int
	// Trace replaces DownlinkKbps if it is not nil.
	Trace *link.Trace
	// Downloads share the downlink, and Uploads the uplink.
	Downloads, Uploads link.CrossTraffic
}

// LinkPhase gives a link its parameters from Start until the next phase.
type LinkPhase struct {
	Start time.Duration
	Link
}

// linkOverride is one period of one link change. It draws its values from its own stream.
type linkOverride struct {
	Interval
	change *LinkChange
	random stream
}

// planLink draws the participant's link from its class and applies the link changes. Where
// changes overlap, the later one in the file wins.
func (s *Scenario) planLink(participant *Participant) []LinkPhase {
	base := Link{MeanLossBurstPackets: 1}
	s.applyLinkFields(&base, &participant.LinkClass.LinkFields, participant.random.deriveStream("link", 0))
	if bounds := participant.LinkClass.BaseRateQueue; bounds != nil {
		random := participant.random.deriveStream("queue", 0)
		base.setQueueBytes(random.drawDuration(*bounds))
	}
	var overrides []linkOverride
	for index := range s.LinkChanges {
		change, random := &s.LinkChanges[index], participant.random.deriveStream("link change", index)
		if change.Type == ChangeSharedCapacityCurve || !change.Target.matches(participant) || random.drawFraction() >= change.ParticipantShare {
			continue
		}
		for number, interval := range change.drawIntervals(&random, s.Duration) {
			overrides = append(overrides, linkOverride{interval, change, random.deriveStream("values", number)})
		}
	}
	starts := []time.Duration{0}
	for _, override := range overrides {
		starts = append(starts, override.Start, override.End)
	}
	slices.Sort(starts)
	var phases []LinkPhase
	for _, start := range starts {
		parameters := base
		for _, override := range overrides {
			if override.Contains(start) {
				s.applyOverride(&parameters, override)
			}
		}
		if start < s.Duration && (len(phases) == 0 || parameters != phases[len(phases)-1].Link) {
			phases = append(phases, LinkPhase{start, parameters})
		}
	}
	return phases
}

// setQueueBytes limits each queue to the bytes that its present rate sends in duration.
func (l *Link) setQueueBytes(duration time.Duration) {
	getBytes := func(kbps float64) int { return max(link.MinQueueBytes, int(kbps*1000/8*duration.Seconds())) }
	l.DownlinkQueueBytes, l.UplinkQueueBytes = getBytes(l.DownlinkKbps), getBytes(l.UplinkKbps)
	if l.Trace != nil {
		l.DownlinkQueueBytes = getBytes(l.Trace.GetMeanKbps())
	}
}

// matches reports whether a link change applies. Only a host target applies to a host.
func (t Target) matches(participant *Participant) bool {
	switch {
	case t.Kind == TargetHost || participant.IsHost():
		return t.Kind == TargetHost && participant.IsHost() && t.Name == participant.Meeting.Group.Name
	case t.Kind == TargetProvider:
		return t.Name == participant.Provider.Name
	case t.Kind == TargetLinkClass:
		return t.Name == participant.LinkClass.Name
	default:
		return true
	}
}

// drawIntervals returns the periods in which the change applies to one participant.
func (c *LinkChange) drawIntervals(random *stream, duration time.Duration) []Interval {
	start, lastStart, limit := c.Start, min(c.End, duration), duration
	hold, pause := c.Hold, c.RestoreHold
	switch c.Type {
	case ChangeRandomSteps:
		start = random.drawDuration(DurationRange{c.Start, c.End})
	case ChangeTCPCrossTraffic:
		if limit = lastStart; c.Hold != nil {
			limit = min(limit, start+random.drawDuration(*c.Hold))
		}
		hold, pause = c.On, c.Off
	}
	if hold == nil {
		return []Interval{{start, limit}}
	}
	var intervals []Interval
	for start <= lastStart && start < limit {
		end := min(limit, start+random.drawDuration(*hold))
		intervals = append(intervals, Interval{start, end})
		if pause == nil {
			break
		}
		start = end + random.drawDuration(*pause)
	}
	return intervals
}

func (s *Scenario) applyOverride(parameters *Link, override linkOverride) {
	s.applyLinkFields(parameters, &override.change.LinkFields, override.random.deriveStream("fields", 0))
	if added := override.change.AddedRTT; added != nil {
		parameters.RTT += override.random.drawDuration(*added)
	}
	if override.change.Type != ChangeTCPCrossTraffic {
		return
	}
	traffic := &parameters.Downloads
	if override.change.Direction == DirectionUplink {
		traffic = &parameters.Uploads
	}
	if override.change.CongestionControl == CongestionControlCubic {
		traffic.CubicFlowCount++
	} else {
		traffic.RenoFlowCount++
	}
}

func (s *Scenario) applyLinkFields(parameters *Link, fields *LinkFields, random stream) {
	setRate := func(target *float64, bounds *Range) {
		if bounds != nil {
			*target = random.drawRate(*bounds)
		}
	}
	setDuration := func(target *time.Duration, bounds *DurationRange) {
		if bounds != nil {
			*target = random.drawDuration(*bounds)
		}
	}
	setRate(&parameters.DownlinkKbps, fields.DownlinkKbps)
	setRate(&parameters.UplinkKbps, fields.UplinkKbps)
	setDuration(&parameters.RTT, fields.RTT)
	setDuration(&parameters.Jitter, fields.Jitter)
	setRate(&parameters.LossRate, fields.LossRate)
	setDuration(&parameters.Queue, fields.Queue)
	setRate(&parameters.ReorderRate, fields.ReorderRate)
	setRate(&parameters.DuplicateRate, fields.DuplicateRate)
	if fields.MeanLossBurstPackets != nil {
		parameters.MeanLossBurstPackets = random.drawUniform(*fields.MeanLossBurstPackets)
	}
	if fields.QueueBytes != nil {
		parameters.DownlinkQueueBytes = int(random.drawUniform(*fields.QueueBytes))
		parameters.UplinkQueueBytes = parameters.DownlinkQueueBytes
	} else if fields.Queue != nil {
		parameters.DownlinkQueueBytes, parameters.UplinkQueueBytes = 0, 0
	}
	if fields.TokenBucketBytes != nil {
		parameters.TokenBucketBytes = int(random.drawUniform(*fields.TokenBucketBytes))
	}
	setDuration(&parameters.MeanAggregationDelay, fields.Aggregation)
	if fields.QueueDiscipline != "" {
		parameters.HasCoDel = fields.QueueDiscipline == QueueCoDel
	}
	if fields.TraceFile != "" || fields.DownlinkKbps != nil {
		parameters.Trace = s.traces[fields.TraceFile]
	}
}
