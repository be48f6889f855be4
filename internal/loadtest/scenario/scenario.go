package scenario

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
)

// Scenario is a parsed and validated scenario file, with the defaults applied.
type Scenario struct {
	Name           string          `key:"name,required"`
	Description    string          `key:"description"`
	Seed           uint64          `key:"seed"`
	Duration       time.Duration   `key:"duration_s,required,positive"`
	FaultExclusion time.Duration   `key:"fault_exclusion_ms"`
	Cluster        Cluster         `key:"cluster,required"`
	Media          Media           `key:"media"`
	Layouts        []Layout        `key:"layouts,named"`
	LinkClasses    []LinkClass     `key:"link_classes,named"`
	ProviderGroups []ProviderGroup `key:"provider_groups"`
	MeetingGroups  []MeetingGroup  `key:"meeting_groups,required"`
	Churn          Churn           `key:"churn"`
	LinkChanges    []LinkChange    `key:"link_changes"`
	Events         []Event         `key:"events"`
	Faults         []Fault         `key:"faults"`
	ClusterChanges []ClusterChange `key:"cluster_changes"`
	PassCriteria   []NamedValue    `key:"pass_criteria,named"`

	// Source holds the input from which Parse builds this scenario again.
	Source Source
	traces map[string]*link.Trace
}

// Source is the text of a scenario file and of the trace files that it names.
type Source struct {
	FileName string `json:"file_name"`
	Text     string `json:"text"`
	// TraceFiles maps each value of trace_file to the content of that file.
	TraceFiles map[string]string `json:"trace_files,omitempty"`
}

// NamedValue is one entry of a mapping from names to numbers, in file order.
type NamedValue struct {
	Name  string
	Value float64
}

// Range is a number or a [min, max] pair. Min never exceeds Max.
type Range struct{ Min, Max float64 }

// DurationRange is a duration or a [min, max] pair. Min never exceeds Max.
type DurationRange struct{ Min, Max time.Duration }

// Curve is a piecewise linear function of time. Its times never decrease.
type Curve []CurvePoint

// CurvePoint is one [time_s, value] pair.
type CurvePoint struct {
	At    time.Duration
	Value float64
}

// Cluster describes the server processes. A core count of 0 means no CPU pinning.
type Cluster struct {
	Zones              []Zone `key:"zones,required"`
	ShardCount         int    `key:"shard_count"`
	CoresPerForwarder  int    `key:"cores_per_forwarder,positive"`
	ForwarderCoreCount int    `key:"forwarder_core_count,positive"`
	ControlCoreCount   int    `key:"control_core_count,positive"`
	HarnessCoreCount   int    `key:"harness_core_count,positive"`
	// ForwarderEgressLimitMbps is an IP-level rate; 0 means no limit.
	ForwarderEgressLimitMbps float64       `key:"forwarder_egress_limit_mbps,positive"`
	LoadReportDelay          time.Duration `key:"load_report_delay_ms"`
	InterZoneRTT             time.Duration `key:"inter_zone_rtt_ms"`
	OverflowStartupDelay     time.Duration `key:"overflow_startup_delay_s"`
	Rebalancing              bool          `key:"rebalancing"`
}

// Zone roles.
const (
	RoleHome     = "home"
	RoleOverflow = "overflow"
)

// Zone is one zone of the cluster.
type Zone struct {
	Name           string  `key:"name,required"`
	Role           string  `key:"role,required"`
	ForwarderCount int     `key:"forwarder_count,required,positive"`
	OriginShare    float64 `key:"origin_share,share"`
	// GatewayCount is 0 if the scenario leaves it to the bench.
	GatewayCount int `key:"gateway_count,positive"`
	// InitialForwarderCount equals ForwarderCount if the scenario omits it.
	InitialForwarderCount    int           `key:"initial_forwarder_count"`
	RemainingForwardersStart time.Duration `key:"remaining_forwarders_start_s"`
}

// Media describes the synthetic streams.
type Media struct {
	CumulativeLayerKbps      []float64     `key:"cumulative_layer_kbps,positive"`
	FrameRate                float64       `key:"frame_rate,positive"`
	MaxPayloadBytes          int           `key:"max_payload_bytes,positive"`
	MaxDatagramBytes         int           `key:"max_datagram_bytes,positive"`
	FrameSizeVariation       float64       `key:"frame_size_variation"`
	KeyframeSizeRatio        float64       `key:"keyframe_size_ratio,positive"`
	PeriodicKeyframeInterval time.Duration `key:"periodic_keyframe_interval_s,positive"`
	MinKeyframeInterval      time.Duration `key:"min_keyframe_interval_ms"`
	// KSVC makes the cameras send L3T1_KEY instead of L3T1. With OmitCameraSSRCs, their offers have only RIDs.
	KSVC            bool `key:"ksvc"`
	OmitCameraSSRCs bool `key:"omit_camera_ssrcs"`
	// TemporalLayers makes the cameras send three temporal layers, as in L3T3.
	TemporalLayers bool `key:"temporal_layers"`
	// AudioKbps is the payload rate of the current speaker's audio; 0 means no audio.
	AudioKbps float64 `key:"audio_kbps"`
	// A shared screen has one layer. ScreenKbps is its mean payload rate, and includes a keyframe of
	// SlideBytes at each SlideInterval.
	ScreenKbps      float64       `key:"screen_kbps,positive"`
	ScreenFrameRate float64       `key:"screen_frame_rate,positive"`
	SlideBytes      int           `key:"slide_bytes,positive"`
	SlideInterval   time.Duration `key:"slide_interval_s,positive"`
}

// Layout is a main tile up to MainMaxLayer and ThumbnailCount tiles at layer 0.
type Layout struct {
	Name           string
	MainMaxLayer   int `key:"main_max_layer,required"`
	ThumbnailCount int `key:"thumbnail_count"`
}

// LinkFields are the link properties that a class defines and a link change overrides.
// A nil field is omitted.
type LinkFields struct {
	DownlinkKbps         *Range         `key:"downlink_kbps"`
	UplinkKbps           *Range         `key:"uplink_kbps"`
	RTT                  *DurationRange `key:"rtt_ms"`
	Jitter               *DurationRange `key:"jitter_ms"`
	LossRate             *Range         `key:"loss_rate,share"`
	MeanLossBurstPackets *Range         `key:"mean_loss_burst_packets,positive"`
	Queue                *DurationRange `key:"queue_ms"`
	QueueDiscipline      string         `key:"queue_discipline"`
	Aggregation          *DurationRange `key:"aggregation_ms"`
	QueueBytes           *Range         `key:"queue_bytes,positive"`
	ReorderRate          *Range         `key:"reorder_rate,share"`
	DuplicateRate        *Range         `key:"duplicate_rate,share"`
	TokenBucketBytes     *Range         `key:"token_bucket_bytes"`
	TraceFile            string         `key:"trace_file"`
}

// Values of LinkFields.QueueDiscipline.
const (
	QueueTailDrop = "tail_drop"
	QueueCoDel    = "codel"
)

// LinkClass is a population of access links.
type LinkClass struct {
	Name  string
	Share float64 `key:"share,required,share"`
	// BaseRateQueue sizes the queues as a time at the class's rates. They keep that size in bytes when a rate changes.
	BaseRateQueue *DurationRange `key:"base_rate_queue_ms"`
	LinkFields    `key:",inline"`
}

// ProviderGroup is a population of participants with a common source address range.
type ProviderGroup struct {
	Name        string        `key:"name,required"`
	Share       float64       `key:"share,required,share"`
	SharedQueue time.Duration `key:"shared_queue_ms,positive"`
}

// Media modes of a meeting group.
const (
	MediaFull       = "full"
	MediaFirstFrame = "first_frame"
	MediaNone       = "none"
)

// Units of arrival and departure.
const (
	UnitParticipant = "participant"
	UnitMeeting     = "meeting"
)

// MeetingGroup is a population of meetings.
type MeetingGroup struct {
	Name         string `key:"name,required"`
	MeetingCount int    `key:"meeting_count,required,positive"`
	// Size is [min, mode, max] of a triangular distribution.
	Size []int `key:"size,required,positive"`
	// DeclaredSize is 0 if the meetings declare no size.
	DeclaredSize        int           `key:"declared_size,positive"`
	PublisherShare      float64       `key:"publisher_share,required,share"`
	LayoutShares        []NamedValue  `key:"layout_shares,required,named,share"`
	ArrivalCDF          Curve         `key:"arrival_cdf,required,share"`
	DepartureCDF        Curve         `key:"departure_cdf,share"`
	ArrivalUnit         string        `key:"arrival_unit"`
	DepartureUnit       string        `key:"departure_unit"`
	MemberArrivalSpread time.Duration `key:"member_arrival_spread_s"`
	MediaMode           string        `key:"media_mode"`
	// OpenMicrophoneShare of the members are unmuted while they do not speak. NoisyMicrophoneShare of
	// those send audible noise all the time, and the others silence.
	OpenMicrophoneShare  float64 `key:"open_microphone_share,share"`
	NoisyMicrophoneShare float64 `key:"noisy_microphone_share,share"`
	// HostRateFactor multiplies the rates of the host's camera. It is 0 if the scenario omits it.
	HostRateFactor float64 `key:"host_rate_factor,positive"`
	// RosterChurnFactor multiplies the rates of RosterChurn. Nil means 1.
	RosterChurnFactor *float64 `key:"roster_churn_factor"`
}

// Churn holds the rates of the Poisson processes that run during a meeting. A zero disables one.
type Churn struct {
	RejoinsPerMinute            float64       `key:"rejoins_per_participant_minute"`
	RejoinDelay                 DurationRange `key:"rejoin_delay_s"`
	CameraTogglesPerMinute      float64       `key:"camera_toggles_per_participant_minute"`
	PageChangesPerMinute        float64       `key:"page_changes_per_participant_minute"`
	AddressChangesPerMinute     float64       `key:"address_changes_per_participant_minute"`
	MeanSpeakerChangeInterval   time.Duration `key:"mean_speaker_change_interval_s"`
	AbruptLeaveShare            float64       `key:"abrupt_leave_share,share"`
	DroppedAcknowledgementShare float64       `key:"dropped_acknowledgement_share,share"`
	RosterChurn                 `key:",inline"`
}

// Types of link change.
const (
	ChangeStep                = "step"
	ChangeRandomSteps         = "random_steps"
	ChangeSharedCapacityCurve = "shared_capacity_curve"
	ChangeTCPCrossTraffic     = "tcp_cross_traffic"
)

// Values of LinkChange.CongestionControl and LinkChange.Direction.
const (
	CongestionControlReno  = "reno"
	CongestionControlCubic = "cubic"
	DirectionDownlink      = "downlink"
	DirectionUplink        = "uplink"
)

// LinkChange alters the links of the participants that Target selects.
type LinkChange struct {
	Type   string `key:"type,required"`
	Target Target `key:"target"`
	// At and Start are synonyms; after parsing both hold the start time.
	At    time.Duration `key:"at_s"`
	Start time.Duration `key:"start_s"`
	// End is the scenario's duration if omitted.
	End time.Duration `key:"end_s"`
	// ParticipantShare is 1 if omitted.
	ParticipantShare    float64        `key:"participant_share,share"`
	Hold                *DurationRange `key:"hold_s,positive"`
	RestoreHold         *DurationRange `key:"restore_hold_s"`
	AddedRTT            *DurationRange `key:"added_rtt_ms"`
	KbpsPerActiveMember Curve          `key:"kbps_per_active_member"`
	On                  *DurationRange `key:"on_s,positive"`
	Off                 *DurationRange `key:"off_s"`
	CongestionControl   string         `key:"congestion_control"`
	Direction           string         `key:"direction"`
	LinkFields          `key:",inline"`
}

// Types of event.
const (
	EventEnableCameras          = "enable_cameras"
	EventRepeatKeyframeRequests = "repeat_keyframe_requests"
	EventPromoteViewer          = "promote_viewer_to_speaker"
	EventShareScreen            = "share_screen"
	EventOpenRooms              = "open_rooms"
)

// AllGroups is the value of Event.Group that selects every meeting group.
const AllGroups = "all"

// Event is a change of client behavior in the meetings of one group.
type Event struct {
	At    time.Duration `key:"at_s,required"`
	Type  string        `key:"type,required"`
	Group string        `key:"group"`
	// Duration is the scenario's duration if omitted.
	Duration       time.Duration `key:"duration_s,positive"`
	Spread         time.Duration `key:"spread_s"`
	PublisherShare float64       `key:"publisher_share,share"`
	// ParticipantShare is 1 if omitted.
	ParticipantShare  float64 `key:"participant_share,share"`
	RequestsPerSecond float64 `key:"requests_per_s,positive"`
	RoomSize          int     `key:"room_size,positive"`
}

// Types of fault.
const (
	FaultKill             = "kill"
	FaultPowerLoss        = "power_loss"
	FaultSlowDisk         = "slow_disk"
	FaultPause            = "pause"
	FaultPartition        = "partition"
	FaultRollingRestart   = "rolling_restart"
	FaultCPUThrottle      = "cpu_throttle"
	FaultDelayLoadReports = "delay_load_reports"
)

// Values of Fault.Peer, Fault.Direction and Fault.Disk.
const (
	PeerControlNodes  = "control_nodes"
	PeerOtherZones    = "other_zones"
	DirectionBoth     = "both"
	DirectionInbound  = "inbound"
	DirectionOutbound = "outbound"
	DiskEmpty         = "empty"
	DiskStale         = "stale"
)

// Fault is one injected failure. The bench resolves Target at time At.
type Fault struct {
	At       time.Duration `key:"at_s,required"`
	Type     string        `key:"type,required"`
	Target   Target        `key:"target,required"`
	Duration time.Duration `key:"duration_s,positive"`
	// RestartAfter is nil if the target stays down.
	RestartAfter *time.Duration `key:"restart_after_s"`
	// Disk is empty if the target restarts with its disk intact.
	Disk                  string        `key:"disk"`
	Peer                  string        `key:"peer"`
	Direction             string        `key:"direction"`
	TargetCount           int           `key:"target_count,positive"`
	Interval              time.Duration `key:"interval_s"`
	TerminationTimeout    time.Duration `key:"termination_timeout_s"`
	FractionOfRecentUsage float64       `key:"fraction_of_recent_usage,positive,share"`
	Delay                 time.Duration `key:"delay_ms"`
	// RackSize is the number of forwarders of a TargetForwarderRack.
	RackSize int `key:"rack_size,positive"`
}

// Target is KIND or KIND:NAME. The zero value selects every participant.
type Target struct{ Kind, Name string }

// Kinds of target of a link change.
const (
	TargetProvider  = "provider"
	TargetLinkClass = "link_class"
	TargetHost      = "host"
)

// Kinds of target of a fault.
const (
	TargetForwarderWithMostViewers = "forwarder_with_most_viewers"
	TargetForwarderReceivingHost   = "forwarder_receiving_host"
	TargetForwarderRack            = "forwarder_rack"
	TargetGatewayWithMostMeetings  = "gateway_with_most_meetings"
	TargetGlobalControllerLeader   = "global_controller_leader"
	TargetGlobalControllerFollower = "global_controller_follower"
	TargetZoneController           = "zone_controller"
	TargetZone                     = "zone"
	TargetControlNodes             = "control_nodes"
	TargetAllNodes                 = "all_nodes"
	TargetPrevious                 = "previous_target"
)

// HasAllControlNodes reports whether the target includes every controller and gateway.
func (t Target) HasAllControlNodes() bool {
	return t.Kind == TargetControlNodes || t.Kind == TargetAllNodes
}

// String returns the target as a scenario file spells it.
func (t Target) String() string {
	if t.Name == "" {
		return t.Kind
	}
	return t.Kind + ":" + t.Name
}
