name: soak
description: 45 minutes of repeated join storms and random faults. Memory, goroutines, file descriptors and the store must stay flat.
seed: 45
duration_s: 2700
fault_exclusion_ms: 14000
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 0.4}
  - {name: south, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 0.3}
  - {name: west, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 0.3}
meeting_groups:
- {name: classes_1, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[0, 0], [20, 1]], departure_cdf: [[120, 0], [140, 1]], departure_unit: meeting}
- {name: storm_1, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [20, 1]], departure_cdf: [[120, 0], [140, 1]], departure_unit: meeting}
- {name: classes_2, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[180, 0], [200, 1]], departure_cdf: [[300, 0], [320, 1]], departure_unit: meeting}
- {name: storm_2, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[180, 0], [200, 1]], departure_cdf: [[300, 0], [320, 1]], departure_unit: meeting}
- {name: classes_3, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[360, 0], [380, 1]], departure_cdf: [[480, 0], [500, 1]], departure_unit: meeting}
- {name: storm_3, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[360, 0], [380, 1]], departure_cdf: [[480, 0], [500, 1]], departure_unit: meeting}
- {name: classes_4, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[540, 0], [560, 1]], departure_cdf: [[660, 0], [680, 1]], departure_unit: meeting}
- {name: storm_4, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[540, 0], [560, 1]], departure_cdf: [[660, 0], [680, 1]], departure_unit: meeting}
- {name: classes_5, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[720, 0], [740, 1]], departure_cdf: [[840, 0], [860, 1]], departure_unit: meeting}
- {name: storm_5, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[720, 0], [740, 1]], departure_cdf: [[840, 0], [860, 1]], departure_unit: meeting}
- {name: classes_6, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[900, 0], [920, 1]], departure_cdf: [[1020, 0], [1040, 1]], departure_unit: meeting}
- {name: storm_6, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[900, 0], [920, 1]], departure_cdf: [[1020, 0], [1040, 1]], departure_unit: meeting}
- {name: classes_7, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[1080, 0], [1100, 1]], departure_cdf: [[1200, 0], [1220, 1]], departure_unit: meeting}
- {name: storm_7, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[1080, 0], [1100, 1]], departure_cdf: [[1200, 0], [1220, 1]], departure_unit: meeting}
- {name: classes_8, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[1260, 0], [1280, 1]], departure_cdf: [[1380, 0], [1400, 1]], departure_unit: meeting}
- {name: storm_8, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[1260, 0], [1280, 1]], departure_cdf: [[1380, 0], [1400, 1]], departure_unit: meeting}
- {name: classes_9, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[1440, 0], [1460, 1]], departure_cdf: [[1560, 0], [1580, 1]], departure_unit: meeting}
- {name: storm_9, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[1440, 0], [1460, 1]], departure_cdf: [[1560, 0], [1580, 1]], departure_unit: meeting}
- {name: classes_10, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[1620, 0], [1640, 1]], departure_cdf: [[1740, 0], [1760, 1]], departure_unit: meeting}
- {name: storm_10, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[1620, 0], [1640, 1]], departure_cdf: [[1740, 0], [1760, 1]], departure_unit: meeting}
- {name: classes_11, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[1800, 0], [1820, 1]], departure_cdf: [[1920, 0], [1940, 1]], departure_unit: meeting}
- {name: storm_11, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[1800, 0], [1820, 1]], departure_cdf: [[1920, 0], [1940, 1]], departure_unit: meeting}
- {name: classes_12, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[1980, 0], [2000, 1]], departure_cdf: [[2100, 0], [2120, 1]], departure_unit: meeting}
- {name: storm_12, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[1980, 0], [2000, 1]], departure_cdf: [[2100, 0], [2120, 1]], departure_unit: meeting}
- {name: classes_13, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[2160, 0], [2180, 1]], departure_cdf: [[2280, 0], [2300, 1]], departure_unit: meeting}
- {name: storm_13, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[2160, 0], [2180, 1]], departure_cdf: [[2280, 0], [2300, 1]], departure_unit: meeting}
- {name: classes_14, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[2340, 0], [2360, 1]], departure_cdf: [[2460, 0], [2480, 1]], departure_unit: meeting}
- {name: storm_14, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[2340, 0], [2360, 1]], departure_cdf: [[2460, 0], [2480, 1]], departure_unit: meeting}
- {name: classes_15, meeting_count: 5, size: [6, 16, 30], publisher_share: 0.2, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.6}, arrival_cdf: [[2520, 0], [2540, 1]], departure_cdf: [[2640, 0], [2660, 1]], departure_unit: meeting}
- {name: storm_15, meeting_count: 40, size: [10, 24, 38], publisher_share: 0.001, media_mode: first_frame, layout_shares: {speaker_only: 1}, arrival_cdf: [[2520, 0], [2540, 1]], departure_cdf: [[2640, 0], [2660, 1]], departure_unit: meeting}
churn: {rejoins_per_participant_minute: 0.2, rejoin_delay_s: [1, 5], camera_toggles_per_participant_minute: 0.1, mean_speaker_change_interval_s: 30, abrupt_leave_share: 0.3, dropped_acknowledgement_share: 0.02}
faults:
- {at_s: 18, type: pause, target: global_controller_leader, duration_s: 5}
- {at_s: 65, type: pause, target: gateway_with_most_meetings, duration_s: 5}
- {at_s: 92, type: pause, target: gateway_with_most_meetings, duration_s: 5}
- {at_s: 200, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 232, type: partition, target: forwarder_with_most_viewers, peer: control_nodes, direction: outbound, duration_s: 6}
- {at_s: 270, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 379, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 419, type: kill, target: global_controller_follower, restart_after_s: 3, disk: empty}
- {at_s: 451, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
- {at_s: 552, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 598, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 636, type: pause, target: global_controller_leader, duration_s: 5}
- {at_s: 732, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
- {at_s: 783, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 811, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 915, type: pause, target: global_controller_leader, duration_s: 5}
- {at_s: 958, type: kill, target: gateway_with_most_meetings, restart_after_s: 5}
- {at_s: 1000, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 1103, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 1130, type: pause, target: global_controller_leader, duration_s: 5}
- {at_s: 1180, type: pause, target: global_controller_leader, duration_s: 5}
- {at_s: 1278, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
- {at_s: 1311, type: partition, target: forwarder_with_most_viewers, peer: control_nodes, direction: outbound, duration_s: 6}
- {at_s: 1361, type: pause, target: gateway_with_most_meetings, duration_s: 5}
- {at_s: 1461, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 1490, type: pause, target: gateway_with_most_meetings, duration_s: 5}
- {at_s: 1545, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
- {at_s: 1643, type: pause, target: gateway_with_most_meetings, duration_s: 5}
- {at_s: 1676, type: kill, target: global_controller_follower, restart_after_s: 3, disk: stale}
- {at_s: 1722, type: pause, target: global_controller_leader, duration_s: 5}
- {at_s: 1814, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
- {at_s: 1864, type: partition, target: 'zone:west', peer: other_zones, direction: both, duration_s: 3}
- {at_s: 1892, type: partition, target: 'zone:west', peer: other_zones, direction: both, duration_s: 3}
- {at_s: 2002, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 2030, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
- {at_s: 2079, type: pause, target: global_controller_leader, duration_s: 5}
- {at_s: 2179, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 2215, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 2258, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 2362, type: pause, target: forwarder_with_most_viewers, duration_s: 4}
- {at_s: 2390, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
- {at_s: 2441, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
- {at_s: 2538, type: partition, target: forwarder_with_most_viewers, peer: control_nodes, direction: outbound, duration_s: 6}
- {at_s: 2584, type: pause, target: gateway_with_most_meetings, duration_s: 5}
- {at_s: 2620, type: pause, target: gateway_with_most_meetings, duration_s: 5}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0.01, max_roster_convergence_ms: 5000, max_fault_freeze_ms: 14000}
