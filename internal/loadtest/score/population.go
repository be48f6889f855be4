package score

import (
	"maps"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// AllLinkClasses is the key of the whole population.
const AllLinkClasses = "(all)"

// Ratio is a figure with the sums behind it, so that several runs can be pooled.
type Ratio struct {
	Numerator   float64 `json:"numerator"`
	Denominator float64 `json:"denominator"`
}

// Add returns the ratio of the pooled sums.
func (r Ratio) Add(other Ratio) Ratio {
	return Ratio{r.Numerator + other.Numerator, r.Denominator + other.Denominator}
}

// GetValue returns the quotient, which is NaN without samples.
func (r Ratio) GetValue() float64 { return r.Numerator / r.Denominator }

// Population holds those of scenario.PopulationMetrics that have samples, by link class and then by name.
type Population map[string]map[string]Ratio

func (p Population) addRatio(participant *scenario.Participant, name string, value Ratio) {
	if value.Denominator == 0 {
		return
	}
	for _, linkClass := range []string{AllLinkClasses, participant.LinkClass.Name} {
		if p[linkClass] == nil {
			p[linkClass] = map[string]Ratio{}
		}
		p[linkClass][name] = p[linkClass][name].Add(value)
	}
}

// mediaTotals covers every requested tile and all speech of a session, without any exclusion but a subscription's first 2 s.
type mediaTotals struct {
	mainTime, mainFrozenTime, thumbnailTime, thumbnailFrozenTime time.Duration
	speechTime, missingSpeechTime                                time.Duration
	mainRenderedBytes                                            int64
}

func (v *viewer) measureMediaTotals() (totals mediaTotals) {
	for _, s := range v.spans {
		period, pictures := makeInterval(s.getChangeTime()+changeExclusion, v.getLastCapture(s)), v.getSpanPictures(s)
		frozenTime := intervals(pictures.findGaps(intervals{period}, freezeThreshold)).GetDuration()
		if !s.isMain {
			totals.thumbnailTime += period.GetDuration()
			totals.thumbnailFrozenTime += frozenTime
			continue
		}
		totals.mainTime += period.GetDuration()
		totals.mainFrozenTime += frozenTime
		for _, current := range pictures.selectCaptured(period) {
			if current.isRendered {
				totals.mainRenderedBytes += int64(current.payloadBytes)
			}
		}
	}
	expectedCount, timelyCount := v.countAudioFrames(0, Never, func(speaker *viewer) intervals {
		return intervals{makeInterval(0, max(v.scoredFrom, speaker.admittedAt)+changeExclusion)}
	})
	totals.speechTime = time.Duration(expectedCount) * scenario.AudioFrameInterval
	totals.missingSpeechTime = time.Duration(expectedCount-timelyCount) * scenario.AudioFrameInterval
	return totals
}

// summarizePopulation requires t.Sessions to be indexed by session ID.
func (t *Tally) summarizePopulation() Population {
	p := Population{}
	for index := range t.Sessions {
		participant, totals := t.Sessions[index].Participant, t.Sessions[index].mediaTotals
		p.addRatio(participant, "main_frozen_s_per_hour", Ratio{totals.mainFrozenTime.Seconds(), totals.mainTime.Hours()})
		p.addRatio(participant, "thumbnail_frozen_s_per_hour", Ratio{totals.thumbnailFrozenTime.Seconds(), totals.thumbnailTime.Hours()})
		p.addRatio(participant, "missing_audio_s_per_hour", Ratio{totals.missingSpeechTime.Seconds(), totals.speechTime.Hours()})
		p.addRatio(participant, "main_rendered_kbps", Ratio{float64(totals.mainRenderedBytes) * 8 / 1000, totals.mainTime.Seconds()})
	}
	for _, shift := range t.Shifts {
		name, lateCount := "late_upshift_share", 0.0
		if shift.IsDown {
			name = "late_downshift_share"
		}
		if shift.Duration > ShiftDeadline {
			lateCount = 1
		}
		p.addRatio(t.Sessions[shift.Session].Participant, name, Ratio{lateCount, 1})
	}
	maps.Copy(t.ratios, p[AllLinkClasses])
	return p
}
