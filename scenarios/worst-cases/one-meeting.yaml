name: one-meeting
description: Cost of one meeting of 3,000 on the 8 event loops of one forwarder.
seed: 13
duration_s: 42
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 1, origin_share: 1}
  cores_per_forwarder: 8
  control_core_count: 4
  harness_core_count: 20
meeting_groups:
- {name: assembly, meeting_count: 1, size: [3000, 3000, 3000], declared_size: 3000, publisher_share: 0.002, layout_shares: {speaker_only: 0.5, speaker_with_strip: 0.3, phone: 0.2}, arrival_cdf: [[0, 0], [10, 1]]}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, min_smooth_session_share: 0.99}
