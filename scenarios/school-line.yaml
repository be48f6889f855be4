name: school-line
description: 300 pupils share one school's line of 270 Mbps. Their own joins fill it, and then their teachers share screens.
seed: 51
duration_s: 80
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 3, origin_share: 1}
meeting_groups:
- {name: classes, meeting_count: 12, size: [26, 26, 26], publisher_share: 0.1, layout_shares: {speaker_with_strip: 0.5, speaker_only: 0.5}, arrival_cdf: [[0, 0], [20, 1]]}
link_classes:
  school: {share: 1, downlink_kbps: [20000, 100000], uplink_kbps: [10000, 50000], rtt_ms: [15, 30], jitter_ms: [1, 6], loss_rate: [0.0001, 0.001], base_rate_queue_ms: 50}
provider_groups:
- {name: school, share: 1, shared_queue_ms: 100}
link_changes:
# The rate per member is inverse to the number of arrived members, so the total stays about constant.
- {type: shared_capacity_curve, target: 'provider:school', kbps_per_active_member: [[4, 4500], [6, 3000], [9, 2000], [12, 1500], [15, 1200], [20, 900]]}
events:
- {at_s: 40, type: share_screen, spread_s: 5, duration_s: 30}
pass_criteria: {max_safety_violation_count: 0, min_smooth_session_share: 0.97, min_shared_link_utilization: 0.8, max_layer_reversals_per_subscription_minute_p95: 2}
