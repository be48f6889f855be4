name: durable-joins
description: 10,000 durable joins per second on clean links, with no media. With TLS it needs about 50 cores, so the cluster and the generator run on separate machines.
seed: 14
duration_s: 22
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 12, gateway_count: 5, origin_share: 0.34}
  - {name: south, role: home, forwarder_count: 12, gateway_count: 5, origin_share: 0.33}
  - {name: west, role: home, forwarder_count: 12, gateway_count: 5, origin_share: 0.33}
  inter_zone_rtt_ms: 2
layouts:
  thumbnail: {main_max_layer: 0, thumbnail_count: 0}
link_classes:
  clean: {share: 1, downlink_kbps: [100000, 100000], uplink_kbps: [100000, 100000], rtt_ms: [2, 2], jitter_ms: 0, loss_rate: 0, mean_loss_burst_packets: 1, queue_ms: 50}
meeting_groups:
- {name: classes, meeting_count: 7500, size: [10, 24, 38], publisher_share: 0.001, media_mode: none, layout_shares: {thumbnail: 1}, arrival_cdf: [[0, 0], [1, 0], [19, 1]]}
pass_criteria: {max_safety_violation_count: 0, min_admitted_session_count: 178000, max_refused_session_share: 0, max_join_acknowledgement_p99_ms: 100, max_roster_convergence_ms: 5000}
