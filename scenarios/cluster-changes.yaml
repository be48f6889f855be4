name: cluster-changes
description: Each kind of change of a running cluster, with the busiest forwarder killed in its middle.
seed: 41
duration_s: 125
fault_exclusion_ms: 3000
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 0.6}
  - {name: south, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 0.2}
  - {name: west, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 0.2}
  - {name: east, role: home, forwarder_count: 3, gateway_count: 2}
meeting_groups:
- {name: classes, meeting_count: 40, size: [6, 22, 60], publisher_share: 0.25, layout_shares: {speaker_with_strip: 0.6, speaker_only: 0.4}, arrival_cdf: [[0, 0], [10, 0.7], [90, 1]]}
churn: {rejoins_per_participant_minute: 0.5, rejoin_delay_s: [1, 5], camera_toggles_per_participant_minute: 0.5, mean_speaker_change_interval_s: 20, abrupt_leave_share: 0.3, dropped_acknowledgement_share: 0.05}
cluster_changes:
- {at_s: 15, type: add_zone, zone: east}
- {at_s: 30, type: move_zone_controller, zone: north}
- {at_s: 45, type: move_global_leader}
- {at_s: 60, type: add_global_controllers}
- {at_s: 75, type: set_lease_durations, node_lease_ms: 500, zone_lease_ms: 7000}
- {at_s: 88, type: set_lease_durations, node_lease_ms: 400, zone_lease_ms: 5000}
- {at_s: 102, type: remove_zone, zone: west}
faults:
- {at_s: 16, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
- {at_s: 31, type: kill, target: 'forwarder_rack:north', rack_size: 1, restart_after_s: 3}
- {at_s: 46, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
- {at_s: 61, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
- {at_s: 76, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
- {at_s: 89, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
- {at_s: 107, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
pass_criteria: {max_safety_violation_count: 0, min_unaffected_smooth_session_share: 0.97, max_refused_session_share: 0.01, max_roster_convergence_ms: 5000, max_fault_freeze_p50_ms: 800, max_fault_freeze_ms: 3000}
