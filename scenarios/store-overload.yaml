name: store-overload
description: >
  The requests of tutoring pairs rise through the store's capacity, and then stay at over three times that for 15 s. It must keep
  its rate, serve teachers first, and recover within 5 s. Its leader is throttled, so that the gateways and the generator fit a
  machine of 32 cores.
seed: 43
duration_s: 64
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 8, gateway_count: 4, origin_share: 0.34}
  - {name: south, role: home, forwarder_count: 8, gateway_count: 4, origin_share: 0.33}
  - {name: west, role: home, forwarder_count: 8, gateway_count: 4, origin_share: 0.33}
  inter_zone_rtt_ms: 2
layouts:
  thumbnail: {main_max_layer: 0, thumbnail_count: 0}
link_classes:
  clean: {share: 1, downlink_kbps: [100000, 100000], uplink_kbps: [100000, 100000], rtt_ms: [2, 2], jitter_ms: 0, loss_rate: 0, mean_loss_burst_packets: 1, queue_ms: 50}
meeting_groups:
- {name: tutoring, meeting_count: 10000, size: [2, 2, 2], declared_size: 2, publisher_share: 0.001, media_mode: none, layout_shares: {thumbnail: 1}, arrival_cdf: [[0, 0], [1, 0], [11, 1]]}
# 20,000 members make 1,000 changes per second, and up to 24,000 during the surge.
churn:
  microphone_toggles_per_participant_minute: 1.5
  hand_toggles_per_participant_minute: 0.6
  chat_messages_per_participant_minute: 0.6
  moderations_per_participant_minute: 0.6
  surge_s: [17, 52]
  surge_ramp_s: 20
  surge_factor: 24
faults:
- {at_s: 17, type: cpu_throttle, target: global_controller_leader, fraction_of_recent_usage: 0.55, duration_s: 35}
pass_criteria:
  max_safety_violation_count: 0
  max_refused_session_share: 0
  max_evicted_session_count: 0
  min_surge_load_factor: 3
  min_surge_commit_rate_share: 0.9
  min_surge_lowest_commit_rate_share: 0.9
  max_moderation_acknowledgement_p99_ms: 2000
  max_post_surge_acknowledgement_p99_ms: 200
