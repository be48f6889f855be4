name: shard-faults
description: A running cluster gets three shards, two of them while its leaders fail. Then each kind of fault hits a shard, and the global group is lost.
seed: 43
duration_s: 150
fault_exclusion_ms: 12000
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 0.4}
  - {name: south, role: home, forwarder_count: 2, gateway_count: 1, origin_share: 0.3}
  - {name: west, role: home, forwarder_count: 2, gateway_count: 1, origin_share: 0.3}
  inter_zone_rtt_ms: 2
media: {audio_kbps: 0}
meeting_groups:
- {name: classes, meeting_count: 12, size: [4, 6, 10], publisher_share: 0.2, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [6, 1]]}
- {name: rosters, meeting_count: 150, size: [6, 16, 30], publisher_share: 0.001, media_mode: none, layout_shares: {speaker_only: 1}, arrival_unit: meeting, member_arrival_spread_s: 20, arrival_cdf: [[0, 0], [5, 0.4], [115, 1]]}
churn:
  rejoins_per_participant_minute: 0.5
  rejoin_delay_s: [1, 5]
  abrupt_leave_share: 0.3
  dropped_acknowledgement_share: 0.05
  microphone_toggles_per_participant_minute: 4
  hand_toggles_per_participant_minute: 2
  chat_messages_per_participant_minute: 1
  moderations_per_participant_minute: 0.2
faults:
- {at_s: 10, type: add_shard, target: 'shard:1'}
- {at_s: 20, type: add_shard, target: 'shard:2'}
- {at_s: 20.5, type: kill, target: global_controller_leader, restart_after_s: 3, disk: empty}
- {at_s: 32, type: add_shard, target: 'shard:3'}
- {at_s: 32.4, type: kill, target: 'shard_leader:1', restart_after_s: 3, disk: empty}
- {at_s: 32.8, type: kill, target: 'shard:3', restart_after_s: 0.5}
- {at_s: 46, type: pause, target: 'shard_leader:2', duration_s: 4}
- {at_s: 46.3, type: kill, target: forwarder_with_most_viewers, restart_after_s: 5}
- {at_s: 56, type: partition, target: global_controller_leader, peer: global_controllers, duration_s: 5}
- {at_s: 56.2, type: kill, target: gateway_with_most_meetings, restart_after_s: 5}
- {at_s: 68, type: partition, target: global_controller_leader, peer: 'shard:3', duration_s: 10}
- {at_s: 82, type: kill, target: 'shard_leader:3', restart_after_s: 2, disk: stale}
- {at_s: 90, type: kill, target: 'shard:2', restart_after_s: 4}
- {at_s: 91, type: pause, target: global_controller_leader, duration_s: 5}
- {at_s: 104, type: partition, target: gateway_with_most_meetings, peer: 'shard:1', duration_s: 12}
- {at_s: 124, type: kill, target: global_controllers, restart_after_s: 5}
pass_criteria: {max_safety_violation_count: 0, max_evicted_session_count: 0, max_refused_session_share: 0.01}
