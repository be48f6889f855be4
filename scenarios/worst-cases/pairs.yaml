name: pairs
description: Cost on one forwarder core of meetings of two, in which everybody sends every layer.
seed: 13
duration_s: 48
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 1, origin_share: 1}
  cores_per_forwarder: 1
  control_core_count: 1
  harness_core_count: 2
meeting_groups:
- {name: pairs, meeting_count: 250, size: [2, 2, 2], publisher_share: 1, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [15, 1]]}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, min_smooth_session_share: 0.99}
