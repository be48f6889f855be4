name: breakout-rooms
description: 500 classes open breakout rooms in the same 10 s, and close them 20 s later. Each member watches one thumbnail, so that the run fits 32 cores.
seed: 43
duration_s: 62
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 10, gateway_count: 3, origin_share: 1}
  cores_per_forwarder: 1
  control_core_count: 3
  harness_core_count: 19
layouts:
  thumbnail: {main_max_layer: 0, thumbnail_count: 0}
meeting_groups:
- {name: classes, meeting_count: 500, size: [10, 24, 38], publisher_share: 0.05, layout_shares: {thumbnail: 1}, arrival_cdf: [[0, 0], [20, 1]]}
events:
- {type: open_rooms, at_s: 25, spread_s: 10, duration_s: 20, room_size: 5}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, min_smooth_session_share: 0.99, max_room_to_first_audio_ms: 1000, max_room_to_first_frame_p99_ms: 1500}
