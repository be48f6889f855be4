name: galleries
description: Cost on one forwarder core of galleries of 25 cameras.
seed: 13
duration_s: 48
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 1, origin_share: 1}
  cores_per_forwarder: 1
  control_core_count: 1
  harness_core_count: 2
meeting_groups:
- {name: galleries, meeting_count: 10, size: [26, 26, 26], publisher_share: 1, layout_shares: {gallery_25: 1}, arrival_cdf: [[0, 0], [15, 1]]}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, min_smooth_session_share: 0.99}
