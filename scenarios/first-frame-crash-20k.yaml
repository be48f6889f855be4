name: first-frame-crash-20k
description: >
  The members of forwarder-crash-20k in first_frame mode, so that only re-homing is measured. Their layouts
  reserve the base layer, which is all that this mode delivers and all that a successor must admit. Those reservations
  need 20 forwarder cores, which stay nearly idle, so all processes share 32.
seed: 5
duration_s: 61
fault_exclusion_ms: 5000
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 9, initial_forwarder_count: 1, remaining_forwarders_start_s: 32, gateway_count: 4, origin_share: 1}
  rebalancing: false
  forwarder_core_count: 32
media: {audio_kbps: 0}
layouts:
  speaker_only: {main_max_layer: 0, thumbnail_count: 0}
  phone: {main_max_layer: 0, thumbnail_count: 1}
meeting_groups:
- {name: classes, meeting_count: 500, size: [10, 35, 75], publisher_share: 0.05, media_mode: first_frame, layout_shares: {speaker_only: 0.6, phone: 0.4}, arrival_cdf: [[0, 0], [25, 1]]}
faults:
- {at_s: 40, type: kill, target: forwarder_with_most_viewers}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, min_faulted_viewer_count: 19000, max_fault_to_first_frame_p99_ms: 1500, max_fault_to_first_frame_ms: 5000}
