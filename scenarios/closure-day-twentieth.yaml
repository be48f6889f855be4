name: closure-day-twentieth
description: >
  A twentieth of closure-day.yaml for real processes on one machine, with a shorter start. 50,000 people are present, and 22,500
  leave while as many join within 90 s. The global leader fails in the burst, and the largest zone soon after it.
seed: 41
duration_s: 160
fault_exclusion_ms: 5000
cluster:
  zones:
  - {name: zone_1, role: home, forwarder_count: 20, gateway_count: 1, origin_share: 0.26}
  - {name: zone_2, role: home, forwarder_count: 20, gateway_count: 1, origin_share: 0.2}
  - {name: zone_3, role: home, forwarder_count: 20, gateway_count: 1, origin_share: 0.17}
  - {name: zone_4, role: home, forwarder_count: 20, gateway_count: 1, origin_share: 0.15}
  - {name: zone_5, role: home, forwarder_count: 20, gateway_count: 1, origin_share: 0.12}
  - {name: zone_6, role: home, forwarder_count: 20, gateway_count: 1, origin_share: 0.1}
  - {name: overflow_1, role: overflow, forwarder_count: 20, gateway_count: 1, origin_share: 0}
  - {name: overflow_2, role: overflow, forwarder_count: 20, gateway_count: 1, origin_share: 0}
  shard_count: 3
  forwarder_egress_limit_mbps: 800
  overflow_startup_delay_s: 45
media: {audio_kbps: 0}
meeting_groups:
- {name: double_periods, meeting_count: 1145, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_unit: meeting, member_arrival_spread_s: 10, arrival_cdf: [[0, 0], [40, 1]]}
- {name: first_period, meeting_count: 938, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_unit: meeting, member_arrival_spread_s: 10, arrival_cdf: [[0, 0], [40, 1]], departure_unit: meeting, departure_cdf: [[55, 0], [145, 1]]}
- {name: classes, meeting_count: 738, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[65, 0], [95, 0.25], [110, 0.61], [155, 1]]}
- {name: tutoring, meeting_count: 500, size: [2, 2, 2], publisher_share: 1, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[65, 0], [155, 1]]}
- {name: lectures, meeting_count: 9, size: [60, 150, 450], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[65, 0], [95, 0.25], [110, 0.61], [155, 1]]}
- {name: assemblies, meeting_count: 1, size: [500, 2400, 3000], declared_size: 2500, publisher_share: 0.0001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[65, 0], [155, 1]]}
# Per 45 minutes: 8 microphone toggles, 2 camera toggles, 4 hand toggles, 4 chat messages and 2 moderations.
churn:
  abrupt_leave_share: 0.3
  microphone_toggles_per_participant_minute: 0.178
  camera_toggles_per_participant_minute: 0.044
  hand_toggles_per_participant_minute: 0.089
  chat_messages_per_participant_minute: 0.089
  moderations_per_participant_minute: 0.044
  change_after_join_share: 1
faults:
- {at_s: 101, type: kill, target: global_controller_leader, restart_after_s: 10}
- {at_s: 130, type: kill, target: 'zone:zone_1'}
pass_criteria:
  max_safety_violation_count: 0
  min_admitted_session_count: 70000
  max_refused_session_share: 0
  max_evicted_session_count: 0
  max_overloaded_forwarder_count: 0
  max_join_to_first_frame_p99_ms: 2000
  max_join_acknowledgement_p99_ms: 2000
  max_change_acknowledgement_p99_ms: 2000
  max_moderation_acknowledgement_p99_ms: 2000
  max_chat_acknowledgement_p99_ms: 2000
  max_roster_convergence_ms: 5000
  max_overflow_activation_s: 60
