name: slow-disks
description: Members keep joining while the disk of the store's leader is slow, then a follower's, then every disk. Joins may take longer, but running classes must not notice.
seed: 44
duration_s: 75
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 3, gateway_count: 3, origin_share: 1}
meeting_groups:
- {name: running, meeting_count: 3, size: [10, 24, 38], publisher_share: 0.2, layout_shares: {speaker_only: 0.7, phone: 0.3}, arrival_cdf: [[0, 0], [5, 1]]}
- {name: arriving, meeting_count: 100, size: [10, 24, 38], publisher_share: 0.001, media_mode: none, layout_shares: {thumbnail: 1}, arrival_cdf: [[0, 0], [68, 1]]}
layouts:
  thumbnail: {main_max_layer: 0, thumbnail_count: 0}
faults:
- {at_s: 10, type: slow_disk, target: global_controller_leader, delay_ms: 350, duration_s: 30}
- {at_s: 42, type: slow_disk, target: global_controller_follower, delay_ms: 350, duration_s: 5}
- {at_s: 50, type: slow_disk, target: control_nodes, delay_ms: 250, duration_s: 15}
# The median join takes about 0.3 s over home links, and seconds with a slow leader.
pass_criteria: {max_safety_violation_count: 0, max_evicted_session_count: 0, max_refused_session_share: 0, min_smooth_session_share: 0.99, max_join_acknowledgement_p50_ms: 600}
