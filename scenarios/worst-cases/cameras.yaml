name: cameras
description: Cost on one forwarder core of the school hour's classes with 80% of the cameras on.
seed: 13
duration_s: 48
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 1, origin_share: 1}
  cores_per_forwarder: 1
  control_core_count: 1
  harness_core_count: 2
meeting_groups:
- {name: classes, meeting_count: 22, size: [10, 24, 38], publisher_share: 0.8, layout_shares: {speaker_with_strip: 0.5, speaker_only: 0.25, phone: 0.15, gallery_9: 0.08, gallery_25: 0.02}, arrival_cdf: [[0, 0], [15, 1]]}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, min_smooth_session_share: 0.99}
