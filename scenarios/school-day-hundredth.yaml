name: school-day-hundredth
description: For galemeet simulate. A hundredth of school-day.yaml, with one of its 64 assemblies, where --scale 0.01 would keep eight.
seed: 21
duration_s: 38000
cluster:
  zones:
  - {name: zone_1, role: home, forwarder_count: 4, gateway_count: 2, origin_share: 0.26}
  - {name: zone_2, role: home, forwarder_count: 4, gateway_count: 2, origin_share: 0.2}
  - {name: zone_3, role: home, forwarder_count: 4, gateway_count: 2, origin_share: 0.17}
  - {name: zone_4, role: home, forwarder_count: 4, gateway_count: 2, origin_share: 0.15}
  - {name: zone_5, role: home, forwarder_count: 4, gateway_count: 2, origin_share: 0.12}
  - {name: zone_6, role: home, forwarder_count: 4, gateway_count: 2, origin_share: 0.1}
  - {name: overflow_1, role: overflow, forwarder_count: 4, gateway_count: 2, origin_share: 0}
  - {name: overflow_2, role: overflow, forwarder_count: 4, gateway_count: 2, origin_share: 0}
  forwarder_egress_limit_mbps: 520
  overflow_startup_delay_s: 45
meeting_groups:
# Three shifts keep about 3,200 participants present.
- {name: shift_1, meeting_count: 134, size: [10, 24, 38], publisher_share: 0.001, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.4, phone: 0.15, gallery_9: 0.05}, arrival_unit: meeting, member_arrival_spread_s: 120, arrival_cdf: [[300, 0], [2700, 1]], departure_unit: meeting, departure_cdf: [[12000, 0], [13800, 1]]}
- {name: shift_2, meeting_count: 134, size: [10, 24, 38], publisher_share: 0.001, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.4, phone: 0.15, gallery_9: 0.05}, arrival_unit: meeting, member_arrival_spread_s: 120, arrival_cdf: [[12000, 0], [13800, 1]], departure_unit: meeting, departure_cdf: [[23000, 0], [24600, 1]]}
- {name: shift_3, meeting_count: 134, size: [10, 24, 38], publisher_share: 0.001, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.4, phone: 0.15, gallery_9: 0.05}, arrival_unit: meeting, member_arrival_spread_s: 120, arrival_cdf: [[23000, 0], [24600, 1]], departure_unit: meeting, departure_cdf: [[36000, 0], [37200, 1]]}
# Period 1
- {name: classes_1, meeting_count: 56, size: [10, 24, 38], publisher_share: 0.001, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.4, phone: 0.15, gallery_9: 0.05}, arrival_cdf: [[3600, 0], [3630, 0.25], [3645, 0.6], [3690, 1]], departure_unit: meeting, departure_cdf: [[6300, 0], [6600, 1]]}
- {name: tutoring_1, meeting_count: 40, size: [2, 2, 2], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[3600, 0], [3690, 1]], departure_unit: meeting, departure_cdf: [[6300, 0], [6600, 1]]}
- {name: lectures_1, meeting_count: 1, size: [60, 150, 450], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[3600, 0], [3690, 1]], departure_unit: meeting, departure_cdf: [[6300, 0], [6600, 1]]}
- {name: assemblies_1, meeting_count: 1, size: [500, 2400, 3000], declared_size: 2500, publisher_share: 0.0001, layout_shares: {speaker_only: 1}, arrival_cdf: [[3600, 0], [3690, 1]], departure_unit: meeting, departure_cdf: [[6300, 0], [6600, 1]]}
# Period 2
- {name: classes_2, meeting_count: 56, size: [10, 24, 38], publisher_share: 0.001, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.4, phone: 0.15, gallery_9: 0.05}, arrival_cdf: [[7200, 0], [7230, 0.25], [7245, 0.6], [7290, 1]], departure_unit: meeting, departure_cdf: [[9900, 0], [10200, 1]]}
- {name: tutoring_2, meeting_count: 40, size: [2, 2, 2], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[7200, 0], [7290, 1]], departure_unit: meeting, departure_cdf: [[9900, 0], [10200, 1]]}
- {name: lectures_2, meeting_count: 1, size: [60, 150, 450], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[7200, 0], [7290, 1]], departure_unit: meeting, departure_cdf: [[9900, 0], [10200, 1]]}
# Period 3
- {name: classes_3, meeting_count: 56, size: [10, 24, 38], publisher_share: 0.001, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.4, phone: 0.15, gallery_9: 0.05}, arrival_cdf: [[10800, 0], [10830, 0.25], [10845, 0.6], [10890, 1]], departure_unit: meeting, departure_cdf: [[13500, 0], [13800, 1]]}
- {name: tutoring_3, meeting_count: 40, size: [2, 2, 2], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[10800, 0], [10890, 1]], departure_unit: meeting, departure_cdf: [[13500, 0], [13800, 1]]}
- {name: lectures_3, meeting_count: 1, size: [60, 150, 450], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[10800, 0], [10890, 1]], departure_unit: meeting, departure_cdf: [[13500, 0], [13800, 1]]}
# Period 4
- {name: classes_4, meeting_count: 56, size: [10, 24, 38], publisher_share: 0.001, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.4, phone: 0.15, gallery_9: 0.05}, arrival_cdf: [[14400, 0], [14430, 0.25], [14445, 0.6], [14490, 1]], departure_unit: meeting, departure_cdf: [[17100, 0], [17400, 1]]}
- {name: tutoring_4, meeting_count: 40, size: [2, 2, 2], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[14400, 0], [14490, 1]], departure_unit: meeting, departure_cdf: [[17100, 0], [17400, 1]]}
- {name: lectures_4, meeting_count: 1, size: [60, 150, 450], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[14400, 0], [14490, 1]], departure_unit: meeting, departure_cdf: [[17100, 0], [17400, 1]]}
# Period 5
- {name: classes_5, meeting_count: 56, size: [10, 24, 38], publisher_share: 0.001, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.4, phone: 0.15, gallery_9: 0.05}, arrival_cdf: [[21600, 0], [21630, 0.25], [21645, 0.6], [21690, 1]], departure_unit: meeting, departure_cdf: [[24300, 0], [24600, 1]]}
- {name: tutoring_5, meeting_count: 40, size: [2, 2, 2], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[21600, 0], [21690, 1]], departure_unit: meeting, departure_cdf: [[24300, 0], [24600, 1]]}
- {name: lectures_5, meeting_count: 1, size: [60, 150, 450], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[21600, 0], [21690, 1]], departure_unit: meeting, departure_cdf: [[24300, 0], [24600, 1]]}
# Period 6
- {name: classes_6, meeting_count: 56, size: [10, 24, 38], publisher_share: 0.001, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.4, phone: 0.15, gallery_9: 0.05}, arrival_cdf: [[25200, 0], [25230, 0.25], [25245, 0.6], [25290, 1]], departure_unit: meeting, departure_cdf: [[27900, 0], [28200, 1]]}
- {name: tutoring_6, meeting_count: 40, size: [2, 2, 2], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[25200, 0], [25290, 1]], departure_unit: meeting, departure_cdf: [[27900, 0], [28200, 1]]}
- {name: lectures_6, meeting_count: 1, size: [60, 150, 450], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[25200, 0], [25290, 1]], departure_unit: meeting, departure_cdf: [[27900, 0], [28200, 1]]}
# Period 7
- {name: classes_7, meeting_count: 56, size: [10, 24, 38], publisher_share: 0.001, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.4, phone: 0.15, gallery_9: 0.05}, arrival_cdf: [[28800, 0], [28830, 0.25], [28845, 0.6], [28890, 1]], departure_unit: meeting, departure_cdf: [[31500, 0], [31800, 1]]}
- {name: tutoring_7, meeting_count: 40, size: [2, 2, 2], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[28800, 0], [28890, 1]], departure_unit: meeting, departure_cdf: [[31500, 0], [31800, 1]]}
- {name: lectures_7, meeting_count: 1, size: [60, 150, 450], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[28800, 0], [28890, 1]], departure_unit: meeting, departure_cdf: [[31500, 0], [31800, 1]]}
# Period 8
- {name: classes_8, meeting_count: 56, size: [10, 24, 38], publisher_share: 0.001, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.4, phone: 0.15, gallery_9: 0.05}, arrival_cdf: [[32400, 0], [32430, 0.25], [32445, 0.6], [32490, 1]], departure_unit: meeting, departure_cdf: [[35100, 0], [35400, 1]]}
- {name: tutoring_8, meeting_count: 40, size: [2, 2, 2], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[32400, 0], [32490, 1]], departure_unit: meeting, departure_cdf: [[35100, 0], [35400, 1]]}
- {name: lectures_8, meeting_count: 1, size: [60, 150, 450], publisher_share: 0.001, layout_shares: {speaker_only: 1}, arrival_cdf: [[32400, 0], [32490, 1]], departure_unit: meeting, departure_cdf: [[35100, 0], [35400, 1]]}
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
- {at_s: 3640, type: kill, target: forwarder_with_most_viewers, restart_after_s: 60}
- {at_s: 7235, type: kill, target: global_controller_leader, restart_after_s: 60}
- {at_s: 10790, type: delay_load_reports, target: 'zone:zone_1', delay_ms: 10000, duration_s: 120}
- {at_s: 14440, type: kill, target: gateway_with_most_meetings, restart_after_s: 60}
- {at_s: 18500, type: rolling_restart, target: 'zone:zone_2', target_count: 4, interval_s: 500, termination_timeout_s: 30, restart_after_s: 10}
- {at_s: 22500, type: kill, target: 'zone:zone_3', restart_after_s: 600}
- {at_s: 26000, type: cpu_throttle, target: forwarder_with_most_viewers, fraction_of_recent_usage: 0.5, duration_s: 300}
- {at_s: 28805, type: kill, target: global_controller_leader, restart_after_s: 60}
- {at_s: 28806, type: kill, target: forwarder_with_most_viewers, restart_after_s: 60}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, max_overloaded_forwarder_count: 0, min_admitted_session_count: 24000, min_overflow_start_count: 1, min_origin_zone_share: 0.9}
