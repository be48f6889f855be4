name: narrow-uplink
description: The teacher's uplink barely carries the stream, keyframes are large, and students keep arriving and changing their bandwidth.
seed: 42
duration_s: 70
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 2, origin_share: 1}
media: {keyframe_size_ratio: 12}
meeting_groups:
- {name: classes, meeting_count: 10, size: [20, 30, 40], publisher_share: 0.001, layout_shares: {speaker_only: 0.7, phone: 0.3}, arrival_cdf: [[0, 0], [60, 1]]}
link_changes:
- {type: step, target: 'host:classes', at_s: 0, hold_s: 70, uplink_kbps: [700, 2000], queue_ms: 300}
- {type: random_steps, start_s: 10, end_s: 65, participant_share: 0.3, downlink_kbps: [300, 1200], hold_s: [5, 12], restore_hold_s: [6, 15]}
pass_criteria: {max_safety_violation_count: 0, min_smooth_session_share: 0.95, min_downswitch_share_within_2s: 1}
