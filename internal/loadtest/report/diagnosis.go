package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/score"
)

// maxExampleCount is the number of sessions listed for each reason and each latency.
const maxExampleCount = 5

// Diagnosis says why sessions were not smooth, and which sessions to look at.
type Diagnosis struct {
	// Reasons has one entry for each condition that some session failed.
	Reasons []Finding      `json:"reasons"`
	Cohorts []score.Cohort `json:"cohorts"`
	// Slowest has the sessions with the highest samples of each latency.
	Slowest []Finding `json:"slowest"`
}

// Finding is a number of sessions with a common symptom, and the worst of them.
type Finding struct {
	Name     string    `json:"name"`
	Count    int       `json:"count"`
	Examples []Example `json:"examples"`
}

// Example is one session of a finding.
type Example struct {
	Session history.SessionID `json:"session"`
	Detail  string            `json:"detail"`

	severity float64
}

func diagnoseRun(summary *score.Summary) Diagnosis {
	reasons := map[score.Reason][]Example{}
	var firstFrames, faultFreezes, downshifts, upshifts []Example
	for index := range summary.Sessions {
		session := &summary.Sessions[index]
		for _, reason := range session.Reasons {
			reasons[reason] = append(reasons[reason], describeReason(session, reason))
		}
		if session.FirstFrame > 0 {
			firstFrames = append(firstFrames, describeDuration(session.ID, session.FirstFrame, ""))
		}
		if session.FaultFreeze > 0 {
			faultFreezes = append(faultFreezes, describeDuration(session.ID, session.FaultFreeze, ""))
		}
	}
	for _, shift := range summary.Shifts {
		example := describeDuration(shift.Session, shift.Duration, fmt.Sprintf(" at %.1f s, %.0f to %.0f kbps", shift.At.Seconds(), shift.FromKbps, shift.ToKbps))
		if shift.IsDown {
			downshifts = append(downshifts, example)
		} else {
			upshifts = append(upshifts, example)
		}
	}
	diagnosis := Diagnosis{Cohorts: summary.Cohorts}
	for _, reason := range score.Reasons {
		diagnosis.Reasons = appendFinding(diagnosis.Reasons, string(reason), reasons[reason])
	}
	diagnosis.Slowest = appendFinding(diagnosis.Slowest, "join_to_first_frame", firstFrames)
	diagnosis.Slowest = appendFinding(diagnosis.Slowest, "fault_freeze", faultFreezes)
	diagnosis.Slowest = appendFinding(diagnosis.Slowest, "downswitch", downshifts)
	diagnosis.Slowest = appendFinding(diagnosis.Slowest, "upswitch", upshifts)
	return diagnosis
}

func appendFinding(findings []Finding, name string, examples []Example) []Finding {
	if len(examples) == 0 {
		return findings
	}
	slices.SortStableFunc(examples, func(a, b Example) int { return cmp.Compare(b.severity, a.severity) })
	return append(findings, Finding{name, len(examples), slices.Clone(examples[:min(len(examples), maxExampleCount)])})
}

func describeDuration(id history.SessionID, duration time.Duration, suffix string) Example {
	return Example{id, score.FormatDuration(duration) + suffix, duration.Seconds()}
}

func describeReason(session *score.SessionScore, reason score.Reason) Example {
	describeShare := func(share float64, subject string) Example {
		return Example{session.ID, fmt.Sprintf("%.1f%% %s", 100*share, subject), share}
	}
	switch reason {
	case score.ReasonNotAdmitted:
		return describeDuration(session.ID, session.JoinDuration, "")
	case score.ReasonLateFirstPicture:
		return describeDuration(session.ID, session.FirstFrame, "")
	case score.ReasonLongMainFreeze:
		return describeDuration(session.ID, session.LongestMainFreeze, "")
	case score.ReasonMainFreezes:
		return describeShare(session.MainFreezeTime.Seconds()/session.MainTime.Seconds(), "frozen")
	case score.ReasonThumbnailFreezes:
		return describeShare(session.ThumbnailFreezeTime.Seconds()/session.ThumbnailTime.Seconds(), "frozen")
	case score.ReasonMissingPictures:
		return describeShare(1-session.GetRenderedShare(), "not rendered")
	case score.ReasonMedianDelay:
		return describeShare(float64(session.DelayedPictureCount)/float64(session.RenderedPictureCount), "delayed")
	case score.ReasonLowEnhancement:
		return Example{session.ID, fmt.Sprintf("ratio %.2f", session.GetEnhancementRatio()), -session.GetEnhancementRatio()}
	case score.ReasonStaleScreen:
		return describeShare(1-float64(session.TimelyScreenCount)/float64(session.ScreenSampleCount), "outdated")
	case score.ReasonMissingAudio:
		return describeShare(1-float64(session.TimelyAudioCount)/float64(session.ExpectedAudioCount), "missing or late")
	default:
		return Example{Session: session.ID, Detail: string(reason)}
	}
}
