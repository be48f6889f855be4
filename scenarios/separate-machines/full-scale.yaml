name: full-scale
description: >
  The join storm on top of 320,000 present participants with roster traffic, beside 5,000 full-media viewers. Zone z1 fills, the
  global leader and a shard's leader lose power at the peak, and later the machines of 20,000 participants do. Run it with
  generate-load, and record each fault with all its nodes.
seed: 31
duration_s: 410
fault_exclusion_ms: 5000
cluster:
  zones:
  - {name: z1, role: home, forwarder_count: 400, origin_share: 0.26}
  - {name: z2, role: home, forwarder_count: 400, origin_share: 0.2}
  - {name: z3, role: home, forwarder_count: 400, origin_share: 0.17}
  - {name: z4, role: home, forwarder_count: 400, origin_share: 0.15}
  - {name: z5, role: home, forwarder_count: 400, origin_share: 0.12}
  - {name: z6, role: home, forwarder_count: 400, origin_share: 0.1}
  - {name: extra, role: overflow, forwarder_count: 400, origin_share: 0}
  shard_count: 4
  forwarder_egress_limit_mbps: 460
  overflow_startup_delay_s: 45
meeting_groups:
# These arrive slowly enough that the overflow zone is still off when the storm begins.
- {name: present, meeting_count: 13400, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_unit: meeting, member_arrival_spread_s: 10, arrival_cdf: [[0, 0], [100, 0.55], [250, 1]]}
- {name: watched, meeting_count: 215, size: [10, 24, 38], publisher_share: 0.1, layout_shares: {speaker_only: 0.6, phone: 0.2, speaker_with_strip: 0.2}, arrival_cdf: [[260, 0], [270, 1]]}
- {name: classes, meeting_count: 5600, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[270, 0], [300, 0.25], [315, 0.6], [360, 1]]}
- {name: tutoring, meeting_count: 4000, size: [2, 2, 2], publisher_share: 1, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[270, 0], [360, 1]]}
- {name: lectures, meeting_count: 100, size: [60, 150, 450], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[270, 0], [360, 1]]}
- {name: assemblies, meeting_count: 8, size: [500, 2400, 3000], declared_size: 2500, publisher_share: 0.0001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[270, 0], [360, 1]]}
# Per 45 minutes: 8 microphone toggles, 2 camera toggles, 4 hand toggles, 4 chat messages and 2 moderations.
churn:
  microphone_toggles_per_participant_minute: 0.178
  camera_toggles_per_participant_minute: 0.044
  hand_toggles_per_participant_minute: 0.089
  chat_messages_per_participant_minute: 0.089
  moderations_per_participant_minute: 0.044
  change_after_join_share: 1
faults:
- {at_s: 308, type: power_loss, target: global_controller_leader, restart_after_s: 10}
- {at_s: 308, type: power_loss, target: 'shard_leader:1', restart_after_s: 10}
- {at_s: 385, type: kill, target: forwarder_with_most_viewers}
pass_criteria:
  max_safety_violation_count: 0
  min_admitted_session_count: 500000
  max_refused_session_share: 0
  max_evicted_session_count: 0
  max_join_acknowledgement_p99_ms: 900
  max_join_to_first_frame_p99_ms: 1500
  max_overloaded_forwarder_count: 0
  max_split_small_meeting_share: 0.05
  max_roster_convergence_ms: 5000
  min_smooth_session_share_per_cohort: 0.99
  max_overflow_activation_s: 60
