name: excessive-publisher
description: One host sends 12 Mbit/s to 400 viewers and ignores its rate limit. The classes on the same core must keep their layers.
seed: 43
duration_s: 60
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 1, origin_share: 1}
  cores_per_forwarder: 1
  control_core_count: 1
  harness_core_count: 6
link_classes:
  fiber: {share: 1, downlink_kbps: [50000, 300000], uplink_kbps: [50000, 100000], rtt_ms: [8, 30], jitter_ms: 1, queue_ms: 50}
meeting_groups:
- {name: classes, meeting_count: 13, size: [25, 25, 25], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.5, speaker_only: 0.5}, arrival_cdf: [[0, 0], [5, 1]]}
- {name: lectures, meeting_count: 1, size: [401, 401, 401], publisher_share: 0.001, host_rate_factor: 10, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [10, 0], [20, 1]]}
# Without host_rate_factor the ratio is 0.992, and the excess may cost 1% of that.
pass_criteria: {min_enhancement_ratio_at_nominal_rates: 0.982, max_refused_session_share: 0}
