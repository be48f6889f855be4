package signaling

import "time"

const (
	// QualityReportInterval separates a client's reports while its media is unimpaired.
	QualityReportInterval = 2 * time.Minute
	// ImpairedQualityReportInterval separates them otherwise.
	ImpairedQualityReportInterval = 20 * time.Second
	// MaxQualityPeriodCount limits QualityReport.Periods.
	MaxQualityPeriodCount = 32
)

// QualityReport has the periods since the client's previous report, in order. It has no answer. A client also
// reports 20 s after its join and before it leaves. Browsers sample every 5 s, and the Go client reports only the round
// trip and its downlink. The owner merges a session's reports into at most 48 periods and 16 server changes.
type QualityReport struct {
	Periods []QualityPeriod `json:"periods"`
}

// QualityPeriod starts AgeMs before its report is sent, so the client's wall clock does not matter.
type QualityPeriod struct {
	AgeMs uint32 `json:"age_ms"`
	QualityMetrics
}

// QualityMetrics describes a client's media during DurationMs. A metric that the client does not measure is zero.
type QualityMetrics struct {
	DurationMs uint32 `json:"duration_ms"`
	// WatchedIndex is the Member.Index of the camera that froze longest, or else of the largest received one.
	// FreezeMs and FreezeCount concern that camera's times of 400 ms or more without a frame.
	WatchedIndex uint32 `json:"watched_index,omitempty"`
	FreezeMs     uint32 `json:"freeze_ms,omitempty"`
	FreezeCount  uint32 `json:"freeze_count,omitempty"`
	// ReceivedHeight and SentHeight are those of the highest camera layers, in pixels.
	ReceivedHeight uint32 `json:"received_height,omitempty"`
	SentHeight     uint32 `json:"sent_height,omitempty"`
	RoundTripMs    uint32 `json:"round_trip_ms,omitempty"`
	// A loss is counted before its repair. A browser measures its downlink only while it receives video.
	DownlinkLossPermille uint32 `json:"downlink_loss_permille,omitempty"`
	UplinkLossPermille   uint32 `json:"uplink_loss_permille,omitempty"`
	// A deficit is the share of the media's rate that exceeds the link's estimated capacity.
	DownlinkDeficitPermille uint32 `json:"downlink_deficit_permille,omitempty"`
	UplinkDeficitPermille   uint32 `json:"uplink_deficit_permille,omitempty"`
	// CPULimitPermille is the share of the time in which the client's CPU limited the video.
	CPULimitPermille uint32 `json:"cpu_limit_permille,omitempty"`
}
