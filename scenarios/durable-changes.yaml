name: durable-changes
description: durable-joins.yaml beside 20,000 other changes per second in running classes. At full size, the cluster and the generator need separate machines.
seed: 42
duration_s: 34
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 16, gateway_count: 5, origin_share: 0.34}
  - {name: south, role: home, forwarder_count: 16, gateway_count: 5, origin_share: 0.33}
  - {name: west, role: home, forwarder_count: 16, gateway_count: 5, origin_share: 0.33}
  inter_zone_rtt_ms: 2
layouts:
  thumbnail: {main_max_layer: 0, thumbnail_count: 0}
link_classes:
  clean: {share: 1, downlink_kbps: [100000, 100000], uplink_kbps: [100000, 100000], rtt_ms: [2, 2], jitter_ms: 0, loss_rate: 0, mean_loss_burst_packets: 1, queue_ms: 50}
meeting_groups:
- {name: running, meeting_count: 2500, size: [10, 24, 38], publisher_share: 0.001, media_mode: none, layout_shares: {thumbnail: 1}, arrival_cdf: [[0, 0], [1, 0], [10, 1]]}
- {name: starting, meeting_count: 7500, size: [10, 24, 38], publisher_share: 0.001, media_mode: none, layout_shares: {thumbnail: 1}, arrival_cdf: [[12, 0], [30, 1]], roster_churn_factor: 0}
# 60,000 members make 1,000 changes per second, and 20,000 during the joins.
churn:
  microphone_toggles_per_participant_minute: 0.5
  hand_toggles_per_participant_minute: 0.2
  chat_messages_per_participant_minute: 0.2
  moderations_per_participant_minute: 0.1
  surge_s: [12, 30]
  surge_factor: 20
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, max_join_acknowledgement_p99_ms: 100, max_change_acknowledgement_p99_ms: 100, max_roster_convergence_ms: 5000}
