name: machine-faults
description: Members join and leave while whole machines lose power, are cut off in one direction, or are replaced.
seed: 22
duration_s: 270
fault_exclusion_ms: 14000
cluster:
  zones:
  - {name: a, role: home, forwarder_count: 2, origin_share: 0.4}
  - {name: b, role: home, forwarder_count: 2, origin_share: 0.3}
  - {name: c, role: home, forwarder_count: 2, origin_share: 0.3}
meeting_groups:
- {name: classes, meeting_count: 18, size: [6, 18, 36], publisher_share: 0.15, layout_shares: {speaker_with_strip: 0.3, speaker_only: 0.4, phone: 0.3}, arrival_cdf: [[0, 0], [10, 0.7], [250, 1]]}
- {name: rosters, meeting_count: 80, size: [6, 18, 36], publisher_share: 0.15, media_mode: none, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [10, 0.5], [250, 1]]}
churn: {rejoins_per_participant_minute: 1, rejoin_delay_s: [1, 5], camera_toggles_per_participant_minute: 0.3, mean_speaker_change_interval_s: 20, abrupt_leave_share: 0.3, dropped_acknowledgement_share: 0.05}
faults:
- {at_s: 20, type: kill, target: global_controller_leader, restart_after_s: 5}
- {at_s: 40, type: partition, target: forwarder_with_most_viewers, peer: control_nodes, direction: outbound, duration_s: 6}
- {at_s: 55, type: partition, target: global_controller_leader, peer: control_nodes, direction: outbound, duration_s: 8}
- {at_s: 70, type: partition, target: global_controller_leader, peer: control_nodes, direction: inbound, duration_s: 8}
- {at_s: 150, type: kill, target: control_nodes, restart_after_s: 5}
- {at_s: 185, type: kill, target: global_controller_follower, restart_after_s: 40, disk: empty}
pass_criteria: {max_safety_violation_count: 0, max_roster_convergence_ms: 5000}
