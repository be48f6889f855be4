name: full-scale
description: >
  The join storm beside 5,000 full-media viewers. Zone z1 fills, the global leader fails at the peak, and later the machines of
  20,000 participants do. It needs about 300 cores, so run it with generate-load and record one fault per machine.
seed: 31
duration_s: 150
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
  forwarder_egress_limit_mbps: 170
meeting_groups:
- {name: watched, meeting_count: 215, size: [10, 24, 38], publisher_share: 0.1, layout_shares: {speaker_only: 0.6, phone: 0.2, speaker_with_strip: 0.2}, arrival_cdf: [[0, 0], [10, 1]]}
- {name: classes, meeting_count: 5600, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[10, 0], [40, 0.25], [55, 0.6], [100, 1]]}
- {name: tutoring, meeting_count: 4000, size: [2, 2, 2], publisher_share: 1, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[10, 0], [100, 1]]}
- {name: lectures, meeting_count: 100, size: [60, 150, 450], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[10, 0], [100, 1]]}
- {name: assemblies, meeting_count: 8, size: [500, 2400, 3000], declared_size: 2500, publisher_share: 0.0001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[10, 0], [100, 1]]}
faults: [{at_s: 48, type: kill, target: global_controller_leader, restart_after_s: 10}, {at_s: 125, type: kill, target: forwarder_with_most_viewers}]
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, max_join_acknowledgement_p99_ms: 900, max_join_to_first_frame_p99_ms: 1500, max_overloaded_forwarder_count: 0, max_split_small_meeting_share: 0.05, max_roster_convergence_ms: 5000, min_smooth_session_share_per_cohort: 0.99}
