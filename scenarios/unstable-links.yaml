name: unstable-links
description: Links reorder, duplicate, police, fail and compete with downloads. Clients change their address while a forwarder and a gateway fail.
seed: 31
duration_s: 80
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 1}
meeting_groups:
- {name: classes, meeting_count: 14, size: [6, 20, 32], publisher_share: 0.4, layout_shares: {speaker_with_strip: 0.5, phone: 0.3, gallery_9: 0.2}, arrival_cdf: [[0, 0], [8, 1]]}
churn: {camera_toggles_per_participant_minute: 0.5, page_changes_per_participant_minute: 2, address_changes_per_participant_minute: 0.5, mean_speaker_change_interval_s: 6, dropped_acknowledgement_share: 0.05}
link_classes:
  fiber: {share: 0.2, downlink_kbps: [50000, 300000], uplink_kbps: [20000, 100000], rtt_ms: [8, 30], jitter_ms: 1, queue_ms: 50}
  reordering: {share: 0.2, downlink_kbps: [4000, 30000], uplink_kbps: [2000, 8000], rtt_ms: [20, 60], jitter_ms: 8, loss_rate: 0.004, reorder_rate: 0.02, duplicate_rate: 0.01, queue_ms: 200}
  policed: {share: 0.2, downlink_kbps: [2500, 8000], uplink_kbps: [1800, 4000], rtt_ms: [20, 60], token_bucket_bytes: 60000, queue_bytes: 12000}
  bufferbloat: {share: 0.2, downlink_kbps: [3000, 12000], uplink_kbps: [900, 2500], rtt_ms: [30, 70], jitter_ms: 4, queue_ms: 800}
  distant: {share: 0.2, downlink_kbps: [4000, 20000], uplink_kbps: [1800, 5000], rtt_ms: [120, 200], jitter_ms: 12, loss_rate: 0.002, queue_ms: 200}
link_changes:
- {type: random_steps, start_s: 12, end_s: 70, participant_share: 0.3, downlink_kbps: [250, 2000], hold_s: [5, 12], restore_hold_s: [6, 15]}
- {type: random_steps, start_s: 12, end_s: 70, participant_share: 0.05, downlink_kbps: 0, uplink_kbps: 0, hold_s: [1, 7], restore_hold_s: [30, 60]}
- {type: tcp_cross_traffic, target: 'link_class:fiber', start_s: 20, end_s: 60, on_s: 10, off_s: 10}
faults:
- {at_s: 35, type: kill, target: forwarder_with_most_viewers, restart_after_s: 5}
- {at_s: 55, type: kill, target: gateway_with_most_meetings, restart_after_s: 3}
pass_criteria: {max_promise_violation_count: 0, max_evicted_session_count: 0, max_refused_session_share: 0}
