name: power-loss
description: Members join, leave and toggle cameras while the store's leader loses power, then every control node, then every node at once. The disks lose whatever was not synchronized.
seed: 33
duration_s: 80
fault_exclusion_ms: 15000
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 3, origin_share: 1}
meeting_groups:
- {name: classes, meeting_count: 12, size: [10, 24, 38], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.5, speaker_only: 0.3, phone: 0.2}, arrival_cdf: [[0, 0], [10, 0.6], [70, 1]]}
churn: {rejoins_per_participant_minute: 0.3, rejoin_delay_s: [1, 5], camera_toggles_per_participant_minute: 1}
faults:
- {at_s: 12, type: power_loss, target: global_controller_leader, restart_after_s: 3}
- {at_s: 28, type: power_loss, target: control_nodes, restart_after_s: 3}
- {at_s: 52, type: power_loss, target: all_nodes, restart_after_s: 3}
pass_criteria: {max_safety_violation_count: 0, max_evicted_session_count: 0, max_refused_session_share: 0, max_fault_freeze_ms: 15000}
