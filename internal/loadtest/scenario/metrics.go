package scenario

import (
	"fmt"
	"slices"
	"strings"
)

// Percentiles are the percentiles that a report gives for every distribution.
var Percentiles = []int{50, 90, 95, 99}

// durationDistributions each yield NAME_ms, the maximum, and NAME_pNN_ms.
var durationDistributions = []string{
	"join_acknowledgement", "join_to_first_frame", "explicit_refusal", "picture_delay", "speaker_switch",
	"downswitch", "downswitch_less_fault_freeze", "upswitch", "fault_freeze", "fault_to_first_frame", "migration_freeze", "roster_convergence",
	"screen_age", "browser_join_to_first_frame", "browser_fault_freeze", "browser_audio_offset",
	StormPrefix + "join_acknowledgement", StormPrefix + "join_to_first_frame",
}

// countDistributions each yield NAME, the maximum, and NAME_pNN.
var countDistributions = []string{"layer_reversals_per_subscription_minute", "recovery_keyframes_per_publisher"}

// PopulationMetrics are the figures that a report also gives for each link class.
var PopulationMetrics = []string{
	"main_frozen_s_per_hour", "thumbnail_frozen_s_per_hour", "missing_audio_s_per_hour", "main_rendered_kbps", "late_downshift_share", "late_upshift_share",
}

var scalarMetrics = []string{
	"safety_violation_count", "promise_violation_count", "sent_layer_violation_count",
	"session_count", "admitted_session_count", "late_admitted_session_count", "smooth_session_count", "evicted_session_count",
	"smooth_session_share", "smooth_session_share_per_cohort", "unaffected_smooth_session_share",
	"admitted_smooth_session_share", "admitted_smooth_session_share_before_event",
	"refused_session_share", "unanswered_join_count", "admission_share_for_members_of_active_classes",
	"aggregate_enhancement_ratio", "enhancement_ratio_at_nominal_rates", "rendered_picture_share", "main_freeze_share", "thumbnail_freeze_share",
	"timely_audio_share", "timely_screen_share", "clean_link_repair_share", "clean_uplink_repair_share",
	"peak_smooth_viewers", "smooth_viewers_per_core", "viewers_per_forwarder_core",
	"payload_mbps_per_forwarder_core", "media_packets_per_s_per_forwarder_core",
	"server_cpu_cores", "forwarder_cpu_cores", "control_cpu_cores", "server_memory_bytes", "forwarder_memory_bytes", "control_memory_bytes",
	"downswitch_count", "impossible_downswitch_count", "downswitch_share_within_2s", "downswitch_share_within_5s",
	"upswitch_count", "upswitch_share_within_2s", "upswitch_share_within_5s",
	"publisher_keyframes_per_10s", "faulted_viewer_count", "fault_cpu_ms_per_viewer", "recovery_uplink_drop_share",
	"forwarder_peak_to_mean_load", "overloaded_forwarder_count", "overload_base_layer_freeze_count", "unaffected_base_layer_freeze_count",
	"shared_link_utilization", "shared_link_drop_share", "shared_link_throughput_variation", "recovery_to_reference_s",
	"moved_meeting_count", "moves_per_meeting", "split_small_meeting_share", "origin_zone_share",
	"roster_bytes_per_participant", "overflow_start_count", "overflow_activation_s",
	"browser_freeze_share", "browser_frame_rate", "browser_concealed_audio_share", "browser_uplink_datagrams_per_s", "viewer_uplink_datagrams_per_s",
	"generator_scheduling_delay_p99_ms", "generator_socket_drop_count",
}

// ListMetricNames returns the name of every metric that a pass criterion may bound, sorted.
func ListMetricNames() []string {
	names := slices.Concat(scalarMetrics, rosterMetrics, PopulationMetrics)
	for unit, distributions := range map[string][]string{"_ms": slices.Concat(durationDistributions, rosterDistributions, roomDistributions), "": countDistributions} {
		for _, name := range distributions {
			names = append(names, name+unit)
			for _, percentile := range Percentiles {
				names = append(names, fmt.Sprintf("%s_p%d%s", name, percentile, unit))
			}
		}
	}
	slices.Sort(names)
	return names
}

// Criterion is an inclusive bound on one metric.
type Criterion struct {
	// Name is max_METRIC or min_METRIC.
	Name      string
	Metric    string
	IsMaximum bool
	Bound     float64
}

// IsSatisfiedBy reports whether value is within the bound.
func (c Criterion) IsSatisfiedBy(value float64) bool {
	if c.IsMaximum {
		return value <= c.Bound
	}
	return value >= c.Bound
}

// IsDeliberateOverload reports whether the pass criteria judge smoothness among the admitted sessions only.
func (s *Scenario) IsDeliberateOverload() bool {
	return slices.ContainsFunc(s.ListCriteria(), func(criterion Criterion) bool {
		return strings.HasPrefix(criterion.Metric, "admitted_smooth_session_share")
	})
}

// ListCriteria returns the pass criteria in file order.
func (s *Scenario) ListCriteria() []Criterion {
	var criteria []Criterion
	for _, entry := range s.PassCriteria {
		if criterion, err := parseCriterion(entry); err == nil {
			criteria = append(criteria, criterion)
		}
	}
	return criteria
}

func parseCriterion(entry NamedValue) (Criterion, error) {
	direction, metric, _ := strings.Cut(entry.Name, "_")
	if direction != "max" && direction != "min" {
		return Criterion{}, fmt.Errorf("expected max_METRIC or min_METRIC, got %q", entry.Name)
	}
	names := ListMetricNames()
	index, isKnown := slices.BinarySearch(names, metric)
	if !isKnown {
		neighbors := names[max(0, index-2):min(len(names), index+2)]
		return Criterion{}, fmt.Errorf("unknown metric %q; the nearest names are %s", metric, strings.Join(neighbors, ", "))
	}
	return Criterion{Name: entry.Name, Metric: metric, IsMaximum: direction == "max", Bound: entry.Value}, nil
}
