package quality

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

const (
	// minCauseFreezeMs is the total of freezes from which a move, a takeover or KindUnknown is a cause.
	minCauseFreezeMs = 2000
	// freezeWeight is the time of reduced quality that is as harmful as a freeze, relative to that freeze.
	freezeWeight = 10
)

// Cause is a likely reason for impaired media.
type Cause struct {
	Kind Kind `json:"kind"`
	// ParticipantID owns the link or device.
	ParticipantID string `json:"participant_id,omitempty"`
	Server        string `json:"server,omitempty"`
	StartUnixMs   int64  `json:"start_unix_ms"`
	EndUnixMs     int64  `json:"end_unix_ms"`
	// AffectedCount includes ParticipantID. FreezeMs is the sum for these participants.
	AffectedCount int    `json:"affected_count"`
	FreezeMs      int64  `json:"freeze_ms"`
	Description   string `json:"description"`
}

func (c *Cause) computeImpact() int64 {
	return freezeWeight*c.FreezeMs + int64(c.AffectedCount)*max(c.EndUnixMs-c.StartUnixMs, minEpisodeMs)
}

// collectCauses joins the findings of each subject that are close in time.
func collectCauses(findings []*finding) []Cause {
	slices.SortStableFunc(findings, func(a, b *finding) int {
		return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.participantID, b.participantID), cmp.Compare(a.server, b.server), cmp.Compare(a.startMs, b.startMs))
	})
	causes := []Cause{}
	for len(findings) > 0 {
		count, endMs := 1, findings[0].endMs
		for ; count < len(findings) && findings[count].subject == findings[0].subject && findings[count].startMs <= endMs+maxEpisodeGapMs; count++ {
			endMs = max(endMs, findings[count].endMs)
		}
		cause := newCause(findings[:count], endMs)
		if cause.FreezeMs >= minCauseFreezeMs || !slices.Contains([]Kind{KindMove, KindTakeover, KindUnknown}, cause.Kind) {
			causes = append(causes, cause)
		}
		findings = findings[count:]
	}
	slices.SortStableFunc(causes, func(a, b Cause) int { return cmp.Compare(b.computeImpact(), a.computeImpact()) })
	return causes
}

func newCause(findings []*finding, endMs int64) Cause {
	first, affectedIDs := findings[0], map[string]struct{}{}
	cause := Cause{Kind: first.kind, ParticipantID: first.participantID, Server: first.server, StartUnixMs: first.startMs, EndUnixMs: endMs, Description: describeFinding(first)}
	for _, f := range findings {
		affectedIDs[f.session.ParticipantID] = struct{}{}
		for viewerID, freezeMs := range f.freezesMs {
			affectedIDs[viewerID] = struct{}{}
			cause.FreezeMs += freezeMs
		}
	}
	cause.AffectedCount = len(affectedIDs)
	return cause
}

func describeFinding(f *finding) string {
	participant, mean := fmt.Sprintf("%s (%s)", cmp.Or(f.session.Name, f.session.ParticipantID), f.session.Role), averagePeriods(f.periods)
	switch f.kind {
	case KindUplink:
		return fmt.Sprintf("The uplink of %s %s.", participant, describeLink(mean.UplinkLossPermille, mean.UplinkDeficitPermille))
	case KindDownlink:
		return fmt.Sprintf("The downlink of %s %s.", participant, describeLink(mean.DownlinkLossPermille, mean.DownlinkDeficitPermille))
	case KindRoundTrip:
		return fmt.Sprintf("The link of %s had a round trip of %d ms.", participant, mean.RoundTripMs)
	case KindCPU:
		return fmt.Sprintf("The CPU of %s was overloaded.", participant)
	case KindShared:
		return fmt.Sprintf("Most links to forwarder %s were impaired at once, so that server or a network that they share was congested.", f.server)
	case KindFailover:
		return fmt.Sprintf("Forwarder %s failed.", f.server)
	case KindMove:
		return fmt.Sprintf("The lesson was moved from forwarder %s.", f.server)
	case KindTakeover:
		return fmt.Sprintf("The lesson's gateway stopped, possibly with its forwarder, and %s took over.", f.server)
	default:
		return "Video froze without a reported problem of a link, a device or a server."
	}
}

func describeLink(lossPermille, deficitPermille uint32) string {
	const percent = permille / 100
	var symptoms []string
	if deficitPermille >= minImpairedDeficitPermille/2 {
		symptoms = append(symptoms, fmt.Sprintf("carried %d%% of the required rate", (permille-deficitPermille)/percent))
	}
	if lossPermille >= percent {
		symptoms = append(symptoms, fmt.Sprintf("lost %d%% of the packets", lossPermille/percent))
	}
	return strings.Join(symptoms, " and ")
}
