name: overlapping-faults
description: A second node fails while the first one's meetings recover. Later every control node crashes at once.
seed: 21
duration_s: 100
fault_exclusion_ms: 8000
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 5, gateway_count: 3, origin_share: 1}
meeting_groups:
- {name: classes, meeting_count: 20, size: [6, 22, 40], publisher_share: 0.25, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[0, 0], [8, 0.8], [90, 1]]}
churn: {rejoins_per_participant_minute: 0.5, rejoin_delay_s: [1, 5], camera_toggles_per_participant_minute: 0.5, mean_speaker_change_interval_s: 20, abrupt_leave_share: 0.3, dropped_acknowledgement_share: 0.05}
faults:
- {at_s: 12, type: kill, target: forwarder_with_most_viewers, restart_after_s: 6}
- {at_s: 12.6, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 26, type: pause, target: forwarder_with_most_viewers, duration_s: 6}
- {at_s: 26.3, type: kill, target: global_controller_leader, restart_after_s: 4, disk: stale}
- {at_s: 40, type: kill, target: forwarder_with_most_viewers, restart_after_s: 6}
- {at_s: 40.4, type: kill, target: gateway_with_most_meetings, restart_after_s: 6}
- {at_s: 54, type: partition, target: forwarder_with_most_viewers, peer: control_nodes, direction: inbound, duration_s: 5}
- {at_s: 54.5, type: kill, target: 'zone_controller:north', restart_after_s: 0.2}
- {at_s: 66, type: partition, target: gateway_with_most_meetings, peer: control_nodes, direction: outbound, duration_s: 5}
- {at_s: 80, type: kill, target: control_nodes, restart_after_s: 1}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0.01, max_roster_convergence_ms: 5000, max_fault_freeze_ms: 8000}
