name: overflow-400
description: A small home zone fills, and an overflow zone of 400 forwarders must take a meeting within 5 s of its processes starting.
seed: 16
duration_s: 30
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 4, origin_share: 1}
  - {name: north_overflow, role: overflow, forwarder_count: 400, gateway_count: 6, origin_share: 0}
  forwarder_egress_limit_mbps: 220
  overflow_startup_delay_s: 1
media: {audio_kbps: 0}
meeting_groups:
- {name: classes, meeting_count: 60, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [20, 1]], arrival_unit: meeting, member_arrival_spread_s: 5}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, max_overflow_activation_s: 6, max_overloaded_forwarder_count: 0}
