name: closure-day
description: >
  Every school teaches remotely. One million people are present, and at one bell 450,000 leave while 450,000 join within 90 s,
  with 15 s at 10,000 joins/s. The global leader fails in that burst, and the largest zone soon after it.
seed: 41
duration_s: 420
fault_exclusion_ms: 5000
cluster:
  zones:
  - {name: zone_1, role: home, forwarder_count: 400, gateway_count: 12, origin_share: 0.26}
  - {name: zone_2, role: home, forwarder_count: 400, gateway_count: 12, origin_share: 0.2}
  - {name: zone_3, role: home, forwarder_count: 400, gateway_count: 12, origin_share: 0.17}
  - {name: zone_4, role: home, forwarder_count: 400, gateway_count: 12, origin_share: 0.15}
  - {name: zone_5, role: home, forwarder_count: 400, gateway_count: 12, origin_share: 0.12}
  - {name: zone_6, role: home, forwarder_count: 400, gateway_count: 12, origin_share: 0.1}
  - {name: overflow_1, role: overflow, forwarder_count: 400, gateway_count: 12, origin_share: 0}
  - {name: overflow_2, role: overflow, forwarder_count: 400, gateway_count: 12, origin_share: 0}
  shard_count: 8
  forwarder_egress_limit_mbps: 800
  overflow_startup_delay_s: 45
media: {audio_kbps: 0}
meeting_groups:
- {name: double_periods, meeting_count: 22900, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_unit: meeting, member_arrival_spread_s: 40, arrival_cdf: [[0, 0], [210, 1]]}
- {name: first_period, meeting_count: 18750, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_unit: meeting, member_arrival_spread_s: 40, arrival_cdf: [[0, 0], [210, 1]], departure_unit: meeting, departure_cdf: [[270, 0], [360, 1]]}
- {name: classes, meeting_count: 14750, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[280, 0], [310, 0.25], [325, 0.61], [370, 1]]}
- {name: tutoring, meeting_count: 10000, size: [2, 2, 2], publisher_share: 1, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[280, 0], [370, 1]]}
- {name: lectures, meeting_count: 180, size: [60, 150, 450], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[280, 0], [310, 0.25], [325, 0.61], [370, 1]]}
- {name: assemblies, meeting_count: 19, size: [500, 2400, 3000], declared_size: 2500, publisher_share: 0.0001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[280, 0], [370, 1]]}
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
- {at_s: 316, type: kill, target: global_controller_leader, restart_after_s: 10}
- {at_s: 345, type: kill, target: 'zone:zone_1'}
pass_criteria:
  max_safety_violation_count: 0
  min_admitted_session_count: 1430000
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
