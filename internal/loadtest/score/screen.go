package score

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
)

// screenDeadline, plus the transfer time of one slide, is the highest age of a displayed screen.
const screenDeadline = time.Second

// measureScreenAges samples, at the screen's frame rate and until horizon, the age of the newest
// picture that the viewer has of it. It counts the samples within the deadline in quality.
func (v *viewer) measureScreenAges(quality *Quality, horizon time.Duration) (ages []time.Duration) {
	m, media := v.meeting, v.meeting.Plan.Scenario.Media.GetScreen()
	for _, share := range m.records.Screen {
		host := m.findViewer(m.records.Members[0].FindSession(share.Start).ID)
		if !v.isAdmitted || !host.isAdmitted || v.Participant.IsHost() {
			continue
		}
		share = share.Intersect(makeInterval(max(v.getConnectionTime(), host.getConnectionTime()), min(horizon, v.GetActualEnd(), host.GetActualEnd())))
		exclusions := v.listPathExclusions(host, m.screenKbps+m.audioKbps)
		for at := share.Start; at < share.End; at += media.GetFrameInterval() {
			linkKbps := min(v.link.getLowestDownlinkKbps(at, referenceWindow), host.link.uplinkKbps.getLowest(at, referenceWindow))
			spareKbps := linkKbps*referenceCapacityShare - (m.getPriorityKbps(v.Participant, at) - m.screenKbps)
			if spareKbps < m.screenKbps {
				continue
			}
			maxAge := screenDeadline + v.getPropagation(host, at) + time.Duration(float64(media.SlideBytes)*8/spareKbps*float64(time.Millisecond))
			if at-maxAge < share.Start || exclusions.Overlaps(makeInterval(at-maxAge, at)) {
				continue
			}
			age := at - share.Start
			if newest := findLatest(v.ScreenPictures, at, func(picture *history.ScreenPicture) time.Duration { return picture.CompletedAt }); newest != nil {
				age = min(age, at-newest.CapturedAt)
			}
			if quality.ScreenSampleCount++; age <= maxAge {
				quality.TimelyScreenCount++
			}
			ages = append(ages, age)
		}
	}
	return ages
}
