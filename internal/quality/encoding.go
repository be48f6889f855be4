package quality

import (
	"encoding/json"
	"fmt"
	"slices"
)

// storedSummary is the format of the column summary_json.
type storedSummary struct {
	Forwarders []string `json:"f,omitempty"`
	// Each of Periods has its start relative to the end of the previous one, or to the summary's creation,
	// an index into Forwarders, and the values of listStoredMetrics without trailing zeros.
	Periods [][]int64 `json:"p,omitempty"`
	Events  []Event   `json:"e,omitempty"`
}

const periodHeaderLength = 2

// listStoredMetrics defines the stored order, so a new metric goes to the end.
func (p *Period) listStoredMetrics() []*uint32 {
	return []*uint32{
		&p.DurationMs, &p.RoundTripMs, &p.WatchedIndex, &p.ReceivedHeight, &p.SentHeight, &p.DownlinkLossPermille, &p.UplinkLossPermille,
		&p.DownlinkDeficitPermille, &p.UplinkDeficitPermille, &p.FreezeMs, &p.FreezeCount, &p.CPULimitPermille,
	}
}

func encodeSummary(summary *Summary, createdUnixMs int64) string {
	stored, baseMs := storedSummary{Events: summary.Events}, createdUnixMs
	for _, period := range summary.Periods {
		if !slices.Contains(stored.Forwarders, period.Forwarder) {
			stored.Forwarders = append(stored.Forwarders, period.Forwarder)
		}
		values := []int64{period.StartUnixMs - baseMs, int64(slices.Index(stored.Forwarders, period.Forwarder))}
		for _, metric := range period.listStoredMetrics() {
			values = append(values, int64(*metric))
		}
		for len(values) > periodHeaderLength && values[len(values)-1] == 0 {
			values = values[:len(values)-1]
		}
		stored.Periods, baseMs = append(stored.Periods, values), period.getInterval().endMs
	}
	encoded, _ := json.Marshal(stored) // It has only strings and integers.
	return string(encoded)
}

func decodeSummary(encoded string, createdUnixMs int64) (Summary, error) {
	var stored storedSummary
	err := json.Unmarshal([]byte(encoded), &stored)
	summary, baseMs := Summary{Periods: make([]Period, len(stored.Periods)), Events: stored.Events}, createdUnixMs
	for periodIndex, values := range stored.Periods {
		if len(values) < periodHeaderLength || uint64(values[1]) >= uint64(len(stored.Forwarders)) {
			return Summary{}, fmt.Errorf("period %d of a quality summary has no valid forwarder index", periodIndex)
		}
		period := &summary.Periods[periodIndex]
		period.StartUnixMs, period.Forwarder = baseMs+values[0], stored.Forwarders[values[1]]
		for index, metric := range period.listStoredMetrics() {
			if periodHeaderLength+index < len(values) {
				*metric = uint32(values[periodHeaderLength+index])
			}
		}
		baseMs = period.getInterval().endMs
	}
	return summary, err
}
